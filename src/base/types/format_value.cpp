// Values to text, and which formats suit which types. See values.h.
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <limits>
#include <regex>

#include "base/errors.h"
#include "base/kernel/ranges.h"
#include "base/types/catalogue_types.h"
#include "base/types/scalars.h"
#include "base/types/values.h"

namespace tessel {
namespace {

using Kind = Type::Kind;

/// Puts the separator between each three of the digits that the text starts with.
std::string in_thousands(std::string text, const std::string& separator) {
  for (std::size_t at = std::min(text.find_first_not_of("0123456789"), text.size()); at > 3;)
    text.insert(at -= 3, separator);
  return text;
}

/// Nothing, unless the format has a part of Python's that fmt lacks: `=`, `,`, `_` or `%`.
template <class T>
std::optional<std::string> format_as_python(T value, const std::string& spec) {
  static const std::regex kParts(
      R"((?:(.)?([<>=^]))?([-+ ]?#?)(0?)(\d*)([,_]?)(\.\d+)?([deEfFgG%]?))");
  enum { kFill = 1, kAlign, kSign, kZero, kWidth, kSeparator, kPrecision, kType };
  std::smatch part;
  if (!std::regex_match(spec, part, kParts) ||
      (part[kAlign] != "=" && part.length(kSeparator) == 0 && part[kType] != "%"))
    return std::nullopt;
  const auto shown = [&](auto number, const std::string& rest) {
    return fmt::format(fmt::runtime("{:" + part.str(kSign) + rest + "}"), number);
  };
  std::string digits = part[kType] == "%"
                           ? shown(100 * double(value),
                                   part[kPrecision].matched ? part.str(kPrecision) + "f" : "f") +
                                 "%"
                           : shown(value, part.str(kPrecision) + part.str(kType));
  const std::string sign = digits.substr(0, digits.find_first_not_of("-+ "));
  digits.erase(0, sign.size());
  const bool has_zero = part.length(kZero) > 0 && std::isfinite(double(value));
  const char fill = part[kFill].matched ? *part[kFill].first : has_zero ? '0' : ' ';
  const char align = part[kAlign].matched ? *part[kAlign].first : has_zero ? '=' : '>';
  const std::size_t width = std::stoul("0" + part.str(kWidth));
  const auto whole = [&] { return sign + in_thousands(digits, part.str(kSeparator)); };
  while (fill == '0' && align == '=' && std::isfinite(double(value)) && whole().size() < width)
    digits.insert(0, 1, '0');
  std::string text = whole();
  const std::size_t room = width - std::min(width, text.size());
  const std::size_t before = align == '<' ? 0 : align == '^' ? room / 2 : room;
  return text.insert(align == '=' ? sign.size() : 0, before, fill).append(room - before, fill);
}

template <class T>
std::string format_scalar(T value, std::string_view spec) {
  if constexpr (kernel::Float<T>)
    if (std::isnan(value)) value = std::numeric_limits<T>::quiet_NaN();
  if constexpr (std::is_arithmetic_v<T> && !std::is_same_v<T, bool>)
    if (spec.find_first_of("=,_%") != spec.npos)
      if (auto text = format_as_python(value, std::string(spec))) return *text;
  return fmt::format(fmt::runtime(fmt::format("{{:{}}}", spec)), value);
}

template <class T>
std::string format_scalar(kernel::Complex<T> z, std::string_view spec) {
  const bool negative = kernel::copysign(T(1), z.im) < 0;
  std::string imaginary = format_scalar(kernel::abs(z.im), spec);
  imaginary.erase(0, imaginary.find_first_not_of(" +"));
  return fmt::format("{}{}{}i", format_scalar(z.re, spec), negative ? '-' : '+', imaginary);
}

std::string format_range(kernel::Range range) {
  std::string text = fmt::format("{}..{}", range.first, kernel::range_end(range));
  return range.stride == 1 ? text : fmt::format("{} by {}", text, range.stride);
}

std::string format_tuple(const Type& type, const std::byte* value, std::string_view spec) {
  std::vector<std::string> parts;
  for (std::size_t i = 0; i < type.fields.size(); ++i)
    parts.push_back((type.field_names.empty() ? "" : type.field_names[i] + " = ") +
                    format_value(type.fields[i], value + offset_of(type, i), spec));
  if (type.field_names.empty()) return fmt::format("({})", fmt::join(parts, ", "));
  return fmt::format("{}{{{}}}", type.name, fmt::join(parts, ", "));
}

std::string format_list(const Type& type, const std::byte* value, std::string_view spec) {
  std::vector<std::string> parts;
  for (std::int64_t i = 0; i < type.length; ++i)
    parts.push_back(type.kind == Kind::region
                        ? format_range(from_bytes<kernel::Range>(value + i * sizeof(kernel::Range)))
                        : format_value(type.fields[0], value + i * size_of(type.fields[0]), spec));
  return fmt::format("[{}]", fmt::join(parts, ", "));
}

bool has_huge_number(std::string_view spec) {
  int digits = 0;
  return std::ranges::any_of(spec, [&](unsigned char c) {
    digits = std::isdigit(c) ? digits + 1 : 0;
    return digits > 3;
  });
}

}  // namespace

std::string format_value(const Type& type, const std::byte* value, std::string_view spec) {
  if (type.name == kExcerptName) return format_excerpt(type, value, spec);
  if (is_short_string(type)) return format_scalar(text_of_short_string(value), spec);
  if (is_utc(type)) return format_scalar(format_utc(from_bytes<std::int64_t>(value)), spec);
  if (type.kind == Kind::tuple) return format_tuple(type, value, spec);
  if (type.kind == Kind::small || type.kind == Kind::region) return format_list(type, value, spec);
  if (type.kind == Kind::boolean) return format_scalar(*value != std::byte{0}, spec);
  if (type.kind == Kind::string) {
    const char* text = reinterpret_cast<const char*>(value);
    return format_scalar(std::string_view(text, strnlen(text, Type::kStringBytes)), spec);
  }
  return with_scalar(type, [&]<class T>(T) { return format_scalar(from_bytes<T>(value), spec); });
}

std::optional<std::string> check_format(const Type& type, std::string_view spec) {
  if (spec.empty()) return std::nullopt;
  if (type.kind == Kind::region) return "a region takes no format";
  if (type.name == kExcerptName) return check_format(type.fields.back(), spec);
  if (type.is_composite() && !is_catalogue_type(type)) {
    for (const Type& field : type.fields)
      if (auto problem = check_format(field, spec)) return problem;
    return std::nullopt;
  }
  if (has_huge_number(spec)) return "a width or precision has at most three digits";
  const std::string problem = fmt::format("`{}` is not a format for `{}`", spec, to_string(type));
  // `L` would follow the locale, and `c` would show an integer as a raw byte.
  if (spec.find_first_of("{}L") != spec.npos || spec.ends_with('c')) return problem;
  try {
    format_value(type, Bytes(size_of(type)).data(), spec);
    return std::nullopt;
  } catch (const fmt::format_error&) {
    return problem;
  }
}

}  // namespace tessel

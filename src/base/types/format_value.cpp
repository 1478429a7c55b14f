// Values to text, and which formats suit which types. See values.h.
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <cmath>
#include <limits>

#include "base/errors.h"
#include "base/kernel/ranges.h"
#include "base/types/scalars.h"
#include "base/types/values.h"

namespace tessel {
namespace {

using Kind = Type::Kind;

template <class T>
std::string format_scalar(T value, std::string_view spec) {
  if constexpr (kernel::Float<T>)
    if (std::isnan(value)) value = std::numeric_limits<T>::quiet_NaN();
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
  if (type.kind == Kind::tuple || type.kind == Kind::small) {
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

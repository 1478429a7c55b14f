// A launch parameter's text to its value. See values.h.
#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "base/errors.h"
#include "base/kernel/ranges.h"
#include "base/scanner.h"
#include "base/types/catalogue_types.h"
#include "base/types/scalars.h"
#include "base/types/subnormals.h"
#include "base/types/values.h"

namespace tessel {
namespace {

using Kind = Type::Kind;

std::optional<Bytes> cell_in(const Type& type, std::string_view text) {
  if (is_short_string(type)) return to_short_string(text);
  const std::optional<std::int64_t> time = parse_utc(text);
  return time ? std::optional(to_bytes(*time)) : std::nullopt;
}

/// Each `read` takes a value from the front of the text, and says whether there was one.
class Reader : public Scanner {
 public:
  explicit Reader(std::string_view text) : Scanner{text} {}

  bool read(const Type& type, std::byte* out) {
    if (type.is_scalar()) return with_scalar(type, [&]<class T>(T) { return read_as<T>(out); });
    if (is_catalogue_type(type)) return read_cell(type, out);
    if (type.kind == Kind::tuple) return read_tuple(type, out);
    if (type.kind == Kind::string) return read_string(out);
    return read_list(type.length, [&](std::size_t i) {
      return type.kind == Kind::region ? read_as<kernel::Range>(out + i * sizeof(kernel::Range))
                                       : read(type.fields[0], out + i * size_of(type.fields[0]));
    });
  }

 private:
  template <class T>
  bool read_as(std::byte* out) {
    T value{};
    if (!read(value)) return false;
    std::memcpy(out, &value, sizeof value);
    return true;
  }

  /// A record's field is found by its name if one is given, as in `(z = 5, x = 100)`.
  bool read_tuple(const Type& type, std::byte* out) {
    std::vector<bool> is_set(type.fields.size());
    return read_list(type.fields.size(), [&](std::size_t field) {
      const std::string_view name = take_field_name();
      if (!name.empty() && !type.field_names.empty())
        field = std::ranges::find(type.field_names, name) - type.field_names.begin();
      if (field == is_set.size() || is_set[field]) return false;
      is_set[field] = true;
      return read(type.fields[field], out + offset_of(type, field));
    });
  }

  /// One of several, as in `AAK,ANMO` or `["AAK", "ANMO"]`.
  bool read_string(std::byte* out) {
    const std::string_view quote = take("\"") ? "\"" : take("'") ? "'" : "";
    std::string_view text = rest.substr(0, rest.find_first_of(quote.empty() ? ",])" : quote));
    if (quote.empty()) text = text.substr(0, text.find_last_not_of(' ') + 1);
    if (text.size() >= Type::kStringBytes || text.find('\\') != text.npos) return false;
    text.copy(reinterpret_cast<char*>(out), text.size());
    rest.remove_prefix(text.size());
    return take(quote);
  }

  bool read_cell(const Type& type, std::byte* out) {
    Bytes text(Type::kStringBytes);
    const auto cell = read_string(text.data()) ? cell_in(type, reinterpret_cast<char*>(text.data()))
                                               : std::nullopt;
    if (cell) std::ranges::copy(*cell, out);
    return cell.has_value();
  }

  std::string_view take_field_name() {
    skip_spaces();
    const auto is_letter = [](unsigned char c) { return std::isalnum(c) || c == '_'; };
    const std::string_view name(rest.begin(), std::ranges::find_if_not(rest, is_letter));
    Scanner after{rest.substr(name.size())};
    if (name.empty() || !after.take("=")) return {};
    rest = after.rest;
    return name;
  }

  template <class ReadItem>
  bool read_list(std::size_t count, ReadItem read_item) {
    const std::string_view close = take("(") ? ")" : take("[") ? "]" : "";
    for (std::size_t i = 0; i < count; ++i)
      if ((i > 0 && !take(",")) || !read_item(i)) return false;
    return take(close);
  }

  bool read(bool& value) {
    value = take("true") || take("True") || take("1");
    return value || take("false") || take("False") || take("0");
  }

  template <kernel::Float T>
  bool read(T& value) {
    return take_number(value);
  }

  template <kernel::Integer T>
  bool read(T& value) {
    Reader as_float = *this;
    double whole = 0;
    const bool is_float = as_float.take_number(whole);
    if (take_number(value) && rest.size() == as_float.rest.size()) return true;
    *this = as_float;
    value = kernel::convert<T>(whole);
    return is_float && double(value) == whole && std::abs(whole) < 0x1p53;
  }

  template <class T>
  bool read(kernel::Complex<T>& value) {
    if (!read(value.re)) return false;
    if (take("i") || take("j")) {
      std::swap(value.re, value.im);
      return true;
    }
    const bool negative = take("-");
    if (!negative && !take("+")) return true;
    if (!read(value.im)) return false;
    if (negative) value.im = -value.im;
    return take("i") || take("j");
  }

  bool read(kernel::Range& range) {
    std::int64_t low = 0, high = 0, step = 1;
    if (!take_number(low) || !take("..") || !take_number(high) || kernel::is_too_long(low, high))
      return false;
    if (take("by") && !(take_number(step) && step > 0)) return false;
    range = kernel::range_by(kernel::range_make(low, high), step);
    return true;
  }
};

std::string expectation(const Type& type) {
  if (type.kind == Kind::boolean) return "true or false";
  if (type.is_integer()) return fmt::format("a whole number of {} bits", 8 * size_of(type));
  if (type.is_float()) return "a number such as 0.5 or 1e-6";
  if (type.is_complex()) return "a number such as 1.5-2i";
  if (type.kind == Kind::region) return "a range for each dimension, as in [0..8, 0..6 by 2]";
  if (is_utc(type)) return "a time such as 2026-03-14T09:26:53.5";
  if (is_short_string(type)) return fmt::format("at most {} bytes", kShortStringBytes);
  if (!type.field_names.empty())
    return fmt::format("its {} values in brackets, with commas between them: ({})",
                       type.fields.size(), fmt::join(type.field_names, ", "));
  return fmt::format("{} values in brackets, with commas between them",
                     type.kind == Kind::small ? std::size_t(type.length) : type.fields.size());
}

}  // namespace

Bytes parse_value(std::string_view name, const Type& type, std::string_view text) {
  Bytes value(size_of(type));
  if (type.kind == Kind::string) {
    if (text.size() >= value.size())
      throw UserError(fmt::format("the parameter `{}` has {} bytes, but a string holds at most {}",
                                  name, text.size(), value.size() - 1));
    text.copy(reinterpret_cast<char*>(value.data()), text.size());
    return value;
  }
  if (auto cell = is_catalogue_type(type) ? cell_in(type, text) : std::nullopt) return *cell;
  const auto reads_as = [&](const Type& spelt) {
    Reader reader(text);
    std::ranges::fill(value, std::byte{});
    return reader.read(spelt, value.data()) && reader.at_end();
  };
  // An `output` makes a value into an array of one, which may then be given to the next program.
  if (!reads_as(type) && !reads_as(Type::small(type, 1)))
    throw UserError(fmt::format("the parameter `{}` is of type `{}`, but was set to `{}`; give {}",
                                name, to_string(type), text, expectation(type)));
  if (SubnormalMode::current() == Subnormals::flushed) flush_subnormals(type, value.data());
  return value;
}

}  // namespace tessel

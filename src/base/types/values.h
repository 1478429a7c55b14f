// Values as text: what a user types at launch, and what `print` shows.
#pragma once

#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "base/types/type.h"

namespace tessel {

template <class T>
Bytes to_bytes(const T& value) {
  Bytes bytes(sizeof(T));
  std::memcpy(bytes.data(), &value, sizeof(T));
  return bytes;
}

template <class T>
T from_bytes(const std::byte* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof(T));
  return value;
}

/// Reads the launch parameter `name`, or throws a UserError that says what it should look like.
///
/// An integer may be written `1e6` or `40.0` if it is whole, and a complex number `1+2i`. Tuples,
/// records and small arrays are lists in round or square brackets, so JSON's will do; a record's
/// fields may be named, as in `(z = 5, x = 100)`. A string is taken as it is.
Bytes parse_value(std::string_view name, const Type& type, std::string_view text);

/// Shows the size_of(type) bytes at `value`. `spec` is what follows the colon in `{x:8.3f}`, in the
/// fmt library's language, and applies to each scalar inside; it must have passed `check_format`.
/// With no spec, a float has the fewest digits that read back exactly. Every NaN is `nan`.
///
///     true  7  0.1  1+2i  (1, 2.5)  Pair{first = 1, second = 2}  [1, 2, 3]  [0..4, 0..7 by 2]
std::string format_value(const Type& type, const std::byte* value, std::string_view spec = "");

/// An excerpt is what `print` shows of a distributed array. It is a tuple of this name, which no
/// record can have, with three fields: the array's extents, how many positions of each are shown
/// (all, or `kExcerptEdge` at either end), and a small array that starts with those elements.
constexpr std::string_view kExcerptName = "an excerpt";
constexpr std::int64_t kExcerptEdge = 3;

/// In NumPy's layout. With no spec, a float has at most 8 digits.
std::string format_excerpt(const Type& type, const std::byte* value, std::string_view spec);

/// What is wrong with showing values of `type` by `spec`, if anything.
std::optional<std::string> check_format(const Type& type, std::string_view spec);

}  // namespace tessel

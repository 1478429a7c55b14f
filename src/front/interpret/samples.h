// Made-up values of any type, and the numbers inside a value.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/types/type.h"

namespace tessel::interpret {

/// Kinds of made-up elements. Each meets some precondition that a reduction may have. The numbers
/// have few bits, so that their sums are exact.
enum class Family {
  counts,     // 1 to 6
  few,        // 0, 1 and 2
  whole,      // -4 to 8
  fractions,  // Between 0 and 1. In this and the next four, no two are equal and none is zero.
  positive,
  negative,
  mixed,
  rising,
  wide,  // Of either sign, from a thousandth to 30,000
};
constexpr int kFamilies = int(Family::wide) + 1;

class Sampler {
 public:
  /// In 0..count.
  std::int64_t below(std::int64_t count);

  /// `count` values of a type, in a row. Some of the wide family are taken from `marks`.
  std::vector<Bytes> values(const Type& type, Family family, std::int64_t count,
                            std::span<const double> marks);

 private:
  std::int64_t drawn_ = 0;
};

/// A value in which every number is `number`, and every range 0..number.
Bytes filled_with(const Type& type, double number);

/// A bool, an integer, a float, a range or a string inside a value.
struct Leaf {
  Type::Kind kind;
  std::uint32_t offset, bytes;
  std::uint32_t
      field;  // Counts the fields of tuples. All of a small array's elements share theirs.

  bool is_float() const { return kind == Type::Kind::f32 || kind == Type::Kind::f64; }
  /// Zero if it is no number.
  double number_in(const Bytes& value) const;
};
std::vector<Leaf> leaves_of(const Type& type);

}  // namespace tessel::interpret

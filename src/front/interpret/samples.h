// Made-up values of any type, and their comparison to rounding.
#pragma once

#include <cstdint>

#include "base/types/type.h"

namespace tessel::interpret {

class Sampler {
 public:
  /// In 0..count.
  std::int64_t below(std::int64_t count);

  /// Numbers are 0 to 2 at a `variety` of 0. As it grows to kMostVariety they come to be larger,
  /// negative and fractional. They stay few enough to tie, and are never NaN or infinite.
  Bytes value(const Type& type, int variety);
  static constexpr int kMostVariety = 3;

 private:
  std::int64_t drawn_ = 0;
};

/// A value in which every number is `number`, and every range 0..number.
Bytes filled_with(const Type& type, std::int64_t number);

/// The relative error that rounding may cause in a short sum of the least precise part of `type`.
double tolerance_for(const Type& type);

/// Floats within `tolerance` of the larger of themselves and 1, or both NaN; all else equal.
bool nearly_equal(const Type& type, const std::byte* x, const std::byte* y, double tolerance);

}  // namespace tessel::interpret

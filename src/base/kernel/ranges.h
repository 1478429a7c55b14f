// Builtins on ranges, which are regions of rank 1. Distances count indices, not positions.
#pragma once

#include "base/kernel/arithmetic.h"

namespace tessel::kernel {

/// Whether low..high has 2^63 indices or more. That is an error.
inline bool is_too_long(int64_t low, int64_t high) {
  return (high > low) & (subtract(high, low) < 0);
}

/// low <= i < high.
inline Range range_make(int64_t low, int64_t high) {
  return {low, high > low ? max(subtract(high, low), int64_t(0)) : 0, 1};
}

inline int64_t range_first(Range range) { return range.first; }
inline int64_t range_count(Range range) { return range.count; }
/// A range of zeros, which stands in for one after a trap, must not be divided by.
inline int64_t range_stride(Range range) { return max(range.stride, int64_t(1)); }

/// The index at a position.
inline int64_t range_index(Range range, int64_t position) {
  return add(range.first, multiply(position, range.stride));
}
/// The position of an index, rounded down.
inline int64_t range_position(Range range, int64_t index) {
  const int64_t distance = subtract(index, range.first);
  return range.stride == 1 ? distance : divide(distance, range.stride);
}
inline int64_t range_last(Range range) { return range_index(range, range.count - 1); }
/// One more than the last index, or `first` if there is none.
inline int64_t range_end(Range range) {
  return range.count == 0 ? range.first : add(range_last(range), int64_t(1));
}

inline bool range_contains(Range range, int64_t index) {
  const int64_t position = range_position(range, index);
  return (uint64_t(position) < uint64_t(range.count)) & (range_index(range, position) == index);
}
/// Whether both have the same indices.
inline bool range_equal(Range x, Range y) {
  return x.count == y.count && (x.count < 1 || x.first == y.first) &&
         (x.count < 2 || x.stride == y.stride);
}

/// Every `step`th index, from the first. A step below 1 counts as 1.
inline Range range_by(Range range, int64_t step) {
  step = max(step, int64_t(1));
  // A stride that no int can hold leaves at most one index, so the greatest serves as well.
  const int64_t stride = range_stride(range);
  return {range.first, range.count / step + (range.count % step != 0),
          step > INT64_MAX / stride ? INT64_MAX : stride * step};
}

/// `range at distance`: moved.
inline Range range_at(Range range, int64_t distance) {
  return {add(range.first, distance), range.count, range.stride};
}

/// `distance of range`: the indices that continue the range for that distance beyond its last
/// index, or if it is negative, before its first. A distance of 0 gives the range itself.
inline Range range_of(Range range, int64_t distance) {
  if (distance == 0) return range;
  const int64_t count = max(abs(distance) / range_stride(range), int64_t(0));
  return {range_index(range, distance > 0 ? range.count : -count), count, range.stride};
}

/// `distance in range`: its indices less than that distance from its last, or if it is negative,
/// from its first. A distance of 0 gives the range itself.
inline Range range_in(Range range, int64_t distance) {
  if (distance == 0) return range;
  const int64_t count =
      min(subtract(abs(distance), int64_t(1)) / range_stride(range), range.count - 1) + 1;
  return {range_index(range, distance > 0 ? range.count - count : 0), count, range.stride};
}

/// The indices that are in both.
inline Range range_meet(Range x, Range y) {
  __extension__ using Wide = __int128;
  x.stride = range_stride(x);
  y.stride = range_stride(y);
  // Euclid's algorithm, keeping factor * x.stride = divisor (modulo y.stride).
  int64_t divisor = x.stride, rest = y.stride, factor = 1, next_factor = 0;
  while (rest != 0) {
    const int64_t quotient = divisor / rest, next_rest = divisor % rest;
    const int64_t later_factor = subtract(factor, multiply(quotient, next_factor));
    divisor = rest;
    rest = next_rest;
    factor = next_factor;
    next_factor = later_factor;
  }
  const int64_t low = max(x.first, y.first), high = min(range_end(x), range_end(y));
  const int64_t period = y.stride / divisor;
  const Wide stride = Wide(x.stride) * period, gap = Wide(y.first) - x.first;
  const int64_t narrow_stride = stride > INT64_MAX ? INT64_MAX : int64_t(stride);
  if (gap % divisor != 0) return {low, 0, narrow_stride};
  const Wide common = x.first + gap / divisor % period * factor % period * x.stride;
  const Wide first = low + ((common - low) % stride + stride) % stride;
  if (first >= high) return {low, 0, narrow_stride};
  return {int64_t(first), int64_t((high - 1 - first) / stride + 1), narrow_stride};
}

}  // namespace tessel::kernel

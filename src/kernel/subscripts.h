// Builtins that only the compiler writes: those that check subscripts and apply borders.
#pragma once

#include "kernel/ranges.h"

namespace tessel::kernel {

/// Gives `value`, once a check has been evaluated.
template <class Check, class Value>
inline Value after(const Check&, const Value& value) {
  return value;
}

// Each takes an index anywhere on the range's lattice to one inside it. Others stay as they are.

inline int64_t with_position(Range range, int64_t index, int64_t from, int64_t to) {
  return range.count == 0 ? index : add(index, multiply(subtract(to, from), range.stride));
}

inline int64_t clamp_index(Range range, int64_t index) {
  const int64_t position = range_position(range, index);
  return with_position(range, index, position, max(min(position, range.count - 1), int64_t(0)));
}

inline int64_t wrap_index(Range range, int64_t index) {
  const int64_t position = range_position(range, index);
  return with_position(range, index, position, remainder(position, range.count));
}

inline int64_t reflect_index(Range range, int64_t index) {
  const int64_t position = range_position(range, index);
  const int64_t turn = remainder(position, 2 * range.count);
  return with_position(range, index, position, min(turn, 2 * range.count - 1 - turn));
}

}  // namespace tessel::kernel

// Builtins that only the compiler writes: for subscripts, borders and sparse zeros.
#pragma once

#include "base/kernel/ranges.h"

namespace tessel::kernel {

/// Gives `value`, once a check has been evaluated.
template <class Check, class Value>
inline Value after(const Check&, const Value& value) {
  return value;
}

/// These only mark a value for the compiler; see tree/sparseness.h.
template <class Value>
inline Value as_plain(const Value& value) {
  return value;
}
template <class Value>
inline Value as_sparse(const Value& value) {
  return value;
}

template <class Check, class Value>
inline Value checked_in_kernel(const Check&, const Value& element) {
  return element;
}

/// A zero that is marked as sparse gives zero, whatever it multiplies.
template <Number T>
inline T multiply_sparse(T x, T y, bool x_is_sparse, bool y_is_sparse) {
  const T product = multiply(x, y);
  return (x_is_sparse & (x == T{})) | (y_is_sparse & (y == T{})) ? T{} : product;
}

/// An array that is declared `sparse` holds no negative zero.
template <Number T>
inline T without_zero_sign(T x, bool is_sparse) {
  return is_sparse & (x == T{}) ? T{} : x;
}

/// The position of an index, or -1 if the range does not have it.
inline int64_t position_if_on_stride(Range range, int64_t index) {
  return range_contains(range, index) ? range_position(range, index) : -1;
}

// Each takes any index to the position of one of the range's, or to 0 if it has none. One between
// strides rounds down.

inline int64_t clamp_position(Range range, int64_t index) {
  const int64_t inside = max(min(index, range_last(range)), range.first);
  return range.count == 0 ? 0 : range_position(range, inside);
}

/// The distance from the first index may not fit in an int. But most indices are inside.
inline uint64_t position_modulo(Range range, int64_t index, uint64_t period) {
  const uint64_t position = range_position(range, index);
  if (__builtin_expect(index >= range.first && position < uint64_t(range.count), true))
    return position;
  if (period == 0) return 0;
  const uint64_t beyond = uint64_t(index) - uint64_t(range.first), stride = range_stride(range);
  return index >= range.first ? beyond / stride % period : period - 1 - ~beyond / stride % period;
}

inline int64_t wrap_position(Range range, int64_t index) {
  return position_modulo(range, index, range.count);
}

inline int64_t reflect_position(Range range, int64_t index) {
  const uint64_t period = 2 * uint64_t(range.count), turn = position_modulo(range, index, period);
  return turn < uint64_t(range.count) || period == 0 ? turn : period - 1 - turn;
}

// The same, giving the index. It stays as it is if the range has none.

inline int64_t with_position(Range range, int64_t index, int64_t position) {
  return range.count == 0 ? index : range_index(range, position);
}
inline int64_t clamp_index(Range range, int64_t index) {
  return with_position(range, index, clamp_position(range, index));
}
inline int64_t wrap_index(Range range, int64_t index) {
  return with_position(range, index, wrap_position(range, index));
}
inline int64_t reflect_index(Range range, int64_t index) {
  return with_position(range, index, reflect_position(range, index));
}

}  // namespace tessel::kernel

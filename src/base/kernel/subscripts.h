// Builtins that only the compiler writes: for subscripts, borders and sparse zeros.
#pragma once

#include "base/kernel/range_marks.h"
#include "base/kernel/ranges.h"

namespace tessel::kernel {

/// Gives `value`, once a check has been evaluated.
template <class Check, class Value>
inline Value after(const Check&, const Value& value) {
  return value;
}

/// A zero that is marked as sparse gives zero, whatever it multiplies.
template <Number T>
inline T multiply_sparse(T x, T y, bool x_is_sparse, bool y_is_sparse) {
  const T product = multiply(x, y);
  return (x_is_sparse & (x == T{})) | (y_is_sparse & (y == T{})) ? T{} : product;
}

/// x * y, or one of range_marks.h. Any other zero is +0.
inline double multiply_first(double x, double y, bool x_is_sparse) {
  const double product = multiply_sparse(x, y, x_is_sparse, false);
  const bool overflows = is_inf(product) & is_finite(x) & is_finite(y);
  const uint64_t zero = (x != 0) & (y != 0) ? kUnderflowMark : 0;
  const uint64_t bits = product == 0 ? zero : bit_cast<uint64_t>(product);
  return bit_cast<double>(overflows ? kOverflowMark : bits);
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

// Each takes any index to one of the range's, if it has any. One between strides rounds down.

inline int64_t with_position(Range range, int64_t index, int64_t position) {
  return range.count == 0 ? index : range_index(range, position);
}

inline int64_t clamp_index(Range range, int64_t index) {
  const int64_t position = range_position(range, index);
  return with_position(range, index, max(min(position, range.count - 1), int64_t(0)));
}

inline int64_t wrap_index(Range range, int64_t index) {
  const int64_t position = range_position(range, index);
  return with_position(range, index, remainder(position, range.count));
}

inline int64_t reflect_index(Range range, int64_t index) {
  const int64_t position = range_position(range, index);
  const int64_t turn = remainder(position, 2 * range.count);
  return with_position(range, index, min(turn, 2 * range.count - 1 - turn));
}

}  // namespace tessel::kernel

// The built-in functions that an expression can call, and what the compiler knows of each.
// None of them fails. Each means what the function of its name in base/kernel/ does.
#pragma once

#include <cstdint>
#include <iterator>

namespace tessel::tree {

// clang-format off
enum class Builtin : std::uint8_t {
  none,
  // Functions of numbers, in kernel/builtins.h and kernel/elementary.h.
  min, max, clamp, abs, sign, copysign, remainder, power, floor, ceil, trunc, round, sqrt, cbrt,
  hypot, is_nan, is_inf, is_finite, bit_and, bit_or, bit_xor, bit_not, bit_count, shift_left,
  shift_right, shift_right_logical, complex, real, imag, conj, arg, exp, exp2, expm1, log, log2,
  log10, log1p, sin, cos, tan, asin, acos, atan, atan2, sinh, cosh, tanh, asinh, acosh, atanh, erf,
  erfc, gamma, lgamma, random_bits, random_uniform, random_normal,
  // Functions of ranges, in kernel/ranges.h.
  range_first, range_count, range_stride, range_last, range_end, range_index, range_position,
  range_contains, range_equal, range_by, range_at, range_of, range_in, range_meet,
  // These give their last operand, of any type. See kernel/subscripts.h and sparseness.h.
  after, as_plain, as_sparse,
  // Only lowering makes the rest, so the interpreter never meets them.
  checked_in_kernel, tile_count, multiply_sparse, without_zero_sign, clamp_index, wrap_index, reflect_index,
  clamp_position, wrap_position, reflect_position, position_if_on_stride, look_up, look_up_or,
  look_up_at_float, choose, if_wanted, computed,
};
// clang-format on

/// The first two decide whether kernels link with SLEEF. The rest only allow optimisations.
enum BuiltinTrait : unsigned {
  kCallsLibrary = 1,           // Is a call to SLEEF, rather than inline arithmetic.
  kCallsLibraryIfComplex = 2,  // The same, but only for a complex operand.
  kKeepsZero = 4,              // f(0) = 0, so f of a sparse array is as sparse.
  kKeepsBound = 8,             // If the real operands are within 2^n of zero, so is the result.
  kIgnoresOrder = 16,          // On integers it is commutative and associative.
};

struct BuiltinInfo {
  Builtin builtin;
  const char* name;  // In generated C++, and in dumps of the IR.
  unsigned traits = 0;
};

inline constexpr BuiltinInfo kBuiltins[] = {
    {Builtin::none, "none"},
    {Builtin::min, "min", kKeepsBound | kIgnoresOrder},
    {Builtin::max, "max", kKeepsBound | kIgnoresOrder},
    {Builtin::clamp, "clamp"},
    {Builtin::abs, "abs", kCallsLibraryIfComplex | kKeepsBound},
    {Builtin::sign, "sign", kKeepsZero},
    {Builtin::copysign, "copysign"},
    {Builtin::remainder, "remainder"},
    {Builtin::power, "power"},
    {Builtin::floor, "floor", kKeepsZero | kKeepsBound},
    {Builtin::ceil, "ceil", kKeepsZero | kKeepsBound},
    {Builtin::trunc, "trunc", kKeepsZero},
    {Builtin::round, "round", kKeepsZero | kKeepsBound},
    {Builtin::sqrt, "sqrt", kCallsLibraryIfComplex | kKeepsZero},
    {Builtin::cbrt, "cbrt", kCallsLibrary},
    {Builtin::hypot, "hypot", kCallsLibrary},
    {Builtin::is_nan, "is_nan", kKeepsZero},
    {Builtin::is_inf, "is_inf"},
    {Builtin::is_finite, "is_finite"},
    {Builtin::bit_and, "bit_and", kIgnoresOrder},
    {Builtin::bit_or, "bit_or", kIgnoresOrder},
    {Builtin::bit_xor, "bit_xor", kIgnoresOrder},
    {Builtin::bit_not, "bit_not"},
    {Builtin::bit_count, "bit_count"},
    {Builtin::shift_left, "shift_left"},
    {Builtin::shift_right, "shift_right"},
    {Builtin::shift_right_logical, "shift_right_logical"},
    {Builtin::complex, "complex"},
    {Builtin::real, "real", kKeepsZero},
    {Builtin::imag, "imag", kKeepsZero},
    {Builtin::conj, "conj", kKeepsZero},
    {Builtin::arg, "arg", kCallsLibrary},
    {Builtin::exp, "exp", kCallsLibraryIfComplex},
    {Builtin::exp2, "exp2", kCallsLibrary},
    {Builtin::expm1, "expm1", kCallsLibrary},
    {Builtin::log, "log", kCallsLibraryIfComplex},
    {Builtin::log2, "log2", kCallsLibrary},
    {Builtin::log10, "log10", kCallsLibrary},
    {Builtin::log1p, "log1p", kCallsLibrary},
    {Builtin::sin, "sin", kCallsLibrary | kKeepsZero | kKeepsBound},
    {Builtin::cos, "cos", kCallsLibrary | kKeepsBound},
    {Builtin::tan, "tan", kCallsLibrary | kKeepsZero},
    {Builtin::asin, "asin", kCallsLibrary | kKeepsZero},
    {Builtin::acos, "acos", kCallsLibrary},
    {Builtin::atan, "atan", kCallsLibrary | kKeepsZero | kKeepsBound},
    {Builtin::atan2, "atan2", kCallsLibrary},
    {Builtin::sinh, "sinh", kCallsLibrary | kKeepsZero},
    {Builtin::cosh, "cosh", kCallsLibrary},
    {Builtin::tanh, "tanh", kCallsLibrary | kKeepsZero | kKeepsBound},
    {Builtin::asinh, "asinh", kCallsLibrary},
    {Builtin::acosh, "acosh", kCallsLibrary},
    {Builtin::atanh, "atanh", kCallsLibrary},
    {Builtin::erf, "erf", kCallsLibrary},
    {Builtin::erfc, "erfc", kCallsLibrary},
    {Builtin::gamma, "gamma", kCallsLibrary},
    {Builtin::lgamma, "lgamma", kCallsLibrary},
    {Builtin::random_bits, "random_bits"},
    {Builtin::random_uniform, "random_uniform"},
    {Builtin::random_normal, "random_normal", kCallsLibrary},
    {Builtin::range_first, "range_first"},
    {Builtin::range_count, "range_count"},
    {Builtin::range_stride, "range_stride"},
    {Builtin::range_last, "range_last"},
    {Builtin::range_end, "range_end"},
    {Builtin::range_index, "range_index"},
    {Builtin::range_position, "range_position"},
    {Builtin::range_contains, "range_contains"},
    {Builtin::range_equal, "range_equal"},
    {Builtin::range_by, "range_by"},
    {Builtin::range_at, "range_at"},
    {Builtin::range_of, "range_of"},
    {Builtin::range_in, "range_in"},
    {Builtin::range_meet, "range_meet"},
    {Builtin::after, "after"},
    {Builtin::as_plain, "as_plain", kKeepsBound},
    {Builtin::as_sparse, "as_sparse", kKeepsBound},
    {Builtin::checked_in_kernel, "checked_in_kernel"},
    {Builtin::tile_count, "tile_count"},
    {Builtin::multiply_sparse, "multiply_sparse"},
    {Builtin::without_zero_sign, "without_zero_sign"},
    {Builtin::clamp_index, "clamp_index"},
    {Builtin::wrap_index, "wrap_index"},
    {Builtin::reflect_index, "reflect_index"},
    {Builtin::clamp_position, "clamp_position"},
    {Builtin::wrap_position, "wrap_position"},
    {Builtin::reflect_position, "reflect_position"},
    {Builtin::position_if_on_stride, "position_if_on_stride"},
    {Builtin::look_up, "look_up"},
    {Builtin::look_up_or, "look_up_or"},
    {Builtin::look_up_at_float, "look_up_at_float"},
    {Builtin::choose, "choose"},
    {Builtin::if_wanted, "if_wanted"},
    {Builtin::computed, "computed"},
};

static_assert(
    [] {
      for (int row = 0; const BuiltinInfo& info : kBuiltins)
        if (info.builtin != Builtin(row++)) return false;
      return std::end(kBuiltins)[-1].builtin == Builtin::computed;
    }(),
    "kBuiltins needs one row for each Builtin, in the same order");

inline const char* name_of(Builtin builtin) { return kBuiltins[int(builtin)].name; }
inline bool has(Builtin builtin, BuiltinTrait trait) {
  return kBuiltins[int(builtin)].traits & trait;
}

}  // namespace tessel::tree

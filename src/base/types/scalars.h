// From a scalar type that is known only at run time to the C++ type that stands for it.
#pragma once

#include "base/errors.h"
#include "base/kernel/scalar.h"
#include "base/types/type.h"

namespace tessel {

/// Calls `visit` with a zero of that C++ type.
template <class Visit>
auto with_scalar(const Type& type, Visit visit) {
  using enum Type::Kind;
  if (type.kind == boolean) return visit(false);
  if (type.kind == i32) return visit(std::int32_t{});
  if (type.kind == i64) return visit(std::int64_t{});
  if (type.kind == f32) return visit(float{});
  if (type.kind == f64) return visit(double{});
  if (type.kind == c64) return visit(kernel::c64{});
  TESSEL_CHECK(type.kind == c128, "a scalar operation on " + to_string(type));
  return visit(kernel::c128{});
}

/// Adds the scalar at `term` to that at `sum`. Integers wrap, and bools are joined by `or`.
using Adder = void (*)(std::byte* sum, const std::byte* term);
Adder adder_of(const Type& scalar);

}  // namespace tessel

// Picks the function of src/base/kernel/ that an operation on values of run-time types means.
#pragma once

#include <span>

#include "front/tree/expr.h"

namespace tessel::interpret {

/// `expr` is arithmetic, a comparison, a conversion or a builtin.
Bytes apply_scalar(const tree::Expr& expr, std::span<const Bytes> operands);

/// Whether a scalar equals zero.
bool is_zero(const Type& type, const Bytes& value);

}  // namespace tessel::interpret

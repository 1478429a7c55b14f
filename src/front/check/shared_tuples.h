// A plain tuple beside a group, as in `model * (1, 0.5)`, gives one part to each field.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// One side of an operator or an assignment.
struct Operand {
  const Syntax* written;
  Expr value;
  bool is_target = false;
};

/// If `operand` is such a tuple, leaves the part that belongs to the field of `other`.
void share_out(Context& context, Operand& operand, const Operand& other);

}  // namespace tessel::check

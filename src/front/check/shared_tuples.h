// A plain tuple beside a group, as in `model * (1, 0.5)`, gives one part to each field.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

/// One side of an operator or an assignment.
struct Operand {
  const Syntax* written;
  Expr value;
  Takes takes = Takes::nothing;  // In a tied function: of its field.
};

/// The field's part of a tuple, down to the depth of the type that it stands `beside`.
Expr part_for(const Field& field, Expr value, const Type& beside);

/// Whether the declaration says that its value is a tuple, so that none is shared out in it.
bool declares_tuple(const Context& context, const syntax::Declare& declare);

/// If `operand` is such a tuple, leaves the part that belongs to the field of `other`.
void share_out(Context& context, Operand& operand, const Operand& other);

}  // namespace tessel::check

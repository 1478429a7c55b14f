// Declaring groups, and storing to them.
#pragma once

#include "front/check/group_types.h"

namespace tessel::check {

/// A first value or a result, which goes to each field of `shape` as in an assignment.
ArrayExpr check_for_fields(Context& context, const Syntax& value, const Shape& shape);

void declare_typed_groups(Context& context, const syntax::Declare& written, const GroupType& type);

/// Names a copy of `group`. Arrays from `first_new` on have no other name, so they are not copied.
void declare_group(Context& context, const syntax::Declare& written, const Group& group,
                   ArrayId first_new);

/// The record `name` with these values. An array is copied unless it has exactly its field's type.
Group as_group_of_type(Context& context, const syntax::Name& name, const GroupType& type,
                       const std::vector<ArrayExpr>& values);

/// `(a, b) = value`, where the targets are groups or are over different regions. False if the value
/// is neither a group nor a tuple of values.
bool assign_from_group(Context& context, const syntax::Assign& statement, Span span);

}  // namespace tessel::check

// Declaring groups, and storing to them.
#pragma once

#include "front/check/group_types.h"

namespace tessel::check {

void declare_typed_groups(Context& context, const syntax::Declare& written, const GroupType& type);

/// Names a copy of `group`. Arrays from `first_new` on have no other name, so they are not copied.
void declare_group(Context& context, const syntax::Declare& written, const Group& group,
                   ArrayId first_new);

/// `check` emits one store, after what that needs. If it is run for several fields, all of their
/// stores read before any writes.
void store_field_by_field(Context& context, const std::function<void()>& check);

/// `(a, b) = value`, where the targets are groups or are over different regions. False if the value
/// turns out to be no group.
bool assign_from_group(Context& context, const syntax::Assign& statement, Span span);

}  // namespace tessel::check

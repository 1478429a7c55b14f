// `each s in Shots { ... }`: a loop whose trips, its members, do not read one another.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

void check_each(Context& context, const syntax::Loop& written, Span span);

/// If the assignment is an associative update, such as `x += e` or `x = max(x, e)`, marks the
/// target and the read of it (Expr::update). The marks survive whatever the statement is made into.
void mark_update(Expr& target, std::optional<Operator> op, Expr& value);

/// How the code updates the array, if it does nothing else with it.
Combine only_update_of(const tree::Block& code, ArrayId array);

/// Once all functions are checked, fills in each loop's tree::Members, or reports why its members
/// are not independent.
void find_members_uses(Context& context);

}  // namespace tessel::check

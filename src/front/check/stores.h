// Stores to arrays: to elements or to their components, where several indices may reach one.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

struct Update {
  std::optional<Operator> op;  // As in syntax::Assign.
  std::string what;            // What messages call the value.
  Span span;
};

/// Whether two indices of `domain` might name the same element.
bool may_collide(const Context& context, const Domain& domain, const Expr& element);

/// What `target` holds after it is updated with `value`.
Expr new_value(Context& context, const Expr& target, Expr value, const Update& update);

/// Emits the update for each index of `domain`. `target` is an element, under any number of fields
/// and subscripts. Only stores to the very same component hide one another.
void store_to(Context& context, const Domain& domain, Expr target, Expr value,
              const Update& update);

}  // namespace tessel::check

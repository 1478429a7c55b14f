// A reduction's state as a value, which a variable or an element can hold between statements.
//
//   var h: [Cells] histogram(8, 0, 1)     a record that starts as the identity
//   h += x                                h = accumulate(h, x), or combine(h, x) if x is a state
//   [Rays] h[cell] += x                   h = combine(h, the state of a reduction by key)
//   result(h)                             finalize(h)
//
// Each step becomes a pure function, so nothing after the checker knows of kept states. The
// record's name leads back to the reduction and its parameters. Its fields are hidden from the
// program.
#pragma once

#include "front/check/builtins.h"

namespace tessel::check {

bool is_state(const Type& type);
/// Whether it is one, or has one among its fields or elements.
bool holds_state(const Type& type);

/// The type that a reduction's name stands for, if that is what is written.
std::optional<Type> check_state_type(Context& context, const syntax::TypeExpr& written);

/// What a variable of the type starts as, unless that is zeros.
std::optional<Expr> empty_states(Context& context, const Type& type, Span span);

/// `state + taken`. That is an element, a tuple of its inputs, or another state.
Expr take_into(Context& context, Expr state, Expr taken, Span span);

/// The state of all that is `taken` over the domain, in order, as a whole reduction.
Expr state_of_all(Context& context, const Type& state, const Domain& domain, Expr taken, Span span);

/// Throws if the value is a state, which cannot be used as its fields could.
void refuse_state(const Expr& value, std::string_view use);

}  // namespace tessel::check

// The chain rule, on one formula.
//
// The adjoint of a complex z is dL/d(real z) + i dL/d(imag z). So a product's rule conjugates the
// other factor, and the adjoint of a linear function is its conjugate transpose.
#pragma once

#include "front/check/derive/sites.h"

namespace tessel::check::derive {

/// At each index of the site, `value` is to be added to the adjoint of `place`.
struct Term {
  Site site;
  Expr place;  // An active variable or element that the formula reads, or a part of one.
  Expr value;
};

/// The terms that follow if `seed` is the adjoint of `formula`. Expects it to be prepared (see
/// prepare.h). May emit statements, which compute what several terms share.
std::vector<Term> terms_of(Derivation& derivation, const Site& site, Expr formula, Expr seed);

/// The same term, for all of what its place is a part of.
Term one_level_up(Derivation& derivation, Term term);

/// Whether the reduction has a rule here: it is the library's `sum`, or `in_order` as a fold.
bool has_rule(const Context& context, const Expr& reduce);

}  // namespace tessel::check::derive

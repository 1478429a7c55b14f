// Which names need adjoints. One is **varied** if the argument's derivative can reach it, and
// **useful** if its own can reach the result. It is **active** if it is both. Derivatives pass only
// through floats, and the order of the statements is ignored.
#pragma once

#include "front/check/derive/derivation.h"

namespace tessel::check::derive {

/// Adds what follows from this code to the derivation's varied and useful names. Refuses the ways
/// in which a derivative could pass unseen: through text, a border or an extern function's rows.
void find_activity(Derivation& derivation, const Block& code);
[[noreturn]] void refuse_extern(const Derivation& derivation, const Expr& call);

bool is_active(const Derivation& derivation, Name name);
/// Whether it stores to an active name, itself or in the statements inside it.
bool is_active(const Derivation& derivation, const Stmt& code);
bool is_varied(const Derivation& derivation, const Expr& expr);

/// Visits each variable and element whose derivative can reach the formula.
void for_each_source(const Expr& expr, const std::function<void(const Expr&)>& visit);

/// The name's adjoint, which is made when first asked for, but not declared.
Name adjoint_of(Derivation& derivation, Name name);
/// The same place in the adjoint.
Expr adjoint_place(Derivation& derivation, Expr place);

}  // namespace tessel::check::derive

// Writing calls out, so that one block says all that a function does.
#pragma once

#include "front/check/derive/derivation.h"

namespace tessel::check::derive {

/// A copy of the code that has no tree::Call, and whose pure functions read no variable but their
/// arguments. So a statement names all that it depends on. Refuses what cannot be run twice.
Block flattened(Derivation& derivation, const Block& code);

/// Emits the body of the pure function that `call` calls, and gives its result.
Expr write_out(Derivation& derivation, const Expr& call);

/// The same as one formula, if that is short.
std::optional<Expr> formula_of(Derivation& derivation, const Expr& call);

}  // namespace tessel::check::derive

// Three things have no rule of their own: a reduction other than a sum, a sort, and a function that
// reads an active array for each element. They are spelled out as plainer statements, and those are
// derived. The forward code keeps its own spelling, and so its speed and its bits.
#pragma once

#include "front/check/derive/sites.h"

namespace tessel::check::derive {

/// Plainer code with the same derivative, if the prepared statement needs it.
std::optional<Block> spelled_out(Derivation& derivation, const Stmt& statement);

// Each emits statements, and gives a formula that then stands for the other at the site.

// spelled_reductions.cpp
Expr spell_reduction(Derivation& derivation, const Site& site, const Expr& reduce);
// spelled_calls.cpp
Expr spell_call(Derivation& derivation, const Site& site, const Expr& call);

}  // namespace tessel::check::derive

// The order of a formula's operands, where it matters.
#pragma once

#include "compiler/ir/effects.h"

namespace tessel::ir {

/// The operands that must be evaluated first and in turn, since their checks may protect a loop or
/// a call of C in a later one, as in `1 div k + halvings(k)`. C++ may take operands in any order.
std::vector<std::size_t> protecting_operands(EffectAnalysis& effects, const Expr& expr);

}  // namespace tessel::ir

// Reductions that one process runs alone, as a loop in a pure function.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

/// Whether a fold should be such a loop. It must read no distributed array, and be either in a
/// reduction's step, or in a function and over few indices. The function then stays pure.
/// In a function that runs for each element, so is any fold that names its indices.
bool is_serial(const Context& context, const Domain& domain, const CallBinding& binding);

/// A call that folds over `domain`. Nothing if a step returns from where a loop cannot.
std::optional<Expr> fold_serially(Context& context, ReductionName reduction, const Domain& domain,
                                  const CallBinding& binding, Span span);

}  // namespace tessel::check

// Reductions along dimensions that take turns on slabs of their region, so that memory is read
// once.
#pragma once

#include <algorithm>

#include "compiler/plan/plan.h"

namespace tessel::plan {

/// Whether `next`, the step after `step`, may share its pass. They are independent, since a result
/// can be read only after a Deliver.
inline bool shares_pass(const Step& step, const Step& next) {
  const auto reduces_lines = [](const Step& candidate) {
    const auto* sweep = std::get_if<Sweep>(&candidate.action);
    const auto* lines = sweep ? std::get_if<Lines>(&sweep->stages[0].actions[0]) : nullptr;
    return lines && !lines->scan;
  };
  if (!reduces_lines(step) || !reduces_lines(next) || next.settles_traps) return false;
  const auto array_of = [](const Operand& operand) { return operand.access.array; };
  const std::vector<Operand>& own = std::get<Sweep>(step.action).operands;
  return std::ranges::find_first_of(own, std::get<Sweep>(next.action).operands, {}, array_of,
                                    array_of) != own.end();
}

}  // namespace tessel::plan

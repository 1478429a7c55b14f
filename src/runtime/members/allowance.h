// How many members of an `each` a failure may cost.
#pragma once

#include <algorithm>
#include <cstdint>

namespace tessel::runtime::members {

/// A member is **at risk** from when it is dealt until a save holds its result, since all that are
/// running may finish in one instant. A job may have 50 at risk. A loop whose members have loops of
/// their own shares that number out among them.
///
/// No team is left idle for it, so a loop with more teams than that has one at risk for each.
struct Allowance {
  std::int64_t at_risk = 0;
  std::int64_t for_inner_loops = 0;  // Of each of those.
  /// After the loop, only iterations count towards what may be lost. So if an iteration stands for
  /// several members, or too many were at risk, all are saved before the loop ends.
  bool ends_with_a_save = false;
  /// A save is asked for when so many have finished, so that others can run beside it.
  std::int64_t save_interval = 0;
};

struct LoopShape {
  std::int64_t members = 1, teams = 1, group = 1;
  bool has_inner_loops = false;
};

inline Allowance share_out(std::int64_t allowed, const LoopShape& loop) {
  const std::int64_t busy = std::min(loop.teams, loop.members);
  const std::int64_t at_risk = loop.has_inner_loops ? busy : std::max(allowed, busy);
  return {.at_risk = at_risk,
          .for_inner_loops = std::max<std::int64_t>(allowed / at_risk - 1, 0),
          .ends_with_a_save = loop.group > 1 || loop.has_inner_loops || busy > allowed,
          .save_interval = std::max<std::int64_t>((at_risk - busy) / 2, 1)};
}

}  // namespace tessel::runtime::members

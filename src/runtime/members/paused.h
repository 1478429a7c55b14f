// The state of a member that is under way, as a checkpoint holds it.
#pragma once

#include "runtime/members/dealer.h"

namespace tessel::runtime::members {

/// By the member's own tiles. Each worker of its team has some of them.
using TileStates = std::map<int, std::string>;

/// A member as it was after one of its own iterations.
struct Paused {
  std::int64_t member = 0, iterations = 0;
  std::shared_ptr<const TileStates> state;
};

/// A job may resume on other workers than saved it. This chooses a team for each member, and leaves
/// in `paused` what this worker needs, in order. Returns the choices, in order. Collective.
std::vector<Dealer::Deal> move_to_teams(collectives::Team& all, Teams teams,
                                        std::vector<Paused>& paused);

}  // namespace tessel::runtime::members

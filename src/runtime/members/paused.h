// The state of a member that is under way, as a checkpoint holds it.
#pragma once

#include "base/job/inputs.h"
#include "base/job/point.h"
#include "runtime/members/dealer.h"

namespace tessel::runtime::members {

/// Never the same twice in a process.
std::uint64_t new_serial();

/// Part of a member's state. Later copies of the member share it for as long as it is unchanged,
/// and a checkpoint then does not store it again.
struct StatePiece {
  std::shared_ptr<const std::string> bytes;
  std::uint64_t version = 0;  // As in the member's own snapshot.
  std::uint64_t serial = new_serial();
};
using TileState = std::map<std::uint64_t, StatePiece>;  // By key.
/// By the member's own tiles. Each worker of its team has some of them.
using TileStates = std::map<int, TileState>;

/// A member as it was at one point of its own history.
struct Paused {
  std::int64_t member = 0;
  job::Point point;
  std::shared_ptr<const TileStates> state;
  bool wants_save = false;         // Otherwise it waits for a save that is made anyway.
  std::vector<job::Input> inputs;  // That it has read since its last copy.
  std::uint64_t serial = new_serial();
};

/// A job may resume on other workers than saved it. This chooses a team for each member, and leaves
/// in `paused` what this worker needs, in order. Returns the choices, in order. Collective.
std::vector<Dealer::Deal> move_to_teams(collectives::Team& all, Teams teams,
                                        std::vector<Paused>& paused);

}  // namespace tessel::runtime::members

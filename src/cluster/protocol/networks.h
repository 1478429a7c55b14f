// Which network carries an epoch's messages between workers, and its checkpoints. Orders and
// heartbeats keep to the nodes' own addresses.
#pragma once

#include <functional>
#include <string>

#include "cluster/protocol/choice.h"

namespace tessel::protocol {

/// Gives the holders their docks on the fastest network that all of them offer, if there is one.
/// Workers listen where their machine's dock does. Returns what the user should know, which is
/// nothing if no holder has offered any.
std::string move_to_fastest_network(
    Choice& choice, const std::function<const NodeProfile&(const Peer&)>& profile_of);

}  // namespace tessel::protocol

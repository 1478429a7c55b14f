#pragma once

#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// Sends each child of `seat`, which may be the root, as much of the order as its subtree needs.
/// Only the root's children get lists of all machines, so an epoch's orders add up to a size that
/// is linear in the number of machines.
void pass_down(Messenger& messenger, const Roster& roster, int seat, const Order& order);

}  // namespace tessel::protocol

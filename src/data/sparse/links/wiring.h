#pragma once

#include <optional>
#include <vector>

#include "data/sparse/links/bracket.h"
#include "data/sparse/links/junction.h"
#include "data/sparse/links/relays.h"
#include "data/sparse/links/travel_order.h"

namespace tessel::sparse {

/// This worker's part in the messages between a link's slots and their owners. There is one message
/// for each pair of workers on each leg, and it has only positions that somebody touches.
struct Wiring {
  /// What a relay does with the requests of its group for one position.
  enum class Merging {
    all,       // Makes them one. Copies can go this way, but sums would be grouped by placement.
    by_node,   // Makes them one for each node of the fixed tree that the group is made of.
    in_order,  // The same for a reduction's states, with brackets in place of junctions.
  };

  /// The leg between a worker and itself.
  static constexpr std::uint32_t kOwnLeg = 0;

  /// A worker, and how many elements pass between it and this one.
  struct Peer {
    int rank = 0;
    std::size_t count = 0;
  };

  /// Its vector is `count` elements of a message on the next leg.
  struct Relay {
    Place onward;
    std::size_t count = 0;
    Junction junction;
    Bracket bracket;
  };

  struct Leg {
    std::vector<Peer> owning, holding;  // Toward the owners, and toward the holders.
    std::vector<Relay> relays;
  };

  /// Joins a tile's slots to the messages.
  struct Holder {
    std::vector<Stretch> stretches;
    std::vector<std::uint32_t> list;
  };

  /// No messages at all.
  explicit Wiring(std::size_t tiles) : holders(tiles), owners(tiles) {}
  /// `slots` has those of each of this worker's tiles. Collective.
  Wiring(collectives::Team& team, const Relays& relays, Merging merging,
         const std::vector<TravelOrder>& slots);

  std::vector<Holder> holders;  // By this worker's tiles, from 0.
  std::vector<Junction> owners;
  std::vector<Bracket> brackets;  // The owners', if merging is in order.
  std::vector<Leg> legs;
  /// If the message on the own leg is just a run of one tile's slots, the first of them. It then
  /// need not be copied to them or from them.
  std::optional<std::uint32_t> shortcut;
};

}  // namespace tessel::sparse

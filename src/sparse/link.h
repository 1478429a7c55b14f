#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "collectives/team.h"
#include "sparse/locator.h"

namespace tessel::sparse {

/// The exchange plan for one side of an operator, its rows or its columns.
///
/// A tile that holds nonzeros has a slot for each position of this side that they touch. The plan
/// joins the slots to the tiles that own those positions in a vector, and serves both ways: values
/// are spread from owners to slots, and partial sums are collected from slots by owners. Only
/// touched positions travel, in one message for each pair of workers.
///
/// If the vector is replicated there is no plan: every tile has a slot for every address.
struct Link {
  /// A worker, and how many elements pass between it and this one.
  struct Peer {
    int rank = 0;
    std::size_t count = 0;
  };

  /// `count` elements that lie from `at` on in the message for a peer. Their indices in a local
  /// vector are `first`, `first` + 1, ... or, if they are `listed`, are in a list from `first` on.
  struct Stretch {
    std::uint32_t peer = 0, count = 0;
    std::size_t at = 0;
    std::uint32_t first = 0;
    bool listed = false;
  };

  /// A tile as a holder of slots.
  struct Holder {
    std::size_t slots = 0;
    std::vector<Stretch> stretches;
    std::vector<std::uint32_t> list;
  };

  /// A tile as an owner of blocks.
  struct Owner {
    Owner() = default;
    explicit Owner(const arrays::Box& tile);

    arrays::Blocks blocks;
    std::vector<std::uint16_t> sizes;   // Of the blocks.
    std::vector<std::uint32_t> starts;  // Of each block's stretches. Empty if there are none.
    std::vector<Stretch> stretches;     // Within a block, in the order of their holders' tiles.
    std::vector<std::uint16_t> list;

    std::span<const Stretch> in_block(std::int64_t block) const {
      if (starts.empty()) return {};
      return std::span(stretches).subspan(starts[block], starts[block + 1] - starts[block]);
    }
  };

  Link() = default;
  /// `positions` has, for each of this worker's tiles, the row-major position of each slot.
  /// Collective.
  Link(collectives::Team& team, arrays::SharedLayout layout,
       const std::vector<std::vector<std::int64_t>>& positions);

  arrays::SharedLayout layout;
  std::vector<Holder> holders;  // By this worker's tiles, from 0.
  std::vector<Owner> owners;    // Likewise. The first has all of a replicated vector.
  std::vector<Peer> owning_peers, holding_peers;
  /// If the message from this worker to itself is just a run of one tile's slots, it need not be
  /// copied to them or from them.
  struct Shortcut {
    std::uint32_t owning_peer = 0, holding_peer = 0, first_slot = 0;
  };
  std::optional<Shortcut> shortcut;
  /// Slots whose position another tile owns, on this worker.
  std::int64_t remote_slots = 0;
};

}  // namespace tessel::sparse

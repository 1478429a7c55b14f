#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "comm/collectives/team.h"
#include "data/sparse/links/wiring.h"

namespace tessel::sparse {

/// The exchange plan for one side of an operator, its rows or its columns.
///
/// A tile that holds nonzeros has a slot for each position of this side that they touch. The plan
/// joins the slots to the tiles that own those positions in a vector, and serves both ways: values
/// are spread from owners to slots, and partial sums are collected from slots by owners.
///
/// A value enters a machine once, however its tiles are placed. A position's slots are added up
/// along the fixed tree, so a machine adds up what it can without changing a bit: it sends one sum
/// for each node that its tiles make up, which is one if they are 2^k from a multiple of 2^k.
///
/// If the vector is replicated there are no messages: every tile has a slot for every address.
struct Link {
  /// A tile as an owner of blocks.
  struct Owner {
    Owner() = default;
    explicit Owner(const dense::Box& tile);

    dense::Blocks blocks;
    std::vector<std::uint16_t> sizes;  // Of the blocks.
  };

  Link() = default;
  /// `slots` has those of each of this worker's tiles. Collective.
  Link(collectives::Team& team, dense::SharedLayout layout, const std::vector<TravelOrder>& slots);

  dense::SharedLayout layout;
  bool is_replicated = false;
  std::vector<std::size_t> slot_counts;  // By this worker's tiles, from 0.
  std::vector<Owner> owners;             // Likewise. The first has all of a replicated vector.
  std::shared_ptr<const Wiring> copies, sums;  // Often the same.
  /// Slots whose position another tile owns, on this worker.
  std::int64_t remote_slots = 0;
  bool reaches_another_machine = false;
};

/// The relays that suit these slots, which are those of each of this worker's tiles. Collective.
Relays relays_for(collectives::Team& team, const std::vector<TravelOrder>& slots);

}  // namespace tessel::sparse

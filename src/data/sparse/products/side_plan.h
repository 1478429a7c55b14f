#pragma once

#include <cstdint>
#include <vector>

#include "comm/scatter/scatter.h"
#include "data/dense/blocks.h"
#include "data/dense/layout.h"

namespace tessel::sparse {

static_assert(scatter::kBlock == dense::Blocks::kMostElements);

/// One side of an operator, its rows or its columns, as a scatter plan.
///
/// A tile has a slot, which is a leaf, for each position of this side that its nonzeros touch. The
/// roots are a vector's elements, by Address. If the vector is replicated, every tile has a slot
/// for every address.
struct SidePlan {
  /// A tile as an owner of blocks.
  struct Owner {
    Owner() = default;
    Owner(const dense::Layout& layout, TileId tile);

    dense::Blocks blocks;
    std::vector<std::uint16_t> sizes;  // Of the blocks.
  };

  SidePlan() = default;
  /// `slots` has those of each of this worker's tiles. Collective.
  SidePlan(collectives::Team& team, dense::SharedLayout layout, std::vector<scatter::Leaves> slots,
           std::size_t element_bytes);

  std::size_t slots(int tile) const { return plan->leaves(tile).count; }
  /// Gives a block of the vector to a fetch.
  void put(scatter::Fetch& fetch, int tile, std::int64_t block, const void* column) const {
    fetch.put(tile, block, static_cast<const char*>(column), owners[tile].sizes[block]);
  }

  dense::SharedLayout layout;
  scatter::SharedPlan plan;
  /// By this worker's tiles, from 0. The first has all of a replicated vector.
  std::vector<Owner> owners;
  /// Slots whose position another tile owns, on this worker.
  std::int64_t remote_slots = 0;
};

}  // namespace tessel::sparse

#pragma once

#include <optional>
#include <vector>

#include "base/derived_seal.h"
#include "base/ids.h"
#include "comm/scatter/combination.h"
#include "comm/scatter/deputies.h"
#include "comm/scatter/leaves.h"
#include "comm/scatter/route.h"

namespace tessel::scatter {

/// Roots are read and written in blocks: block b has the indices from b * kBlock on.
constexpr Index kBlock = 2048;

/// What the indices of a Reduce's totals count.
enum class Totals {
  of_every_root,
  of_reached_roots,  // Only those that have a leaf, in rising order.
};

/// One worker's part in one direction of a plan: its messages, and the moves between them.
struct Schedule {
  /// A fetch, if there are no `gaps`.
  struct Purpose {
    std::optional<Gaps> gaps;
    Totals totals = Totals::of_every_root;
    std::size_t most_bytes = 0;  // Of a fetch's element. They decide whether a board has room.
    auto operator<=>(const Purpose&) const = default;
  };

  /// A row that moves read or write: part of a message, from the element `at` on.
  struct Port {
    RowId row = 0;
    int peer = 0;  // Among `Messages::peers`.
    std::size_t at = 0;
  };
  struct Peer {
    Rank rank;
    std::size_t elements = 0;
  };
  /// A hop's messages in one direction.
  struct Messages {
    std::vector<Peer> peers;
    std::vector<Port> ports;
    TESSEL_FIELDS(peers, ports)
  };
  /// An aggregator's work on one block, whose register 0 is `count` elements of a row.
  struct Task {
    RowId row = 0;
    Index first = 0, count = 0;
  };
  struct Hop {
    Messages sent, received;
    bool crosses_network = false;
    /// From what was received to what the next hop sends, with a group for each task.
    std::vector<Task> tasks;
    Moves forwarding;
    TESSEL_FIELDS(sent, received, tasks, forwarding)
  };
  struct Tile {
    Moves of_roots;                       // With a group for each block.
    Moves of_leaves, of_repeats;          // With a board, the first has the repeats too.
    Moves of_own_leaves;                  // From a board, those whose roots this worker owns.
    std::vector<Index> reached;           // The roots, if only those have totals.
    std::vector<Index> reached_in_block;  // How many.
    std::int64_t terms = 0;               // The elements that `of_roots` moves.
    TESSEL_FIELDS(of_roots, of_leaves, of_repeats, of_own_leaves, reached, reached_in_block)
  };
  /// `leaves` has those of each of this worker's tiles. Collective.
  Schedule(collectives::Team& team, const Route& route, const Deputies& deputies,
           const std::vector<Leaves>& leaves, Purpose purpose);

  /// The first rows are the leaves of this worker's tiles.
  RowId leaves_row(int tile) const { return tile; }

  std::vector<Hop> hops;  // In the order in which they happen.
  std::vector<Tile> tiles;
  RowId rows = 0;
  /// If a fetch ends on a board (board.h), its row and size. Its last hop then has no ports.
  RowId board_row = 0;
  std::size_t board_elements = 0;
  DerivedSeal seal;
};

}  // namespace tessel::scatter

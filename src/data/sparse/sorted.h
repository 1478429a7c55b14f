#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "comm/collectives/team.h"
#include "data/sparse/entries.h"

namespace tessel::sparse {

/// The canonical form of a sparse array: its entries in row-major order, each key once, dealt to
/// the tiles in nearly equal runs. Who holds what depends only on the keys and on T.
struct Sorted {
  Shape shape;
  Type element;
  std::int64_t count = 0;        // Of all tiles.
  std::vector<EntryList> tiles;  // This worker's.
  std::int64_t before = 0;       // The count on all lower ranks.

  /// The count on this worker.
  std::int64_t held() const;
  /// Sets `before`. Collective.
  void count_those_before(collectives::Team& team);
  /// No row this long or shorter is shared between tiles.
  std::int64_t longest_whole_row(int tiles) const;

  /// Visits this worker's entries in a box of positions, and perhaps others between its first and
  /// last rows and columns. It takes a search in each of those rows.
  template <class Visit>
  void for_each_around(const dense::Box& box, Visit&& visit) const {
    if (box.empty()) return;
    dense::Point last = box.high;
    for (int d = 0; d < box.rank; ++d) --last[d];
    const Coordinates coordinates(shape);
    const Key from = coordinates.key_of(box.low), to = coordinates.key_of(last);
    for (const EntryList& list : tiles) {
      auto run = std::ranges::lower_bound(list.runs(), from.row, {}, &EntryList::Run::row);
      for (; run != list.runs().end() && run->row <= to.row; ++run) {
        const auto columns = list.columns(*run);
        auto column = std::ranges::lower_bound(columns, from.column);
        for (; column != columns.end() && *column <= to.column; ++column)
          visit(Key{run->row, *column}, list.value(run->begin + (column - columns.begin())));
      }
    }
  }
};

/// Folds a later value for a key into the earlier one.
using Merge = std::function<void(std::byte* earlier, const std::byte* later)>;
/// Adds scalars as Adder does, and serves one sort. Of other types the later value wins.
/// `has_wrapped` is kept as the Adder's, if any are added.
Merge adding(const Type& element, bool* has_wrapped = nullptr);

/// Takes entries held anywhere. Those with one key are merged in the order of their holders' ranks
/// and then of the list. Entries that are in order already move only to even out the tiles.
Sorted sort_entries(collectives::Team& team, const Shape& shape, const Type& element,
                    EntryList entries, const Merge& merge, Zeros zeros = Zeros::drop);

/// Consecutive entries of a worker's list, and the tile that is to hold them.
struct Stretch {
  std::size_t begin = 0, end = 0;
  TileId tile;
};
/// Says where entries belong that are in order, within each worker and from one to the next, and
/// sets the count of `sorted`. `run_at` gives the run around a place in this worker's `size`.
std::vector<Stretch> deal_out(collectives::Team& team, Sorted& sorted, std::size_t size,
                              const std::function<EntryList::Run(std::size_t)>& run_at);

Sorted without_zeros(collectives::Team& team, Sorted sorted, Zeros zeros);

}  // namespace tessel::sparse

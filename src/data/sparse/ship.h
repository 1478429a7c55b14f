// Moves entries, and other bytes, between tiles at set-up.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/team.h"
#include "data/sparse/entries.h"

namespace tessel::sparse {

/// Sends each entry of `lists`, taken one list after another, to its bin in `bins`. Every tile has
/// `bins_per_tile` consecutive bins. Returns this worker's bins. Within a bin, entries keep the
/// order of their senders' ranks and then of the lists, so the number of workers does not show.
std::vector<EntryList> ship(collectives::Team& team, std::size_t element_bytes,
                            std::vector<EntryList> lists, Bins bins, int bins_per_tile = 1);

/// Bytes from one tile to another.
struct Letter {
  TileId from = 0, to = 0;
  Bytes bytes;

  template <class Value>
  static Letter of(TileId from, TileId to, std::span<const Value> values) {
    const auto bytes = std::as_bytes(values);
    return {from, to, Bytes(bytes.begin(), bytes.end())};
  }
  /// Opens a parcel, which is the letter's bytes and then `from` and `to`.
  static Letter in(Bytes parcel);
  template <class Value>
  std::span<const Value> as() const {
    return {reinterpret_cast<const Value*>(bytes.data()), bytes.size() / sizeof(Value)};
  }
};

/// Returns the letters for this worker's tiles, by their senders' ranks and then in sending order.
std::vector<Letter> deliver(collectives::Team& team, std::vector<Letter> letters);

}  // namespace tessel::sparse

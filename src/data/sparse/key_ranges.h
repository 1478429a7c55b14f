// Which worker has which range of keys. In a large job nobody learns that of every worker: they
// form groups, and a worker knows the ranges of the groups, and of the members of some.
// Both calls are collective.
#pragma once

#include "comm/collectives/team.h"
#include "data/sparse/entries.h"

namespace tessel::sparse {

/// A sample sort's first half: gives each worker a range of the `count` keys that all have. Equal
/// keys stay in the order of their holders' ranks, and then of the list.
EntryList split_by_key(collectives::Team& team, EntryList list, std::int64_t count);

/// From `front` to `back`, both included. At first it is empty.
struct KeyRange {
  void include(Key key) { *this = {std::min(front, key), std::max(back, key), rank}; }
  bool meets(const KeyRange& other) const {
    return std::max(front, other.front) <= std::min(back, other.back);
  }

  Key front{INT64_MAX, INT64_MAX}, back{-1, -1};
  std::int64_t rank = 0;  // Of the worker that has them.
};

/// Takes this worker's tiles of a sorted array. Returns, in order, the ranges of at least those
/// workers who have keys that are `wanted`.
std::vector<KeyRange> find_holders(collectives::Team& team, std::span<const EntryList> tiles,
                                   const KeyRange& wanted);

}  // namespace tessel::sparse

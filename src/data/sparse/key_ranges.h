// Which worker has which range of keys. In a large job nobody learns that of every worker: they
// form groups, and a worker knows the ranges of the groups, and of the members of its own.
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
  bool empty() const { return back < front; }

  Key front{INT64_MAX, INT64_MAX}, back{-1, -1};
  std::int64_t rank = 0;  // Of the worker to ask for them.
};
/// In order, and none empty.
using Holders = std::vector<KeyRange>;

/// Takes this worker's tiles of a sorted array. Returns whom it asks at each step of a search: in a
/// large job, first a member of each group, and then, for those who asked it, its own group's.
std::vector<Holders> find_holders(collectives::Team& team, std::span<const EntryList> tiles);

}  // namespace tessel::sparse

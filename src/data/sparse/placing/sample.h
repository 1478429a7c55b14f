// Placement is decided from samples of the nonzeros that depend only on the matrix.
#pragma once

#include <algorithm>
#include <vector>

#include "base/scramble.h"
#include "comm/collectives/setup.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

/// Picks about `wanted` of all the entries, one from each of as many equal runs. Returns
/// `describe(list, run, place in list)` of those that this worker has.
template <class Value>
std::vector<Value> sample_entries(const Sorted& matrix, std::int64_t wanted, auto describe) {
  const std::int64_t stride = std::max<std::int64_t>(1, matrix.count / wanted);
  const auto pick = [&](std::int64_t i) { return i * stride + std::int64_t(scramble(i) % stride); };
  std::vector<Value> values;
  std::int64_t first = matrix.before, next = first / stride;
  if (pick(next) < first) ++next;
  for (std::int64_t picked = pick(next); const EntryList& list : matrix.tiles) {
    for (const EntryList::Run& run : list.runs())
      for (; picked < first + std::int64_t(run.end); picked = pick(++next))
        values.push_back(describe(list, run, std::size_t(picked - first)));
    first += list.size();
  }
  return values;
}

}  // namespace tessel::sparse

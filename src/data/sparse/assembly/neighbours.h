// A row that touches one position of a grid is likely to touch its neighbours, as a ray does, and
// so is the next row. So neighbours get consecutive slots: they then share a cache line, and two of
// them share one index and one load.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "data/dense/box.h"
#include "data/sparse/assembly/draft.h"

namespace tessel::sparse {

/// Some positions, grouped in bricks of 8 neighbours. Each is named by its place among them.
class Bricks {
 public:
  Bricks(std::span<const std::int64_t> positions, const dense::Box& region);

  /// All that share a brick with this one, in an order in which each touches the next.
  std::span<const std::uint32_t> around(std::uint32_t one) const {
    const std::uint32_t brick = brick_of_[one];
    return std::span(members_).subspan(starts_[brick], starts_[brick + 1] - starts_[brick]);
  }

 private:
  std::vector<std::uint32_t> members_, starts_, brick_of_;
};

/// Moves the pairs of nonzeros with consecutive minors to the start of each line. The minors are
/// below `slots`.
void put_pairs_first(PanelDraft& draft, Nonzeros& nonzeros, std::size_t slots);

}  // namespace tessel::sparse

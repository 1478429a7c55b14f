#pragma once

#include <span>
#include <vector>

#include "data/sparse/large_vector.h"
#include "data/sparse/locator.h"

namespace tessel::sparse {

/// Distinct positions in the order in which they travel: by owner, and then by address.
struct TravelOrder {
  /// The positions from `begin` up to `end` are this tile's.
  struct Owner {
    int tile = 0;
    std::size_t begin = 0, end = 0;
  };

  TravelOrder() = default;
  /// Each position's number is its place among `positions`.
  TravelOrder(const dense::Layout& layout, std::span<const std::int64_t> positions);

  std::vector<Owner> owners;
  LargeVector<Address> addresses;
  LargeVector<std::uint32_t> numbers;
};

}  // namespace tessel::sparse

#include "data/reductions/table.h"

#include <algorithm>

namespace tessel::reductions {

Table::Kind Table::kind_for(const Operation& operation, const Shape& shape) {
  if (shape.whole) return Kind::strand;
  if (operation.plan->at_owners) return Kind::partitioned;
  if (!shape.dimensions->empty()) return Kind::box;
  // A direct table may take this much for each element, and a little besides.
  constexpr double kBytesPerElement = 32, kFreeBytes = 16 << 10;
  const double bytes = double(shape.bins->keys()) * operation.state_bytes();
  if (bytes <= kFreeBytes + kBytesPerElement * shape.elements.size()) return Kind::direct;
  // The ends of more bins' lists would not stay in the cache.
  constexpr std::int64_t kMostBins = 4096, kLargestState = 24, kElementsPerBin = 4;
  const bool partitions =
      operation.state_bytes() <= kLargestState &&
      shape.bins->count() <= std::min(kMostBins, shape.elements.size() / kElementsPerBin);
  return partitions ? Kind::partitioned : Kind::hashed;
}

}  // namespace tessel::reductions

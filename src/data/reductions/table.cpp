#include "data/reductions/table.h"

namespace tessel::reductions {

Table::Kind Table::kind_for(const Operation& operation, const Shape& shape) {
  if (shape.whole) return Kind::strand;
  if (!shape.dimensions->empty()) return Kind::box;
  // A direct table may take this much for each element, and a little besides.
  constexpr double kBytesPerElement = 32, kFreeBytes = 16 << 10;
  const double bytes = double(shape.bins->keys()) * operation.state_bytes();
  return bytes <= kFreeBytes + kBytesPerElement * shape.elements.size() ? Kind::direct
                                                                        : Kind::hashed;
}

}  // namespace tessel::reductions

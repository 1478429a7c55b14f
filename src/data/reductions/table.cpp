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

Elements KeyedSieve::keep(const plan::Reduction& reduction, const Elements& elements,
                          const std::int64_t*& keys) {
  const Elements kept = sieve_.keep(reduction, elements);
  if (kept.count == elements.count) return kept;
  keys_.resize(elements.count);
  for (std::int64_t i = 0; i < kept.count; ++i) keys_[i] = keys[sieve_.origins()[i]];
  keys = keys_.data();
  return kept;
}

}  // namespace tessel::reductions

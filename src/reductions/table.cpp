#include "reductions/table.h"

#include <algorithm>
#include <numeric>

#include "reductions/copying.h"

namespace tessel::reductions {
namespace {

/// The numbers of `located`, in order of bin.
std::vector<std::int64_t> order_by_bin(const Bins& bins, std::span<const std::int64_t> located) {
  const auto bin_of = [&](std::int64_t i) { return std::uint64_t(located[i]) / Bins::kKeys; };
  const std::int64_t count = std::ssize(located);
  std::vector<std::int64_t> order(count);
  if (bins.count() > 16 * count) {
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, bin_of);
    return order;
  }
  std::vector<std::int64_t> next(bins.count() + 1);
  for (std::int64_t i = 0; i < count; ++i) ++next[bin_of(i) + 1];
  std::partial_sum(next.begin(), next.end(), next.begin());
  for (std::int64_t i = 0; i < count; ++i) order[next[bin_of(i)]++] = i;
  return order;
}

}  // namespace

Table::Kind Table::kind_for(const Operation& operation, const Shape& shape) {
  if (!shape.dimensions->empty()) return Kind::box;
  // A direct table may take this much for each element, and a little besides.
  constexpr double kBytesPerElement = 32, kFreeBytes = 16 << 10;
  const double bytes = double(shape.bins->keys()) * operation.state_bytes();
  return bytes <= kFreeBytes + kBytesPerElement * shape.elements.size() ? Kind::direct
                                                                        : Kind::hashed;
}

void cut_listed(const Bins& bins, std::span<const std::int64_t> located, const char* states,
                const std::int64_t* slots, std::size_t state_bytes, Arena& arena,
                std::vector<Piece>& pieces) {
  std::vector<std::int64_t> order = order_by_bin(bins, located);
  const std::size_t count = order.size();
  auto* offsets = arena.make<std::uint16_t>(count);
  char* sorted = arena.make<char>(count * state_bytes);
  for (std::size_t begin = 0, end = 0; begin < count; begin = end) {
    const std::int64_t bin = located[order[begin]] / Bins::kKeys;
    for (; end < count && located[order[end]] < (bin + 1) * Bins::kKeys; ++end)
      offsets[end] = static_cast<std::uint16_t>(located[order[end]]);
    pieces.push_back({{.bin = bin, .count = static_cast<std::int32_t>(end - begin)},
                      offsets + begin,
                      sorted + begin * state_bytes});
  }
  if (slots)
    for (std::int64_t& i : order) i = slots[i];
  gather(sorted, states, order.data(), count, state_bytes);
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

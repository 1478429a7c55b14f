#include "data/sparse/links/travel_order.h"

#include "base/radix_sort.h"

namespace tessel::sparse {

TravelOrder::TravelOrder(const dense::Layout& layout, std::span<const std::int64_t> positions)
    : addresses(positions.size()), numbers(positions.size()) {
  if (positions.empty()) return;
  struct Item {
    std::uint32_t owner, address, number;
  };
  LargeVector<Item> items(positions.size());
  Locator locator(layout);
  for (std::uint32_t i = 0; i < items.size(); ++i) {
    const std::uint64_t place = locator.place(positions[i]);
    items[i] = {std::uint32_t(place >> 32), Address(place), i};
  }
  radix_sort(items,
             [](const Item& item) { return std::uint64_t{item.owner} << 32 | item.address; });
  for (std::size_t i = 0; const auto& [owner, address, number] : items) {
    if (owners.empty() || owners.back().tile != int(owner)) owners.push_back({int(owner), i});
    addresses[i] = address;
    numbers[i] = number;
    owners.back().end = ++i;
  }
}

}  // namespace tessel::sparse

#include "comm/scatter/leaves.h"

#include "base/errors.h"
#include "base/radix_sort.h"

namespace tessel::scatter {

Leaves::Leaves(std::span<const Root> of_leaf) : count(of_leaf.size()) {
  if (count > UINT32_MAX)
    throw UserError("one tile names over 4 billion elements by index; use a larger --tiles");
  struct Item {
    Root root;
    Index number;
  };
  std::vector<Item> items;
  items.reserve(count);
  for (Index i = 0; i < count; ++i)
    if (of_leaf[i].tile != Root::kNone) items.push_back({of_leaf[i], i});
  radix_sort(items, [](const Item& item) {
    return std::uint64_t(item.root.tile) << 32 | item.root.index;
  });

  roots.reserve(items.size());
  numbers.reserve(items.size());
  for (const auto& [root, number] : items) {
    if (owners.empty() || owners.back().tile != root.tile) {
      owners.push_back({root.tile, roots.size()});
    } else if (root.index == roots.back()) {
      repeats.push_back(number);
      originals.push_back(numbers.back());
      continue;
    }
    roots.push_back(root.index);
    numbers.push_back(number);
    owners.back().end = roots.size();
  }
}

}  // namespace tessel::scatter

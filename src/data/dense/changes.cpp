#include "data/dense/changes.h"

#include <algorithm>

namespace tessel::dense {

void Changes::add(const Box& box, std::uint64_t version) {
  constexpr std::size_t kMostOpen = 8;
  if (box.empty()) return;
  // How many elements that were not written would be stored if `box` joined another.
  const auto waste = [&](const Box& open) {
    return hull(open, box).size() - open.size() - box.size();
  };
  version_ = version;
  if (std::ranges::any_of(open_, [&](const Box& open) { return open.contains(box); })) return;
  std::erase_if(open_, [&](const Box& open) { return box.contains(open); });
  const auto nearest = std::ranges::min_element(open_, {}, waste);
  if (open_.empty() || (waste(*nearest) > 0 && open_.size() < kMostOpen))
    open_.push_back(box);
  else
    *nearest = hull(*nearest, box);
}

std::span<const Changes::Extent> Changes::seal(std::size_t element_bytes) {
  // An extent has a cost of its own at every later checkpoint, so small neighbours are joined.
  constexpr std::size_t kSmallBytes = 16 << 10;
  if (open_.empty()) return sealed_;
  for (Box newest : open_) {
    for (; !sealed_.empty(); sealed_.pop_back()) {
      const Box both = hull(sealed_.back().box, newest);
      if (both != newest && both.size() * element_bytes > kSmallBytes) break;
      newest = both;
    }
    sealed_.push_back({newest, version_});
  }
  open_.clear();

  // Overlaps, as in a ring buffer, would pile up on the disk. Then it all starts again as one.
  std::int64_t stored = 0;
  Box all = sealed_.front().box;
  for (const Extent& extent : sealed_) {
    stored += extent.box.size();
    all = hull(all, extent.box);
  }
  if (2 * stored > 3 * all.size() || sealed_.size() > kMostExtents) sealed_ = {{all, version_}};
  return sealed_;
}

}  // namespace tessel::dense

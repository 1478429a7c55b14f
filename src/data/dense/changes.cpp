#include "data/dense/changes.h"

#include <utility>

namespace tessel::dense {

void Changes::add(const Box& box, std::uint64_t version) {
  if (box.empty()) return;
  if (open_.version == 0)
    open_.box = box;
  else if (open_.box != box)
    open_.box = hull(open_.box, box);
  open_.version = version;
}

std::span<const Changes::Extent> Changes::seal(std::size_t element_bytes) {
  // An extent has a cost of its own at every later checkpoint, so small neighbours are joined.
  constexpr std::size_t kSmallBytes = 16 << 10;
  if (open_.version == 0) return sealed_;
  Extent newest = std::exchange(open_, {});
  for (; !sealed_.empty(); sealed_.pop_back()) {
    const Box both = hull(sealed_.back().box, newest.box);
    if (both != newest.box && both.size() * element_bytes > kSmallBytes) break;
    newest.box = both;
  }
  sealed_.push_back(newest);

  // Overlaps, as in a ring buffer, would pile up on the disk. Then it all starts again as one.
  std::int64_t stored = 0;
  for (const Extent& extent : sealed_) {
    stored += extent.box.size();
    newest.box = hull(newest.box, extent.box);
  }
  if (2 * stored > 3 * newest.box.size() || sealed_.size() > kMostExtents) sealed_ = {newest};
  return sealed_;
}

}  // namespace tessel::dense

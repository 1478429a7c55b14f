#include "runtime/windows.h"

namespace tessel::runtime {

std::optional<arrays::Region> window_for(const arrays::Region& array, const arrays::Affine& indices,
                                         const arrays::Box& swept, std::int64_t before,
                                         std::int64_t after, int tiles) {
  constexpr std::int64_t kSmallTile = 1 << 18;
  if (array.size() / tiles < kSmallTile) return std::nullopt;

  arrays::Region window = array;
  if (swept.empty()) {
    for (int d = 0; d < array.rank; ++d) window.ranges[d].count = 1;
    return window;
  }
  const arrays::Box image = indices.image(swept);
  for (int d = 0; d < array.rank; ++d) {
    kernel::Range& range = window.ranges[d];
    const bool last = d + 1 == array.rank;
    const std::int64_t low =
        arrays::divide_down(image.low[d] - range.first, range.stride) - (last ? before : 0);
    const std::int64_t high =
        arrays::divide_up(image.high[d] - 1 - range.first, range.stride) + 1 + (last ? after : 0);
    if (low >= 0 && high <= range.count)
      range = {range.first + low * range.stride, high - low, range.stride};
  }
  return window.size() <= array.size() / 2 ? std::optional(window) : std::nullopt;
}

}  // namespace tessel::runtime

#include "runtime/windows.h"

namespace tessel::runtime {

std::optional<dense::Region> window_for(const dense::Region& array, const dense::Affine& indices,
                                        const dense::Box& swept, std::int64_t before,
                                        std::int64_t after, int tiles) {
  constexpr std::int64_t kSmallTile = 1 << 18;
  if (array.size() / tiles < kSmallTile) return std::nullopt;

  dense::Region window = array;
  if (swept.empty()) {
    for (int d = 0; d < array.rank; ++d) window.ranges[d].count = 1;
    return window;
  }
  const dense::Box image = indices.image(swept);
  for (int d = 0; d < array.rank; ++d) {
    kernel::Range& range = window.ranges[d];
    const bool last = d + 1 == array.rank;
    const std::int64_t low =
        dense::divide_down(image.low[d] - range.first, range.stride) - (last ? before : 0);
    const std::int64_t high =
        dense::divide_up(image.high[d] - 1 - range.first, range.stride) + 1 + (last ? after : 0);
    if (low >= 0 && high <= range.count)
      range = {range.first + low * range.stride, high - low, range.stride};
  }
  return window.size() <= array.size() / 2 ? std::optional(window) : std::nullopt;
}

}  // namespace tessel::runtime

#include "data/dense/instalments.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "base/thresholds.h"
#include "data/dense/blocks.h"

namespace tessel::dense {
namespace {

/// A message costs about as much as copying this does, whatever its length.
const std::size_t kLeastBytes = threshold<std::size_t>(48 << 10, 16);
/// A link of 25 Gb/s carries this in about a microsecond, so sending less ahead is not worth a
/// call.
const std::size_t kLeastBytesAhead = threshold<std::size_t>(2 << 10, 8);
/// With fewer, a link is seldom the limit, and the further messages cost up to 7%
/// (journal/faces-that-leave-early.md).
const int kManyMachines = threshold(8, 2);
/// A box is halved so often at most.
constexpr int kMostHalvings = 5;

/// How far its worker's sweep has got when it comes to each position of a tile.
struct Walk {
  Blocks blocks;
  int earlier_tiles, tiles;

  int instalment_of(const Point& position) const {
    const std::int64_t done = earlier_tiles * blocks.count() + blocks.locate(position).block;
    return int(done * kInstalments / (tiles * blocks.count()));
  }
};

/// Halves the box across the dimension that the walk takes longest to cross.
void cut(const Walk& walk, std::size_t of, const Box& box, int halvings,
         std::vector<Portion>& portions) {
  Point last = box.low;
  std::pair<std::int64_t, int> slowest;
  for (int d = 0; d < box.rank; ++d) {
    Point across = box.low;
    last[d] = across[d] = box.high[d] - 1;
    if (box.extent(d) > 1) slowest = std::max(slowest, {walk.blocks.locate(across).block, d});
  }
  const int instalment = walk.instalment_of(last);
  if (halvings == 0 || walk.instalment_of(box.low) == instalment)
    return portions.push_back({of, box, instalment});
  const int d = slowest.second;
  Box lower = box, upper = box;
  lower.high[d] = upper.low[d] = box.low[d] + box.extent(d) / 2;
  cut(walk, of, lower, halvings - 1, portions);
  cut(walk, of, upper, halvings - 1, portions);
}

}  // namespace

bool can_hide_a_message(std::int64_t elements) {
  return elements >= threshold<std::int64_t>(1 << 16, 0);
}

std::vector<Portion> cut_into_instalments(const Layout& layout, TileRun tiles,
                                          std::span<const TileBox> boxes, std::size_t element_bytes,
                                          int machines) {
  constexpr int kLast = kInstalments - 1;
  if (!can_hide_a_message(layout.region().size() / layout.tiles() * tiles.size())) return {};
  std::vector<Portion> portions;
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    const auto& [tile, box] = boxes[i];
    const Blocks blocks(layout.box(tile), /*ordered=*/false, layout.grain(tile));
    cut({blocks, tile - tiles.begin, tiles.size()}, i, box, kMostHalvings, portions);
  }
  std::array<std::size_t, kInstalments> bytes{};
  for (const Portion& portion : portions)
    bytes[portion.instalment] += portion.box.size() * element_bytes;
  std::size_t ahead = std::reduce(bytes.begin(), bytes.begin() + kLast);
  const std::size_t least = machines >= kManyMachines ? kLeastBytesAhead : kLeastBytes;
  if (ahead < least) return {};

  for (int k = 0; k < kLast; ++k) {
    if (bytes[k] >= std::clamp(ahead, least, kLeastBytes)) {
      ahead -= bytes[k];
      continue;
    }
    bytes[k + 1] += bytes[k];
    for (Portion& portion : portions)
      if (portion.instalment == k) ++portion.instalment;
  }
  return portions;
}

}  // namespace tessel::dense

#include "data/sparse/locator.h"

#include <algorithm>
#include <bit>

#include "base/errors.h"

namespace tessel::sparse {
namespace {

constexpr std::int64_t kBlock = dense::Blocks::kMostElements;
constexpr std::uint64_t kMostRecent = 16384;

std::int64_t line_length(const dense::Box& box) {
  return std::clamp<std::int64_t>(box.extent(box.rank - 1), 1, kBlock / 2);
}

}  // namespace

dense::Blocks addressable_blocks(const dense::Layout& layout, TileId tile) {
  const dense::Blocks blocks(layout.box(tile), /*ordered=*/false, layout.grain(tile));
  if (blocks.count() > UINT32_MAX / kBlock)
    throw UserError(
        "a tile of a vector is too long for a product with a sparse array; use more processes, or "
        "a larger --tiles");
  return blocks;
}

Locator::Locator(const dense::Layout& layout)
    : layout_(layout),
      whole_(layout.region().box()),
      per_line_(1 / double(line_length(whole_))),
      recent_(
          std::bit_ceil(std::min<std::uint64_t>(kMostRecent, whole_.size() / line_length(whole_)))),
      last_box_(layout.box(TileId(0))) {}

void Locator::find_owner(std::int64_t position, Run& run) {
  const dense::Point point = whole_.position_at(position);
  if (!last_box_.contains(point)) last_box_ = layout_.box(last_owner_ = layout_.owner(point));
  const int last = whole_.rank - 1;
  const std::int64_t line = position - point[last];
  run = {line + last_box_.low[last], line + last_box_.high[last], last_owner_};
}

const dense::Blocks& Locator::blocks_of(TileId tile) {
  std::optional<dense::Blocks>& blocks = blocks_[tile];
  if (!blocks) blocks = addressable_blocks(layout_, tile);
  return *blocks;
}

void Locator::find_address(std::int64_t position, Run& run) {
  const dense::Point point = whole_.position_at(position);
  const TileId owner = layout_.owner(point);
  const int last = whole_.rank - 1;
  const dense::Blocks& blocks = blocks_of(owner);
  const auto [block, offset] = blocks.locate(point);
  const dense::Box box = blocks.has_whole_rows() ? blocks.box() : blocks[block];
  const std::int64_t before = point[last] - box.low[last];
  run = {position - before, position - before + box.extent(last), owner,
         Address(block * kBlock + offset - before)};
}

scatter::Leaves leaves_at(const dense::Layout& layout, std::span<const std::int64_t> positions) {
  if (positions.empty()) return {};
  LargeVector<scatter::Root> roots(positions.size());
  Locator locator(layout);
  std::ranges::transform(positions, roots.begin(), [&](std::int64_t position) {
    const std::uint64_t place = locator.place(position);
    return scatter::Root{TileId(place >> 32), Address(place)};
  });
  return scatter::Leaves(roots);
}

}  // namespace tessel::sparse

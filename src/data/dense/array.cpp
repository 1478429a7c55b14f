#include "data/dense/array.h"

#include <atomic>

#include "base/errors.h"
#include "base/rounding.h"
#include "data/dense/border.h"

namespace tessel::dense {
namespace {

constexpr std::int64_t kLine = 64;
constexpr std::int64_t kLeastAlignedRow = 4 * kLine;  // Padding shorter rows costs too much.

std::uint64_t new_version() {
  static std::atomic<std::uint64_t> latest = 0;
  return latest.fetch_add(1, std::memory_order_relaxed) + 1;
}

bool divides_line(std::int64_t bytes) { return bytes > 0 && kLine % bytes == 0; }

}  // namespace

Box Format::stored_box(const Box& box) const {
  Box stored = grown(box, below, above);
  const int last = box.rank - 1;
  const auto element = static_cast<std::int64_t>(element_bytes);
  if (divides_line(element) && stored.extent(last) > box.extent(last) &&
      box.extent(last) * element >= kLeastAlignedRow)
    stored.high[last] = stored.low[last] + round_up(stored.extent(last), kLine / element);
  return stored;
}

void for_each_outside(Box box, const Box& inner, const std::function<void(const Box&)>& visit) {
  if (box.empty()) return;
  if (!overlap(box, inner)) return visit(box);
  for (int d = 0; d < box.rank; ++d) {
    if (box.low[d] < inner.low[d]) {
      Box side = box;
      side.high[d] = box.low[d] = inner.low[d];
      visit(side);
    }
    if (box.high[d] > inner.high[d]) {
      Box side = box;
      side.low[d] = box.high[d] = inner.high[d];
      visit(side);
    }
  }
}

Array::Array(SharedLayout layout, Format format, TileRun owned, Contents start)
    : layout_(std::move(layout)), format_(std::move(format)), owned_(owned), tiles_(owned.size()) {
  for (int i = 0; i < owned.size(); ++i) {
    Tile& tile = tiles_[i];
    tile.number = owned.begin + i;
    tile.box = layout_->box(layout_->is_replicated() && i == 0 ? TileId(0) : tile.number);
    allocate(tile, start);
  }
  fill_border();
  fresh_ = start == Contents::zeros;
}

void Array::allocate(Tile& tile, Contents start) const {
  const auto element = static_cast<std::int64_t>(format_.element_bytes);
  tile.patch.element_bytes = element;
  if (tile.box.empty()) return;
  const Box stored = format_.stored_box(tile.box);
  const std::int64_t ghost_bytes = format_.below[stored.rank - 1] * element;
  const std::int64_t lead_bytes = divides_line(element) ? (kLine - ghost_bytes % kLine) % kLine : 0;
  tile.memory = Buffer(lead_bytes + stored.size() * element, start);
  tile.patch = Patch::packed(tile.memory.data() + lead_bytes, stored, element);
}

void Array::fill_border() {
  if (echoes(format_.border)) border_held_.reset();
  if (format_.border != Border::constant || !format_.has_ghosts()) return;
  if (border_held_ == format_.border_value) return;
  border_held_ = format_.border_value;
  for (const Tile& tile : tiles_)
    for_each_outside(grown(tile.box, format_.below, format_.above), region().box(),
                     [&](const Box& side) { fill(tile.patch, side, format_.border_value.data()); });
}

void Array::mark_written() {
  mark_partly_written();
  for (Tile& tile : tiles_) tile.changes.add(tile.box, version_);
}

void Array::mark_partly_written() {
  version_ = new_version();
  fresh_ = false;
}

bool Array::can_swap_with(const Array& other) const {
  return layout_ == other.layout_ && element_bytes() == other.element_bytes() &&
         format_.below == other.format_.below && format_.above == other.format_.above;
}

bool Array::take_memory_of(Array& earlier) {
  if (*layout_ != *earlier.layout_ || format_ != earlier.format_ || owned_ != earlier.owned_)
    return false;
  for (std::size_t i = 0; i < tiles_.size(); ++i) {
    std::swap(tiles_[i].memory, earlier.tiles_[i].memory);
    std::swap(tiles_[i].patch, earlier.tiles_[i].patch);
  }
  std::swap(border_held_, earlier.border_held_);
  return true;
}

void Array::swap_values(Array& other) {
  TESSEL_CHECK(can_swap_with(other), "swapped arrays must have one shape");
  std::swap(tiles_, other.tiles_);
  std::swap(version_, other.version_);
  std::swap(fresh_, other.fresh_);
  std::swap(border_held_, other.border_held_);
  if (format_ == other.format_) return;
  fresh_ = other.fresh_ = false;
  fill_border();
  other.fill_border();
}

}  // namespace tessel::dense

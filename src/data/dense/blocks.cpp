#include "data/dense/blocks.h"

#include <utility>

namespace tessel::dense {
namespace {
const int STRIP = atoi(getenv("STRIP") ? getenv("STRIP") : "16384"), GR = atoi(getenv("GR") ? getenv("GR") : "2048");

/// The length of nearly equal pieces of `extent`, none longer than `most`.
std::int64_t even_piece(std::int64_t extent, std::int64_t most) {
  return divide_up(extent, divide_up(extent, most));
}

}  // namespace

Blocks::Blocks(const Box& box, bool ordered, std::int64_t grain) : box_(box) {
  if (box.empty()) return;
  const int last = box.rank - 1;
  std::int64_t room = box.rank == 3 ? std::min<std::int64_t>(grain, GR) : grain;
  count_ = 1;
  for (int d = last; d >= 0; --d) {
    shape_[d] = even_piece(box.extent(d), room);
    // Pieces of a row start on cache lines.
    if (d == last && shape_[d] < box.extent(d)) shape_[d] = divide_up(shape_[d], 64) * 64;
    counts_[d] = divide_up(box.extent(d), shape_[d]);
    room = counts_[d] == 1 ? room / shape_[d] : 1;
    count_ *= counts_[d];
  }
  if (ordered || box.rank < 3) return;

  const std::int64_t across = counts_[last - 1];
  constexpr std::int64_t kRowsOfANarrowStrip = 16;
  const std::int64_t narrow =
      std::clamp(kRowsOfANarrowStrip * box.extent(last), 2 * grain, kStripElements);
  const std::int64_t fitting =
      (grain < kMostElements ? narrow : STRIP) / (shape_[last - 1] * box.extent(last));
  if (fitting == 0 || fitting >= across) return;
  strip_ = even_piece(across, fitting);
  planes_ = count_ / (across * counts_[last]);
}

std::int64_t Blocks::most_elements() const { return Box{box_.rank, {}, shape_}.size(); }

Box Blocks::operator[](std::int64_t block) const {
  Box piece{box_.rank};
  get_bounds(block, piece.low.data(), piece.high.data());
  return piece;
}

void Blocks::get_bounds(std::int64_t block, std::int64_t* low, std::int64_t* high) const {
  const int last = box_.rank - 1;
  std::int64_t strip_start = 0;
  if (strip_ > 0) {
    const std::int64_t per_strip = strip_ * planes_ * counts_[last];
    strip_start = block / per_strip * strip_;
    block %= per_strip;
  }
  for (int d = last; d >= 0; --d) {
    std::int64_t step = 0, count = counts_[d];
    if (strip_ > 0 && d == last - 1) {
      step = strip_start;
      count = std::min(strip_, count - step);
    }
    if (block < count) {
      step += std::exchange(block, 0);
    } else if (count > 1) {
      step += block % count;
      block /= count;
    }
    low[d] = box_.low[d] + step * shape_[d];
    high[d] = std::min(box_.high[d], low[d] + shape_[d]);
  }
}

Blocks::Place Blocks::locate(const Point& position) const {
  std::int64_t block = 0, earlier_strips = 0, offset = 0;
  for (int d = 0; d < box_.rank; ++d) {
    std::int64_t inside = position[d] - box_.low[d], extent = shape_[d];
    if (counts_[d] > 1) {
      std::int64_t step = extent == 1 ? inside : inside / extent, count = counts_[d];
      inside -= step * extent;
      extent = std::min(extent, box_.extent(d) - step * extent);
      if (strip_ > 0 && d == box_.rank - 2) {
        const std::int64_t first = step / strip_ * strip_;
        earlier_strips = first * planes_ * counts_[d + 1];
        step -= first;
        count = std::min(strip_, count - first);
      }
      block = block * count + step;
    }
    offset = offset * extent + inside;
  }
  return {earlier_strips + block, static_cast<std::int32_t>(offset)};
}

}  // namespace tessel::dense

// Random layouts and formats, and arrays whose every element says where it is.
#pragma once

#include <cstring>
#include <random>

#include "base/types/values.h"
#include "data/dense/transfer.h"
#include "support/layouts.h"

namespace tessel::dense::samples {

constexpr std::int64_t kBorderValue = -7;

/// Seeded, so every worker draws the same.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}

  /// Both ends included.
  std::int64_t operator()(std::int64_t least, std::int64_t most) {
    return least + std::int64_t(engine_() % std::uint64_t(most - least + 1));
  }

  Region region(int rank, std::int64_t longest, std::int64_t widest_stride = 1) {
    Region region{rank};
    for (int d = 0; d < rank; ++d)
      region.ranges[d] = {(*this)(-3, 3), (*this)(1, longest), (*this)(1, widest_stride)};
    return region;
  }

  SharedLayout layout(const Region& region, int tiles) {
    const auto anywhere = [&](const Box& box, int, int count) {
      const int d = (*this)(0, box.rank - 1);
      return Cut{(*this)(box.low[d], box.high[d]), d, int((*this)(1, count - 1))};
    };
    const std::int64_t kind = (*this)(0, 6);
    return std::make_shared<Layout>(kind < 3   ? Layout::balanced(region, tiles)
                                    : kind < 5 ? tessel::testing::layout_by(region, tiles, anywhere)
                                    : kind == 5 ? Layout::in_order(region, tiles)
                                                : Layout::replicated(region, tiles));
  }

  Format format(int rank, std::int64_t widest) {
    Format format{.element_bytes = 8, .corners = (*this)(0, 1) == 1};
    for (int d = 0; d < rank; ++d)
      format.below[d] = (*this)(0, widest), format.above[d] = (*this)(0, widest);
    format.border = Border((*this)(0, 4));
    if (format.border == Border::constant) format.border_value = to_bytes(kBorderValue);
    return format;
  }

 private:
  std::mt19937_64 engine_;
};

template <class Visit>
void for_each_position(const Box& box, Visit visit) {
  for (std::int64_t i = 0; i < box.size(); ++i) visit(box.position_at(i));
}

inline std::int64_t& element(const Patch& patch, const Point& position) {
  return *reinterpret_cast<std::int64_t*>(patch.at(position));
}

/// Sets each element to `start` plus its row-major position.
inline void number(Array& array, std::int64_t start) {
  for (const Tile& tile : array.tiles())
    for_each_position(tile.box, [&](const Point& position) {
      element(tile.patch, position) = start + array.region().box().offset_of(position);
    });
  array.mark_written();
}

/// What a numbered array gives at any position, if anything.
inline std::optional<std::int64_t> numbered(const Array& array, std::int64_t start,
                                            Point position) {
  const Box whole = array.region().box();
  const Border border = array.format().border;
  for (int d = 0; d < whole.rank; ++d) {
    const std::int64_t count = whole.high[d];
    for (std::int64_t& p = position[d]; p < 0 || p >= count;) {
      if (border == Border::none) return std::nullopt;
      if (border == Border::constant) return kBorderValue;
      if (border == Border::clamp) p = p < 0 ? 0 : count - 1;
      if (border == Border::wrap) p += p < 0 ? count : -count;
      if (border == Border::reflect) p = p < 0 ? -1 - p : 2 * count - 1 - p;
    }
  }
  return start + whole.offset_of(position);
}

}  // namespace tessel::dense::samples

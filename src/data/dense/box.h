// Boxes of positions, and the regions whose positions they count.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "base/kernel/abi.h"

namespace tessel::dense {

using kernel::kMaxRank;

/// A position, or one number for each dimension. Entries beyond the rank are 0.
using Point = std::array<std::int64_t, kMaxRank>;

/// The positions low[d] <= p[d] < high[d]. It is empty if high[d] <= low[d] in any dimension.
struct Box {
  int rank = 0;
  Point low{}, high{};

  std::int64_t extent(int d) const { return std::max<std::int64_t>(0, high[d] - low[d]); }
  bool empty() const {
    for (int d = 0; d < rank; ++d)
      if (high[d] <= low[d]) return true;
    return false;
  }
  std::int64_t size() const {
    if (empty()) return 0;
    std::int64_t size = 1;
    for (int d = 0; d < rank; ++d) size *= high[d] - low[d];
    return size;
  }
  bool contains(const Point& position) const {
    for (int d = 0; d < rank; ++d)
      if (position[d] < low[d] || position[d] >= high[d]) return false;
    return true;
  }
  /// Every box contains the empty ones.
  bool contains(const Box& other) const;

  /// How many of the box's positions come before `position` in row-major order.
  std::int64_t offset_of(const Point& position) const {
    std::int64_t offset = 0;
    for (int d = 0; d < rank; ++d) offset = offset * (high[d] - low[d]) + position[d] - low[d];
    return offset;
  }
  /// The inverse of `offset_of`.
  Point position_at(std::int64_t offset) const {
    Point position{};
    for (int d = rank - 1; d > 0; --d) {
      position[d] = low[d] + offset % (high[d] - low[d]);
      offset /= high[d] - low[d];
    }
    position[0] = low[0] + offset;
    return position;
  }

  auto operator<=>(const Box&) const = default;
};

Box intersection(const Box& a, const Box& b);
bool overlap(const Box& a, const Box& b);
/// The smallest box that contains both.
Box hull(const Box& a, const Box& b);
/// An empty box stays empty.
Box grown(const Box& box, const Point& below, const Point& above);

/// Calls `visit(first position)` for each run of the box along its last dimension, in row-major
/// order. Every run is box.extent(box.rank - 1) long.
template <class Visit>
void for_each_row(const Box& box, Visit&& visit) {
  if (box.empty()) return;
  for (Point position = box.low;;) {
    visit(static_cast<const Point&>(position));
    int d = box.rank - 2;
    for (; d >= 0 && ++position[d] == box.high[d]; --d) position[d] = box.low[d];
    if (d < 0) return;
  }
}

/// A region's value. Ranges beyond the rank are zeros.
struct Region {
  int rank = 0;
  std::array<kernel::Range, kMaxRank> ranges{};

  /// From `rank` ranges as they lie in the frame. One of fewer than two indices gets the stride 1.
  static Region at(const void* ranges, int rank);
  /// [0..extents[0], 0..extents[1], ...].
  static Region of(std::initializer_list<std::int64_t> extents);

  /// All its positions.
  Box box() const;
  std::int64_t size() const { return box().size(); }
  /// The region of the dimensions first <= d < first + count.
  Region factor(int first, int count) const;
  Point index_at(const Point& position) const;

  /// Whether each dimension has the same indices, however they were written.
  bool operator==(const Region& other) const;
};

/// The number of indices, or nothing if that does not fit in 63 bits.
std::optional<std::int64_t> checked_size(const Region& region);

/// As a user would write them: "[0..4, 1..9 by 2]" and "(3, 5)", or "3" for rank 1.
std::string to_string(const Region& region);
std::string to_string(const Point& index, int rank);

/// Division by a positive number, rounding down and up.
inline std::int64_t divide_down(std::int64_t a, std::int64_t b) { return a / b - (a % b < 0); }
inline std::int64_t divide_up(std::int64_t a, std::int64_t b) { return a / b + (a % b > 0); }

}  // namespace tessel::dense

#pragma once

#include <optional>

#include "data/dense/box.h"

namespace tessel::dense {

/// Maps the positions p of a sweep to points of an array: coordinate a is base[a] plus the sum of
/// slope[a][d] * p[d]. A dimension of the sweep that has one position has slopes of 0.
struct Affine {
  int sweep_rank = 0, array_rank = 0;
  Point base{};
  std::array<Point, kMaxRank> slope{};

  /// From each position of `region` to its index.
  static Affine indices_of(const Region& region);

  /// Wraps on overflow, as a program's own integers do.
  Point operator()(const Point& position) const;
  /// The bounding box of the points of `box`, cut off at plus and minus 2^62.
  Box image(const Box& box) const;
  /// Whether the image reaches so far that it leaves some of the points out.
  bool is_cut_off(const Box& box) const;

  bool operator==(const Affine&) const = default;
};

/// Turns a map to indices into a map to the positions of `region`, continued beyond its ends.
/// Returns nothing if some index would fall between two of the region's.
std::optional<Affine> to_positions(const Affine& indices, const Region& region);

/// The first position of `box`, in row-major order, whose index is not one of the region's.
std::optional<Point> first_stray(const Affine& indices, const Box& box, const Region& region);

}  // namespace tessel::dense

#pragma once

#include <algorithm>

#include "data/dense/layout.h"

namespace tessel::sparse {

/// A regular grid of boxes that are nearly cubes, and cover a box that starts at 0.
class Neighbourhoods {
 public:
  /// There are `least` of them or up to twice as many, if the box has so many positions.
  Neighbourhoods(const dense::Box& whole, std::int64_t least)
      : whole_(whole), sides_(whole.high), grid_(whole) {
    std::fill_n(grid_.high.begin(), grid_.rank, 1);
    while (grid_.size() < std::min(least, whole.size())) {
      const auto longest = std::ranges::max_element(sides_);
      *longest = dense::divide_up(*longest, 2);
      grid_.high[longest - sides_.begin()] =
          dense::divide_up(whole.high[longest - sides_.begin()], *longest);
    }
  }

  std::int64_t count() const { return grid_.size(); }
  /// Of a row-major position.
  std::int64_t number_at(std::int64_t position) const {
    dense::Point point = whole_.position_at(position);
    for (int d = 0; d < whole_.rank; ++d) point[d] /= sides_[d];
    return grid_.offset_of(point);
  }
  double size_of(std::int64_t number) const {
    const dense::Point place = grid_.position_at(number);
    double size = 1;
    for (int d = 0; d < whole_.rank; ++d)
      size *= double(std::min(sides_[d], whole_.high[d] - place[d] * sides_[d]));
    return size;
  }

 private:
  dense::Box whole_;
  dense::Point sides_;
  dense::Box grid_;
};

}  // namespace tessel::sparse

#pragma once

#include <vector>

#include "data/sparse/filing/draft.h"
#include "data/sparse/kernels/kernels.h"

namespace tessel::sparse {

/// Lines this long fill enough lanes by themselves.
constexpr std::size_t kLongLine = 24;
/// Lines shorter than this cost more to start and finish than their second indices do to read.
constexpr std::size_t kShortLine = 5;

/// What to do with a panel's long lines.
enum class LineOrder { as_given, by_length };

/// One panel's lines, sorted into the formats of kernels.h. It is used again for each panel.
class Formats {
 public:
  Formats(const Nonzeros& nonzeros, LineOrder order)
      : minors_(nonzeros.minors.data()), order_(order) {}

  void sort(std::span<const Line> lines);
  bool is_dense(const Line& line) const;

  Panel panel;  // Without its pointers.
  std::vector<Line> banded, grouped, singles;
  std::vector<Line> points;  // Of one nonzero each.

 private:
  bool starts_a_band(std::span<const Line> lines) const;
  void put_longest_first();
  void deal_points();
  void measure(std::span<const Line> lines);

  const std::uint32_t* minors_;
  LineOrder order_;
  std::vector<Line> spare_;
};

}  // namespace tessel::sparse

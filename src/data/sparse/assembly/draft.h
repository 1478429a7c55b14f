// Nonzeros on their way into panels.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "data/sparse/large_vector.h"

namespace tessel::sparse {

/// Minor indices, and their values.
struct Nonzeros {
  std::size_t element_bytes = 0;
  LargeVector<std::uint32_t> minors;
  LargeVector<std::byte> values;
};

/// `size` of the nonzeros from `begin` on, which have one major index.
struct Line {
  std::uint32_t major, size;
  std::size_t begin;
};

/// Lines, in panels. The majors of a panel span at most 65,536.
struct PanelDraft {
  LargeVector<Line> lines;
  std::vector<std::size_t> starts{0};  // Of the panels among the lines, and last their end.
  bool has_pairs = false;              // At the starts of its lines (neighbours.h).
  std::size_t strips = 1;              // So many panels in a row share their majors.

  std::size_t panels() const { return starts.size() - 1; }
  std::span<const Line> operator[](std::size_t panel) const {
    return std::span(lines).subspan(starts[panel], starts[panel + 1] - starts[panel]);
  }
  void end_panel() { starts.push_back(lines.size()); }
};

}  // namespace tessel::sparse

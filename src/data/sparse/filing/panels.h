#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/buffer.h"
#include "data/sparse/filing/formats.h"

namespace tessel::sparse {

/// A nonzero by its local indices. A double holds any f32 exactly.
struct Nonzero {
  std::uint32_t major, minor;
  double value;
};

/// How many nonzeros each format holds, and what they all take.
struct FormatCounts {
  std::int64_t banded = 0, grouped = 0, single = 0, dense = 0, points = 0, lines = 0, bytes = 0;
  std::int64_t without_values = 0;  // Of those, the ones that share theirs.

  std::int64_t nonzeros() const { return banded + grouped + single + dense + points; }
  FormatCounts operator+(const FormatCounts& other) const;
};

/// Some of a tile's nonzeros, in the formats of kernels.h.
class Panels {
 public:
  Panels() = default;
  Panels(const Nonzeros& nonzeros, const Draft& draft, LineOrder order);

  bool empty() const { return counts_.lines == 0; }
  /// A block is a panel of the draft as it was before it was cut into strips.
  std::int64_t blocks() const { return std::ssize(panels_) / std::int64_t(strips_); }
  std::span<const Panel> of_block(std::int64_t block) const {
    return std::span(panels_).subspan(block * strips_, strips_);
  }
  auto begin() const { return panels_.begin(); }
  auto end() const { return panels_.end(); }
  const FormatCounts& counts() const { return counts_; }

  /// Visits a panel's nonzeros, in the order of storage.
  void for_each(const Panel& panel, const std::function<void(const Nonzero&)>& visit) const;

 private:
  std::size_t element_bytes_ = 0, strips_ = 1;
  std::vector<Panel> panels_;
  dense::Buffer structure_, values_;
  FormatCounts counts_;
};

}  // namespace tessel::sparse

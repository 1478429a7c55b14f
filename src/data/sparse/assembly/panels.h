#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/kernel/spmv.h"
#include "data/sparse/assembly/draft.h"

namespace tessel::sparse {

using kernel::Panel;

/// How many nonzeros each format holds, and what they all take.
struct FormatCounts {
  std::int64_t dia = 0, sell = 0, csr = 0, dense = 0, coo = 0, bytes = 0;

  std::int64_t nonzeros() const { return dia + sell + csr + dense + coo; }
  FormatCounts operator+(const FormatCounts& other) const;
};

/// Some of a tile's nonzeros, in the formats of kernel/spmv.h. Formats are chosen by counts, never
/// by timing, because a format fixes the order of its sums.
class Panels {
 public:
  Panels() = default;
  Panels(const Nonzeros& nonzeros, const Draft& draft);

  /// A block is a panel of the draft as it was before it was cut into strips.
  std::int64_t blocks() const { return std::ssize(panels_) / std::int64_t(strips_); }
  std::span<const Panel> of_block(std::int64_t block) const {
    return all().subspan(block * strips_, strips_);
  }
  std::span<const Panel> all() const { return panels_; }
  const FormatCounts& counts() const { return counts_; }

  using Visitor = std::function<void(std::uint32_t major, std::uint32_t minor, const char* value)>;
  void for_each(std::span<const Panel> panels, const Visitor& visit) const;

 private:
  std::size_t element_bytes_ = 0, strips_ = 1;
  std::vector<Panel> panels_;
  Buffer structure_, values_;
  FormatCounts counts_;
};

}  // namespace tessel::sparse

#pragma once

#include <array>
#include <cstring>
#include <functional>
#include <numeric>
#include <span>
#include <utility>
#include <vector>

#include "base/buffer.h"
#include "base/flat.h"
#include "base/kernel/spmv.h"
#include "data/sparse/assembly/draft.h"

namespace tessel::sparse {

using kernel::Panel;

/// The formats of kernel/spmv.h, in the order in which a panel stores them.
enum PanelFormat { kCsr, kDia, kSell, kDense, kCoo, kFormats };
inline constexpr const char* kFormatNames[] = {"long lines (CSR)", "bands (DIA)",
                                               "slices of 8 short lines (SELL)", "dense lines",
                                               "single entries (COO)"};
static_assert(std::size(kFormatNames) == kFormats);

/// Writes the next head or index of a panel's structure, which need not be aligned.
template <class Value>
void put(char*& stream, const Value& value) {
  std::memcpy(std::exchange(stream, stream + sizeof value), &value, sizeof value);
}

/// How many nonzeros each format holds, and what they all take.
struct FormatCounts {
  std::array<std::int64_t, kFormats> in_format{};
  std::int64_t bytes = 0;

  std::int64_t nonzeros() const { return std::reduce(in_format.begin(), in_format.end()); }
  FormatCounts operator+(const FormatCounts& other) const;
};

/// Some of a tile's nonzeros, in the formats of kernel/spmv.h. Formats are chosen by counts, never
/// by timing, because a format fixes the order of its sums.
class Panels {
 public:
  Panels() = default;
  Panels(const Nonzeros& nonzeros, const PanelDraft& draft);

  /// Each block of the tile has one panel, or if its lines were cut into strips, one for each.
  std::int64_t blocks() const { return std::ssize(panels_) / std::int64_t(strips_); }
  std::span<const Panel> of_block(std::int64_t block) const {
    return all().subspan(block * strips_, strips_);
  }
  std::span<const Panel> all() const { return panels_; }
  std::size_t element_bytes() const { return element_bytes_; }
  const FormatCounts& counts() const { return counts_; }

  using Visitor = std::function<void(std::uint32_t major, std::uint32_t minor, const char* value)>;
  void for_each(std::span<const Panel> panels, const Visitor& visit) const;

  enum class By { major, minor };
  /// A copy with each value, a double, multiplied by the factor at one of its indices. It has no
  /// indices of its own, so these panels must outlive it.
  Panels times(const double* factors, By index) const;

  void serialize(Flat& flat) const;
  void serialize(FlatReader& reader);

 private:
  std::size_t element_bytes_ = 0, strips_ = 1;
  std::vector<Panel> panels_;
  Buffer structure_, values_;
  std::size_t structure_bytes_ = 0, values_bytes_ = 0;  // That are used.
  FormatCounts counts_;
};

}  // namespace tessel::sparse

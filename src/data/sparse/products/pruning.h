// A product whose result is used only under a mask need not multiply the other rows.
//
// The formats interleave rows, so skipping some would still read nearly all of the memory. Instead
// the wanted rows are copied into panels of their own, which are kept if the mask comes again, as
// the colours of a Gauss-Seidel sweep do. Each row takes its terms in the same order as before, so
// no bit depends on what is copied or kept.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/derived_seal.h"
#include "data/sparse/assembly/panels.h"

namespace tessel::sparse {

/// A copy of the lines of some panels whose majors are `wanted`.
class PrunedPanels {
 public:
  PrunedPanels(std::span<const Panel> panels, std::size_t element_bytes, const bool* wanted);

  std::span<const Panel> all() const { return panels_; }
  std::size_t nonzeros() const { return nonzeros_; }
  void flatten(Flat& flat) const;

 private:
  template <class Index>
  void add(const Panel& panel, std::size_t element_bytes, const bool* wanted);

  std::vector<Panel> panels_;
  std::vector<Buffer> memory_;
  std::size_t nonzeros_ = 0;
};

/// The masks that one block of rows has met. Its copies have no more nonzeros than the block has.
class Pruning {
 public:
  /// Panels that have at least the wanted rows of `whole`. They last until the next call.
  std::span<const Panel> panels_for(std::span<const Panel> whole, std::size_t element_bytes,
                                    std::span<const bool> wanted);

 private:
  struct Known {
    std::vector<std::uint8_t> bits;
    std::optional<PrunedPanels> copy;
    DerivedSeal seal;

    std::span<const Panel> use_copy();
  };

  std::vector<Known> known_;
  std::optional<PrunedPanels> passing_;
  std::size_t kept_nonzeros_ = 0;
  bool is_full_ = false;
  int misses_ = 0;  // Since a copy was last used again.
};

}  // namespace tessel::sparse

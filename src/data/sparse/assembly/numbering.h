#pragma once

#include <cstdint>
#include <span>

#include "data/sparse/large_vector.h"

namespace tessel::sparse {

/// Numbers positions from 0, in the order in which they are first seen.
class Numbering {
 public:
  /// It will be asked about `uses` times, for positions from `low` to `high`.
  Numbering(std::int64_t low, std::int64_t high, std::size_t uses);

  void number(std::span<const std::int64_t> positions, std::uint32_t* numbers);
  std::uint32_t operator()(std::int64_t position) {
    std::uint32_t its;
    number({&position, 1}, &its);
    return its;
  }

  /// By number.
  std::span<const std::int64_t> positions() const { return positions_; }

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;

  std::uint32_t add(std::int64_t position);
  std::uint32_t& hashed(std::int64_t position);
  void grow();

  /// Numbers, at position - `low_` if there is room for all of those, or else at a hash.
  LargeVector<std::uint32_t> table_;
  bool is_hashed_;
  std::int64_t low_;
  LargeVector<std::int64_t> positions_;
};

}  // namespace tessel::sparse

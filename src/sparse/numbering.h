#pragma once

#include <cstdint>
#include <vector>

namespace tessel::sparse {

/// Numbers positions from 0, in the order in which they are first seen.
class Numbering {
 public:
  std::uint32_t operator()(std::int64_t position) {
    for (std::size_t at = home(position);; at = (at + 1) & (table_.size() - 1)) {
      if (table_[at].position == position) return table_[at].number;
      if (table_[at].position < 0) return add(position, at);
    }
  }

  /// By number.
  const std::vector<std::int64_t>& positions() const { return positions_; }

 private:
  struct Entry {
    std::int64_t position = -1;
    std::uint32_t number = 0;
  };

  /// Keeps neighbouring positions in one cache line.
  std::size_t home(std::int64_t position) const {
    return (std::uint64_t(position >> 2) * 0x9e3779b97f4a7c15 >> shift_) ^ (position & 3);
  }
  std::uint32_t add(std::int64_t position, std::size_t at);

  int shift_ = 64 - 6;
  std::vector<Entry> table_ = std::vector<Entry>(64);
  std::vector<std::int64_t> positions_;
};

}  // namespace tessel::sparse

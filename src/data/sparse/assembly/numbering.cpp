#include "data/sparse/assembly/numbering.h"

#include <algorithm>
#include <bit>

#include "base/errors.h"

namespace tessel::sparse {

Numbering::Numbering(std::int64_t low, std::int64_t high, std::size_t uses)
    : is_hashed_(std::uint64_t(high - low) >= 4 * uses), low_(low) {
  table_.assign(is_hashed_ ? 64 : high - low + 1, kNone);
  if (!is_hashed_) positions_.reserve(std::min(uses, table_.size()));
}

void Numbering::number(std::span<const std::int64_t> positions, std::uint32_t* numbers) {
  for (const std::int64_t position : positions) {
    if (is_hashed_ && 2 * positions_.size() >= table_.size()) grow();
    std::uint32_t& known = is_hashed_ ? hashed(position) : table_[position - low_];
    if (known == kNone) known = add(position);
    *numbers++ = known;
  }
}

std::uint32_t Numbering::add(std::int64_t position) {
  // Gather instructions take signed indices.
  if (positions_.size() == INT32_MAX)
    throw UserError(
        "one tile of a sparse array touches over 2 billion rows or columns; use more processes, or "
        "a larger --tiles");
  positions_.push_back(position);
  return std::uint32_t(positions_.size() - 1);
}

/// Keeps neighbouring positions in one cache line.
std::uint32_t& Numbering::hashed(std::int64_t position) {
  const int shift = std::countl_zero(table_.size() - 1);
  std::size_t at = (std::uint64_t(position >> 2) * 0x9e3779b97f4a7c15 >> shift) ^ (position & 3);
  while (table_[at] != kNone && positions_[table_[at]] != position)
    at = (at + 1) & (table_.size() - 1);
  return table_[at];
}

void Numbering::grow() {
  table_.assign(4 * table_.size(), kNone);
  for (std::uint32_t i = 0; i < positions_.size(); ++i) hashed(positions_[i]) = i;
}

}  // namespace tessel::sparse

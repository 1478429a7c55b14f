#include "sparse/numbering.h"

#include "base/errors.h"

namespace tessel::sparse {

std::uint32_t Numbering::add(std::int64_t position, std::size_t at) {
  // Gather instructions take signed indices.
  if (positions_.size() == INT32_MAX)
    throw UserError(
        "one tile of a sparse array touches over 2 billion rows or columns; use more processes, or "
        "a larger --tiles");
  const auto number = std::uint32_t(positions_.size());
  positions_.push_back(position);
  table_[at] = {position, number};
  if (2 * positions_.size() <= table_.size()) return number;

  table_.assign(2 * table_.size(), {});
  --shift_;
  for (std::uint32_t i = 0; i < positions_.size(); ++i) {
    for (at = home(positions_[i]); table_[at].position >= 0;) at = (at + 1) & (table_.size() - 1);
    table_[at] = {positions_[i], i};
  }
  return number;
}

}  // namespace tessel::sparse

#include "runtime/picked_cells.h"

#include "base/kernel/arithmetic.h"

namespace tessel::runtime {

PickedCells::PickedCells(const plan::Operand& operand, const dense::Affine& indices,
                         const dense::Region& array)
    : indices_(indices), before_(operand.before), after_(operand.after) {
  const int along = indices.sweep_rank - 1, last = array.rank - 1;
  const std::int64_t slope = indices.slope[last][along];
  follows_row_ = slope == 0 || (array.ranges[last].stride == 1 && plan::is_near(slope));
  for (int a = 0; a < last; ++a) follows_row_ &= indices.slope[a][along] == 0;
  step_ = follows_row_ ? slope : before_ + 1 + after_;
}

bool PickedCells::moves_along(int d) const {
  return std::ranges::any_of(indices_.slope,
                             [d](const dense::Point& slope) { return slope[d] != 0; });
}

dense::Box PickedCells::cells_for(dense::Box share) const {
  if (share.empty()) return share;
  const int along = share.rank - 1;
  for (int d = 0; d < along; ++d) {
    if (moves_along(d)) continue;
    share.low[d] = 0;
    share.high[d] = 1;
  }
  const std::int64_t first = step_ * share.low[along], last = step_ * (share.high[along] - 1);
  share.low[along] = std::min(first, last) - before_;
  share.high[along] = std::max(first, last) + after_ + 1;
  return share;
}

dense::Point PickedCells::index_of(dense::Point cell) const {
  std::int64_t& along = cell[indices_.sweep_rank - 1];
  const std::int64_t position = follows_row_ ? 0 : (along + before_) / step_;
  const std::int64_t further = along - position * step_;
  along = position;
  dense::Point index = indices_(cell);
  index[indices_.array_rank - 1] = kernel::add(index[indices_.array_rank - 1], further);
  return index;
}

}  // namespace tessel::runtime

#pragma once

#include "compiler/plan/sweep.h"
#include "data/dense/affine.h"

namespace tessel::runtime {

/// The shape of a copy that holds little more of an operand than a sweep reads. Its cells are the
/// sweep's own positions, with each row stretched so that the kernel finds the neighbours that the
/// operand promises, and any step that it took for granted.
class PickedCells {
 public:
  PickedCells() = default;
  PickedCells(const plan::Operand& operand, const dense::Affine& indices,
              const dense::Region& array);

  /// From the cell of one position to that of the next in its row.
  std::int64_t step() const { return step_; }
  /// Along a row, cells this far apart have indices at even distances.
  std::int64_t period() const { return follows_row_ ? 1 : step_; }
  /// If not, one cell serves all the positions along that dimension of the sweep.
  bool moves_along(int d) const;
  dense::Box cells_for(dense::Box share) const;
  dense::Point index_of(dense::Point cell) const;

 private:
  dense::Affine indices_;
  std::int64_t before_ = 0, after_ = 0, step_ = 1;
  bool follows_row_ = false;  // Whether a row of cells is a stretch of one of the array's rows.
};

}  // namespace tessel::runtime

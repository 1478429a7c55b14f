#pragma once

#include "arrays/affine.h"
#include "plan/sweep.h"

namespace tessel::runtime {

/// The shape of a copy that holds little more of an operand than a sweep reads. Its cells are the
/// sweep's own positions, with each row stretched so that the kernel finds the neighbours that the
/// operand promises, and any step that it took for granted.
class PickedCells {
 public:
  PickedCells() = default;
  PickedCells(const plan::Operand& operand, const arrays::Affine& indices,
              const arrays::Region& array);

  /// From the cell of one position to that of the next in its row.
  std::int64_t step() const { return step_; }
  arrays::Box cells_for(arrays::Box share) const;
  arrays::Point index_of(arrays::Point cell) const;

 private:
  arrays::Affine indices_;
  std::int64_t before_ = 0, after_ = 0, step_ = 1;
  bool follows_row_ = false;  // Whether a row of cells is a stretch of one of the array's rows.
};

}  // namespace tessel::runtime

// Which indices of its array a plan::Access names, now that its subscripts have values.
#pragma once

#include <optional>

#include "data/dense/affine.h"
#include "runtime/frame.h"
#include "runtime/instances.h"

namespace tessel::runtime {

/// From the positions of `region` to the indices that `access` names, given the frame's values.
dense::Affine indices_of(const plan::Access& access, const dense::Region& region,
                         const Frame& frame);

/// What a kernel sees of these elements, if each index of its sweep names those `positions`.
kernel::View view_of(const dense::Patch& elements, const dense::Affine& positions);

/// Adds to the array's `reads` all that the operand may name, on any worker, in a sweep of
/// `region`.
void add_reads(Instance& array, const plan::Operand& operand, const dense::Affine& indices,
               const dense::Region& region);

/// The first position of `region` at which an unguarded operand names an index that has no value.
struct Stray {
  dense::Point position, index;
};
std::optional<Stray> find_stray(const plan::Operand& operand, const dense::Affine& indices,
                                const dense::Region& region, const Instance& array);

}  // namespace tessel::runtime

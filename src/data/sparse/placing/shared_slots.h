// The layout of a side that is not an operator's home.
#pragma once

#include "data/sparse/placing/slot_sample.h"

namespace tessel::sparse {

/// Null, unless some tile of `even` would own the positions of several times its share of the
/// slots. Then a layout in which no tile has much over twice the mean of slots, or of elements.
/// `slot_cost` is in units of a nonzero's. Collective.
dense::SharedLayout layout_that_shares_slots(collectives::Team& team, const SlotSample& sample,
                                             const SlotSample::TileOf& tile_of,
                                             const dense::Layout& even, double slot_cost);

}  // namespace tessel::sparse

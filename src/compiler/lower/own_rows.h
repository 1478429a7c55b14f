// A store whose computed subscripts stay within rows that its other subscripts name by the
// statement's own indices, as in  [c in Map, l in Layers] counts[c, l, bin_of(v[c][l])] += 1.
// No other index reaches those rows, so it is made in place, as a private loop of one trip.
#pragma once

#include "compiler/ir/program.h"

namespace tessel::lower {

class Builder;

/// The dimensions of its array along which such a store may go anywhere. None for any other store.
std::vector<int> dimensions_within_own_rows(const tree::Parallel& store);

/// Takes a store whose names are those of the IR, and emits what the step needs to know beforehand.
std::optional<ir::PrivateLoop> as_store_to_own_rows(Builder& builder, tree::Parallel store);

}  // namespace tessel::lower

// How many elements a reduction takes, found without reading them.
#pragma once

#include "compiler/lower/values.h"

namespace tessel::lower {

/// How many elements each result of a use of a reduction takes. It is not yet lowered.
Expr count_of_elements(Builder& builder, Expr expr);

/// Lowers such a count over a `region` that is not empty. It skips the indices that its mask and
/// keys do not follow, and one that the mask only compares with bounds, as in `i != j`.
Expr lower_count(Builder& builder, Expr count, const Region& region, const Site& site);

}  // namespace tessel::lower

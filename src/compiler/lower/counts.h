// How many elements a reduction takes, found without reading them.
#pragma once

#include "compiler/lower/values.h"

namespace tessel::lower {

/// How many elements each result of a use of a reduction takes. It is not yet lowered.
Expr count_of_elements(Builder& builder, Expr expr);

/// Whether `lower_count` serves a region: it has indices, and none is so large that sums of them
/// might overflow.
Expr can_be_counted(const Builder& builder, const Expr& use, const Region& region);

/// 0..count, marked as a list of no indices, so that an error does not take one for the program's.
Region unnamed_indices(Builder& builder, std::int64_t count);

/// A bool.
Expr has_at_most(const Builder& builder, const Region& region, std::int64_t indices);

/// Lowers such a count over a `region` that is not empty. It need not loop over an index that the
/// mask and keys do not use, nor over one that the mask only compares with bounds, as in `i != j`.
Expr lower_count(Builder& builder, Expr count, const Region& region, const Site& site);

}  // namespace tessel::lower

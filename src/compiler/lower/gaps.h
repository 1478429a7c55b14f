#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// The same use of a reduction over `region`, for when it is given only some elements. It makes up
/// for the gaps between them, in all of which the inputs have the `background` values. `method`
/// is set to what a gap costs, for `tessel explain`.
Expr fill_gaps(Builder& builder, Expr use, const Region& region,
               const std::vector<Expr>& background, std::string& method);

/// The reduction of a few elements, each given by its inputs, as nested calls of its steps.
Expr fold_by_calls(Builder& builder, const tree::Reduce& use,
                   std::vector<std::vector<Expr>> elements);

Expr count_indices(const Builder& builder, const Region& region);

/// The same as `finalize_after_gap`, but it gives the state.
tree::FunctionId state_after_gap(Builder& builder, tree::ReductionId original);

/// For a reduction to which order means nothing, a function that takes all the gaps as one and then
/// finalizes. It is given the state, how many elements are missing, their inputs, and the
/// parameters.
tree::FunctionId finalize_after_gap(Builder& builder, tree::ReductionId original);

}  // namespace tessel::lower

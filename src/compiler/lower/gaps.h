#pragma once

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// A reduction that is given only some of another's elements, and makes up for the gaps between
/// them, in all of which the inputs have the same values.
///
/// Its parameters are the other's, then those values, the number of elements, and the first `index`
/// and its stride. Its inputs are the other's, with the element's position in place of `index`.
struct GapFilling {
  tree::ReductionId reduction;
  std::string method;  // What a gap costs, for `tessel explain`.
};
GapFilling fill_gaps(Builder& builder, tree::ReductionId original);

/// For a reduction to which order means nothing, a function that takes all the gaps as one and then
/// finalizes. It is given the state, how many elements are missing, their inputs, and the
/// parameters.
tree::FunctionId finalize_after_gap(Builder& builder, tree::ReductionId original);

}  // namespace tessel::lower

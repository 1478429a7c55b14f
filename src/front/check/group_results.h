// Groups as results. A function of the checked tree gives at most one array, so the caller declares
// a group's arrays, and passes them after the other arguments to be filled. Its values are returned
// as a tuple. For that, the arrays' regions must be formulas of the function's parameters.
#pragma once

#include "front/check/group_types.h"

namespace tessel::check {

/// The region in terms of the present function's parameters and the top level, if it can be.
std::optional<Region> in_terms_of_parameters(const Context& context, Region region);
/// Such a region, in terms of what `call` passes.
Region in_terms_of_arguments(const Context& context, Region region, const tree::Call& call);
/// The region in terms of what had been declared by `then`, if it can be.
std::optional<Region> in_earlier_terms(const Context& context, Region region,
                                       const Savepoint& then);

/// Makes that the result of the present function.
void declare_group_result(Context& context, const GroupType& type, Span span);
/// Adds to `function` the parameters for the result's arrays, unless it has them.
void add_result_parameters(const Context& context, const Result& result, tree::Function& function);
void return_group(Context& context, ArrayExpr value, Span span);

/// Declares the result's arrays and adds them to `call`. `rename` gives the caller's names for
/// dimensions. The values among the fields are still to be filled in, by `with_values`.
using RenameDimensions = std::function<std::vector<DimensionName>(std::vector<DimensionName>)>;
Group receive_group(Context& context, const Group& result, tree::Call& call,
                    const RenameDimensions& rename, Span span);
Group with_values(const Group& received, const std::optional<Expr>& returned);

}  // namespace tessel::check

// A statement may skip an array's zeros only if they stay zeros, and 0 * inf, 0 / 0 and 0 * -1 do
// not. A hazard is a bool, such as `x[j] is not finite`, that must be false at every index for a
// pattern to hold. Testing it is cheap if it follows fewer indices than the statement, or is itself
// a query. If the test fails, the statement visits every index.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// Whether a zero must come out as +0, or may as well be -0 (zero_signs.h).
enum class Signs { ignored, kept };

/// Nothing if there is no cheap test.
using Hazards = std::optional<std::vector<Expr>>;

/// The hazards under which leaving out a value would miss an error.
Hazards of_errors(const Builder& builder, const Expr& value, std::span<const VariableId> indices);
/// The hazards under which zero times the factor, or zero over the divisor, would not be zero.
Hazards of_factor(const Builder& builder, const Expr& factor, std::span<const VariableId> indices,
                  Signs signs);
Hazards of_divisor(const Expr& divisor, std::span<const VariableId> indices, Signs signs);

/// The hazards of multiplying and dividing by these numbers in another order than the program's:
/// that one is so large or so small that a partial product, or a sum of those, could overflow or
/// underflow.
std::vector<Expr> of_regrouping(const std::vector<Expr>& factors);

/// A bool, for a float. It is true of -0.
Expr has_minus_sign(const Expr& x);
/// A bool: whether the value is anything but a zero, or with signs kept, anything but +0.
Expr is_not_zero(const Expr& value, Signs signs);

/// A bool: `first or second()`. What `second` emits is run only if the first is false.
Expr lower_either(Builder& builder, const Expr& first, const std::function<Expr()>& second);

/// A bool, not yet lowered: whether the flag is true at any index of the space.
Expr anywhere(const Builder& builder, const Space& space, const Expr& flag);

bool follows_fewer(const Expr& expr, std::span<const VariableId> indices);

/// Whether it can be evaluated with no risk of an error, even where the program would not.
bool is_safe_anywhere(const Builder& builder, const Expr& hazard);

/// Whether some index of the space might take an element outside an array that has no border.
bool may_stray(const Builder& builder, const Expr& expr, const Space& space);
/// Whether computing a reduction might be an error, also by reading outside an array.
bool reduction_may_fail(Builder& builder, const Expr& reduce);
/// Whether its only possible error is that an index, as a subscript, leaves an array.
bool can_only_stray(const Builder& builder, const Expr& reduce);
/// Emits what finds whether no such reduction in the expressions would do so anywhere in the space,
/// and returns that bool. It takes no pass if the indices' ranges lie within the arrays'.
Expr lower_reductions_stay_inside(Builder& builder, const std::vector<Expr>& exprs,
                                  const Space& space);

/// Emits what finds whether no hazard holds anywhere in the space, and returns that bool. Each
/// costs a pass over the dimensions that it follows, and they share a round. One whose mask follows
/// further dimensions is tested without it first.
Expr lower_hazard_test(Builder& builder, const std::vector<Expr>& hazards, const Space& space);

}  // namespace tessel::lower

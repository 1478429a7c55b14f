// Values that are `inout`. The function gets copies, and gives them back before its own result;
// the caller then assigns them. So `step(s, x)` is checked as `s = step(s, x)`, and stays pure.
#pragma once

#include "front/check/binding.h"

namespace tessel::check {

inline bool is_inout_value(const syntax::Parameter& parameter) {
  return parameter.inout && parameter.type.kind != syntax::TypeExpr::Kind::array;
}

/// Whether `call` is of a function that has such a parameter, written or hidden.
bool changes_values(const Context& context, const Syntax& call);

void require_changeable(const Context& context, const syntax::Parameter& parameter,
                        const Type& type, const ArrayExpr& argument);

/// Of what a call gives: those values and any result but an array, as a tuple if there are several.
std::optional<Type> outcome_type(const std::vector<Expr>& inouts, const Result& result);

/// Makes every way out of the function give that.
void return_inouts(tree::Function& function, const std::vector<Expr>& inouts);

/// The arguments for those parameters, with their subscripts evaluated now.
std::vector<Expr> inout_targets(Context& context, const syntax::Function& function,
                                CallBinding& binding, Span call);

/// Throws if the function would also know a target by its own name, and so miss its changes.
/// For an unfinished instance, this notes them to be checked at its end.
void require_one_name(const Context& context, Instantiation& instance,
                      const std::vector<Expr>& targets);

/// Throws if the `call` may change an array that a target is in: copying back would undo that.
void require_left_alone(const Context& context, const syntax::Function& function,
                        const std::vector<Expr>& targets, std::span<const tree::Stmt> call);

/// Assigns the targets from what a call gave, and returns the function's own result if it has one.
std::optional<Expr> assign_inouts(Context& context, const std::vector<Expr>& targets, Expr outcome,
                                  bool has_result, Span span);

}  // namespace tessel::check

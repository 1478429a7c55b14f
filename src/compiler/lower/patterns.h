// The sparsity predicate: where an expression may be other than zero, judged from what its
// operations do with a zero. Expressions here are not yet lowered.
#pragma once

#include "compiler/lower/builder.h"
#include "compiler/lower/hazards.h"

namespace tessel::lower {

/// Outside this pattern the expression is zero or false, provided that none of the pattern's
/// hazards holds. Nothing if there is no such pattern.
std::optional<Pattern> nonzero_pattern(const Builder& builder, const Expr& expr,
                                       std::span<const VariableId> indices,
                                       Signs signs = Signs::ignored);

/// For an expression like log(1 + A), of which `nonzero_pattern` can tell nothing: its sparse
/// operands, with the hazard that trying it on zeros does not give zero.
std::optional<Pattern> pattern_by_trial(const Builder& builder, const Expr& expr,
                                        std::span<const VariableId> indices,
                                        Signs signs = Signs::ignored);

/// The pattern of an expression that is evaluated only if `condition` holds. Elsewhere its hazards
/// need not matter, and must not fail.
std::optional<Pattern> only_if(const Builder& builder, const Expr& condition,
                               std::optional<Pattern> pattern, std::span<const VariableId> indices);

/// The pattern of the expression's sparse operands, if outside it the expression has the same value
/// at every index; and that value.
struct Background {
  Pattern pattern;
  Expr value;
};
std::optional<Background> background_of(const Builder& builder, const Expr& expr,
                                        std::span<const VariableId> indices, Signs signs);

/// The same where that value may follow some of the indices.
std::optional<Background> tried_on_zeros(const Builder& builder, const Expr& expr,
                                         std::span<const VariableId> indices);

std::optional<Pattern> in_both(std::optional<Pattern> left, std::optional<Pattern> right);
std::optional<Pattern> in_either(std::optional<Pattern> left, std::optional<Pattern> right);

/// Whether it names an array that may be stored sparsely.
bool reads_sparse(const Builder& builder, const Expr& expr);

std::vector<const Expr*> leaves_of(const Pattern& pattern);
/// Those of `indices` that some leaf follows.
std::vector<VariableId> indices_bound(const Pattern& pattern, std::span<const VariableId> indices);

/// The pattern; and if it joins arrays over different indices, the parts that could serve should
/// only some of them turn out sparse.
std::vector<Pattern> choices_of(const Builder& builder, const Pattern& pattern,
                                std::span<const VariableId> indices);

/// The pattern with its leaves in the normal form of ir/affine.h, in terms of a sweep's own
/// indices.
Pattern normal_form(Builder& builder, Pattern pattern, const Space& space);

}  // namespace tessel::lower

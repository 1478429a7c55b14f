// Reductions that the compiler writes, from those that the program declares.
#pragma once

#include <optional>

#include "compiler/lower/values.h"

namespace tessel::lower {

/// A plain sum, whose terms, state and result have one type.
tree::ReductionId declare_sum(tree::Program& program, std::string name, Span span,
                              const Type& type);

std::size_t state_bytes(const Builder& builder, const tree::Reduce& reduce);

/// Gives each sum of integers one type for its terms, its state and its result.
///
/// That is `i32` if the result is at once narrowed to it: integers wrap, so the bits are the same,
/// and a table of counts is half the size.
void unify_integer_sums(tree::Program& program);

/// Where `accumulate` must take its elements one by one, moves what it computes from an element
/// alone, such as a histogram's bin, into further inputs. The loop that computes those runs in
/// vectors.
void move_work_into_inputs(Builder& builder, Reduction& use, std::vector<Expr>& inputs);

/// Makes the mask one more input, so that nothing after lowering need know of it.
void make_mask_an_input(Builder& builder, Reduction& use, std::vector<Expr>& inputs,
                        const Expr& mask);

/// The same use of a reduction, which gives its state; and a call of `finalize` that lacks its
/// first operand, that state.
std::pair<Expr, Expr> split_off_finalize(Builder& builder, Expr expr);

/// The same use of a reduction, with other names for its own indices.
Expr with_indices(Expr expr, const std::vector<VariableId>& indices);

/// Makes a keyed use only record each element's inputs, for the keys' owners to reduce.
void reduce_at_owners(Builder& builder, ReductionId id);

/// Where `condition` fails, the first of the region of keys stands in for the key. Returns whether
/// that region has any.
Expr use_keys_only_if(Builder& builder, tree::Reduce& reduce, const Expr& condition);

/// A reduction over several dimensions, as one over the `outer` indices of the states of the rest.
/// It keeps order if those are the first.
Expr by_rows(Builder& builder, Expr whole, std::span<const VariableId> outer);
/// Whether that is possible for a keyed reduction: whether every row has one key.
bool can_key_rows(const tree::Reduce& reduce, std::span<const VariableId> outer);

/// The same use of a reduction, with its mask as one more input. It is not yet lowered.
Expr with_mask_as_input(Builder& builder, Expr expr);

/// A `finalize` that can fail must not run where the site's guard leaves its result unwanted. If
/// that is a danger, reduces only as far as the states, and finalizes them under the guard.
std::optional<Expr> lower_with_guarded_finalize(Builder& builder, const Expr& expr,
                                                const Site& site);

}  // namespace tessel::lower

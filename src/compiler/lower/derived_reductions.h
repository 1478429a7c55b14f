// Reductions that the compiler writes, from those that the program declares.
#pragma once

#include <optional>

#include "compiler/lower/values.h"

namespace tessel::lower {

/// The number in this type, which it may have already.
Expr converted(Expr number, const Type& type);

/// A plain sum, whose terms, state and result have one type.
tree::ReductionId declare_sum(tree::Program& program, std::string name, Span span,
                              const Type& type);

std::size_t state_bytes(const Builder& builder, const tree::Reduce& reduce);
/// A guess: each input comes from an array, of 8 bytes an element or more.
std::size_t element_bytes(const Builder& builder, const tree::Reduce& reduce);

/// Gives each sum one type for its terms and its result. Where they differed, that is its total's,
/// and the result is converted.
///
/// For integers it is `i32` if the result is at once narrowed to it: integers wrap, so the bits are
/// the same, and a table of counts is half the size.
void unify_sums(tree::Program& program);

/// Where `accumulate` must take its elements one by one, moves what it computes from an element
/// alone, such as a histogram's bin, into further inputs. The loop that computes those runs in
/// vectors.
void move_work_into_inputs(Builder& builder, Reduction& use, std::vector<Expr>& inputs);

/// The same for a call that updates a large value, such as a kept state. Its operands are lowered.
void move_work_into_arguments(Builder& builder, Expr& call);

/// An input that is a literal, as in `count[R per key](true)`, needs no column.
void put_constants_in_step(Builder& builder, Reduction& use, std::vector<Expr>& inputs);

/// Makes the mask one more input, so that nothing after lowering need know of it.
void make_mask_an_input(Builder& builder, Reduction& use, std::vector<Expr>& inputs,
                        const Expr& mask);

/// The same use of a reduction, which gives its state.
Expr without_finalize(Builder& builder, Expr expr);
/// That, and a call of `finalize` that lacks its first operand, that state.
std::pair<Expr, Expr> split_off_finalize(Builder& builder, Expr expr);

/// The same use of a reduction, with other names for its own indices.
Expr with_indices(Expr expr, const std::vector<VariableId>& indices);

/// Makes a keyed use only record each element's inputs, for the keys' owners to reduce.
void reduce_at_owners(Builder& builder, ReductionId id);

/// The same use of a reduction, with its mask as one more input. It is not yet lowered.
Expr with_mask_as_input(Builder& builder, Expr expr);

/// A `finalize` that needs a guard must not run where the site's guard leaves its result unwanted.
/// If that is a danger, reduces only as far as the states, and finalizes them under the guard.
std::optional<Expr> lower_with_guarded_finalize(Builder& builder, const Expr& expr,
                                                const Site& site);

/// The bounds and parameters that need a guard, and may be zeros where it is false.
std::vector<Expr*> settings_to_guard(const Builder& builder, tree::Reduce& use);
/// Whether there are any, or the states need a guard.
bool has_settings_to_guard(const Builder& builder, tree::Reduce use);

/// States are made and combined even where no result is wanted. This says if that could go wrong.
bool states_need_guard(const Builder& builder, const tree::Reduce& use);
/// The same use of a reduction, whose steps before `finalize` do nothing unless `is_on`.
Expr with_switch(Builder& builder, Expr expr, Expr is_on);

bool finalize_needs_guard(const Builder& builder, const tree::Reduce& use);

}  // namespace tessel::lower

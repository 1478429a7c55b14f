// A reduction in two steps: of each row to a state, and then of those states.
#pragma once

#include "compiler/lower/values.h"

namespace tessel::lower {

/// Where `condition` fails, the first of the region of keys stands in for the key. Returns whether
/// that region has any.
Expr use_keys_only_if(Builder& builder, tree::Reduce& reduce, const Expr& condition);

/// A reduction over several dimensions, as one over the `outer` indices of the states of the rest.
/// It keeps order if those are the first.
Expr by_rows(Builder& builder, Expr whole, std::span<const VariableId> outer);
/// Whether that is possible for a keyed reduction: whether every row has one key.
bool can_key_rows(const tree::Reduce& reduce, std::span<const VariableId> outer);

/// The dimensions along which one result takes its elements: all but those whose index is a key.
std::vector<int> dimensions_of_one_result(const tree::Reduce& reduce);

/// Of a keyed reduction whose rows are told apart by the first `leading` indices: the dimensions of
/// the region of keys along which one row needs several states.
std::vector<int> keys_along_rows(const Builder& builder, const tree::Reduce& reduce, int leading);
/// Lowers it by way of a state for each row and each of those keys. The site covers the keys.
Expr lower_by_rows_and_keys(Builder& builder, Expr whole, int leading, const Site& site);

}  // namespace tessel::lower

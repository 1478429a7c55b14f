// Subscripts that are affine in the indices. These need no index array, because every process can
// work out which box of an array each tile needs.
#pragma once

#include <algorithm>

#include <span>

#include "compiler/ir/program.h"

namespace tessel::ir {

/// constant + rest, where `rest` uses no index.
struct Term {
  std::int64_t constant = 0;
  std::optional<Expr> rest;

  bool is(std::int64_t value) const { return !rest && constant == value; }
  bool is_near() const { return !rest && plan::is_near(constant); }
  bool is_normal() const { return !rest || rest->op == Op::variable; }
  Expr expr() const;
};

/// offset + the sum of factors[d] * indices[d]. In normal form, every `rest` is a variable.
struct Affine {
  Term offset;
  std::vector<Term> factors;

  /// The dimensions whose factors may not be zero.
  std::vector<int> dimensions() const;
  bool is_normal() const {
    return offset.is_normal() && std::ranges::all_of(factors, &Term::is_normal);
  }
  Expr expr(const Program& program, std::span<const VariableId> indices) const;
};

/// Nothing if the subscript is not affine, or reads an array.
std::optional<Affine> affine_in(const Expr& subscript, std::span<const VariableId> indices);

/// The subscripts of an element in a sweep of this rank.
std::vector<Affine> subscripts_of(const Program& program, const Expr& element, int rank);

/// If the element is at the sweep's index plus constants, those constants.
std::optional<std::vector<std::int64_t>> shift_of(const Program& program, const Expr& element,
                                                  int rank);

/// Whether the element does not move with one of the indices, as the pivot's row `a[k, j]` does not
/// with `i`. All that a sweep reads so is cheap to copy.
bool is_slice(const Expr& element, std::span<const VariableId> indices);

/// Whether each subscript is one of the `indices`, which runs over just that dimension of the
/// array, as in a flood or a transpose. Such an element is never outside.
bool runs_over_axes(const Program& program, const Expr& element,
                    std::span<const VariableId> indices, const Region& region);

/// Whether the element is at the sweep's own index, in an array over the sweep's own region.
bool is_aligned(const Program& program, const Expr& element, const Region& region);

}  // namespace tessel::ir

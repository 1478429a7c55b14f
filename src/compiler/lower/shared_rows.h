// A reduction that a statement's entries share, as in  [i, j where A != 0] B = A / f[k](A[i, k]).
// If it needs its guard then no traversal may compute it, and a list would do so for each entry, by
// a visit to the whole row. So it is computed first, for just the rows that the statement wants.
#pragma once

#include "compiler/lower/values.h"

namespace tessel::lower {

class SharedRows {
 public:
  SharedRows(Builder& builder, const Space& space) : builder_(builder), space_(space) {}

  /// A bool: whether their results are few enough to store. It is false if there are none.
  Expr are_worth_storing(std::vector<Expr> mask, Expr value);
  /// Computes them, and puts their results in their places.
  void compute(std::vector<Expr>& mask, Expr& value);

 private:
  using Visit = std::function<void(Expr& reduce, const Expr& guard)>;
  void for_each(std::vector<Expr>& mask, Expr& value, const Visit& visit) const;
  void for_each_in(Expr& expr, const Expr& guard, const Visit& visit) const;
  /// The indices that the guard follows and the reduction does not.
  std::vector<Expr> only_in(const Expr& guard, const Expr& reduce) const;
  /// Whether the rows that are wanted can be found without a visit to every index.
  bool is_quick_to_search(const Expr& guard, const Expr& reduce) const;

  Builder& builder_;
  const Space& space_;
};

}  // namespace tessel::lower

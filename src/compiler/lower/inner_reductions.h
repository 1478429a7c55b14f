// Reductions inside another, as in  [i] d = min[j](sum[f]((x[i, f] - x[j, f])^2)).  Storing the sum
// for every (i, j) could take far more memory than the data. So it may instead be computed a block
// at a time, where the outer one needs it (ir::Lines::Inner).
#pragma once

#include "compiler/lower/values.h"

namespace tessel::lower {

struct InnerReductions {
  struct One {
    tree::Reduce use;
    Span span;
    VariableId result;
    bool needs_guard = false;  // Then it must run only where the outer one's mask holds.
  };
  std::vector<One> all;
  Space space;         // Their own indices, which are the same for all.
  tree::Reduce outer;  // With their results in their places.
};

/// Nothing, unless all the reductions inside this one can be computed so, and might repay it.
std::optional<InnerReductions> find_inner_reductions(Builder& builder, const Expr& outer,
                                                     const Site& site);

/// A bool: whether the inner reductions' results, if stored over the region `results`, would be
/// about as large as any array that they read.
Expr outgrow_their_data(const Builder& builder, const InnerReductions& inners,
                        const Region& results);

}  // namespace tessel::lower

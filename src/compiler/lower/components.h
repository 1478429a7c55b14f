#pragma once

#include <map>
#include <set>

#include "compiler/plan/epilogues.h"
#include "front/tree/program.h"

namespace tessel::lower {

/// What has become of the arrays that were split.
struct SplitArrays {
  struct Origin {
    tree::ArrayId whole;  // It may be a component too.
    plan::Component::Place place;
  };
  std::map<tree::ArrayId, Origin> components;
  std::set<tree::ArrayId> copies;  // Each is whole, and serves one statement.
};

/// Stores an array that has a short dimension of known length as one array for each index of that:
/// a structure of arrays. Statements and folds over the dimension are written out.
///
///   [q in 0..9, i in R] f = g[q, i - c[q]]   becomes   [i in R] f0 = g0[i];  [i in R] f1 = g1[i -
///   1];  ...
///
/// So vectors run along the long dimensions, a sum of components is no pass, an offset from a table
/// is a shift, and all of it fuses with the statements over R. It is done only if some loop uses
/// the array, and all statements in loops can be written out. Others get a whole copy.
SplitArrays split_into_components(tree::Program& program,
                                  const std::set<tree::ArrayId>& may_be_sparse);

}  // namespace tessel::lower

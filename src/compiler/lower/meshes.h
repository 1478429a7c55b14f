// Runs a loop over an unstructured mesh in a numbering that keeps neighbours together.
//
// Tiles are runs of indices, so if a mesher has numbered the nodes in no order, nearly every
// `u[nodes[e, k]]` is a message and a miss of the cache. Before such a loop the arrays over the
// elements and the nodes are put in a better order, and after it they are put back. Inside it,
//
//   u[nodes[e, k]]     reads a copy of `nodes` that holds the new numbers, and likewise u[source];
//   sin(k)             reads the program's own number of the node `k` from an array.
//
// A loop that could tell the difference, as by `u[k + 1]` or by a scan, is left as it is.
#pragma once

#include <map>
#include <set>

#include "compiler/plan/renumber.h"
#include "front/tree/program.h"

namespace tessel::lower {

struct MeshStep {
  plan::RenumberOf<tree::ArrayId> step;
  Span span;
  std::optional<tree::Expr> condition;
};
/// By the place in main before which they go.
using MeshSteps = std::map<std::size_t, std::vector<MeshStep>>;

/// Rewrites such loops at the top of main, and returns the steps that must go around them.
MeshSteps renumber_meshes(tree::Program& program, const std::set<tree::ArrayId>& may_be_sparse);

}  // namespace tessel::lower

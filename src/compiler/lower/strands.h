// Large states whose fields each combine by themselves, arrays element by element.
#pragma once

#include <vector>

#include "front/tree/program.h"

namespace tessel::lower {

/// A field of such a state, as a small array of parts.
struct Strand {
  std::uint32_t field = 0;
  std::vector<std::int64_t> shape;  // Empty if the field is one part.
  /// A reduction without inputs, whose state and result are one part.
  tree::ReductionId part;
  bool starts_alike = false;  // If not, the parts have different identities, and `part` has none.
};

/// A strand for each field, or none if the state is small or cannot be taken apart. Declares the
/// parts' reductions in the program.
std::vector<Strand> strands_of(tree::Program& program, tree::ReductionId reduction);

/// The strand that is the reduction's whole result, if that is worth leaving spread over the tiles.
std::optional<Strand> spreadable_result(tree::Program& program, tree::ReductionId reduction);

/// The region whose indices subscript a strand of this shape.
tree::Expr region_from(const std::vector<std::int64_t>& shape);

/// An element of a small array, under all its subscripts.
struct Subscripted {
  explicit Subscripted(const tree::Expr& expr);

  const tree::Expr* base;
  std::vector<tree::Expr> subscripts;  // Outermost first, without their checks.
};

/// Makes a distributed array of each constant that holds a spreadable result, unless some later
/// statement needs all of it on every process.
void spread_large_results(tree::Program& program);

}  // namespace tessel::lower

// Decides which tile holds each of an operator's nonzeros, from counts alone.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "data/dense/registry.h"
#include "data/sparse/placing/homes.h"

namespace tessel::sparse {

enum class Policy {
  with_columns,  // The home side is the columns: A x needs no fetch, and A^T y sends no sums.
  with_rows,     // The other way round.
  clustered,     // No home. Whole rows go where similar rows are, so A^T W A x reads A once.
};

inline std::optional<Side> home_of(Policy policy) {
  if (policy == Policy::clustered) return std::nullopt;
  return policy == Policy::with_rows ? Side::rows : Side::columns;
}

std::string to_string(Policy policy);

/// What a policy is expected to cost.
struct Estimate {
  Policy policy = Policy::with_rows;
  double slots = 0, remote_slots = 0, messages = 0;  // Of all tiles.
  double cost = 0;                                   // In readings of one nonzero.
};

struct NonzeroPlacement {
  Policy policy = Policy::with_rows;
  dense::SharedLayout rows, columns;
  Bins bins;                        // For each of this worker's entries.
  bool all_lodge = false;           // As in Homes.
  std::vector<Estimate> estimates;  // Of the policies that were tried, if there was a choice.
};

/// Gives a side's region the layout that suits the matrix, if the registry has none for it. The
/// rest depends only on the matrix, T and the two layouts, so a resumed job decides the same.
/// Collective.
NonzeroPlacement place(collectives::Team& team, const Sorted& matrix, dense::Registry& registry,
                       std::optional<Policy> forced = {});

/// The layouts that the matrix would choose in place of those that its sides have, home side first.
/// None unless the products that are likely to follow would repay moving the arrays. Collective.
std::vector<dense::SharedLayout> better_layouts(collectives::Team& team, const Sorted& matrix,
                                                dense::Registry& registry);

}  // namespace tessel::sparse

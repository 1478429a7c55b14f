// The steps of a query: a statement that runs only where its sparse operands are not zero.
//
// Unless it is a traversal, a query lists those indices in ordinary arrays of rank 1, and the
// statement then runs over that list with the sweeps, gathers and keyed reductions that any program
// uses.
#pragma once

#include "compiler/plan/sweep.h"

namespace tessel::plan {

/// A set of indices, outside which a statement has nothing to do.
template <class Leaf>
struct PatternOf {
  enum class Kind {
    nonzero,  // Where `leaf` is not zero. Each of its subscripts follows at most one index.
    both,     // Where all the parts are. It may be taken as just one of them.
    either,
  };
  Kind kind = Kind::either;
  Leaf leaf{};
  std::vector<PatternOf> parts;
  /// Only during lowering, and only of a whole pattern: it holds if these bools are false at every
  /// index (lower/hazards.h).
  std::vector<Leaf> hazards{};

  template <class Visit>
  void for_each_leaf(Visit&& visit) const {
    if (kind == Kind::nonzero) visit(leaf);
    for (const PatternOf& part : parts) part.for_each_leaf(visit);
  }
};
using Pattern = PatternOf<Access>;

/// Sets the bool `result` to whether the pattern can be listed: whether its arrays are stored
/// sparsely just now, and are not read outside their regions unless that gives zero or an echo of
/// their own entries.
struct TestPattern {
  Slot region;
  int rank = 0;
  Pattern pattern;
  Slot result;
};

/// Sets the bool `result` to whether the array is stored sparsely, and should stay so if it takes
/// as many `stores` as that f64 says. Waiting stores are seldom sorted in to find out.
struct TestRoom {
  ArrayId array;
  Slot stores, result;
};

/// Lists the pattern's indices within the region, in row-major order. It sets the region `entries`
/// to [0..their count], and declares the arrays over it.
struct ListPattern {
  Slot region;
  int rank = 0;
  Pattern pattern;
  Slot entries;
  std::vector<ArrayId> indices;   // One for each dimension.
  std::optional<ArrayId> values;  // If the pattern is one leaf.
  bool repeats = false;           // Whether it may run again, so that the list is worth keeping.
};

/// result = left right, for two sparse matrices of real numbers or integers. If
/// there is `wanted`, over the result's region, results where that is zero may be left out.
struct MultiplyMatrices {
  ArrayId left, right, result;
  std::optional<ArrayId> wanted;
};

/// Makes `target` sparse, with a row for each element of `rows`: the address of a kernel::Row on
/// the worker that holds that element, which this frees, or 0 for an empty row.
struct Assemble {
  ArrayId rows, target;
};

/// Makes an array all zeros, stored sparsely. It stays so until a sweep writes it.
struct Clear {
  ArrayId array;
  bool only_if_unwritten = false;  // So that it changes no value.
};

}  // namespace tessel::plan

// Chooses which arrays may be stored sparsely. The choice changes no meaning, only time and memory:
// a statement over such an array tests how it is stored just then, and visits every index if the
// zeros would not stay zeros (hazards.h). Those tests keep statements from fusing, so arrays that a
// loop treats as fields are left dense.
#pragma once

#include <set>

#include "compiler/lower/lower.h"
#include "front/tree/program.h"

namespace tessel::lower {

struct StorageChoices {
  /// Declared `sparse`, or built entry by entry, as in A[i, i + 1] = -1 or A[row[e], column[e]] =
  /// v[e].
  std::set<tree::ArrayId> starts_sparse;
  /// Its one store covers it, and has a branch of zero, or is under a mask and finds only zeros.
  std::set<tree::ArrayId> made_by_formula;
  /// Those, matrices from files that list entries, and all that is computed from any of them.
  std::set<tree::ArrayId> may_be_sparse;
};

StorageChoices choose_storage(const tree::Program& program, const FileFormats& formats);

}  // namespace tessel::lower

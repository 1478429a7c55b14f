// Chooses which arrays may be stored sparsely. The choice changes no meaning, only time and memory:
// a statement over such an array tests how it is stored just then, and visits every index if the
// zeros would not stay zeros (hazards.h). Those tests keep statements from fusing, so arrays that a
// loop treats as fields are left dense, unless they are vast (plan/sparseness.h).
//
// The form of the stores speaks first. Of the other arrays, sizes choose those that are large and
// get few stores, and those that are vast and that no statement fills. The runtime makes such an
// array dense once its nonzeros are no longer few, and likewise one that a loop fills up.
#pragma once

#include <map>
#include <set>

#include "compiler/lower/lower.h"
#include "front/interpret/foresight.h"
#include "front/tree/program.h"

namespace tessel::lower {

struct StorageChoices {
  /// Declared `sparse`; built entry by entry, as in A[i, i + 1] = -1 or A[row[e], column[e]] =
  /// v[e]; or chosen by size.
  std::set<tree::ArrayId> starts_sparse;
  std::map<tree::ArrayId, plan::Watch> watches;  // Of those whose nonzeros the runtime counts.
  /// Its one store covers it, and has a branch of zero, or is under a mask and finds only zeros.
  std::set<tree::ArrayId> made_by_formula;
  /// Those, matrices from files that list entries, and all that is computed from any of them.
  std::set<tree::ArrayId> may_be_sparse;
  std::set<tree::ArrayId> may_come_sparse;  // Any array that is read from a file that may do so.
};

/// The plan depends on sizes only through this, so most programs have one for all their sizes.
SizeChoices choose_by_size(const tree::Program& program, const FileFormats& formats,
                           const std::vector<interpret::ForeseenArray>& arrays, int tiles);

StorageChoices choose_storage(const tree::Program& program, const FileFormats& formats,
                              const SizeChoices& sizes);

/// Whether the value has a branch of zero, or a bool for a factor.
bool may_give_zeros(const tree::Expr& value);

}  // namespace tessel::lower

#pragma once

#include "compiler/ir/liveness.h"
#include "compiler/ir/moved_stores.h"

namespace tessel::ir {

/// For each of Program::scopes, the arrays that are known to have the program's values there.
///
/// A pass need keep only the values that are live. So an array is intact if it was live before and
/// after every pass. One that a late pass brings back to life may have lost a store by then.
class IntactArrays {
 public:
  /// Must see the program as it was lowered, and after each pass.
  void observe(const Program& program);
  const ArraySet& at(ScopeId scope) const { return intact_.at(scope); }
  const MovedStores& moved() const { return moved_; }

 private:
  MovedStores moved_;
  std::map<ScopeId, ArraySet> intact_;
};

}  // namespace tessel::ir

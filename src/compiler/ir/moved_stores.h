#pragma once

#include <map>
#include <set>
#include <variant>

#include "compiler/ir/effects.h"

namespace tessel::ir {

/// For each loop's offer of a save, what may be ahead of the program there, or behind it.
///
/// Nothing moves past an Iteration, but a statement may pass a loop that has only an offer. Stores
/// to one thing keep their order, so a pass has moved one past the offer if it leaves more of them
/// on one side and fewer on the other.
class MovedStores {
 public:
  /// Must see the program as it was lowered, and after each pass.
  void observe(const Program& program);
  /// Its `written` variables and arrays are those. They are empty for any scope but an offer's.
  Effects at(ScopeId scope) const;

 private:
  using Stored = std::variant<VariableId, ArrayId>;
  using Counts = std::map<Stored, int>;
  struct Census {
    Counts all;
    std::map<ScopeId, Counts> before;

    void add(EffectAnalysis& analysis, const Block& block);
    void add(const Effects& effects);
  };

  Census last_;
  std::map<ScopeId, Effects> moved_;
};

bool stores(const Effects& effects, const Named& named);

}  // namespace tessel::ir

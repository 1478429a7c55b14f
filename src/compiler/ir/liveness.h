// The backward analysis behind dead stores, swaps, releases and what a checkpoint holds.
#pragma once

#include <map>
#include <set>

#include "compiler/ir/effects.h"

namespace tessel::ir {

using ArraySet = std::set<ArrayId>;

/// Which arrays hold values that may still be read. It knows statements by their addresses.
class Liveness {
 public:
  explicit Liveness(const Program& program);

  const ArraySet& after(const Statement& statement) const { return after_.at(&statement); }
  const ArraySet& at_exit(Label label) const { return at_exit_.at(label); }

 private:
  ArraySet before(const Block& block, ArraySet live);
  ArraySet before(const Statement& statement, ArraySet live);

  const Program& program_;
  EffectAnalysis effects_;
  ArraySet at_return_;
  std::map<Label, ArraySet> at_exit_;
  std::map<const Statement*, ArraySet> after_, at_head_;
};

/// The array of which the task overwrites every element, if there is one.
std::optional<ArrayId> overwritten_by(const Program& program, const Task& task,
                                      const Region& region);

}  // namespace tessel::ir

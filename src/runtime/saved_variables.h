// The program's own variables, in a worker that has restored a checkpoint.
#pragma once

#include "compiler/plan/epilogues.h"
#include "runtime/worker.h"

namespace tessel::runtime {

struct SavedVariable {
  enum class State { saved, dead, changing, lagging };

  const plan::Named* named = nullptr;
  State state = State::saved;
  Bytes value;                             // Unless it is a distributed array.
  std::vector<SharedInstance> components;  // If it is one, and is saved.

  /// These two are of the array that `output` would make of it, if it is saved.
  dense::Region region() const;
  Type element() const;
  /// That array. Collective.
  SharedInstance as_array(Worker& worker) const;
};

/// Those in scope at an Iteration step and at each call under way, main's first. Of a recursive
/// function it gives the innermost call's. Regions and strings are left out.
std::vector<SavedVariable> saved_variables(Worker& worker, const plan::Epilogues& epilogues,
                                           plan::StepId iteration);

}  // namespace tessel::runtime

// What `tessel export` needs besides a plan: how to get from a checkpoint to the program's values.
#pragma once

#include <map>
#include <set>

#include "compiler/plan/plan.h"

namespace tessel::plan {

/// An array as it is stored: all of the program's array, or a component (lower/components.h).
struct Component {
  struct Place {
    static constexpr int kField = -1;  // As a dimension: the position is a field of the elements.
    int dimension = 0;
    std::int64_t position = 0, extent = 0;
  };
  ArrayId array;
  /// Inserting these dimensions, in this order, gives its place in the whole.
  std::vector<Place> places;
  std::optional<Type> record;  // If the first place is a field: of what. It is not stored.
};

/// A variable as the program knows it. One of a function is called `function.name`.
struct Named {
  std::string name;
  Type type;  // Of its elements, if it is an array.
  std::optional<Slot> slot;
  std::vector<Component> components;
  bool is_changing = false;  // An `each` is at work on it, or a store to it has passed a split.
  bool lags = false;         // The epilogue's steps write its slot.
};

/// What holds at an Iteration step, or at a Call that has not returned.
struct Epilogue {
  std::vector<Named> variables;  // Those in scope. A later one hides an earlier of its name.
  /// The arrays that have the program's values, once the steps have run. Any other may lack a store
  /// that nothing reads, or may have lent its storage.
  std::set<ArrayId> intact;
  std::vector<ArrayId> shared;  // The names here that may be bound to a caller's arrays.
  /// The steps that make the updates which passes have put off. They end the program.
  std::optional<StepId> entry;  // None in the outline of another build's job.
  std::set<ArrayId> needed;     // By those steps.
  std::set<ArrayId> lagging;    // Those that they write.
};
using Epilogues = std::map<StepId, Epilogue>;

}  // namespace tessel::plan

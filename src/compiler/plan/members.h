// `each`. Its body is a plan of its own, which one team runs for each member; see
// runtime/members/README.md.
#pragma once

#include <string>
#include <vector>

#include "base/types/totals.h"
#include "compiler/plan/sweep.h"

namespace tessel::plan {

/// An array from outside the loop. The body's plan knows it by the same id.
struct OuterArray {
  ArrayId array;
  MemberUse use;
};

/// Begins the loop, unless it is under way. Then applies members' contributions, in order, until an
/// iteration is over or the loop is `done`.
struct Members {
  std::uint32_t body = 0;  // Among the plan's.
  Slot range, done;
  std::vector<Slot> values;   // One for each of the body's Boundary::values.
  bool repeats = false;       // It is in a loop, so what members have been given is worth keeping.
  std::optional<Slot> tiles;  // Of each member, if not one.
};

/// How the plan of a body meets the program around it. All this is set before the first step.
struct Boundary {
  struct Value {
    Slot slot;
    Type type;
    Combine combine = Combine::none;  // If it has one, it is a total, and starts as the identity.
  };
  std::string index_name;
  Slot index;
  std::vector<Value> values;
  std::vector<OuterArray> arrays;
};

}  // namespace tessel::plan

// A call whose arguments come from another process (tools/resident/README.md). The statement
// `caller_call(FUNCTION, NUMBER, REQUEST)` makes the one with that number in the list that
// `check_program` was given: it reads the arguments, binds them and the defaults as any call does,
// calls, and writes the result and the `inout` arguments back.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/types/type.h"

namespace tessel::check {

struct OutsideCall {
  /// The parameters that take their defaults. Any other that has one takes the argument if there is
  /// one, and otherwise a copy of its default.
  std::set<std::string> left_out;

  // The checker fills in the rest.
  /// Those for which a copy would not mean what the default does, so that they must be given.
  std::set<std::string> needed;
  enum class Result { none, value, array };
  Result result = Result::none;
  /// Of each value, or each array's elements, in the order of those parameters.
  std::vector<Type> types;
};

}  // namespace tessel::check

#pragma once

#include <map>
#include <set>
#include <string>

namespace tessel::life {

/// A tunable that says when some loop ends, which may run before the last iteration is over.
struct Limit {
  /// The tunables whose change can take a finished job into such a loop again. They stand in the
  /// head of its last loop, or of one around that. It may be among them itself.
  std::set<std::string> reopened_by;
  /// Those of them that still can, if `break` or `return` has left the last loop.
  std::set<std::string> reopened_after_break_by;
};

using Limits = std::map<std::string, Limit>;

}  // namespace tessel::life

#pragma once

#include <map>
#include <optional>
#include <string>

namespace tessel::life {

/// A tunable that says when some loop with iterations ends.
struct Limit {
  bool is_spent = false;  // Its loops are over before the job's last iteration.
  bool is_integer = false;
  std::optional<std::int64_t> preset;  // Its default, if that is a plain number.
};

using Limits = std::map<std::string, Limit>;

}  // namespace tessel::life

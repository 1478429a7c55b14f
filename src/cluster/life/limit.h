#pragma once

#include <map>
#include <optional>
#include <string>

namespace tessel::life {

/// A tunable that says when some loop with iterations ends.
struct Limit {
  enum class Ends {
    last_loop,
    inner_loop,  // Of the last, whose own trip then ends one more iteration.
    earlier_loop,
  };

  Ends ends = Ends::last_loop;
  /// It is only the upper end of the last loop, so raising it changes none of the iterations
  /// before.
  bool is_plain = false;
  std::optional<std::int64_t> preset;  // Its default, if that is a plain number.
};

using Limits = std::map<std::string, Limit>;

}  // namespace tessel::life

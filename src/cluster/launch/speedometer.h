#pragma once

#include <cstdint>
#include <deque>

namespace tessel::launch {

/// How fast a count has lately risen, if it does so in jumps.
///
/// It measures from one jump to another, so the waits between them count in full. While the next
/// jump is overdue, the rate falls.
class Speedometer {
 public:
  void note(double time_s, std::int64_t count);
  /// A second. 0 until there have been two jumps.
  double rate(double time_s) const;

 private:
  struct Jump {
    double time_s;
    std::int64_t count;
  };
  std::int64_t count_ = -1;
  std::deque<Jump> jumps_;
};

}  // namespace tessel::launch

// Time and chance.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <random>

#include "base/errors.h"

namespace tessel::simulator {

using Time = std::chrono::microseconds;
using Action = std::function<void()>;

/// Simulated time, and the one source of chance. A seed fixes all that happens.
class Clock {
 public:
  explicit Clock(std::uint64_t seed) : random_(seed) {}

  Time now() const { return now_; }
  /// Actions that are due at the same time happen in the order of the calls.
  void after(Time delay, Action action) { agenda_.emplace(now_ + delay, std::move(action)); }

  bool idle() const { return agenda_.empty(); }
  /// Moves on to the next action and does it.
  void step() {
    TESSEL_CHECK(!agenda_.empty(), "something is left to happen");
    auto next = agenda_.extract(agenda_.begin());
    now_ = next.key();
    next.mapped()();
  }

  // The standard distributions differ from one library to the next, and a seed must not.
  std::uint64_t draw() { return random_(); }
  int below(std::size_t bound) { return static_cast<int>(draw() % bound); }
  bool one_in(int odds) { return below(odds) == 0; }
  Time up_to(Time limit) { return Time(draw() % (limit.count() + 1)); }
  /// Mostly up to `usual`, and now and then far longer.
  Time about(Time usual) { return up_to(one_in(40) ? 30 * usual : usual); }

 private:
  Time now_{};
  std::multimap<Time, Action> agenda_;
  std::mt19937_64 random_;
};

}  // namespace tessel::simulator

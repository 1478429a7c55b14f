#pragma once

#include <chrono>

#include "runtime/members/paused.h"

namespace tessel::runtime::members {

/// Decides after which of its iterations a member copies its state for the checkpoint.
class PauseTimer {
 public:
  explicit PauseTimer(collectives::Team& team) : team_(team) {}

  void begin_member();
  /// Collective, and the same on all the team's workers. They confer only now and then.
  bool is_due(std::int64_t iteration);
  /// This worker's share of the state, which is copied less often if it is large.
  void set_bytes(std::size_t bytes) { bytes_ = bytes; }
  void note_pause(const Paused& paused);

 private:
  using Clock = std::chrono::steady_clock;

  std::int64_t iterations_to_wait(std::int64_t iteration);

  collectives::Team& team_;
  std::optional<Clock::time_point> last_time_;  // Of a pause, or else of the first iteration's end.
  std::int64_t last_iteration_ = 0, next_conference_ = 0;
  std::size_t bytes_ = 0;
  std::vector<std::weak_ptr<const TileStates>> copies_;
};

}  // namespace tessel::runtime::members

#pragma once

#include <chrono>

#include "runtime/members/paused.h"

namespace tessel::runtime::members {

/// Decides after which of its iterations a member copies its state, besides those that are
/// due by their count. Such copies keep the saves of slow members fresh.
class PauseTimer {
 public:
  /// Unless the job `saves`, a state is copied only if there is memory to spare.
  PauseTimer(collectives::Team& team, std::chrono::seconds save_period, int workers_on_machine,
             bool saves)
      : team_(team),
        save_period_(save_period),
        workers_on_machine_(workers_on_machine),
        saves_(saves) {}

  void begin_member();
  /// Collective, and the same on all the team's workers. They confer only now and then.
  bool is_due(std::int64_t iteration);
  /// Whether a copy has waited too long for the end of an iteration. Not collective.
  bool is_overdue() const { return Clock::now() - last_time_ > save_period_ / 2; }
  /// This worker's share of the state, which is copied less often if it is large.
  void set_bytes(std::size_t bytes) { bytes_ = bytes; }
  /// Collective. If not, none is overdue for a while.
  bool has_room_for_a_copy();
  void note_pause(const Paused& paused);

 private:
  using Clock = std::chrono::steady_clock;

  bool fits() const;
  std::int64_t iterations_to_wait(std::int64_t iteration);

  collectives::Team& team_;
  Clock::duration save_period_;
  int workers_on_machine_;
  bool saves_;
  std::size_t most_copied_ = 0;  // The process has had room for so many bytes.
  Clock::time_point last_time_;  // Of a pause, or else of the member's start.
  std::int64_t last_iteration_ = 0, next_conference_ = 0;
  std::size_t bytes_ = 0;
  std::vector<std::weak_ptr<const TileStates>> copies_;
};

}  // namespace tessel::runtime::members

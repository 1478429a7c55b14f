#include "runtime/members/pause_timer.h"

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "runtime/memory_limit.h"

namespace tessel::runtime::members {
namespace {

using namespace std::chrono_literals;

/// A state is copied at most this often, and at most at this rate. That is a tenth of what a slow
/// disk takes. But any is copied twice in a period of saves.
constexpr auto kShortestPeriod = 20ms;
constexpr auto kPeriodPerByte = 100ns;

/// In case the iterations become much longer meanwhile.
constexpr std::int64_t kMostIterationsBetweenConferences = 16;

/// A team keeps its copies until a bulletin names a later one. More than two must fit in this.
constexpr std::size_t kMostKeptBytes = 64 << 20;

}  // namespace

void PauseTimer::begin_member() {
  last_time_ = Clock::now();
  last_iteration_ = next_conference_ = 0;
  bytes_ = 0;
}

bool PauseTimer::is_due(std::int64_t iteration) {
  if (team_.size() == 1) return iterations_to_wait(iteration) == 0;
  if (iteration < next_conference_) return false;
  next_conference_ = iteration + collectives::max_of_all(team_, iterations_to_wait(iteration));
  return next_conference_ == iteration;
}

bool PauseTimer::fits() const {
  return bytes_ <= std::max(most_copied_, kMostKeptBytes) ||
         has_memory_to_spare(std::int64_t(bytes_), workers_on_machine_);
}

bool PauseTimer::has_room_for_a_copy() {
  last_time_ = Clock::now();
  return collectives::max_of_all(team_, !fits()) == 0;
}

std::int64_t PauseTimer::iterations_to_wait(std::int64_t iteration) {
  const Clock::time_point now = Clock::now();
  std::erase_if(copies_, [](const auto& copy) { return copy.expired(); });
  if (copies_.size() >= 2 && copies_.size() * bytes_ > kMostKeptBytes) return 1;

  const Clock::duration past = now - last_time_;
  const Clock::duration left =
      kShortestPeriod +
      std::min<Clock::duration>(kPeriodPerByte * std::int64_t(bytes_), save_period_ / 2) - past;
  if (left <= 0s || has_low_thresholds()) {
    if (saves_ || fits()) return 0;
    last_time_ = now;
    return 1;
  }
  if (iteration == last_iteration_) return 1;
  const Clock::duration each = past / (iteration - last_iteration_) + 1ns;
  return std::min(left / each + 1, kMostIterationsBetweenConferences);
}

void PauseTimer::note_pause(const Paused& paused) {
  last_time_ = Clock::now();
  most_copied_ = std::max(most_copied_, bytes_);
  last_iteration_ = paused.point.iteration;
  if (team_.size() > 1) copies_.push_back(paused.state);
}

}  // namespace tessel::runtime::members

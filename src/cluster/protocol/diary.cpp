#include "cluster/protocol/diary.h"

#include <utility>

#include "cluster/protocol/timing.h"

namespace tessel::protocol {

void Diary::once_synced(Action action) {
  waiting_.push_back(std::move(action));
  write();
}

void Diary::once_synced_within_a_tick(Action action) {
  waiting_.push_back(std::move(action));
  if (!has_just_written_) write();
}

void Diary::tick() {
  has_just_written_ = false;
  if (until_retry_ > 0) --until_retry_;
  write();
}

void Diary::write() {
  const bool is_synced = latest_ == synced_ && trouble_.empty();
  if (busy_ || until_retry_ > 0 || (is_synced && waiting_.empty())) return;
  busy_ = true;
  if (is_synced) return release(std::exchange(waiting_, {}));
  has_just_written_ = true;
  client_disk_.remember(
      latest_, [this, written = latest_, actions = std::exchange(waiting_, {})](std::string error) {
        trouble_ = std::move(error);
        if (trouble_.empty()) {
          synced_ = written;
          return release(actions);
        }
        waiting_.insert(waiting_.begin(), actions.begin(), actions.end());
        until_retry_ = ticks::second;
        busy_ = false;
      });
}

void Diary::release(const std::vector<Action>& actions) {
  for (const Action& action : actions) action();
  busy_ = false;
  write();
}

}  // namespace tessel::protocol

#include "comm/transport/core_trade.h"

#include <algorithm>
#include <utility>

namespace tessel::transport {
namespace {

/// A measurement lasts at least this long, and so many iterations.
const auto kPeriod = std::chrono::milliseconds(atoi(getenv("TP") ? getenv("TP") : "100"));
const std::int64_t kLeastIterations = atoi(getenv("TI") ? getenv("TI") : "20");

}  // namespace

CoreTrade::CoreTrade(SharedHeader& machine, int seat, Pin& pin)
    : machine_(machine),
      own_(machine.seat(seat).timesheet),
      pin_(pin),
      deals_(seat == 0 && machine.seats > 1 && machine.threads_per_core <= 1) {
  unsigned core = 0, memory_node = 0;
  if (!pin.core() || getcpu(&core, &memory_node) != 0) return;
  own_.core = *pin.core();
  own_.memory_node = int(memory_node);
  own_.is_pinned = true;
}

void CoreTrade::end_iteration(std::int64_t iteration, double waited_s) {
  if (!own_.is_pinned) return;
  if (own_.core != pin_.core() && iteration >= own_.moves_at) pin_.move_to(own_.core);
  // A loop that never waits has nothing to gain, and may be too quick to read a clock in.
  if (std::exchange(waited_s_, waited_s) == waited_s) return;
  const Clock::time_point now = Clock::now();
  own_.busy_s.store(std::chrono::duration<double>(now - start_).count() - waited_s,
                    std::memory_order_relaxed);
  own_.iteration.store(iteration, std::memory_order_relaxed);
  static const int TD = atoi(getenv("TD") ? getenv("TD") : "0");
  if (!deals_ || now < next_deal_ || iteration < TD) return;
  if (!readings_.empty() && iteration < readings_[0].iteration + kLeastIterations) return;
  next_deal_ = now + kPeriod;
  // Wary workers are not pinned, so their times say nothing of their cores.
  if (machine_.wariness.is_wary(now - kPeriod))
    readings_.clear();
  else if (match_ || begin_matching())
    deal(iteration);
}

bool CoreTrade::begin_matching() {
  std::vector<int> memory_nodes;
  cores_.clear();
  for (int seat = 0; seat < machine_.seats; ++seat) {
    const Timesheet& sheet = machine_.seat(seat).timesheet;
    if (!sheet.is_pinned) return false;
    cores_.push_back(sheet.core);
    memory_nodes.push_back(sheet.memory_node);
  }
  match_.emplace(std::move(memory_nodes));
  return true;
}

void CoreTrade::deal(std::int64_t iteration) {
  const std::vector<Reading> earlier = std::exchange(readings_, {});
  std::vector<double> busy;
  for (int seat = 0; seat < machine_.seats; ++seat) {
    const Timesheet& sheet = machine_.seat(seat).timesheet;
    const Reading& now = readings_.emplace_back(Reading{sheet.iteration, sheet.busy_s});
    if (!earlier.empty() && now.iteration > earlier[seat].iteration && now.busy_s > earlier[seat].busy_s)
      busy.push_back((now.busy_s - earlier[seat].busy_s) / double(now.iteration - earlier[seat].iteration));
  }
  if (std::ssize(busy) < machine_.seats || !match_->improve(busy)) return;
  // Both sides of a trade must leave together, or one would land on the other.
  for (int seat = 0; seat < machine_.seats; ++seat) {
    Timesheet& sheet = machine_.seat(seat).timesheet;
    sheet.moves_at = iteration + 1;
    sheet.core = cores_[match_->core_of(seat)];
  }
}

}  // namespace tessel::transport

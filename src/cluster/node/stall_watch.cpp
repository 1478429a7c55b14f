#include "cluster/node/stall_watch.h"

#include "runtime/file_steps.h"
#include "runtime/meter.h"

namespace tessel::node {

std::vector<protocol::Stall> StallWatch::look(int first_rank,
                                              std::span<const Board::Vitals> workers,
                                              std::span<const int> pids,
                                              const std::function<std::string()>& plan) {
  constexpr int kLeastSeconds = 3;
  seen_.resize(workers.size());
  std::vector<protocol::Stall> stalls;
  std::vector<int> may_sleep;
  for (int index = 0; index < std::ssize(workers); ++index) {
    const job::Whereabouts& at = workers[index].whereabouts;
    Seen& seen = seen_[index];
    const std::int64_t moment = at.moment;
    seen = {moment, moment == seen.moment && moment > 0 ? seen.seconds + 1 : 0};
    if (seen.seconds < kLeastSeconds) continue;
    if (lines_.empty()) {
      const plan::Plan decoded = plan::decode(plan());
      lines_ = runtime::lines_of_steps(decoded);
      for (const plan::Step& step : decoded.steps.items)
        uses_files_.push_back(runtime::may_use_files(step));
    }
    const int rank = first_rank + index;
    protocol::Stall stall{rank, rank + 1, lines_.at(at.step), seen.seconds,
                          workers[index].is_waiting()};
    if (!pids.empty() && !stall.waits && !uses_files_.at(at.step)) may_sleep.push_back(pids[index]);
    if (!stalls.empty() && stalls.back().end_rank == rank && stalls.back().line == stall.line &&
        stalls.back().waits == stall.waits)
      ++stalls.back().end_rank;
    else
      stalls.push_back(std::move(stall));
  }
  const int asleep_s = blockage_.look_for_idlers(may_sleep);
  for (protocol::Stall& stall : stalls) stall.asleep_s = stall.waits ? 0 : asleep_s;
  return stalls;
}

}  // namespace tessel::node

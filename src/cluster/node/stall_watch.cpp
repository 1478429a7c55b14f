#include "cluster/node/stall_watch.h"

#include "runtime/meter.h"

namespace tessel::node {

std::vector<protocol::Stall> StallWatch::look(int first_rank,
                                              std::span<const Board::Vitals> workers,
                                              const std::function<std::string()>& plan) {
  constexpr int kLeastSeconds = 3;
  seen_.resize(workers.size());
  std::vector<protocol::Stall> stalls;
  for (int index = 0; index < std::ssize(workers); ++index) {
    const job::Whereabouts& at = workers[index].whereabouts;
    Seen& seen = seen_[index];
    const std::int64_t moment = at.moment;
    seen = {moment, moment == seen.moment && moment > 0 ? seen.seconds + 1 : 0};
    if (seen.seconds < kLeastSeconds) continue;
    if (lines_.empty()) lines_ = runtime::lines_of_steps(plan::decode(plan()));
    const int rank = first_rank + index;
    protocol::Stall stall{rank, rank + 1, lines_.at(at.step), seen.seconds,
                          workers[index].is_waiting()};
    if (!stalls.empty() && stalls.back().end_rank == rank && stalls.back().line == stall.line &&
        stalls.back().waits == stall.waits)
      ++stalls.back().end_rank;
    else
      stalls.push_back(std::move(stall));
  }
  return stalls;
}

}  // namespace tessel::node

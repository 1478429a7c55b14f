#include "cluster/launch/restart/board.h"

#include <sys/mman.h>

#include <algorithm>
#include <thread>

#include "base/errors.h"

namespace tessel::launch {

RestartBoard::RestartBoard(int workers) {
  const std::size_t count = 1 + workers;
  void* memory = ::mmap(nullptr, count * sizeof(Line), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw_errno("cannot map memory");
  lines_ = {static_cast<Line*>(memory), count};
}

RestartBoard::~RestartBoard() { ::munmap(lines_.data(), lines_.size_bytes()); }

std::int64_t RestartBoard::furthest() const {
  std::int64_t iteration = 0;
  for (const Line& line : lines_.subspan(1)) iteration = std::max(iteration, line.iteration.load());
  return iteration;
}

bool RestartBoard::have_all_ended(std::int64_t iteration) const {
  return std::ranges::all_of(lines_.subspan(1),
                             [&](const Line& line) { return line.iteration >= iteration; });
}

checkpoint::CheckpointId RestartBoard::order(checkpoint::Epoch epoch) const {
  Line& order = lines_.front();
  order.iteration = kComing;
  order.epoch = epoch;
  order.iteration = furthest() + 1;
  return {epoch, order.iteration};
}

std::optional<checkpoint::CheckpointId> RestartBoard::end_iteration(int worker,
                                                                    std::int64_t iteration) const {
  lines_[1 + worker].iteration = iteration;
  const Line& order = lines_.front();
  std::int64_t named = order.iteration;
  for (; named == kComing; named = order.iteration) std::this_thread::yield();
  if (named != iteration) return std::nullopt;
  return checkpoint::CheckpointId{order.epoch, iteration};
}

}  // namespace tessel::launch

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
  return std::ranges::all_of(lines_.subspan(1), [&](const Line& line) {
    return line.iteration >= iteration || line.given.load() == lines_[0].given.load();
  });
}

checkpoint::CheckpointId RestartBoard::order(checkpoint::Epoch epoch) const {
  Line& order = lines_.front();
  order.iteration = kComing;
  order.point.epoch = epoch;
  order.overdue_from = std::chrono::steady_clock::time_point::max();
  order.given = std::chrono::steady_clock::now();
  order.iteration = furthest() + 1;
  return {epoch, order.iteration};
}

void RestartBoard::urge() const {
  auto& from = lines_.front().overdue_from;
  from = std::min(from.load(), std::chrono::steady_clock::now() + std::chrono::seconds(1));
}

std::optional<checkpoint::CheckpointId> RestartBoard::end_iteration(int worker,
                                                                    std::int64_t iteration) const {
  lines_[1 + worker].iteration = iteration;
  const Line& order = lines_.front();
  for (;; std::this_thread::yield()) {
    const auto given = order.given.load();
    const std::int64_t named = order.iteration;
    if (named == kComing || given != order.given.load()) continue;
    if (named != iteration || given == lines_[1 + worker].given.load()) return std::nullopt;
    return obey_at(worker, iteration);
  }
}

bool RestartBoard::is_overdue(int worker) const {
  if (!lines_[0].was_consulted) lines_[0].was_consulted = true;
  return !has_obeyed(worker) && std::chrono::steady_clock::now() > lines_[0].overdue_from.load();
}

checkpoint::CheckpointId RestartBoard::obey_at(int worker, job::Point point) const {
  Line& own = lines_[1 + worker];
  own.given = lines_[0].given.load();
  return own.point = checkpoint::CheckpointId::at(lines_[0].point.epoch, point);
}

checkpoint::CheckpointId RestartBoard::made() const { return lines_[1].point; }

}  // namespace tessel::launch

#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <optional>
#include <span>

#include "cluster/checkpoint/record.h"

namespace tessel::launch {

/// Where a command tells its workers, who inherit it, at which iteration to make a restart point.
///
/// A worker notes each iteration and then looks for an order. The command says that an order is
/// coming and then looks at the iterations. So one of the two sees the other, as in Dekker's
/// algorithm, and no worker has passed the iteration that is named.
class RestartBoard {
 public:
  explicit RestartBoard(int workers);
  RestartBoard(const RestartBoard&) = delete;
  RestartBoard& operator=(const RestartBoard&) = delete;
  ~RestartBoard();

  /// The last iteration that any worker has ended, or 0.
  std::int64_t furthest() const;
  /// Whether a worker has come to any place at which it could obey an order.
  bool is_heeded() const { return furthest() > 0 || lines_[0].was_consulted; }
  bool have_all_ended(std::int64_t iteration) const;
  /// Names the one after the furthest. The last order must have been carried out.
  checkpoint::CheckpointId order(checkpoint::Epoch epoch) const;
  /// From now on that order may become overdue.
  void urge() const;

  /// Returns the restart point that the worker is to make now, if any.
  std::optional<checkpoint::CheckpointId> end_iteration(int worker, std::int64_t iteration) const;
  /// Whether an urged order has waited long for an iteration's end, and this worker has yet to obey
  /// it.
  bool is_overdue(int worker) const;
  /// The workers have agreed to obey it at this interim point instead.
  checkpoint::CheckpointId obey_at(int worker, job::Point point) const;
  /// Where the last order was obeyed, once all workers have.
  checkpoint::CheckpointId made() const;

 private:
  struct alignas(64) Line {
    std::atomic<std::int64_t> iteration;
    /// When the order was given; for a worker, the last that it has obeyed.
    std::atomic<std::chrono::steady_clock::time_point> given;
    std::atomic<std::chrono::steady_clock::time_point> overdue_from;  // Of the order.
    checkpoint::CheckpointId point;   // The order has only the epoch.
    std::atomic<bool> was_consulted;  // The order, by `is_overdue`.
  };
  static constexpr std::int64_t kComing = -1;

  bool has_obeyed(int worker) const {
    return lines_[1 + worker].given.load() == lines_[0].given.load();
  }

  std::span<Line> lines_;  // The order, and then each worker's.
};

}  // namespace tessel::launch

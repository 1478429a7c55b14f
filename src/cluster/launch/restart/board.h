#pragma once

#include <atomic>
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
  bool have_all_ended(std::int64_t iteration) const;
  /// Names the one after the furthest. The last order must have been carried out.
  checkpoint::CheckpointId order(checkpoint::Epoch epoch) const;

  /// Returns the restart point that the worker is to make now, if any.
  std::optional<checkpoint::CheckpointId> end_iteration(int worker, std::int64_t iteration) const;

 private:
  struct alignas(64) Line {
    std::atomic<std::int64_t> iteration;
    checkpoint::Epoch epoch;
  };
  static constexpr std::int64_t kComing = -1;

  std::span<Line> lines_;  // The order, and then each worker's.
};

}  // namespace tessel::launch

#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "cluster/checkpoint/pages.h"

namespace tessel::checkpoint {

/// Memory for writes that have come from another machine and are not yet on the disk. There is
/// little of it, so that the network goes at the disk's pace. Any thread may use it.
class Landing {
 public:
  struct Room {
    std::span<std::byte> bytes;
    std::shared_ptr<const void> owner;  // The room is given back when this is dropped.
  };

  /// Up to `Write::kMaxBytes`, in whole pages. Waits while all is in use.
  Room take(std::size_t bytes);

 private:
  struct Pool {
    std::mutex mutex;
    std::condition_variable returned;
    std::vector<std::unique_ptr<Pages>> free;
    int made = 0;
  };
  std::shared_ptr<Pages> next_slab();

  std::shared_ptr<Pool> pool_ = std::make_shared<Pool>();
  std::mutex mutex_;
  std::shared_ptr<Pages> slab_;  // Small writes share one, and so its huge pages.
  std::size_t used_ = 0;
};

}  // namespace tessel::checkpoint

#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>

namespace tessel::checkpoint {

/// Memory for writes that have come from another machine and are not yet on the disk. There is
/// little of it, so that the network goes at the disk's pace. Any thread may use it.
class ReceiveWindow {
 public:
  static constexpr std::size_t kBytes = 32 << 20;

  /// Starts on a page. Waits while all is in use.
  std::shared_ptr<std::byte[]> take(std::size_t bytes);

 private:
  struct Budget {
    std::mutex mutex;
    std::condition_variable returned;
    std::size_t bytes_left = kBytes;
  };
  std::shared_ptr<Budget> budget_ = std::make_shared<Budget>();
};

}  // namespace tessel::checkpoint

#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace tessel::runtime {

/// A worker's threads. The one that makes this is thread 0, and the only one that communicates.
class Threads {
 public:
  using Task = std::function<void(int thread, std::int64_t task)>;

  explicit Threads(int count);
  ~Threads();

  int count() const { return static_cast<int>(queues_.size()); }

  /// Runs the tasks 0 <= task < `tasks`. Each thread starts on the same run of them every time, so
  /// that it finds its data in its own cache, and then helps the others.
  void run(std::int64_t tasks, const Task& task);

 private:
  struct alignas(64) Queue {
    std::atomic<std::int64_t> next = 0;
    std::int64_t end = 0;
  };

  void serve(int thread);
  void drain(int thread);

  std::vector<Queue> queues_;
  const Task* task_ = nullptr;  // Null tells the helpers to end.
  alignas(64) std::atomic<std::uint32_t> batch_ = 0;
  alignas(64) std::atomic<std::uint32_t> busy_helpers_ = 0;
  std::mutex thrown_mutex_;
  std::exception_ptr thrown_;
  std::vector<std::jthread> helpers_;
};

}  // namespace tessel::runtime

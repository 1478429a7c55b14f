#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

#include "transport/endpoint.h"

namespace tessel::runtime {

/// Lets a worker that has finished a sweep lend its core to one on the same machine that has not.
///
/// Cores differ in speed, by twice or more where they are shared, and every round waits for the
/// slowest. Workers cannot take one another's tasks, for they share no arrays. So each keeps a few
/// threads asleep, and a lender moves one of them to its own core, wakes it, and sleeps meanwhile.
class Lending {
 public:
  static constexpr int kBorrowers = 2;
  /// `thread` is 0 for the worker's own, and counts borrowers from 1.
  using Task = std::function<void(int thread, std::int64_t task)>;

  explicit Lending(transport::Endpoint& endpoint);
  ~Lending();

  /// Whether there is anyone to lend to, and a core for each worker.
  bool is_possible() const { return notices_.size() > 1 && !endpoint_.is_crowded(); }

  /// Runs the tasks 0 <= task < `tasks`: this thread from the first, and borrowers from the last.
  /// Returns, once all are done, how many this thread ran.
  std::int64_t run(std::int64_t tasks, const Task& task);

  /// Returns once no other worker has enough tasks left to repay the waking of a thread.
  void lend_core();

 private:
  struct Notice;

  void borrow(int thread);
  bool lend_to(Notice& notice);

  transport::Endpoint& endpoint_;
  std::vector<Notice*> notices_;  // Of this machine's workers, in shared memory.
  Notice* own_;
  const Task* task_ = nullptr;
  std::atomic<int> borrowers_at_work_ = 0;
  std::vector<std::jthread> borrowers_;
};

}  // namespace tessel::runtime

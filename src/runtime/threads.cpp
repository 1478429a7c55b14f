#include "runtime/threads.h"

#include <chrono>
#include <utility>

#include "base/large_stack.h"

namespace tessel::runtime {
namespace {

/// Yields for about as long as a round takes, and then sleeps.
void wait_for_change(const std::atomic<std::uint32_t>& word, std::uint32_t old) {
  const auto patience = std::chrono::steady_clock::now() + std::chrono::microseconds(200);
  while (word.load() == old && std::chrono::steady_clock::now() < patience)
    std::this_thread::yield();
  word.wait(old);
}

}  // namespace

Threads::Threads(int count) : queues_(count) {
  for (int thread = 1; thread < count; ++thread)
    helpers_.emplace_back([this, thread] { on_large_stack([&] { serve(thread); }); });
}

Threads::~Threads() {
  task_ = nullptr;
  ++batch_;
  batch_.notify_all();
}

void Threads::run(std::int64_t tasks, const Task& task) {
  for (int thread = 0; thread < count(); ++thread) {
    queues_[thread].next = tasks * thread / count();
    queues_[thread].end = tasks * (thread + 1) / count();
  }
  task_ = &task;
  busy_helpers_ = helpers_.size();
  ++batch_;
  batch_.notify_all();
  drain(0);
  while (const std::uint32_t busy = busy_helpers_.load()) wait_for_change(busy_helpers_, busy);
  if (thrown_) std::rethrow_exception(std::exchange(thrown_, nullptr));
}

void Threads::serve(int thread) {
  for (std::uint32_t done = 0;; ++done) {
    wait_for_change(batch_, done);
    if (!task_) return;
    drain(thread);
    if (--busy_helpers_ == 0) busy_helpers_.notify_one();
  }
}

void Threads::drain(int thread) {
  try {
    for (int i = 0; i < count(); ++i) {
      Queue& queue = queues_[(thread + i) % count()];
      for (std::int64_t task; queue.next < queue.end && (task = queue.next++) < queue.end;)
        (*task_)(thread, task);
    }
  } catch (...) {
    const std::lock_guard lock(thrown_mutex_);
    thrown_ = std::current_exception();
  }
}

}  // namespace tessel::runtime

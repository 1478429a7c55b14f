#include "cluster/checkpoint/write_queue.h"

namespace tessel::checkpoint {

void WriteQueue::push(Write write) {
  constexpr std::uint64_t kWorthwhileBytes = 3 << 20;
  std::unique_lock lock(mutex_);
  if (closed_) return;
  bytes_ += write.bytes.size();
  draining_ |= count_.add(write);
  draining_ |= bytes_ >= kWorthwhileBytes;
  writes_.emplace(write.offset, std::move(write));
  if (!draining_) return;
  lock.unlock();
  changed_.notify_one();
}

std::vector<Write> WriteQueue::pop() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return closed_ || draining_; });
  std::vector<Write> run;
  if (closed_) return run;
  const std::uint64_t start = writes_.begin()->first;
  std::uint64_t end = start;
  for (auto next = writes_.begin(); next != writes_.end() && next->first == end;) {
    if (end - start + next->second.bytes.size() > Write::kMaxBytes) break;
    end += next->second.bytes.size();
    run.push_back(std::move(writes_.extract(next++).mapped()));
  }
  bytes_ -= end - start;
  draining_ = !writes_.empty();
  if (draining_) changed_.notify_one();
  return run;
}

void WriteQueue::close() {
  std::lock_guard lock(mutex_);
  closed_ = true;
  writes_.clear();
  changed_.notify_all();
}

}  // namespace tessel::checkpoint

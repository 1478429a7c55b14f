#include "cluster/checkpoint/write_queue.h"

namespace tessel::checkpoint {

void WriteQueue::push(std::vector<Write> writes) {
  std::unique_lock lock(mutex_);
  if (closed_) return;
  for (Write& write : writes)
    writes_.emplace(write.offset < Superblock::kEnd ? kNoEnd : write.offset, std::move(write));
  lock.unlock();
  changed_.notify_one();
}

std::vector<Write> WriteQueue::pop() {
  // The kernel cuts a run into the largest requests that the disk takes. It is half of a
  // `ReceiveWindow`, so that the next can arrive meanwhile.
  constexpr std::uint64_t kMostRunBytes = 16 << 20;
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return closed_ || !writes_.empty(); });
  std::vector<Write> run;
  if (closed_) return run;
  const std::uint64_t start = writes_.begin()->first;
  std::uint64_t end = start;
  for (auto next = writes_.begin(); next != writes_.end() && next->first == end;) {
    if (end - start + next->second.bytes.size() > kMostRunBytes) break;
    end += next->second.bytes.size();
    run.push_back(std::move(writes_.extract(next++).mapped()));
  }
  return run;
}

void WriteQueue::close() {
  std::lock_guard lock(mutex_);
  closed_ = true;
  writes_.clear();
  changed_.notify_all();
}

}  // namespace tessel::checkpoint

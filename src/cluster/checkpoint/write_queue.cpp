#include "cluster/checkpoint/write_queue.h"
#include "cluster/checkpoint/trace.h"

namespace tessel::checkpoint {

void WriteQueue::push(std::vector<Write> writes) {
  std::unique_lock lock(mutex_);
  if (closed_) return;
  for (Write& write : writes) { waiting_ += write.bytes.size(); if (write.count) last_ = true; }
  for (Write& write : writes) writes_.emplace(write.offset, std::move(write));
  lock.unlock();
  changed_.notify_one();
}

static const std::uint64_t least = knob("SV_LEAST", 0) << 10, most = knob("SV_MOST", 4096) << 10;
std::vector<Write> WriteQueue::pop() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return closed_ || (!writes_.empty() && (last_ || waiting_ >= least)); });
  std::vector<Write> run;
  if (closed_) return run;
  const std::uint64_t start = writes_.begin()->first;
  std::uint64_t end = start;
  for (auto next = writes_.begin(); next != writes_.end() && next->first == end;) {
    if (end > start && end - start + next->second.bytes.size() > most) break;
    end += next->second.bytes.size();
    run.push_back(std::move(writes_.extract(next++).mapped()));
  }
  waiting_ -= end - start;
  if (writes_.empty()) last_ = false; else changed_.notify_one();
  return run;
}

void WriteQueue::close() {
  std::lock_guard lock(mutex_);
  closed_ = true;
  writes_.clear();
  changed_.notify_all();
}

}  // namespace tessel::checkpoint

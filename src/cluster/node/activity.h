#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>

namespace tessel::node {

/// Counts a node's disk operations, on whichever thread, to tell a slow disk from a wait for
/// another machine and from a disk that hangs.
class Activity {
 public:
  using Clock = std::chrono::steady_clock;

  std::atomic<std::uint64_t> begun = 0, ended = 0;
  std::atomic<std::uint64_t> bytes = 0;  // Of checkpoints, that it has been asked to write.

  /// One operation, for as long as this lives.
  class Scope {
   public:
    explicit Scope(Activity& activity) : activity_(activity) { activity_.count(activity_.begun); }
    Scope(const Scope&) = delete;
    ~Scope() { activity_.count(activity_.ended); }

   private:
    Activity& activity_;
  };

  struct Reading {
    Clock::time_point time;
    Clock::duration busy{};  // For so long some operation has been under way.
  };
  Reading read() const {
    const std::scoped_lock lock(mutex_);
    return read_locked();
  }

 private:
  Reading read_locked() const {
    const Clock::time_point now = Clock::now();
    return {now, begun > ended ? last_.busy + (now - last_.time) : last_.busy};
  }
  void count(std::atomic<std::uint64_t>& counter) {
    const std::scoped_lock lock(mutex_);
    last_ = read_locked();
    ++counter;
  }

  mutable std::mutex mutex_;
  Reading last_{Clock::now()};
};

}  // namespace tessel::node

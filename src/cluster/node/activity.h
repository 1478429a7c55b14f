#pragma once

#include <atomic>
#include <cstdint>

namespace tessel::node {

/// Counts a node's disk operations, on whichever thread, to tell a slow disk from a wait for
/// another machine and from a disk that hangs.
struct Activity {
  std::atomic<std::uint64_t> begun = 0, ended = 0;
  std::atomic<std::uint64_t> bytes = 0;  // Of checkpoints, that it has been asked to write.

  /// One operation, for as long as this lives.
  class Scope {
   public:
    explicit Scope(Activity& activity) : activity_(activity) { ++activity_.begun; }
    Scope(const Scope&) = delete;
    ~Scope() { ++activity_.ended; }

   private:
    Activity& activity_;
  };
};

}  // namespace tessel::node

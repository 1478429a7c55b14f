// What lies at the start of a machine's shared memory. All of it begins as zeros.
#pragma once

#include <sched.h>

#include <atomic>
#include <cstddef>
#include <cstdint>

#include "comm/transport/buffer.h"
#include "comm/transport/wariness.h"

namespace tessel::transport {

/// Processors fetch cache lines in pairs, so words that different workers write lie this far apart.
constexpr std::size_t kApart = 128;

/// A list of buffers to which any worker may add, and which one worker empties.
class alignas(kApart) BufferList {
 public:
  void push(std::byte* base, BufferHeader* buffer) {
    const std::uint64_t offset = reinterpret_cast<std::byte*>(buffer) - base;
    buffer->next = 0;  // A wrong guess still wins the line, where a load would only share it.
    while (!newest_.compare_exchange_weak(buffer->next, offset)) {
    }
  }

  /// Calls `take(buffer)` for each, oldest first.
  void drain(std::byte* base, auto take) {
    if (newest_.load(std::memory_order_relaxed) == 0) return;
    const auto at = [&](std::uint64_t offset) {
      return reinterpret_cast<BufferHeader*>(base + offset);
    };
    std::uint64_t oldest = 0;
    for (std::uint64_t offset = newest_.exchange(0); offset != 0;)
      oldest = std::exchange(offset, std::exchange(at(offset)->next, oldest));
    while (oldest != 0) take(at(std::exchange(oldest, at(oldest)->next)));
  }

 private:
  std::atomic<std::uint64_t> newest_;
};

/// How the other workers of a machine reach one of them. It is found by that worker's seat: its
/// rank within the machine.
struct Mailbox {
  BufferList mail;      // Messages for it.
  BufferList returned;  // Its own buffers, which others have finished with.
  /// Its process and thread, while it is asleep and nobody has yet undertaken to wake it.
  alignas(kApart) std::atomic<std::uint64_t> sleeper;
};

/// Followed by a mailbox for each seat, and then by the heap.
struct SharedHeader {
  std::int32_t seats;
  std::int32_t threads_per_core;  // On the whole host, rounded up.
  cpu_set_t cores;                // All that the job may use there.
  std::uint64_t mapped_bytes;     // Of the file. Beyond them lie the messages that are spilled.
  alignas(kApart) std::atomic<std::uint64_t> heap_end, spilled_bytes;
  alignas(kApart) std::atomic<std::int32_t> sleepers;
  alignas(kApart) Wariness wariness;

  std::byte* base() { return reinterpret_cast<std::byte*>(this); }
  Mailbox& seat(int number) { return reinterpret_cast<Mailbox*>(this + 1)[number]; }
};

}  // namespace tessel::transport

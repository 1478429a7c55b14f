// Sleeping on a word that other processes share. std::atomic's own waits serve only threads.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <climits>
#include <cstdint>

namespace tessel {

/// May return early, for no reason.
inline void wait_while_equal(const std::atomic<std::uint32_t>& word, std::uint32_t value,
                             std::chrono::nanoseconds longest) {
  const timespec limit{longest.count() / 1'000'000'000, longest.count() % 1'000'000'000};
  ::syscall(SYS_futex, &word, FUTEX_WAIT, value, &limit);
}

inline void wake_all(const std::atomic<std::uint32_t>& word) {
  ::syscall(SYS_futex, &word, FUTEX_WAKE, INT_MAX);
}

}  // namespace tessel

#include "base/large_stack.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <ucontext.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <exception>
#include <mutex>
#include <span>

namespace tessel {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kMaySwitchStacks = false;  // The sanitizers would lose track.
#else
constexpr bool kMaySwitchStacks = true;
#endif

constexpr std::size_t kStackBytes = std::size_t{1} << 30, kGuardBytes = 64 << 20;

bool is_address_space_rationed() {
  return std::ranges::any_of(std::array{RLIMIT_AS, RLIMIT_DATA}, [](auto resource) {
    rlimit limit{};
    return getrlimit(resource, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
  });
}

/// While one of these exists, `ulimit -s` lets stacks grow to kStackBytes, or to its hard limit.
/// It is then put back, since programs that inherit it would give each of their threads as much.
class RaisedStackLimit {
 public:
  RaisedStackLimit() {
    const std::scoped_lock lock(mutex_);
    if (count_++ == 0) getrlimit(RLIMIT_STACK, &original_);
    const rlimit raised{std::clamp<rlim_t>(kStackBytes, original_.rlim_cur, original_.rlim_max),
                        original_.rlim_max};
    bytes_ = setrlimit(RLIMIT_STACK, &raised) == 0 ? raised.rlim_cur : original_.rlim_cur;
  }
  RaisedStackLimit(const RaisedStackLimit&) = delete;
  RaisedStackLimit& operator=(const RaisedStackLimit&) = delete;
  ~RaisedStackLimit() {
    const std::scoped_lock lock(mutex_);
    if (--count_ == 0) setrlimit(RLIMIT_STACK, &original_);
  }

  std::size_t bytes() const { return bytes_; }

 private:
  static inline std::mutex mutex_;
  static inline int count_ = 0;
  static inline rlimit original_{};
  std::size_t bytes_ = 0;
};

/// The addresses that are a stack's to use. Empty if it could not be mapped.
using Stack = std::span<char>;

constexpr int kStackFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK;

Stack map_whole_stack(std::size_t bytes) {
  void* const low = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, kStackFlags, -1, 0);
  if (low == MAP_FAILED) return {};
  mprotect(low, kGuardBytes, PROT_NONE);
  madvise(low, bytes, MADV_NOHUGEPAGE);
  return {static_cast<char*>(low), bytes};
}

/// Whether a page that grows downwards was mapped just below `end`.
bool map_seed(char* end) {
  constexpr std::size_t kPage = 4096;
  void* const low = mmap(end - kPage, kPage, PROT_READ | PROT_WRITE,
                         kStackFlags | MAP_GROWSDOWN | MAP_FIXED_NOREPLACE, -1, 0);
  if (low == end - kPage)
    madvise(low, kPage, MADV_NOHUGEPAGE);
  else if (low != MAP_FAILED)
    munmap(low, kPage);  // An older kernel takes the place as a hint.
  return low == end - kPage;
}

/// The kernel extends this one on demand, so only what is used counts against `ulimit -v`. Nothing
/// reserves the room below it. So it lies between 32 and 40 TiB, which is terabytes from where
/// Linux puts other mappings in any of its layouts. One mapping grows to `most_bytes`, so the stack
/// may be a row of them, each of which grows until it meets the next.
Stack map_growing_stack(std::size_t most_bytes) {
  constexpr std::uintptr_t kLowest = 32ULL << 40, kHighest = 40ULL << 40, kApart = 16 * kStackBytes;
  const std::size_t step = std::bit_floor(std::min(most_bytes, kStackBytes));
  // One call may take several values of a gigabyte. But a process can have only so many mappings.
  const std::size_t wanted = std::max(kStackBytes, 15 * step);
  for (std::uintptr_t top = kHighest; top > kLowest; top -= kApart) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    char* const end = reinterpret_cast<char*>(top);
    if (!map_seed(end)) continue;  // Another thread has that place.
    std::size_t bytes = step;
    while (bytes < wanted && map_seed(end - bytes)) bytes += step;
    return {end - bytes, bytes};
  }
  return {};
}

struct Call {
  const std::function<void()>& work;
  std::exception_ptr thrown;
};

thread_local Call* starting = nullptr;

void enter() {
  Call& call = *starting;
  try {
    call.work();
  } catch (...) {
    call.thrown = std::current_exception();
  }
}

void run_and_unmap(Stack stack, const std::function<void()>& work) {
  if (stack.empty()) stack = map_whole_stack(kStackBytes);
  if (stack.empty()) return work();  // Address space is limited; most programs need no more.

  Call call{work};
  ucontext_t caller, callee;
  getcontext(&callee);
  callee.uc_stack = {.ss_sp = stack.data(), .ss_size = stack.size()};
  callee.uc_link = &caller;
  makecontext(&callee, enter, 0);
  starting = &call;
  swapcontext(&caller, &callee);
  starting = nullptr;

  munmap(stack.data(), stack.size());
  if (call.thrown) std::rethrow_exception(call.thrown);
}

}  // namespace

void on_large_stack(const std::function<void()>& work) {
  // One call's variables may take several values of a gigabyte, before any check can run.
  if (kMaySwitchStacks && !is_address_space_rationed())
    return run_and_unmap(map_whole_stack(16 * kStackBytes), work);
  const RaisedStackLimit limit;
  if (!kMaySwitchStacks) return work();  // The main thread's grows into whatever gap is below it.
  run_and_unmap(map_growing_stack(limit.bytes()), work);
}

}  // namespace tessel

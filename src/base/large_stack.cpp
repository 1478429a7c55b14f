#include "base/large_stack.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <ucontext.h>

#include <algorithm>
#include <exception>

namespace tessel {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kMaySwitchStacks = false;  // The sanitizers would lose track.
#else
constexpr bool kMaySwitchStacks = true;
#endif

constexpr std::size_t kStackBytes = std::size_t{1} << 30, kGuardBytes = 64 << 20;

struct Call {
  const std::function<void()>& work;
  std::exception_ptr thrown;
};

thread_local Call* starting = nullptr;

/// Raises the limit on the main thread's stack. It can still grow only into the unmapped gap below
/// it, which may be small.
void let_main_stack_grow() {
  rlimit limit{};
  getrlimit(RLIMIT_STACK, &limit);
  limit.rlim_cur = std::clamp<rlim_t>(kStackBytes, limit.rlim_cur, limit.rlim_max);
  setrlimit(RLIMIT_STACK, &limit);
}

void enter() {
  Call& call = *starting;
  try {
    call.work();
  } catch (...) {
    call.thrown = std::current_exception();
  }
}

}  // namespace

void on_large_stack(const std::function<void()>& work) {
  if (!kMaySwitchStacks) {
    let_main_stack_grow();
    return work();
  }
  void* const stack = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) return work();  // Address space is limited; most programs need no more.
  mprotect(stack, kGuardBytes, PROT_NONE);
  madvise(stack, kStackBytes, MADV_NOHUGEPAGE);

  Call call{work};
  ucontext_t caller, callee;
  getcontext(&callee);
  callee.uc_stack = {.ss_sp = stack, .ss_size = kStackBytes};
  callee.uc_link = &caller;
  makecontext(&callee, enter, 0);
  starting = &call;
  swapcontext(&caller, &callee);
  starting = nullptr;

  munmap(stack, kStackBytes);
  if (call.thrown) std::rethrow_exception(call.thrown);
}

}  // namespace tessel

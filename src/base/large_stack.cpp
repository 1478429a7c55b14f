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

/// One call's variables may take several values of a gigabyte, before any check can run. So there
/// is room for those too, unless address space is rationed.
std::size_t roomy_stack_bytes() {
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA})
    if (rlimit limit{}; getrlimit(resource, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY)
      return kStackBytes;
  return 16 * kStackBytes;
}

void* map_stack(std::size_t bytes) {
  return mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
              MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
}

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
  std::size_t bytes = roomy_stack_bytes();
  void* stack = map_stack(bytes);
  if (stack == MAP_FAILED) stack = map_stack(bytes = kStackBytes);
  if (stack == MAP_FAILED) return work();  // Address space is limited; most programs need no more.
  mprotect(stack, kGuardBytes, PROT_NONE);
  madvise(stack, bytes, MADV_NOHUGEPAGE);

  Call call{work};
  ucontext_t caller, callee;
  getcontext(&callee);
  callee.uc_stack = {.ss_sp = stack, .ss_size = bytes};
  callee.uc_link = &caller;
  makecontext(&callee, enter, 0);
  starting = &call;
  swapcontext(&caller, &callee);
  starting = nullptr;

  munmap(stack, bytes);
  if (call.thrown) std::rethrow_exception(call.thrown);
}

}  // namespace tessel

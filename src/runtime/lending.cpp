#include "runtime/lending.h"

#include <sched.h>
#include <unistd.h>

#include <chrono>
#include <optional>

#include "base/futex.h"
#include "base/large_stack.h"

namespace tessel::runtime {
namespace {

using namespace std::chrono_literals;

/// A lender must not hang on a worker that has been stopped or killed.
constexpr auto kLongestLoan = 20ms;
/// The owner would finish a last task about as soon as a borrower could.
constexpr std::uint32_t kFewestTasks = 2;

enum State : std::uint32_t { absent, asleep, claimed, awake, dismissed };

struct alignas(8) Tasks {
  std::uint32_t begin = 0, end = 0;
};

enum class End { front, back };

std::optional<std::uint32_t> take(std::atomic<Tasks>& tasks, End end) {
  for (Tasks old = tasks.load(); old.begin < old.end;) {
    const Tasks rest =
        end == End::front ? Tasks{old.begin + 1, old.end} : Tasks{old.begin, old.end - 1};
    if (tasks.compare_exchange_weak(old, rest)) return end == End::front ? old.begin : rest.end;
  }
  return std::nullopt;
}

}  // namespace

struct Lending::Notice {
  std::atomic<Tasks> tasks;
  struct Borrower {
    std::atomic<std::uint32_t> state;
    pid_t thread;
  } borrowers[kBorrowers];

  /// How many tasks are left for each thread, if one more can be woken.
  std::uint32_t need() const {
    const Tasks left = tasks.load(std::memory_order_relaxed);
    std::uint32_t idle = 0;
    for (const Borrower& borrower : borrowers) idle += borrower.state == asleep;
    return idle == 0 ? 0 : (left.end - left.begin) / (1 + kBorrowers - idle);
  }
};

Lending::Lending(transport::Endpoint& endpoint)
    : endpoint_(endpoint), own_(reinterpret_cast<Notice*>(endpoint.notice_of(endpoint.rank()))) {
  static_assert(sizeof(Notice) <= transport::Endpoint::kNoticeBytes);
  const transport::Placement& placement = endpoint.placement();
  for (int rank : placement.ranks_on(placement.machine_of(endpoint.rank())))
    notices_.push_back(reinterpret_cast<Notice*>(endpoint.notice_of(rank)));
}

Lending::~Lending() {
  for (Notice::Borrower& borrower : own_->borrowers) {
    borrower.state = dismissed;
    wake_all(borrower.state);
  }
}

std::int64_t Lending::run(std::int64_t tasks, const Task& task) {
  for (int thread = borrowers_.size() + 1; thread <= kBorrowers; ++thread)
    borrowers_.emplace_back([this, thread] { on_large_stack([&] { borrow(thread); }); });
  task_ = &task;
  own_->tasks = {0, std::uint32_t(tasks)};
  std::int64_t ran = 0;
  for (; take(own_->tasks, End::front); ++ran) task(0, ran);
  while (borrowers_at_work_ > 0) std::this_thread::yield();
  return ran;
}

void Lending::borrow(int thread) {
  Notice::Borrower& self = own_->borrowers[thread - 1];
  self.thread = gettid();
  for (std::uint32_t state = absent; self.state.compare_exchange_strong(state, asleep);) {
    wake_all(self.state);
    while ((state = self.state) == asleep || state == claimed)
      wait_while_equal(self.state, state, 1h);
    if (state == dismissed) return;
    ++borrowers_at_work_;
    while (const auto number = take(own_->tasks, End::back)) (*task_)(thread, *number);
    --borrowers_at_work_;
  }
}

void Lending::lend_core() {
  const auto start = std::chrono::steady_clock::now();
  for (bool again = true; again;) {
    Notice* neediest = nullptr;
    std::uint32_t most = kFewestTasks - 1;
    for (Notice* notice : notices_)
      if (const std::uint32_t need = notice->need(); need > most) neediest = notice, most = need;
    again = neediest && lend_to(*neediest);
  }
  endpoint_.counters().waited_s +=
      std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

/// Returns false if the borrower still has the core.
bool Lending::lend_to(Notice& notice) {
  for (Notice::Borrower& borrower : notice.borrowers) {
    std::uint32_t state = asleep;
    if (!borrower.state.compare_exchange_strong(state, claimed)) continue;
    if (cpu_set_t cores; sched_getaffinity(0, sizeof cores, &cores) == 0)
      sched_setaffinity(borrower.thread, sizeof cores, &cores);
    if (state = claimed; !borrower.state.compare_exchange_strong(state, awake)) return false;
    wake_all(borrower.state);
    wait_while_equal(borrower.state, awake, kLongestLoan);
    return borrower.state != awake;
  }
  return true;
}

}  // namespace tessel::runtime

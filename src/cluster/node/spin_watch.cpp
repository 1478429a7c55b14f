#include "cluster/node/spin_watch.h"

#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <string_view>
#include <system_error>
#include <thread>
#include <utility>

#include "base/file.h"

namespace tessel::node {
namespace {

std::int64_t times_slept(const std::string& status) {
  constexpr std::string_view kLabel = "\nvoluntary_ctxt_switches:";
  const std::size_t at = status.find(kLabel);
  return at == std::string::npos ? 0 : std::stoll(status.substr(at + kLabel.size()));
}

/// The registers and the top of the stack, but for the place in the code. This stops the thread for
/// a moment, as a debugger would. Nothing if the system does not allow that.
std::optional<std::string> state_of(pid_t thread) {
  siginfo_t stop{};
  if (::ptrace(PTRACE_SEIZE, thread, 0L, 0L) != 0 ||
      ::ptrace(PTRACE_INTERRUPT, thread, 0L, 0L) != 0 ||
      TEMP_FAILURE_RETRY(::waitid(P_PID, thread, &stop, WSTOPPED | WEXITED | WNOWAIT | __WALL)) !=
          0)
    return std::nullopt;
  user_regs_struct integers{};
  user_fpregs_struct floats{};
  if (::ptrace(PTRACE_GETREGS, thread, 0L, &integers) != 0) return std::nullopt;  // It has ended.
  ::ptrace(PTRACE_GETFPREGS, thread, 0L, &floats);

  std::string state;
  const auto add = [&](const auto& part) {
    state.append(reinterpret_cast<const char*>(&part), sizeof part);
  };
  constexpr long kRedZone = 128, kFrame = 256;
  for (long offset = -kRedZone; offset < kFrame; offset += sizeof(long))
    add(::ptrace(PTRACE_PEEKDATA, thread, integers.rsp + offset, 0L));
  const bool stopped_for_a_signal = stop.si_status >> 8 == 0;
  // A few calls, such as a read from a socket that has a timeout, fail at any stop. This has the
  // kernel make the call again, unless the thread is about to handle a signal of its own.
  constexpr std::int64_t kRestartUnlessHandled = -514;
  if (std::int64_t(integers.orig_rax) >= 0 && std::int64_t(integers.rax) == -EINTR) {
    integers.rax = kRestartUnlessHandled;
    ::ptrace(PTRACE_SETREGS, thread, 0L, &integers);
  }
  ::ptrace(PTRACE_DETACH, thread, 0L, stopped_for_a_signal ? long{stop.si_status} : 0L);
  integers.rip = integers.eflags = integers.orig_rax = 0;
  add(integers);
  add(floats.st_space);
  add(floats.xmm_space);
  return state;
}

/// The thread may be slow to stop. And it is let go when its tracer ends, whatever has failed.
std::future<std::optional<std::string>> ask_for_state(pid_t thread) {
  std::packaged_task task([thread] { return state_of(thread); });
  std::future state = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    return {};
  }
  return state;
}

}  // namespace

bool SpinWatch::may_spin(const std::filesystem::path& thread) {
  constexpr std::int64_t kOurOwnStops = 2;
  const std::string status = read_or_nothing(thread / "status");
  const std::int64_t sleeps = times_slept(status);
  if (sleeps > std::exchange(sleeps_, sleeps).value_or(sleeps) + kOurOwnStops ||
      status.find("\nState:\tR") == std::string::npos) {
    states_.clear();
    return false;
  }
  if (next_state_.valid()) {
    if (next_state_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    const std::optional<std::string> state = next_state_.get();
    if (state) states_.insert(*state);
    if (!state || states_.size() >= kMostStates) {
      states_.clear();
      return false;
    }
  }
  next_state_ = ask_for_state(std::stoi(thread.filename()));
  return next_state_.valid();
}

}  // namespace tessel::node

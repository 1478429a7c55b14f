#include "tools/cli/watching_externs.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "base/process.h"
#include "base/running_externs.h"

namespace tessel::cli {

ExitStatus watching_externs(const tree::Program& program,
                            const std::function<ExitStatus()>& interpret) {
  if (program.externs.size() == 0) return interpret();
  struct Shared {
    RunningExterns externs;
    bool has_returned;
  };
  void* const memory =
      ::mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw_errno("cannot get memory");
  Shared& shared = *static_cast<Shared*>(memory);

  std::signal(SIGCHLD, SIG_DFL);
  const pid_t child = ::fork();
  if (child < 0) throw_errno("cannot start the interpreter");
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    RunningExterns::keep_in(shared.externs);
    const ExitStatus status = interpret();
    shared.has_returned = true;
    return status;
  }

  int wait_status = 0;
  TEMP_FAILURE_RETRY(::waitpid(child, &wait_status, 0));
  const ProcessEnd end = ProcessEnd::from_wait_status(wait_status);
  const std::string culprit = shared.externs.running_extern();
  if (culprit.empty() && end.signal == 0 && (shared.has_returned || !end.succeeded()))
    return static_cast<ExitStatus>(end.status);
  fmt::print(stderr, "tessel: the interpreter {}{}\n", end.describe(),
             culprit.empty() ? "" : " in the `extern fn` `" + culprit + "`");
  return ExitStatus::bug;
}

}  // namespace tessel::cli

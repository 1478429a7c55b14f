#include "cluster/node/spawning/zygote_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <deque>
#include <map>

#include "base/errors.h"
#include "base/process.h"
#include "base/running_externs.h"
#include "cluster/net/frames.h"
#include "cluster/node/spawning/cores.h"

namespace tessel::node {

void die_with(pid_t parent) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) ::_exit(1);
}

namespace {

using Kind = WorkerEnd::Kind;

/// Where a worker leaves its last words, in memory that it shares with the zygote.
struct ExitNote {
  bool written;
  Kind kind;
  char message[16384];
  RunningExterns externs;
};

void mask_child_signals(int how, sigset_t& set) {
  sigemptyset(&set);
  sigaddset(&set, SIGCHLD);
  sigprocmask(how, &set, nullptr);
}

[[noreturn]] void run_worker(const Zygote::Main& main, WorkerStart start, ExitNote& note) {
  const auto end = [&](Kind kind, const char* message, ExitStatus status) {
    std::snprintf(note.message, sizeof note.message, "%s", message);
    note.kind = kind;
    note.written = true;
    std::fflush(nullptr);
    ::_exit(static_cast<int>(status));
  };
  RunningExterns::keep_in(note.externs);
  try {
    main(std::move(start));
    end(Kind::done, "", ExitStatus::done);
  } catch (const UserError& error) {
    end(Kind::mistake, error.what(), ExitStatus::mistake);
  } catch (const WorldError& error) {
    end(Kind::trouble, error.what(), ExitStatus::try_later);
  } catch (const std::bad_alloc&) {
    end(Kind::trouble, "ran out of memory", ExitStatus::try_later);
  } catch (const std::exception& error) {
    end(Kind::bug, error.what(), ExitStatus::bug);
  } catch (...) {
  }
  std::abort();
}

WorkerEnd end_of(int index, pid_t pid, ProcessEnd how, const ExitNote& note) {
  if (note.written) return {index, pid, note.kind, note.message};
  constexpr int kCrashes[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP, SIGSYS};
  const bool killed = how.signal != 0 && std::ranges::count(kCrashes, how.signal) == 0;
  const std::string culprit = killed ? "" : note.externs.running_extern();
  return {index, pid, killed ? Kind::killed : Kind::bug,
          how.describe() + (culprit.empty() ? "" : " in the `extern fn` `" + culprit + "`")};
}

class Parent {
 public:
  Parent(int control, int ends, const Zygote::Main& main)
      : control_(control), ends_(ends), main_(main) {
    sigset_t child;
    mask_child_signals(SIG_BLOCK, child);
    deaths_ = FileDescriptor(::signalfd(-1, &child, SFD_CLOEXEC));
  }

  /// Until the starter closes its sockets. Reports wait here while the starter is not reading
  /// them, since it may be waiting for us.
  void serve() {
    while (true) {
      pollfd waits[] = {{control_.get(), POLLIN},
                        {deaths_.get(), POLLIN},
                        {reports_.empty() ? -1 : ends_.get(), POLLOUT}};
      if (::poll(waits, std::size(waits), -1) < 0) continue;
      if (waits[0].revents && !obey()) return;
      if (waits[1].revents) reap();
      if (waits[2].revents && !reports_.empty()) {
        net::write_frame(ends_.get(), reports_.front());
        reports_.pop_front();
      }
    }
  }

  void kill_workers() {
    for (const auto& [pid, index] : workers_) ::kill(pid, SIGKILL);
    workers_.clear();
    reports_.clear();
  }

 private:
  bool obey() {
    WorkerStart start;
    const auto frame = net::read_frame(control_.get(), &start.shared);
    auto order = net::read_frame(control_.get());
    if (!frame || !order) return false;
    const auto request = encoding::decode<ZygoteRequest>(*frame).value();
    kill_workers();
    batch_ = request.batch;
    start.order = std::move(*order);
    try {
      make_exit_notes(request.count);
      for (; start.index < request.count; ++start.index) fork_worker(start, request);
    } catch (const WorldError& error) {
      net::write_frame(control_.get(), error.what());
    }
    return true;
  }

  void make_exit_notes(std::size_t count) {
    if (!notes_.empty()) ::munmap(notes_.data(), notes_.size_bytes());
    notes_ = {};
    if (count == 0) return;
    void* memory = ::mmap(nullptr, count * sizeof(ExitNote), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw_errno("cannot map memory");
    notes_ = {static_cast<ExitNote*>(memory), count};
  }

  void fork_worker(WorkerStart& start, const ZygoteRequest& request) {
    auto [ours, its] = net::socket_pair();
    const pid_t self = ::getpid(), pid = ::fork();
    if (pid < 0) throw_errno("cannot start a process");
    if (pid == 0) {
      die_with(self);
      ::prctl(PR_SET_NAME, "tessel-worker");
      for (FileDescriptor* unwanted : {&ours, &control_, &ends_, &deaths_}) unwanted->close();
      sigset_t child;
      mask_child_signals(SIG_UNBLOCK, child);
      if (!request.cores.empty()) pin_to(request.cores[start.index]);
      start.channel = std::move(its);
      ExitNote& note = notes_[start.index];
      run_worker(main_, std::move(start), note);
    }
    workers_[pid] = start.index;
    net::write_frame(control_.get(), "#" + std::to_string(pid), std::array{ours.get()});
  }

  void reap() {
    signalfd_siginfo ignored;
    if (::read(deaths_.get(), &ignored, sizeof ignored) < 0) return;
    int status = 0;
    for (pid_t pid; (pid = ::waitpid(-1, &status, WNOHANG)) > 0;) {
      const auto worker = workers_.extract(pid);
      if (!worker) continue;
      const int index = worker.mapped();
      reports_.push_back(encoding::encode(ZygoteReport{
          batch_, end_of(index, pid, ProcessEnd::from_wait_status(status), notes_[index])}));
    }
  }

  FileDescriptor control_, ends_, deaths_;
  const Zygote::Main& main_;
  int batch_ = 0;
  std::map<pid_t, int> workers_;  // The living of this batch, and their indices.
  std::span<ExitNote> notes_;
  std::deque<std::string> reports_;
};

void close_all_but(int one, int other) {
  const auto [low, high] = std::minmax(one, other);
  for (int fd = STDERR_FILENO + 1; fd < high; ++fd) {
    if (fd != low) ::close(fd);
  }
  ::closefrom(high + 1);
}

}  // namespace

void run_zygote(pid_t parent, int control, int ends, const Zygote::Main& main) {
  die_with(parent);
  ::prctl(PR_SET_NAME, "tessel-zygote");
  close_all_but(control, ends);
  for (const int number : {SIGINT, SIGHUP, SIGPIPE, SIGUSR1}) std::signal(number, SIG_IGN);
  for (const int number : {SIGTERM, SIGCHLD}) std::signal(number, SIG_DFL);

  Parent self(control, ends, main);
  try {
    self.serve();
  } catch (const WorldError&) {
    // The starter has closed its sockets.
  }
  self.kill_workers();
  while (::wait(nullptr) > 0 || errno == EINTR) {
  }
  ::_exit(0);
}

}  // namespace tessel::node

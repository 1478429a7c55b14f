#include "cluster/node/spawning/zygote.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <algorithm>
#include <csignal>
#include <cstdio>
#include <deque>
#include <map>
#include "base/encoding.h"
#include "base/errors.h"
#include "base/kept_build.h"
#include "base/process.h"
#include "base/running_externs.h"
#include "base/version.h"
#include "cluster/net/frames.h"
#include "cluster/node/spawning/cores.h"

namespace tessel::node {
namespace {

// First the inside of the zygote's process, and then its starter's side.

/// Kills all workers and starts `count` new ones. It carries the shared descriptors, and the next
/// frame is the order. Each worker is answered with "#PID" and its channel, or with what failed.
struct ZygoteRequest {
  int batch = 0, count = 0;
  std::vector<std::vector<int>> cores;
  std::optional<int> only;  // Then just the worker with this index is killed and started.
  TESSEL_FIELDS(batch, count, cores, only)
};

struct ZygoteReport {
  int batch = 0;
  WorkerEnd end;
  TESSEL_FIELDS(batch, end.index, end.pid, end.kind, end.message, end.last_line)
};

/// This process is killed when its parent dies, even after an exec.
void die_with(pid_t parent) {
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) ::_exit(1);
}

using Kind = WorkerEnd::Kind;

/// Where a worker leaves its last words, in memory that it shares with the zygote.
struct ExitNote {
  bool written;
  Kind kind;
  char message[16384];
  std::int64_t last_line;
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
  start.last_line = &note.last_line;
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
  if (note.written) return {index, pid, note.kind, note.message, note.last_line};
  constexpr int kCrashes[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT, SIGTRAP, SIGSYS};
  const bool killed = how.signal != 0 && std::ranges::count(kCrashes, how.signal) == 0;
  const std::string culprit = killed ? "" : note.externs.running_extern();
  return {index, pid, killed ? Kind::killed : Kind::bug,
          how.describe() + (culprit.empty() ? "" : " in the `extern fn` `" + culprit + "`"),
          note.last_line};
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
    start.order = std::move(*order);
    try {
      if (request.only)
        replace_worker(start, request);
      else
        replace_all(start, request);
    } catch (const WorldError& error) {
      net::write_frame(control_.get(), error.what());
    }
    return true;
  }

  void replace_all(WorkerStart& start, const ZygoteRequest& request) {
    kill_workers();
    batch_ = request.batch;
    make_exit_notes(request.count);
    for (; start.index < request.count; ++start.index) fork_worker(start, request);
  }

  void replace_worker(WorkerStart& start, const ZygoteRequest& request) {
    start.index = request.only.value();
    const auto old = std::ranges::find(workers_, start.index, [](auto& one) { return one.second; });
    if (old != workers_.end()) ::kill(workers_.extract(old).key(), SIGKILL);
    std::construct_at(&notes_[start.index])->last_line = -1;
    fork_worker(start, request);
  }

  void make_exit_notes(std::size_t count) {
    if (!notes_.empty()) ::munmap(notes_.data(), notes_.size_bytes());
    notes_ = {};
    if (count == 0) return;
    void* memory = ::mmap(nullptr, count * sizeof(ExitNote), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw_errno("cannot map memory");
    notes_ = {static_cast<ExitNote*>(memory), count};
    for (ExitNote& note : notes_) note.last_line = -1;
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

/// Serves requests from `control`, and writes a report to `ends` for each worker that ends.
[[noreturn]] void run_zygote(pid_t parent, int control, int ends, const Zygote::Main& main) {
  die_with(parent);
  ::prctl(PR_SET_NAME, "tessel-zygote");
  close_all_but(control, ends);
  // Terminals and schedulers signal every process. The starter decides when the workers end.
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE, SIGUSR1}) std::signal(number, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);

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

/// Where a zygote that is run afresh finds its sockets.
constexpr int kControl = 3, kEnds = 4;

/// Between a fork and an exec, so it takes no lock.
[[noreturn]] void run_afresh(pid_t parent, int control, int ends, const char* command,
                             const char* word, const char* build) {
  die_with(parent);
  control = ::fcntl(control, F_DUPFD, kEnds + 1);
  ends = ::fcntl(ends, F_DUPFD, kEnds + 1);
  if (::dup2(control, kControl) >= 0 && ::dup2(ends, kEnds) >= 0)
    ::execl(command, "tessel", word, build, nullptr);
  ::_exit(1);
}

}  // namespace

void become_zygote(const Zygote::Main& main) { run_zygote(::getppid(), kControl, kEnds, main); }

Zygote::Zygote(Main main, const char* word) : main_(std::move(main)), word_(word) {
  allow_many_descriptors();
  fork_zygote(nullptr);
}

Zygote::~Zygote() {
  kill_workers();
  wait_until_gone();
}

void Zygote::fork_zygote(const char* word) {
  const std::string command = word ? command_for_child() : "";
  auto [control, its_control] = net::socket_pair();
  auto [ends, its_ends] = net::socket_pair();
  const pid_t parent = ::getpid();
  const char* build = version().c_str();
  std::fflush(nullptr);
  pid_ = ::fork();
  if (pid_ < 0) throw_errno("cannot start a process");
  if (pid_ == 0 && word)
    run_afresh(parent, its_control.get(), its_ends.get(), command.c_str(), word, build);
  if (pid_ == 0) run_zygote(parent, its_control.get(), its_ends.get(), main_);
  control_ = std::move(control);
  ends_ = std::move(ends);
}

// The zygote ends, once its workers have, when it finds its sockets closed.
void Zygote::wait_until_gone() {
  if (pid_ < 0) return;
  control_.close();
  ends_.close();
  ::kill(pid_, SIGCONT);
  TEMP_FAILURE_RETRY(::waitpid(pid_, nullptr, 0));
  pid_ = -1;
}

std::vector<SpawnedWorker> Zygote::start(net::Loop& loop, const Batch& batch, OnEnd on_end) {
  kill_workers();
  if (!is_alive()) wait_until_gone();
  ends_closed_ = false;
  if (pid_ < 0) fork_zygote(word_);

  net::write_frame(control_.get(),
                   encoding::encode(ZygoteRequest{++batch_number_, batch.count, batch.cores}),
                   batch.shared);
  net::write_frame(control_.get(), batch.order);
  std::vector<SpawnedWorker> workers;
  while (std::ssize(workers) < batch.count) workers.push_back(await_worker());
  for (const SpawnedWorker& worker : workers) workers_.push_back(worker.pid);
  on_end_ = std::move(on_end);
  wait_ = loop.while_readable(ends_.get(), [this] { read_end(); });
  return workers;
}

SpawnedWorker Zygote::replace(int index, const Batch& batch) {
  if (!is_alive()) throw WorldError("cannot start a worker: its parent process has died");
  net::write_frame(control_.get(),
                   encoding::encode(ZygoteRequest{batch_number_, batch.count, batch.cores, index}),
                   batch.shared);
  net::write_frame(control_.get(), batch.order);
  SpawnedWorker worker = await_worker();
  workers_.at(index) = worker.pid;
  return worker;
}

SpawnedWorker Zygote::await_worker() {
  std::vector<FileDescriptor> channel;
  const auto reply = net::read_frame(control_.get(), &channel);
  if (!reply || channel.size() != 1) {
    wait_.reset();
    wait_until_gone();
    throw WorldError("cannot start all workers: " +
                     (reply && !reply->starts_with("#") ? *reply : "out of processes or files"));
  }
  return {std::stoi(reply->substr(1)), std::move(channel[0])};
}

// A dying process closes its sockets one at a time, so either may be the first to show it.
bool Zygote::is_alive() const {
  return pid_ >= 0 && !ends_closed_ && !net::readable(control_.get());
}

void Zygote::kill_workers() {
  wait_.reset();
  if (std::exchange(workers_, {}).empty() || pid_ < 0) return;
  try {
    net::write_frame(control_.get(), encoding::encode(ZygoteRequest{}));
    net::write_frame(control_.get(), "");
  } catch (const WorldError&) {
    // The zygote is dead, and its workers with it.
  }
}

void Zygote::read_end() {
  if (!net::readable(ends_.get())) return;
  WorkerEnd end;
  if (const auto frame = net::read_frame(ends_.get())) {
    const auto report = encoding::decode<ZygoteReport>(*frame).value();
    if (report.batch != batch_number_ || report.end.pid != workers_.at(report.end.index)) return;
    end = report.end;
  } else {
    ends_closed_ = true;
    const auto living = std::ranges::find_if(workers_, [](pid_t pid) { return pid != 0; });
    if (living == workers_.end()) return wait_.reset();
    end = {int(living - workers_.begin()), *living, WorkerEnd::Kind::killed,
           "was killed with its parent process"};
  }
  workers_[end.index] = 0;
  OnEnd{on_end_}(end);  // A copy, since it may start the next batch.
}

}  // namespace tessel::node

#include "cluster/node/spawning/zygote.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdio>

#include "base/errors.h"
#include "base/process.h"
#include "cluster/net/frames.h"
#include "cluster/node/spawning/zygote_process.h"

namespace tessel::node {

namespace {

/// Where a zygote that is run afresh finds its sockets.
constexpr int kControl = 3, kEnds = 4;

/// Between a fork and an exec, so it takes no lock.
[[noreturn]] void run_afresh(pid_t parent, int control, int ends, const char* word) {
  die_with(parent);
  control = ::fcntl(control, F_DUPFD, kEnds + 1);
  ends = ::fcntl(ends, F_DUPFD, kEnds + 1);
  const char* launcher = std::getenv(kLauncherVariable);
  if (::dup2(control, kControl) >= 0 && ::dup2(ends, kEnds) >= 0)
    ::execl(launcher ? launcher : "/proc/self/exe", "tessel", word, nullptr);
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
  auto [control, its_control] = net::socket_pair();
  auto [ends, its_ends] = net::socket_pair();
  const pid_t parent = ::getpid();
  std::fflush(nullptr);
  pid_ = ::fork();
  if (pid_ < 0) throw_errno("cannot start a process");
  if (pid_ == 0 && word) run_afresh(parent, its_control.get(), its_ends.get(), word);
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

std::vector<Worker> Zygote::start(net::Loop& loop, const Batch& batch, OnEnd on_end) {
  kill_workers();
  // A dying process closes its sockets one at a time, so either may be the first to show it.
  if (std::exchange(ends_closed_, false) || net::readable(control_.get())) wait_until_gone();
  if (pid_ < 0) fork_zygote(word_);

  net::write_frame(control_.get(),
                   encoding::encode(ZygoteRequest{++batch_number_, batch.count, batch.cores}),
                   batch.shared);
  net::write_frame(control_.get(), batch.order);
  std::vector<Worker> workers;
  while (std::ssize(workers) < batch.count) {
    std::vector<FileDescriptor> channel;
    const auto reply = net::read_frame(control_.get(), &channel);
    if (!reply || channel.size() != 1) {
      wait_until_gone();
      throw WorldError("cannot start all workers: " +
                       (reply && !reply->starts_with("#") ? *reply : "out of processes or files"));
    }
    workers.push_back({std::stoi(reply->substr(1)), std::move(channel[0])});
  }
  for (const Worker& worker : workers) workers_.push_back(worker.pid);
  on_end_ = std::move(on_end);
  wait_ = loop.while_readable(ends_.get(), [this] { read_end(); });
  return workers;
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
    if (report.batch != batch_number_) return;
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

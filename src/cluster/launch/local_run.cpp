#include "cluster/launch/local_run.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>

#include "base/encoding.h"
#include "base/overloaded.h"
#include "base/process.h"
#include "cluster/launch/display.h"
#include "cluster/launch/local_worker.h"
#include "cluster/launch/scribe.h"
#include "cluster/net/connection.h"
#include "cluster/node/spawning/cores.h"
#include "cluster/node/spawning/zygote.h"
#include "cluster/protocol/timing.h"

namespace tessel::launch {
namespace {

using namespace std::chrono_literals;
using Kind = node::WorkerEnd::Kind;

bool is_ignored(int signal) {
  struct sigaction action;
  return ::sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

/// Watches the workers from their start to their end.
class LocalRun {
 public:
  LocalRun(const Request& request, Scribe& scribe, Display& display)
      : job_(request.job),
        caller_(request.caller),
        scribe_(scribe),
        display_(display),
        memory_(transport::SharedMemory::create(job_.processes, job_.processes * job_.threads)),
        zygote_([this](node::WorkerStart start) {
          const auto caller = caller_.pid ? caller_.connect(std::move(start.shared)) : nullptr;
          run_local_worker(job_, memory_, start.index, start.channel.get(), caller.get());
        }) {
    for (const int number : {SIGINT, SIGTERM, SIGUSR1}) {
      waits_.push_back(loop_.on_signal(number, [this] { stop(); }));
    }
    if (!is_ignored(SIGHUP)) waits_.push_back(loop_.on_signal(SIGHUP, [this] { stop(); }));
    if (caller_.pid) {
      waits_.push_back(loop_.every(100ms, [this] {
        if (::getppid() != caller_.pid) stop();
      }));
    }
    if (request.job_directory.empty()) return;
    waits_.push_back(loop_.every(200ms, [this, ledger = Ledger(request.job_directory)] {
      if (ledger.take_order() == Order::stop) stop();
    }));
  }

  Ending run() {
    start_workers();
    tell({.kind = protocol::Event::Kind::started, .processes = job_.processes, .machines = 1});
    loop_.run();
    if (summary_) return {.summary = *summary_};
    TESSEL_CHECK(ending_, "the workers ended without finishing the job");
    if (!failure_.empty())
      tell({protocol::Event::Kind::failed, scribe_.state().iteration, failure_});
    return *ending_;
  }

 private:
  void start_workers() {
    cores_ = node::claim_cores({.workers = job_.processes, .threads = job_.threads});
    std::vector<node::Worker> workers = zygote_.start(
        loop_, {.count = job_.processes, .shared = caller_.descriptors, .cores = cores_.cores},
        [this](const node::WorkerEnd& end) { on_end(end); });
    for (const node::Worker& worker : workers) pids_.push_back(worker.pid);
    scribe_.workers(pids_);
    seconds_stopped_.resize(pids_.size());
    waits_.push_back(loop_.every(1s, [this] { watch_for_frozen(); }));
    first_ = net::adopt(loop_, std::move(workers[0].channel));
    first_->handle({.on_frame = [this](const std::string& frame) { on_report(frame); },
                    .on_close =
                        [this](const std::string&) {
                          first_.reset();
                          end_if_over();
                        }});
  }

  /// Ctrl-Z and a scheduler stop this process too, so that time is not counted.
  void watch_for_frozen() {
    for (int index = 0; index < job_.processes && !ending_; ++index) {
      int& seconds = seconds_stopped_[index];
      seconds = is_stopped(pids_[index]) ? seconds + 1 : 0;
      if (seconds * protocol::ticks::second <= protocol::ticks::silence) continue;
      fail({index, pids_[index], Kind::killed, "is frozen"});
      kill();
    }
  }

  void tell(const protocol::Event& what) {
    const Json event = to_event(what, job_.tiles);
    scribe_.event(event);
    display_.event(event);
  }

  void on_report(const std::string& frame) {
    match(
        encoding::decode<LocalReport>(frame).value(),
        [&](const std::string& line) {
          scribe_.lines({line});
          display_.print(line + "\n");
        },
        [&](std::int64_t iteration) {
          scribe_.progress(iteration, 0);
          display_.progress(iteration, 0);
        },
        [&](const job::Summary& summary) {
          summary_ = summary;
          kill_after(2s);
        });
  }

  void on_end(const node::WorkerEnd& end) {
    ++ended_;
    if (end.kind != Kind::done && !ending_) fail(end);
    // Rank 0 may be a little behind, with lines still to print before it meets the same mistake.
    if (ending_ && (end.kind != Kind::mistake || end.index == 0)) return kill();
    end_if_over();
  }

  void fail(const node::WorkerEnd& end) {
    if (end.kind == Kind::mistake) {
      ending_ = {ExitStatus::mistake, end.message};
      return kill_after(1500ms);
    }
    failure_ = fmt::format("worker {} (process {}){} {}", end.index, end.pid,
                           end.kind == Kind::killed ? "" : " failed:", end.message);
    if (end.kind == Kind::bug) {
      ending_ = {ExitStatus::bug,
                 failure_ + "\nThis is a bug in Tessel, or in an `extern fn` of the program."};
    } else {
      ending_ = {
          ExitStatus::try_later,
          failure_ + (caller_.pid
                          ? "\nA resident job is not saved, so start another."
                          : "\nNothing was saved, so the same command starts from the beginning.")};
    }
  }

  void stop() {
    if (!ending_) {
      ending_ = {ExitStatus::try_later,
                 "stopped; nothing was saved, so the same command starts from the beginning", true};
    }
    kill();
  }

  void kill_after(net::Clock::duration delay) {
    waits_.push_back(loop_.after(delay, [this] { kill(); }));
  }

  void kill() {
    zygote_.kill_workers();
    ended_ = job_.processes;
    end_if_over();
  }

  void end_if_over() {
    if (ended_ == job_.processes && !first_) loop_.stop();
  }

  const job::Job& job_;
  const CallerAddress& caller_;
  Scribe& scribe_;
  Display& display_;
  transport::SharedMemory memory_;
  node::CoreClaim cores_;
  net::Loop loop_;
  node::Zygote zygote_;
  std::unique_ptr<net::Connection> first_;  // To rank 0, until all that it sent has been read.
  std::vector<net::Wait> waits_;

  std::vector<int> pids_, seconds_stopped_;  // By rank.
  int ended_ = 0;
  std::optional<job::Summary> summary_;
  std::optional<Ending> ending_;
  std::string failure_;
};

}  // namespace

Ending run_locally(const Request& request) {
  Scribe scribe(request);
  Display display(request);
  const Ending ending = LocalRun(request, scribe, display).run();
  for (const Json& event : scribe.end(ending)) display.event(event);
  return ending;
}

}  // namespace tessel::launch

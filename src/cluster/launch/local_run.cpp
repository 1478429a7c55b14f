#include "cluster/launch/local_run.h"

#include <sys/mman.h>
#include <unistd.h>

#include <fmt/format.h>
#include <algorithm>
#include <csignal>

#include "base/files/publishing/stage.h"
#include "base/kept_build.h"
#include "base/overloaded.h"
#include "base/process.h"
#include "cluster/launch/display.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/ledger_writer.h"
#include "cluster/launch/local_host.h"
#include "cluster/launch/local_outputs.h"
#include "cluster/launch/restart/points.h"
#include "cluster/node/spawning/cores.h"
#include "cluster/node/spawning/supervisor.h"
#include "cluster/node/stall_watch.h"
#include "cluster/node/workers/board.h"
#include "comm/transport/shared_memory.h"
#include "runtime/run.h"

namespace tessel::launch {
namespace {

using namespace std::chrono_literals;
namespace says = node::says;

constexpr char kRemoved[] = "the job's directory has been removed, so the job is ended";
constexpr char kSuperseded[] =
    "another command has taken the job over while this one was cut off, so this run is ended";

bool is_ignored(int signal) {
  struct sigaction action;
  return ::sigaction(signal, nullptr, &action) == 0 && action.sa_handler == SIG_IGN;
}

/// Which workers are at work, in memory that they inherit.
class Activities {
 public:
  explicit Activities(std::size_t workers) {
    void* memory = ::mmap(nullptr, workers * sizeof(Vitals), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw_errno("cannot map memory");
    all_ = {static_cast<Vitals*>(memory), workers};
  }
  Activities(const Activities&) = delete;
  ~Activities() { ::munmap(all_.data(), all_.size_bytes()); }

  std::span<node::Board::Vitals> all() const { return all_; }
  void note_waiting(int worker) const { all_[worker].note_waiting(); }
  void note_end(int worker) const { all_[worker].note_end(); }
  bool are_all_idle() const { return std::ranges::all_of(all_, &Vitals::is_waiting); }

 private:
  using Vitals = node::Board::Vitals;
  std::span<Vitals> all_;
};

job::Job job_of(const Request& request) {
  job::Job job = request.job;
  job.name = files::name_for_own_run();
  job.secret = unique_suffix();
  job.may_go_on = request.keeps_points() && !request.tunables.empty();
  return job;
}

class LocalRun {
 public:
  LocalRun(const Request& request, Work work, LedgerWriter& writer, Display& display)
      : request_(request),
        job_(job_of(request)),
        work_(std::move(work)),
        caller_(request.caller),
        directory_(request.job_directory),
        writer_(writer),
        display_(display),
        outputs_(request, job_.name, display),
        points_(request.keeps_points()
                    ? std::make_unique<RestartPoints>(request, job_, outputs_, display)
                    : nullptr),
        memory_(transport::SharedMemory::create(job_.processes, job_.processes * job_.threads)),
        activities_(job_.processes),
        zygote_([this](node::WorkerStart start) { run_worker(std::move(start)); }) {
    waits_.push_back(loop_.on_signal(SIGINT, [this] { interrupt(); }));
    for (const int number : {SIGTERM, SIGUSR1}) {
      waits_.push_back(loop_.on_signal(number, [this] { stop(); }));
    }
    if (!is_ignored(SIGHUP)) waits_.push_back(loop_.on_signal(SIGHUP, [this] { stop(); }));
    if (caller_.pid) {
      waits_.push_back(loop_.every(100ms, [this] {
        if (::getppid() != caller_.pid) stop();
      }));
    }
    waits_.push_back(loop_.every(10s, [this] { outputs_.tick(); }));
    // A bundle starts its helpers from its files, which may be replaced during a long run.
    if (std::getenv(kLauncherVariable)) waits_.push_back(loop_.after(2s, [this] { keep_build(); }));
    if (!request.job_folder) return;
    if (has_point()) keep_build();
    // Until it is synced, the log is kept in memory too.
    waits_.push_back(loop_.every(10s, [this] { writer_.settle_log(); }));
    waits_.push_back(loop_.every(1s, [this, watch = std::make_shared<node::StallWatch>()] {
      writer_.stalls(
          watch->look(0, activities_.all(), {}, [this] { return job_.executable.plan; }));
    }));
    waits_.push_back(loop_.every(1s, [this] {
      job::MembersProgress members;
      for (const auto& worker : activities_.all())
        members.add(worker.whereabouts.members_progress());
      writer_.running_at(activities_.all()[0].whereabouts.spot, std::move(members));
    }));
    waits_.push_back(
        loop_.every(200ms, [this, run = request.run, book = node::book_in(request.job_folder)] {
          if (const auto facts = book.state_if_readable(); facts && facts->is_stop_asked(run))
            stop();
          if (writer_.has_lost_directory()) end({ExitStatus::try_later, kRemoved});
          writer_.show_lines();
          if (points_ && !outcome_ && points_->is_due() && points_->order()) keep_build();
        }));
  }

  Outcome run() {
    cores_ = node::claim_cores({.workers = job_.processes, .threads = job_.threads});
    std::vector<int> shared = caller_.descriptors;
    shared.push_back(memory_.descriptor());
    workers_.emplace(
        loop_, zygote_,
        node::Zygote::Batch{.count = job_.processes, .shared = shared, .cores = cores_.cores}, 0,
        node::Supervisor::Handlers{
            .on_message = [this](int index, auto message) { hear(index, message); },
            .on_gone = [this] { loop_.stop(); }});
    writer_.workers(workers_->pids());
    tell_start();
    loop_.run();
    writer_.show_lines();
    TESSEL_CHECK(outcome_, "the workers ended without finishing the job");
    if (outcome_->status != ExitStatus::done && !failure_.empty())
      tell({protocol::Event::Kind::failed, writer_.state().iteration, failure_});
    zygote_.wait_until_gone();
    if (writer_.has_lost_directory()) {
      outputs_.discard();
      const bool is_superseded = writer_.is_superseded();
      if (!is_superseded) outputs_.remove_counts();
      if (build_) build_->leave(BuildHold::Job::may_resume);
      return {ExitStatus::try_later, is_superseded ? kSuperseded : kRemoved};
    }
    Outcome outcome = points_ ? conclude_with_points(*outcome_) : outputs_.conclude(*outcome_);
    const bool needs_build = points_ && RestartPoints::is_any_in(*request_.job_folder);
    if (build_) build_->leave(needs_build ? BuildHold::Job::may_resume : BuildHold::Job::is_over);
    if (needs_build) tell_if_build_is_not_kept();
    return outcome;
  }

 private:
  /// As on several machines, the end is recorded before any input is replaced, and the point stays
  /// until all is published.
  Outcome conclude_with_points(Outcome outcome) {
    const bool is_done = outcome.status == ExitStatus::done;
    if (!is_done && outcome.status != ExitStatus::try_later && job_.may_go_on)
      outcome.summary.closing_lines.emplace(points_->later_lines()).trip = trip_;
    if (is_done && !(outputs_.sync_staged() && writer_.settle_log() && writer_.record_end(outcome)))
      outcome = {ExitStatus::try_later,
                 "the job has finished, but its log or its outputs cannot be written; free some "
                 "space and run the same command again"};
    outcome = outputs_.conclude(outcome);
    if (outcome.status == ExitStatus::done) points_->finish();
    if (!has_point()) outputs_.remove_counts();
    return outcome;
  }

  void keep_build() try {
    if (build_) return;
    if (points_)
      build_.emplace(name_of_build_hold(request_), directory_);
    else
      build_.emplace(job_.name, "");
    waits_.push_back(loop_.every(200ms, [this] { tell_if_build_is_not_kept(); }));
  } catch (const WorldError&) {
    return;  // The next point tries again.
  }

  void tell_if_build_is_not_kept() {
    if (const auto trouble = build_ ? build_->new_trouble() : std::nullopt)
      announce(notice_event(*trouble));
  }

  /// In the worker's own process.
  void run_worker(node::WorkerStart start) {
    memory_.restore(start.shared.back().release());
    start.shared.pop_back();
    const auto caller = caller_.pid ? caller_.connect(std::move(start.shared)) : nullptr;
    const auto note_wait = [&](double, int) { activities_.note_waiting(start.index); };
    transport::Endpoint endpoint(memory_, transport::Placement::even(job_.processes),
                                 Rank(start.index), {.while_waiting = note_wait});
    LocalHost host(start, caller.get(), directory_, job_, points_.get(),
                   activities_.all()[start.index].whereabouts);
    try {
      (work_ ? work_ : Work(runtime::run))(job_, endpoint, host);
      activities_.note_end(start.index);
    } catch (const UserError& error) {
      if (start.index != 0) host.report(error, endpoint);
      throw;
    } catch (const runtime::Damage& damage) {
      host.report(damage);
    } catch (const WorldError&) {
      if (start.index != 0) give_rank_0_time(endpoint);
      throw;
    }
  }

  std::int64_t restart_point() const { return points_ ? points_->latest().iteration : 0; }
  bool has_point() const { return points_ && !points_->latest().is_start(); }

  void tell_start() {
    using enum protocol::Event::Kind;
    tell({.kind = has_point() ? resumed : started,
          .iteration = restart_point(),
          .processes = job_.processes,
          .machines = 1});
    if (!has_point()) return;
    last_line_ = points_->last_line();
    writer_.lines(last_line_ + 1, points_->take_earlier_lines());
  }

  void tell(const protocol::Event& what) { announce(to_event(what, job_.tiles)); }

  void announce(const Json& event) {
    writer_.event(event);
    display_.event(event);
  }

  void hear(int index, const node::WorkerMessage& message) {
    if (is_deaf_) return;
    match(
        message,
        [&](const says::Line& line) {
          if (points_) points_->note_line(line);
          if (!caller_.pid) writer_.lines({line.text});
          last_line_ = line.number;
          idle_seconds_ = 0;
          if (coming_failure_) fail(*std::exchange(coming_failure_, {}));
        },
        [&](const says::Read& read) { points_->note_input(read.inputs.at(0)); },
        [&](const says::Running&) {
          // All that it has reported so far is of its restart point.
          outputs_.note_snapshot();
          publish_saved();
        },
        [&](const says::Stored& stored) { hear_stored(index, stored); },
        [&](const says::Applied& applied) { hear_applied(applied); },
        [&](const says::Closing& closing) { trip_ = closing.lines.trip; },
        [&](const says::Drafting& drafting) { outputs_.note_folder(drafting.folder); },
        [&](const says::Wrote& wrote) {
          if (writer_.has_lost_directory()) return end({ExitStatus::try_later, kRemoved});
          workers_->answer(index, encoding::encode(outputs_.hear(wrote.writes)));
        },
        [&](const says::Reached& reached) {
          writer_.progress(reached.iteration, 0);
          display_.progress(reached.iteration, 0);
        },
        [&](const says::Profiled& profiled) { profile_ = profiled.so_far; },
        [&](const says::Finished& finished) {
          outcome_ = {.summary = finished.summary};

          waits_.push_back(loop_.after(2s, [this] { workers_->kill(); }));
        },
        [&](const says::Failed& failed) {
          activities_.note_end(index);
          if (failed.kind != protocol::Fault::Kind::mistake)
            stall_watch_ = loop_.every(1s, [this] { end_if_stalled(); });
          fail(failed);
        },
        [](const auto&) {});
  }

  void hear_applied(const says::Applied& applied) try {
    if (writer_.has_lost_directory()) return end({ExitStatus::try_later, kRemoved});
    if (points_->note_applied(applied.change, applied.iteration))
      announce(tuned_event(points_->changes().at(applied.change)));
  } catch (const WorldError& error) {
    is_deaf_ = true;
    end({ExitStatus::try_later,
         fmt::format(
             "a change to the job's tunables could not be recorded: {}\nNothing was saved, {}",
             error.what(), way_on())});
  }

  void hear_stored(int index, const says::Stored& stored) {
    const job::Point before = points_->latest().point();
    if (outcome_ || writer_.has_lost_directory() || !points_->hear(index, stored)) return;
    if (points_->latest().point() > before) {
      writer_.event(restart_point_event(restart_point()));
      publish_saved();
    }
    if (last_point_) stop_now();
  }

  void publish_saved() try {
    if (!has_point() || points_->latest().point().is_shortcut() || writer_.has_lost_directory())
      return;
    outputs_.publish_saved(points_->latest().point());
    points_->forget_published();
  } catch (const UserError& error) {
    end({ExitStatus::mistake, error.what()});
  }

  void fail(const says::Failed& failed) {
    if (failed.after_line <= last_line_) return end_with(failed);
    if (coming_failure_ && coming_failure_->after_line <= failed.after_line) return;
    coming_failure_ = failed;
  }

  /// After a mistake a worker still answers. For one that is dead, the others may wait for ever.
  void end_if_stalled() {
    constexpr int kPatienceSeconds = 5;
    idle_seconds_ += activities_.are_all_idle();
    if (coming_failure_ && idle_seconds_ >= kPatienceSeconds) end_with(*coming_failure_);
  }

  void end_with(const says::Failed& failed) {
    using Kind = protocol::Fault::Kind;
    if (outcome_ && outcome_->status != ExitStatus::done) return;
    if (failed.kind == Kind::mistake) return end({ExitStatus::mistake, failed.text});
    failure_ = failed.text;
    if (failed.kind == Kind::bug) {
      return end({ExitStatus::bug,
                  failure_ + "\nThis is a bug in Tessel, or in an `extern fn` of the program."});
    }
    if (work_) return end({ExitStatus::try_later, failure_});
    end({ExitStatus::try_later,
         failure_ + (caller_.pid ? "\nA resident job is not saved, so start another."
                                 : "\nNothing was saved, " + way_on())});
  }

  std::string way_on() const {
    if (!has_point()) return "so the same command starts from the beginning";
    return "but the same command goes on from the restart point at iteration " +
           std::to_string(restart_point());
  }

  /// The workers have a few seconds to end their iteration, for one more restart point.
  void stop() {
    if (last_point_) return;
    if (points_) note_stop();
    if (outcome_ || !points_ || !points_->order()) return stop_now();
    keep_build();
    last_point_ = loop_.after(5s, [this] {
      last_point_ = loop_.after(points_->is_being_written() ? 10min : 0min, [this] { stop_now(); });
    });
  }

  /// The job may finish first. The command must then not take it up again for a late change.
  void note_stop() try {
    const life::Book book = node::book_in(request_.job_folder);
    if (job_.may_go_on && !writer_.has_lost_directory() &&
        !book.state().is_stop_asked(request_.run))
      book.add(request_.run, life::StopAsked{}, Durability::cached);
  } catch (const std::runtime_error&) {
    // It stops all the same.
  }

  /// A second Ctrl-C does not wait for that.
  void interrupt() {
    if (last_point_) return stop_now();
    stop();
  }

  void stop_now() { end({ExitStatus::try_later, "stopped; nothing was saved, " + way_on(), true}); }

  void end(Outcome outcome) {
    outcome.summary = profile_;
    if (!outcome_) outcome_ = std::move(outcome);
    workers_->kill();
  }

  const Request& request_;
  const job::Job job_;
  const Work work_;  // Empty if the workers run a program.
  const CallerAddress& caller_;
  const std::filesystem::path& directory_;
  LedgerWriter& writer_;
  Display& display_;
  LocalOutputs outputs_;
  std::unique_ptr<RestartPoints> points_;  // Null unless it keeps any.
  bool is_deaf_ = false;  // What the workers still say rests on a change that is not recorded.
  transport::SharedMemory memory_;
  Activities activities_;
  node::CoreClaim cores_;
  net::Loop loop_;
  node::Zygote zygote_;
  std::optional<node::Supervisor> workers_;
  std::optional<BuildHold> build_;
  std::vector<net::Wait> waits_;
  std::optional<Outcome> outcome_;
  job::Summary profile_;  // So far.
  job::LastTrip trip_;
  std::string failure_;
  std::int64_t last_line_ = -1;
  std::optional<says::Failed> coming_failure_;  // It waits for the lines that come before it.
  net::Wait stall_watch_;
  net::Wait last_point_;  // Set once a stop waits for one.
  int idle_seconds_ = 0;  // Since the last line.
};

Outcome run_workers(const Request& request, const Work& work, FileDescriptor door,
                    std::size_t shown_bytes) {
  // A job that has a log needs no terminal.
  if (request.job_folder) std::signal(SIGHUP, SIG_IGN);
  LedgerWriter writer(request);
  door.close();
  Display display(request);
  writer.on_shown([&](const std::string& text) {
    const std::size_t old = std::min(shown_bytes, text.size());
    shown_bytes -= old;
    display.print(text.substr(old));
  });
  const Outcome outcome = LocalRun(request, work, writer, display).run();
  for (const Json& event : writer.end(outcome)) display.event(event);
  return outcome;
}

}  // namespace

Outcome run_locally(const Request& request, FileDescriptor door, std::int64_t shown_bytes) {
  return run_workers(request, nullptr, std::move(door), shown_bytes);
}

Outcome run_locally(const Request& request, const Work& work) {
  return run_workers(request, work, {}, 0);
}

}  // namespace tessel::launch

#include "cluster/launch/keeper.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include "cluster/launch/absentees.h"
#include "cluster/launch/client.h"
#include "cluster/launch/desk.h"
#include "cluster/launch/fleet.h"
#include "cluster/launch/inquiry.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/ledger_writer.h"
#include "cluster/launch/publishing.h"
#include "cluster/launch/reception.h"
#include "cluster/launch/renaming.h"
#include "cluster/launch/status.h"
#include "cluster/net/background.h"
#include "cluster/net/frames.h"

namespace tessel::launch {
namespace {

using namespace std::chrono_literals;

class Keeper {
 public:
  Keeper(const Request& request, const std::optional<Json>& earlier, LedgerWriter& writer)
      : request_(request),
        earlier_(earlier),
        ledger_(request.job_folder),
        writer_(writer),
        synced_lines_(writer.log_length().lines),
        fleet_(loop_, ledger_.node_logs(), std::bind_front(&Keeper::on_exit, this)) {}

  /// `command` is a socket that the command holds open, and never writes to.
  void run(int command) {
    if (request_.is_unnamed)
      command_gone_ = loop_.while_readable(command, [this] { end_with_command(); });
    notice_ = loop_.on_signal(SIGTERM, [this] { outlast_the_nodes(); });
    try {
      start();
    } catch (const UserError& error) {
      abandon({ExitStatus::mistake, error.what()});
    } catch (const WorldError& error) {
      abandon({ExitStatus::try_later, error.what()});
    }
    loop_.run();
  }

 private:
  void start() {
    const Machines& machines = request_.machines;
    const auto live = live_status(ledger_);
    attached_ = live.has_value();
    // A sign among the outputs bears the keys' name, and must not outlast them.
    const bool leaves_signs = machines.launcher != Launcher::simulated;
    if (request_.saves() && leaves_signs) ledger_.sync();
    reception_.emplace(request_);
    client_.emplace(
        loop_, request_, *reception_,
        protocol::Watcher::Told{synced_lines_, ledger_.last_told_save(), request_.dead_keepers},
        handlers(), std::bind_front(&Keeper::follow_restart, this));
    if (attached_) {
      if (!live->machines.empty()) notice("attached to the running job");
      ask_revival();
    } else if (machines.launcher == Launcher::user) {
      ledger_.sync();  // The user may now copy the keys.
      notice(fmt::format("waiting for {} machines; on each, run: {}",
                         machines.count + machines.spares, join_command(request_)));
    } else {
      start_nodes(node_commands(request_));
    }
    if (request_.saves()) ledger_.sync();  // While the nodes start. They get no job before it ends.
    timers_ = {loop_.every(100ms, [this] { obey(); }),
               loop_.every(1s, [this] { sync_log(); }),
               loop_.every(500ms, [this] { leave_if_useless(); }),
               loop_.every(200ms, [this] { end_if_removed(); }),
               loop_.every(2s, [this] { revive(); }),
               loop_.every(1s, [this] { refill(); })};
  }

  /// Running the command again resumes a job whose pause has lasted too long, so it should do as
  /// much for one that is still paused. A node that turns out to be there keeps its scratch.
  void ask_revival() {
    wants_revival_ = true;
    revival_asked_ = net::Clock::now();
    revive();
  }

  void revive() {
    if (request_.machines.launcher == Launcher::slurm || !wants_revival_ || stopping_) return;
    if (std::exchange(reviving_, true)) return;
    background_.run([this]() -> net::Callback {
      return [this, status = ask()] {
        reviving_ = false;
        if (status && status->state == JobState::running) wants_revival_ = false;
        const bool lacks_machines =
            status ? status->state == JobState::paused : !client_->watcher().has_coordinator();
        if (ended_ || stopping_ || !wants_revival_ || !lacks_machines) return;
        // Those that have just been started may be on their way.
        const bool may_come = !status && !last_heard_ && net::Clock::now() - nodes_started_ < 20s;
        if (!may_come) restart_all_but(status.value_or(protocol::Status{}).machines);
      };
    });
  }

  /// A connection to a host that has lost power does not close, so a living `ssh` proves nothing.
  void restart_all_but(const std::vector<protocol::Status::Machine>& present) {
    std::vector<NodeCommand> commands = node_commands(request_);
    std::erase_if(commands, [&](const NodeCommand& each) {
      return std::ranges::count(present, each.name, &protocol::Status::Machine::name) ||
             (request_.machines.launcher != Launcher::ssh && fleet_.has(each.name));
    });
    for (const NodeCommand& each : commands) fleet_.dismiss(each.name);
    wants_revival_ = false;
    start_nodes(std::move(commands));
  }

  /// Starts lost machines again, so that the job has its spares back. Only while a coordinator
  /// answers: nodes that have all gone may have been stopped on purpose.
  void refill() {
    const Machines& machines = request_.machines;
    const protocol::Watcher& watcher = client_->watcher();
    if (machines.launcher == Launcher::user || !request_.saves() || stopping_ ||
        !watcher.has_worked() || !watcher.has_coordinator() || watcher.expects_end())
      return;
    const bool is_whole = watcher.followers() >= machines.count + machines.spares;
    if ((is_whole && was_whole_) || std::exchange(refilling_, true)) return;
    background_.run([this, is_whole]() -> net::Callback {
      return [this, is_whole, status = ask()] {
        refilling_ = false;
        if (ended_ || stopping_ || !status || status->machines.empty()) return;
        was_whole_ = is_whole;
        start_absentees(*status);
      };
    });
  }

  void start_absentees(const protocol::Status& status) {
    const Launcher launcher = request_.machines.launcher;
    std::set<std::string> present(status.joining.begin(), status.joining.end());
    for (const protocol::Status::Machine& machine : status.machines) present.insert(machine.name);
    if (launcher != Launcher::slurm && !std::exchange(expects_all_, true)) {
      for (const NodeCommand& each : node_commands(request_)) absentees_.expect(each.name);
    }
    std::set<std::string> due = absentees_.due(present, net::Clock::now());
    std::erase_if(due, [&](const std::string& name) {
      return launcher == Launcher::ssh ? fleet_.has_young(name, 1min) : fleet_.has(name);
    });
    if (due.empty() || was_whole_) return;
    for (const std::string& name : due) fleet_.dismiss(name);
    start_nodes(node_commands(request_, due));
  }

  void start_nodes(std::vector<NodeCommand> commands) {
    nodes_started_ = net::Clock::now();
    fleet_.start(std::move(commands));
  }

  /// A directory that cannot be read just now is no reason to give up.
  std::optional<protocol::Status> ask() const {
    try {
      return ask_status(ledger_.folder());
    } catch (const WorldError&) {
    } catch (const UserError&) {
    }
    return protocol::Status{.state = JobState::recovering};
  }

  bool finds_no_node() const { return !ask() && !client_->directory().has_pulse(); }

  protocol::Watcher::Handlers handlers() {
    return {.on_event =
                [this](const protocol::Event& event) {
                  if (event.kind == protocol::Event::Kind::started) progress(0, 0);
                  // A job that has lost a machine tells of its earlier saves too.
                  if (event.kind == protocol::Event::Kind::saved && last_heard_ > revival_asked_)
                    wants_revival_ = false;
                  if (event.kind == protocol::Event::Kind::paused) revive();
                  writer_.note_stake(event);
                  writer_.event(to_event(event, request_.job.tiles));
                  publishing_.note_saved(writer_.state().saved);
                },
            .on_lines = [this](const std::vector<std::string>& lines) { writer_.lines(lines); },
            .on_progress = std::bind_front(&Keeper::progress, this),
            .on_end = std::bind_front(&Keeper::end, this),
            .on_lost_lines = [this](std::int64_t count) { writer_.lost_lines(count); },
            .record_end =
                [this](const Outcome& outcome) {
                  return !ended_ && inputs_.list_all() && publishing_.record(outcome) &&
                         writer_.record_end(outcome);
                },
            .on_other_terms = [this] { refuse(); },
            .on_inputs = std::bind_front(&HeardInputs::hear, &inputs_),
            .on_outputs = std::bind_front(&Publishing::hear, &publishing_)};
  }

  void progress(std::int64_t iteration, std::int64_t saved) {
    last_heard_ = net::Clock::now();
    writer_.progress(iteration, saved);
    publishing_.note_saved(writer_.state().saved);
  }

  void notice(const std::string& text) { writer_.event(notice_event(text)); }

  void stop_job() {
    stopping_ = true;
    client_->watcher().stop();
  }

  void obey() {
    const auto order = ledger_.take_order();
    if (order == KeeperOrder::revive || order == KeeperOrder::accept_older) {
      if (order == KeeperOrder::accept_older) client_->watcher().accept_older();
      ask_revival();
    } else if (order == KeeperOrder::leave) {
      // The other command may only be out of reach of the machines.
      const bool has_nodes = !fleet_.empty() && request_.machines.launcher != Launcher::ssh;
      if (client_->watcher().has_coordinator() || has_nodes || !finds_no_node()) return;
      step_aside("none of the job's machines answers; another command resumes it");
    } else if (order) {
      stop_job();
    }
  }

  /// Nothing can stop or show such a job, and it could overwrite the outputs of the next.
  void end_if_removed() {
    if (writer_.has_lost_directory())
      end_at_once("the job's directory has been removed, so the job is ended");
  }

  /// Likewise.
  void end_with_command() {
    command_gone_.reset();
    if (!ended_) end_at_once("the job had no --job, so it has ended with its command");
  }

  void end_at_once(const std::string& why) {
    client_->watcher().stop();
    client_->shut_out(*reception_);
    is_cut_short_ = true;
    end({ExitStatus::try_later, why});
  }

  /// If the nodes have had SIGTERM too they stop the job, and only a client can record that the
  /// archive has its last save. Otherwise the job goes on without this process.
  void outlast_the_nodes() {
    if (leaving_) return;
    leaving_ = loop_.every(10s, [this] {
      if (!ended_ && !client_->watcher().expects_end()) ::_exit(int(ExitStatus::try_later));
    });
  }

  /// The directory is an old one, from before the job was run from the start again. All that this
  /// keeper knows is of the earlier run, so it goes, and the command starts another.
  void follow_restart(int restarts) {
    if (ended_) return;
    reception_->leave();
    forget_earlier_run(request_, restarts);
    ::_exit(0);
  }

  void refuse() {
    if (ended_) return;
    if (earlier_) ledger_.describe(*earlier_);
    step_aside(fmt::format(
        "the job's machines answer again. They are running it with another -n, --threads, "
        "--archive, --pieces or --ports. Undo that to attach to it, or first: tessel stop {}",
        ledger_.directory().string()));
  }

  void sync_log() {
    const LedgerWriter::Length length = writer_.log_length();
    if (!inputs_.list_all() || length.lines == synced_lines_ || std::exchange(syncing_, true))
      return;
    background_.run([this, length]() -> net::Callback {
      return [this, length, synced = writer_.sync_log(length)] {
        syncing_ = false;
        if (synced) client_->watcher().logged(synced_lines_ = length.lines);
      };
    });
  }

  /// With no node left and nobody watching, there is nothing to keep.
  void leave_if_useless() {
    if (!last_heard_ || net::Clock::now() - *last_heard_ < 1s || !fleet_.empty() ||
        ledger_.has_viewers() || std::exchange(asking_, true)) {
      return;
    }
    background_.run([this]() -> net::Callback {
      return [this, is_alone = finds_no_node()] {
        asking_ = false;
        if (is_alone && fleet_.empty() && !client_->watcher().has_coordinator())
          step_aside("no machine answers; the same command resumes the job");
      };
    });
  }

  void on_exit(const std::string& name, ProcessEnd how, const std::string& last_words) {
    if (ended_ && fleet_.empty()) loop_.stop();
    if (ended_ || attached_ || last_heard_ || how.succeeded())
      return;  // The job itself tells of later losses.
    const std::string what = fmt::format("{} did not start: it {}{}{}", name, how.describe(),
                                         last_words.empty() ? "" : ", saying\n", last_words);
    // One `srun` starts them all.
    const int needed = request_.machines.launcher == Launcher::slurm ? 1 : request_.machines.count;
    if (how.status == static_cast<int>(ExitStatus::mistake) && !mistake_) mistake_ = what;
    if (mistake_ && fleet_.size() < needed) {
      abandon({ExitStatus::mistake, *mistake_});
    } else if (fleet_.empty() && !client_->watcher().has_coordinator()) {
      earlier_ ? step_aside(what) : abandon({ExitStatus::try_later, what});
    } else {
      notice(what);
    }
  }

  /// Leaves the job as it is, since it may be running.
  void step_aside(const std::string& why) {
    if (ended_) return;
    reception_->leave_sign();
    fleet_.let_go();
    end({ExitStatus::try_later, why});
  }

  void abandon(const Outcome& outcome) {
    send_nodes_away();
    end(outcome);
  }

  /// Without a save, which SIGTERM would make a node wait for.
  void send_nodes_away() {
    fleet_.signal(request_.machines.launcher == Launcher::simulated ? SIGINT : SIGTERM);
  }

  Outcome conclude(const Outcome& outcome) {
    if (!writer_.has_lost_directory())
      return publishing_.conclude(outcome, reception_ && reception_->is_closed());
    publishing_.abandon();
    return outcome;
  }

  /// The nodes leave by themselves, unless they are frozen or cut off.
  void end(const Outcome& outcome) {
    if (std::exchange(ended_, true)) return;
    if (reception_) reception_->leave();
    writer_.end(conclude(outcome));
    // Nodes that never got the job cannot hear that it has been stopped.
    if (outcome.stopped && !last_heard_) send_nodes_away();
    const auto give_up = [this] {
      fleet_.signal(request_.machines.launcher == Launcher::simulated ? SIGKILL : SIGTERM);
      timers_ = {loop_.after(1s, [this] { loop_.stop(); })};
    };
    timers_ = {loop_.after(3s, give_up)};
    if (!fleet_.empty()) return;
    if (!is_cut_short_ && !writer_.has_lost_directory()) return loop_.stop();
    give_up();  // The order to stop needs a moment to get out.
  }

  const Request& request_;
  const std::optional<Json>& earlier_;
  Ledger ledger_;
  HeardInputs inputs_{ledger_};
  LedgerWriter& writer_;
  std::int64_t synced_lines_;
  std::optional<net::Clock::time_point> last_heard_;
  std::optional<std::string> mistake_;  // The first for which a node did not start.
  bool wants_revival_ = false;  // Until the job is seen to run, or its machines are started.
  bool attached_ = false, ended_ = false, syncing_ = false, asking_ = false, reviving_ = false,
       stopping_ = false, is_cut_short_ = false;
  Absentees absentees_;
  bool refilling_ = false, was_whole_ = false, expects_all_ = false;
  net::Clock::time_point nodes_started_, revival_asked_;

  net::Loop loop_;
  Fleet fleet_;
  Publishing publishing_{
      loop_, request_, {std::bind_front(&Keeper::notice, this), [this](auto&) { stop_job(); }}};
  std::optional<Reception> reception_;
  std::optional<Client> client_;
  std::vector<net::Wait> timers_;
  net::Wait command_gone_, notice_, leaving_;
  net::BackgroundThread background_{loop_};
};

/// Whoever reads the command's output waits for every copy of it to be closed.
void leave_terminal(const Ledger& ledger, std::initializer_list<int> kept) {
  ::setsid();
  ::prctl(PR_SET_NAME, "tessel-keeper");
  for (const int number : {SIGINT, SIGHUP, SIGPIPE, SIGUSR1}) std::signal(number, SIG_IGN);
  const int log = ledger.node_logs().open("keeper.log", O_RDWR | O_CREAT | O_APPEND).release();
  for (int fd = 0; fd <= STDERR_FILENO; ++fd) ::dup2(log, fd);
  for (int fd = STDERR_FILENO + 1; fd < std::max(kept); ++fd) {
    if (std::ranges::count(kept, fd) == 0) ::close(fd);
  }
  ::closefrom(std::max(kept) + 1);
}

/// Such a path means nothing to a process that has left the command's descriptors behind.
bool names_a_descriptor(const std::string& path) {
  const auto begins = [&](const char* start) { return path.starts_with(start); };
  return std::ranges::any_of(std::array{"/dev/std", "/dev/tty", "/dev/fd/", "/proc/self/"}, begins);
}

[[noreturn]] void keep(Request request, const std::optional<Json>& earlier, int lock, int starter) {
  try {
    if (names_a_descriptor(request.events)) request.events.clear();  // The viewer writes them.
    leave_terminal(Ledger(request.job_folder),
                   {lock, starter, request.job_folder->descriptor().get()});
    allow_many_descriptors();
    LedgerWriter writer(request);
    net::write_frame(starter, "");
    Keeper keeper(request, earlier, writer);
    keeper.run(starter);
    ::_exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    net::write_frame(starter, error.what());
  }
  ::_exit(static_cast<int>(ExitStatus::try_later));
}

}  // namespace

FileDescriptor start_keeper(const Request& request, const std::optional<Json>& earlier,
                            FileDescriptor lock) {
  auto [ours, its] = net::socket_pair();
  std::fflush(nullptr);
  const pid_t pid = ::fork();
  if (pid < 0) throw_errno("cannot start a process");
  if (pid == 0) keep(request, earlier, lock.get(), its.get());
  its.close();
  const std::string trouble = net::read_frame(ours.get()).value_or("it was killed");
  if (!trouble.empty()) throw WorldError("cannot keep the job's records: " + trouble);
  return std::move(ours);
}

}  // namespace tessel::launch

#include "cluster/launch/keeper.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <csignal>

#include <thread>
#include "base/kept_build.h"
#include "cluster/launch/allocation.h"
#include "cluster/launch/client.h"
#include "cluster/launch/fleet.h"
#include "cluster/launch/frontier.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/inquiry.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/ledger_writer.h"
#include "cluster/launch/publishing.h"
#include "cluster/launch/reception.h"
#include "cluster/launch/renaming.h"
#include "cluster/launch/status.h"
#include "cluster/life/changes.h"
#include "cluster/life/history.h"
#include "cluster/life/keeping.h"
#include "cluster/net/background.h"
#include "cluster/net/frames.h"
#include "cluster/node/litter.h"
#include "cluster/node/move_watch.h"

namespace tessel::launch {
namespace {

using namespace std::chrono_literals;

namespace does = life::does;
namespace hears = life::hears;

std::string name_of(std::uint64_t keeper) { return fmt::format("{:016x}", keeper); }

/// Gives `life::step` its events, and carries out its actions. It decides nothing.
class Keeper {
 public:
  Keeper(const Request& request, const std::optional<Json>& earlier, LedgerWriter& writer)
      : request_(request),
        earlier_(earlier),
        ledger_(request.job_folder),
        writer_(writer),
        synced_lines_(writer.log_length().lines),
        state_{.run = request.run,
               .begun = writer.begun(),
               .launcher = request.machines.launcher,
               .machines = request.machines.count,
               .spares = request.machines.spares,
               .saves = request.saves(),
               .is_resumed = earlier.has_value()},
        fleet_(loop_, ledger_.node_logs(), std::bind_front(&Keeper::on_exit, this)) {}

  /// `command` is a socket that the command holds open, and never writes to.
  void run(int command) {
    if (request_.is_unnamed) {
      command_gone_ = loop_.while_readable(command, [this] {
        hear(hears::CommandGone{});
        command_gone_.reset();
      });
    }
    const net::Wait notice = loop_.on_signal(SIGTERM, [this] { hear(hears::Terminate{}); });
    try {
      start();
    } catch (const UserError& error) {
      hear(hears::CannotStart{{ExitStatus::mistake, error.what()}});
    } catch (const WorldError& error) {
      hear(hears::CannotStart{{ExitStatus::try_later, error.what()}});
    }
    const net::Wait timer = loop_.every(100ms, [this] {
      const auto job = ledger_.book().state_if_readable();
      if (job && client_ && job->tunings.size() > client_->watcher().changes()) pass_on_changes();
      tell_if_build_is_not_kept();
      writer_.show_lines();
      hear(hears::Tick{job, writer_.has_lost_directory()});
    });
    const net::Wait beat = loop_.every(1s, [this] { writer_.beat(); });
    loop_.run();
    net::ignore_for_good(SIGTERM);
    const auto job = ledger_.book().state_if_readable();
    // Only this build can go on from the last checkpoint, or export all of it.
    const auto keeps_checkpoint = [this] {
      return !request_.tunables.empty() || !request_.machines.scratch.empty() ||
             !request_.archive.empty() || ledger_.summary().value_or(job::Summary{}).has_pieces;
    };
    const bool is_over = !request_.saves() || (job && job->is_finished() &&
                                               (request_.is_unnamed || !keeps_checkpoint()));
    if (build_) build_->leave(is_over ? BuildHold::Job::is_over : BuildHold::Job::may_resume);
  }

 private:
  /// False if an action has failed.
  bool hear(life::Event::What what) {
    life::Contact contact;
    if (client_) {
      const protocol::Watcher& watcher = client_->watcher();
      contact = {watcher.has_coordinator(), watcher.has_worked(), watcher.expects_end(),
                 watcher.followers()};
    }
    const auto succeeds = [this](const auto& action) {
      if constexpr (std::is_void_v<decltype(act(action))>) {
        act(action);
        return true;
      } else {
        return act(action);
      }
    };
    return std::ranges::all_of(
        step(state_, {std::move(what), net::Clock::now(), contact}),
        [&](const life::Action& action) { return std::visit(succeeds, action); });
  }

  void start() {
    const Launcher launcher = request_.machines.launcher;
    const auto live = live_status(ledger_);
    // A sign among the outputs bears the keys' name, and must not outlast them.
    if (request_.saves() && launcher != Launcher::simulated) ledger_.sync();
    reception_.emplace(request_);
    client_.emplace(loop_, request_, reception_->submitter(), name_of(writer_.begun().keeper),
                    told(), handlers(), std::bind_front(&Keeper::follow_restart, this));
    if (live && !(live->machines.empty() && live->joining.empty()))
      say("attached to the running job");
    build_.emplace(name_of_build_hold(request_), request_.job_directory);
    build_->await_copy();  // A node may find another build installed, which must hand it over.
    tell_if_build_is_not_kept();
    hears::Start start{writer_.found(), live.has_value()};
    if (launcher != Launcher::slurm)
      for (const NodeCommand& each : node_commands(request_)) start.machines.insert(each.name);
    else
      for (const AllocatedNode& node : slurm_allocation()) start.machines.insert(node.name);
    start.machines.erase("");
    hear(std::move(start));
    if (request_.saves()) ledger_.sync();  // While the nodes start. They get no job before it ends.
    if (request_.saves()) publishing_.begin_counts();
  }

  protocol::Watcher::Told told() {
    protocol::Watcher::Told told{synced_lines_, ledger_.last_told_save()};
    if (request_.saves() && !request_.tunables.empty())
      told.frontier = life::beyond_all_shown(Frontier(ledger_.folder()), publishing_.publisher());
    // A user who starts the nodes again by hand means the job to go on.
    if (writer_.found().run == request_.run && request_.machines.launcher != Launcher::user)
      for (const std::uint64_t keeper : writer_.found().keepers)
        told.replaced.insert(name_of(keeper));
    return told;
  }

  protocol::Watcher::Handlers handlers() {
    return {.on_event =
                [this](const protocol::Event& event) {
                  if (event.kind == protocol::Event::Kind::started) progress(0, 0);
                  hear(hears::News{event.kind});
                  writer_.note_stake(event);
                  writer_.event(to_event(event, request_.job.tiles));
                  publish_saved();
                },
            .on_lines =
                [this](const std::vector<std::string>& lines) {
                  inputs_.note_lines();
                  writer_.lines(lines);
                },
            .on_progress = std::bind_front(&Keeper::progress, this),
            .on_end =
                [this](const Outcome& outcome) {
                  hear(hears::Over{client_->with_advice(outcome),
                                   !outcome.is_final() && client_->directory().has_pulse()});
                },
            .on_lost_lines = [this](std::int64_t count) { writer_.lost_lines(count); },
            .record_end =
                [this](const Outcome& outcome) {
                  return !state_.has_ended() && hear(hears::End{outcome});
                },
            .on_other_terms = std::bind_front(&Keeper::on_other_terms, this),
            .on_inputs = std::bind_front(&HeardInputs::hear, &inputs_),
            .on_outputs = std::bind_front(&Publishing::hear, &publishing_),
            .on_change = std::bind_front(&Keeper::on_change, this),
            .on_recalled = std::bind_front(&Keeper::on_recalled, this),
            .on_held = std::bind_front(&Publishing::note_held, &publishing_),
            .on_replayed = std::bind_front(&LedgerWriter::compare_replay, &writer_),
            .on_dismissal = std::bind_front(&Keeper::on_dismissal, this)};
  }

  /// The coordinator writes the same, but perhaps only after this process has closed the directory.
  /// A node that looked in between would leave without knowing why, or whether to clear its disk.
  void on_dismissal(const Outcome& outcome) {
    if (outcome.is_final() && !writer_.is_superseded())
      client_->directory().leave_dismissal(outcome);
  }

  void pass_on_changes() try {
    const job::Changes changes = life::changes_in(ledger_.book());
    ledger_.book().sync();  // The command may not have got so far.
    for (protocol::Watcher& watcher = client_->watcher(); watcher.changes() < changes.size();)
      watcher.add_change(changes[watcher.changes()]);
  } catch (const WorldError&) {
    // The next tick tries again.
  }

  std::optional<std::string> on_change(std::size_t number, const job::Change& change) try {
    life::record_change(ledger_.book(), number, change);
    if (change.applied) writer_.event(tuned_event(change));
    return std::nullopt;
  } catch (const WorldError& error) {
    return fmt::format(
        "the job was stopped, because a change to its tunables could not be recorded: {}. The same "
        "command resumes it",
        error.what());
  }

  std::optional<job::Changes> on_recalled(const job::Changes& made) try {
    const job::Changes changes =
        life::recall_changes(ledger_.book(), request_.job.parameters, request_.tuned, made);
    writer_.event(
        notice_event("the job's directory was older than its checkpoint, which has given it back "
                     "the changes to the tunables"));
    return changes;
  } catch (const WorldError& error) {
    writer_.event(notice_event(fmt::format(
        "the job waits, since a change to its tunables cannot be recorded: {}", error.what())));
    return std::nullopt;
  }

  void progress(std::int64_t iteration, std::int64_t saved) {
    hear(hears::Progress{});
    writer_.progress(iteration, saved);
    publish_saved();
  }

  void publish_saved() {
    const bool is_shortcut = client_ && client_->watcher().last_save().is_shortcut();
    publishing_.note_saved({writer_.state().saved, is_shortcut ? job::Point::kFirstShortcut : 0});
  }

  void on_exit(const std::string& name, ProcessEnd how, const std::string& last_words) {
    const std::string failure =
        how.describe() + (last_words.empty() ? "" : ", saying\n") + last_words;
    hear(hears::Exit{name, how.succeeded() ? "" : failure, how.status == int(ExitStatus::mistake)});
  }

  void on_other_terms() {
    hear(hears::OtherTerms{
        "the job's machines answer again. They are running it with another -n, --threads, "
        "--archive, --pieces or --ports. Undo that to attach to it, or first: tessel stop " +
        ledger_.directory().string()});
  }

  /// The directory is an old one, from before it was given to another job. All that this
  /// keeper knows is of the earlier run, so it goes, and the command starts another.
  void follow_restart(int restarts) {
    if (state_.has_ended()) return;
    reception_->leave();
    forget_earlier_run(request_, restarts);
    ::_exit(0);
  }

  void say(const std::string& text) { writer_.event(notice_event(text)); }

  void tell_if_build_is_not_kept() {
    if (const auto trouble = build_ ? build_->new_trouble() : std::nullopt) say(*trouble);
  }

  /// A directory that cannot be read just now is no reason to give up.
  hears::Answer inquire(life::Question question) const try {
    hears::Answer answer{question};
    answer.has_viewers = question == life::Question::being_alone && ledger_.has_viewers();
    if (answer.has_viewers) return answer;
    answer.status = ask_status(ledger_.folder());
    // Watching for a pulse takes seconds.
    if (question == life::Question::being_alone || question == life::Question::leaving)
      answer.has_pulse = !answer.status && client_->directory().has_pulse();
    return answer;
  } catch (const std::runtime_error&) {
    return {question, protocol::Status{.state = JobState::recovering}};
  }

  void act(const does::Ask& ask) {
    background_.run([this, ask]() -> net::Callback {
      return [this, answer = inquire(ask.question)] { hear(answer); };
    });
  }

  void act(const does::StartNodes& start) {
    std::vector<NodeCommand> commands =
        start.machines.empty() ? node_commands(request_) : node_commands(request_, start.machines);
    hears::Launched launched;
    for (const NodeCommand& each : commands) launched.commands.push_back(each.name);
    for (const std::string& name : start.machines) fleet_.dismiss(name);
    fleet_.start(std::move(commands));
    hear(std::move(launched));
  }

  void act(const does::InviteNodes&) {
    ledger_.sync();  // The user may now copy the keys.
    say(fmt::format("waiting for {} machines; on each, run: {}",
                    request_.machines.count + request_.machines.spares, join_command(request_)));
  }

  void signal_nodes(int number) {
    fleet_.signal(request_.machines.launcher == Launcher::simulated ? number : SIGTERM);
  }

  /// Without a save, which SIGTERM would make a node wait for.
  void act(const does::SendNodesAway&) { signal_nodes(SIGINT); }
  void act(const does::KillNodes&) { signal_nodes(SIGKILL); }
  void act(const does::LetNodesGo&) { fleet_.let_go(); }
  void act(const does::StopJob&) { client_->watcher().stop(); }
  void act(const does::AcceptOlder&) { client_->watcher().accept_older(); }
  void act(const does::AllowResize&) { client_->watcher().allow_resize(); }
  void act(const does::Say& words) { say(words.text); }

  void act(const does::Stay& stay) try {
    ledger_.book().add(request_.run, life::Stays{stay.serial}, Durability::cached);
  } catch (const WorldError&) {
    // The other command gives up after a minute.
  }

  void act(const does::SyncLogSoon&) {
    const LedgerWriter::Length length = writer_.log_length();
    if (!inputs_.list_all() || length.lines == synced_lines_ || std::exchange(is_syncing_, true))
      return;
    background_.run([this, length]() -> net::Callback {
      return [this, length, synced = writer_.sync_log(length)] {
        is_syncing_ = false;
        if (synced) client_->watcher().logged(synced_lines_ = length.lines);
      };
    });
  }

  bool act(const does::SyncLog&) { return inputs_.list_all() && writer_.settle_log(); }
  bool act(const does::RecordEnd& end) {
    if (end.outcome.status == ExitStatus::done && request_.saves() &&
        publishing_.has_lost(end.outcome.summary))
      client_->watcher().keep_checkpoint();
    if (end.outcome.is_final() && end.outcome.status != ExitStatus::done)
      inputs_.note_failure(ledger_);
    return writer_.record_end(end.outcome);
  }

  void act(const does::RestoreTerms&) {
    if (earlier_) ledger_.describe(*earlier_);
  }

  void act(const does::LeaveSigns&) { reception_->leave_sign(); }

  void act(const does::ShutOut&) {
    if (writer_.is_superseded()) act(does::Vanish{});
    client_->directory().mark_end();
    reception_->close();
  }

  /// Of a directory that is lost. The job could then resume, and would need its staged files.
  bool may_have_moved() {
    if (!request_.saves() || request_.is_unnamed) return false;
    for (int tries = 0; tries < 100 && !node::is_removed(*ledger_.folder()); ++tries)
      std::this_thread::sleep_for(10ms);
    return !move_watch_.rules_out_a_move();
  }

  void act(const does::Conclude& end) {
    if (writer_.is_superseded()) act(does::Vanish{});
    if (reception_) reception_->leave();
    if (writer_.has_lost_directory()) {
      if (!may_have_moved()) publishing_.abandon();
      hear(hears::Concluded{end.outcome});
    } else {
      hear(hears::Concluded{
          publishing_.conclude(end.outcome, reception_ && reception_->is_closed())});
    }
  }

  void act(const does::Announce& end) { writer_.end(end.outcome); }
  void act(const does::Quit&) { loop_.stop(); }
  static void act(const does::Vanish&) { ::_exit(int(ExitStatus::try_later)); }

  const Request& request_;
  const std::optional<Json>& earlier_;
  Ledger ledger_;
  node::MoveWatch move_watch_{*ledger_.folder()};
  HeardInputs inputs_{ledger_, request_.outdated_inputs};
  LedgerWriter& writer_;
  std::int64_t synced_lines_;
  bool is_syncing_ = false;
  life::KeeperState state_;

  net::Loop loop_;
  Fleet fleet_;
  Publishing publishing_{loop_, request_, {std::bind_front(&Keeper::say, this), [this](auto&) {
                                             hear(hears::OutputRefused{});
                                           }}};
  std::optional<Reception> reception_;
  std::optional<Client> client_;
  std::optional<BuildHold> build_;
  net::Wait command_gone_;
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

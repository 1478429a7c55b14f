#include "cluster/life/keeping.h"

#include <utility>

namespace tessel::life {
namespace {

using namespace std::chrono_literals;
using Phase = KeeperState::Phase;

class Step {
 public:
  Step(KeeperState& state, const Event& event)
      : state_(state), now_(event.now), contact_(event.contact) {}

  Actions take(const Event::What& what) {
    std::visit([this](const auto& one) { hear(one); }, what);
    return std::move(actions_);
  }

 private:
  void act(Action action) { actions_.push_back(std::move(action)); }
  bool is_keeping() const { return state_.phase == Phase::keeping; }

  void ask(Question question) {
    if (state_.questions.insert(question).second) act(does::Ask{question});
  }

  void hear(const hears::Start& start) {
    state_.is_attached = start.has_found_nodes;
    state_.names = start.machines;
    for (const std::string& name : state_.names) state_.absentees.expect(name);
    const bool takes_over = start.facts.run == state_.run;
    if (takes_over) state_.last_wish = start.facts.last_asked;  // Those were for the dead keeper.
    if (takes_over && start.facts.has_unheard_stop) return stop();
    if (start.facts.is_stop_asked(state_.run)) return stop();
    if (state_.is_attached) return ask_revival();
    if (state_.launcher == Launcher::user) return act(does::InviteNodes{});
    act(does::StartNodes{});
  }

  void hear(const hears::Tick& tick) {
    if (state_.has_ended()) return await_nodes();
    // It has lost its lock. Whatever it did now would undo the work of the keeper that has that.
    if (tick.facts && state_.begun && tick.facts->is_superseded(*state_.begun))
      return act(does::Vanish{});
    // Nothing can stop or show such a job, and it could overwrite the outputs of the next.
    if (tick.has_lost_directory)
      return end_at_once("the job's directory has been removed, so the job is ended");
    if (tick.facts) obey(*tick.facts);
    ++state_.ticks;
    if (state_.ticks % 5 == 0) ask_if_alone();
    if (state_.ticks % 10 == 0) act(does::SyncLogSoon{});
    if (state_.ticks % 10 == 0) ask_who_is_missing();
    if (state_.ticks % 20 == 0) try_revival();
    if (state_.ticks == 50) invite_if_short();
    if (state_.vanish_at && now_ >= *state_.vanish_at) {
      state_.vanish_at = now_ + 10s;
      if (!contact_.expects_end) act(does::Vanish{});
    }
  }

  void hear(const hears::Answer& answer) {
    state_.questions.erase(answer.question);
    if (state_.has_ended()) return;
    const bool finds_no_node = !answer.status && !answer.has_pulse && !contact_.has_coordinator;
    switch (answer.question) {
      case Question::revival:
        return revive(answer.status);
      case Question::refill:
        return refill(answer.status);
      case Question::leaving:
        if (!finds_no_node) return act(does::Stay{state_.wish_to_leave});
        return step_aside("none of the job's machines answers; another command resumes it");
      case Question::being_alone:
        if (finds_no_node && !answer.has_viewers && state_.commands.empty())
          step_aside("no machine answers; the same command resumes the job");
    }
  }

  void hear(const hears::Progress&) { state_.last_heard = now_; }

  void hear(const hears::News& news) {
    using enum protocol::Event::Kind;
    // A job that has lost a machine tells of its earlier saves too.
    if (news.kind == saved && state_.last_heard > state_.revival_asked)
      state_.revival_asked.reset();
    if (news.kind == paused) try_revival();
  }

  // What other commands ask.

  void obey(const JobState& facts) {
    if (facts.is_stop_asked(state_.run)) stop();
    for (const Asked& asked : facts.asked) {
      if (asked.serial <= state_.last_wish) continue;
      state_.last_wish = asked.serial;
      if (asked.wish == Wish::accept_older) act(does::AcceptOlder{});
      if (asked.wish == Wish::allow_resize) act(does::AllowResize{});
      if (asked.wish != Wish::leave) ask_revival();
      // A later wish takes back the offer.
      if (asked.wish == Wish::leave && asked.serial == facts.last_asked) weigh_offer(asked.serial);
    }
  }

  void stop() {
    if (!is_keeping()) return;
    state_.phase = Phase::stopping;
    act(does::StopJob{});
  }

  void hear(const hears::OutputRefused&) { stop(); }

  /// The other command may only be out of reach of the machines.
  void weigh_offer(std::int64_t serial) {
    state_.wish_to_leave = serial;
    const bool has_nodes = !state_.commands.empty() && state_.launcher != Launcher::ssh;
    if (contact_.has_coordinator || has_nodes) return act(does::Stay{serial});
    ask(Question::leaving);
  }

  // Starting nodes.

  /// The nodes that it found at its start may be only a few that an earlier run has left.
  void invite_if_short() {
    if (state_.launcher == Launcher::user && state_.is_attached && is_keeping() &&
        !contact_.has_worked && contact_.followers < state_.machines)
      act(does::InviteNodes{});
  }

  void start_again(std::set<std::string> machines) {
    if (machines.empty() || !is_keeping()) return;
    for (const std::string& name : machines) state_.commands.erase(name);
    act(does::StartNodes{std::move(machines)});
  }

  void hear(const hears::Launched& launched) {
    state_.last_launch = now_;
    for (const std::string& name : launched.commands) state_.commands.emplace(name, now_);
  }

  /// Running the command again resumes a job whose pause has lasted too long, so it should do as
  /// much for one that is still paused. A node that turns out to be there keeps its scratch.
  void ask_revival() {
    state_.revival_asked = now_;
    try_revival();
  }

  void try_revival() {
    if (!state_.names.empty() && state_.revival_asked && is_keeping()) ask(Question::revival);
  }

  void revive(const std::optional<protocol::Status>& status) {
    if (status && status->state == protocol::JobState::running) state_.revival_asked.reset();
    const bool lacks_machines =
        status ? status->state == protocol::JobState::paused : !contact_.has_coordinator;
    // Those that have just been started may be on their way.
    const bool may_come = !status && !state_.last_heard && now_ - state_.last_launch < 20s;
    if (!state_.revival_asked || !lacks_machines || may_come) return;
    state_.revival_asked.reset();
    std::set<std::string> missing = state_.names;
    if (status)
      for (const protocol::Status::Machine& machine : status->machines) missing.erase(machine.name);
    // A connection to a host that has lost power does not close, so a living `ssh` proves nothing.
    if (state_.launcher != Launcher::ssh)
      for (const auto& [name, since] : state_.commands) missing.erase(name);
    start_again(std::move(missing));
  }

  /// Lost machines are started again, so that the job has its spares back. Only while a coordinator
  /// answers: nodes that have all gone may have been stopped on purpose.
  void ask_who_is_missing() {
    // One `srun` starts them all, so no command tells which node is still on its way.
    const bool may_come = state_.launcher == Launcher::slurm && !contact_.has_worked &&
                          now_ - state_.last_launch < 1min;
    if (state_.launcher == Launcher::user || !state_.saves || !is_keeping() || may_come ||
        !contact_.has_coordinator || contact_.expects_end)
      return;
    const bool is_whole = contact_.followers >= state_.machines + state_.spares;
    if ((is_whole && state_.was_whole) || state_.questions.contains(Question::refill)) return;
    state_.seemed_whole = is_whole;
    ask(Question::refill);
  }

  void refill(const std::optional<protocol::Status>& status) {
    if (!status || status->machines.empty()) return;
    state_.was_whole = state_.seemed_whole;
    std::set<std::string> present(status->joining.begin(), status->joining.end());
    for (const protocol::Status::Machine& machine : status->machines) present.insert(machine.name);
    std::set<std::string> due = state_.absentees.due(present, now_);
    for (const auto& [name, since] : state_.commands)
      if (state_.launcher != Launcher::ssh || now_ - since < 1min) due.erase(name);
    if (!state_.was_whole) start_again(std::move(due));
  }

  void hear(const hears::Exit& exit) {
    if (const auto one = state_.commands.find(exit.command); one != state_.commands.end())
      state_.commands.erase(one);
    if (state_.phase == Phase::leaving && state_.commands.empty()) act(does::Quit{});
    if (state_.has_ended() || state_.is_attached || state_.last_heard || exit.failure.empty())
      return;  // The job itself tells of later losses.
    const std::string what = exit.command + " did not start: it " + exit.failure;
    // One `srun` starts them all.
    const int needed = state_.launcher == Launcher::slurm ? 1 : state_.machines;
    if (exit.is_mistake && !state_.mistake) state_.mistake = what;
    if (state_.mistake && std::ssize(state_.commands) < needed)
      return abandon({ExitStatus::mistake, *state_.mistake});
    if (!state_.commands.empty() || contact_.has_coordinator) return act(does::Say{what});
    if (state_.is_resumed) return step_aside(what);
    abandon({ExitStatus::try_later, what});
  }

  // The ways to end.

  /// With no node left and nobody watching, there is nothing to keep.
  void ask_if_alone() {
    if (state_.last_heard && now_ - *state_.last_heard >= 1s && state_.commands.empty())
      ask(Question::being_alone);
  }

  /// If the nodes have had SIGTERM too they stop the job, and only a client can record that the
  /// archive has its last save. Otherwise the job goes on without this process.
  void hear(const hears::Terminate&) {
    if (!state_.vanish_at) state_.vanish_at = now_ + 10s;
  }

  void hear(const hears::CannotStart& trouble) { abandon(trouble.outcome); }

  void hear(const hears::CommandGone&) {
    end_at_once("the job had no --job, so it has ended with its command");
  }

  void hear(const hears::OtherTerms& other) {
    if (state_.has_ended()) return;
    act(does::RestoreTerms{});
    step_aside(other.advice);
  }

  /// Once the end is recorded the machines may clear their disks, and the last lines with them.
  void hear(const hears::End& end) {
    act(does::SyncLog{});
    act(does::RecordEnd{end.outcome});
  }

  void hear(const hears::Over& over) {
    if (state_.has_ended()) return;
    // Silence here, or a minority's pause, says nothing of machines that are seen to be at work.
    if (!over.outcome.is_final() && over.has_pulse) {
      act(does::LeaveSigns{});
      return end({ExitStatus::try_later,
                  "the job is running, but this machine cannot reach those that run it. It goes "
                  "on; the same command attaches to it from a machine that can"});
    }
    act(does::ShutOut{});
    end(over.outcome);
  }

  /// Leaves the job as it is, since it may be running.
  void step_aside(const std::string& why) {
    state_.commands.clear();
    act(does::LeaveSigns{});
    act(does::LetNodesGo{});
    end({ExitStatus::try_later, why});
  }

  void abandon(const Outcome& outcome) {
    act(does::SendNodesAway{});
    end(outcome);
  }

  void end_at_once(const std::string& why) {
    if (state_.has_ended()) return;
    stop();
    act(does::ShutOut{});
    state_.is_cut_short = true;
    end({ExitStatus::try_later, why});
  }

  void end(const Outcome& outcome) {
    state_.phase = Phase::concluding;
    act(does::Conclude{outcome});
  }

  void hear(const hears::Concluded& concluded) {
    state_.phase = Phase::leaving;
    act(does::Announce{concluded.outcome});
    // Nodes that never got the job cannot hear that it has been stopped.
    if (concluded.outcome.stopped && !state_.last_heard) act(does::SendNodesAway{});
    if (!state_.commands.empty()) {
      state_.kill_at = now_ + 3s;
    } else if (state_.is_cut_short) {
      state_.quit_at = now_ + 1s;  // The order to stop needs a moment to get out.
    } else {
      act(does::Quit{});
    }
  }

  /// They leave by themselves, unless they are frozen or cut off.
  void await_nodes() {
    if (state_.kill_at && now_ >= *state_.kill_at) {
      state_.kill_at.reset();
      state_.quit_at = now_ + 1s;
      act(does::KillNodes{});
    }
    if (state_.quit_at && now_ >= *state_.quit_at) act(does::Quit{});
  }

  KeeperState& state_;
  Time now_;
  Contact contact_;
  Actions actions_;
};

}  // namespace

Actions step(KeeperState& state, const Event& event) { return Step(state, event).take(event.what); }

}  // namespace tessel::life

#include "simulator/submitter.h"

#include "base/overloaded.h"
#include "simulator/referee.h"

namespace tessel::simulator {

using namespace std::chrono_literals;
using protocol::Outcome;
namespace does = life::does;
namespace hears = life::hears;

void Submitter::publish(const std::string& list) {
  if (list != kList) throw Violation("the list of outputs was lost");
  while (outputs_in_place < kOutputs) {
    if (!are_outputs_staged) throw LostOutput();
    ++outputs_in_place;
    between("publishes an output");
  }
}

void Submitter::show_finished() {
  if (outputs_in_place < kOutputs) throw Violation("finished before all was published");
  if (!is_log_synced) throw Violation("finished before the log was synced");
  is_shown_finished = true;
}

FakeKeeper::FakeKeeper(Submitter& world, life::Run run, int command, life::Launcher launcher)
    : world_(world),
      machines_(world.machines),
      command_(command),
      state_{.run = run, .launcher = launcher, .machines = 1, .saves = true, .is_resumed = true} {}

void FakeKeeper::start() {
  const bool owes_stop = command_ <= world_.surely_stopped;
  const std::uint64_t name = world_.chance.draw();
  const life::JobState found = world_.book.begin(state_.run, name, false);
  turn_ = found.turn + 1;
  state_.begun = life::Begun{turn_, name};
  was_finished_ = found.finish.has_value();
  const life::JobState lasting = world_.book.lasting_state();
  vote_ = lasting.vote;
  memory_ = lasting.memory;
  world_.show_save(memory_.witnessed.iteration);
  hear(hears::Start{found, machines_.answer(), {"machines"}});
  if (owes_stop && !is_stopping_) throw Violation("a stop was lost with its keeper");
}

void FakeKeeper::tick() {
  now_ += 100ms * (1 + world_.chance.below(20));
  const bool owes_stop = command_ <= world_.surely_stopped;
  const std::optional<life::JobState> facts = world_.book.state_if_readable();
  hear(hears::Tick{facts});
  if (owes_stop && facts && !is_stopping_ && !has_announced_) throw Violation("a stop was lost");
  if (world_.chance.one_in(2))
    for (const life::Question question : std::exchange(questions_, {})) answer(question);
  if (!machines_.are_up && std::exchange(has_nodes_, false)) hear(hears::Exit{"machines"});
  if (has_announced_) return;
  if (machines_.answer()) return follow_machines();
  if (world_.chance.one_in(is_stopping_ ? 3 : 30))
    hear(hears::Over{{ExitStatus::try_later, "nobody answers", is_stopping_}, machines_.compute()});
}

void FakeKeeper::wake() {
  const life::Actions actions = step(state_, {hears::Tick{world_.book.state()}, now_});
  if (actions.size() != 1 || !std::holds_alternative<does::Vanish>(actions.front()))
    throw Violation("a keeper went on after another had superseded it");
}

void FakeKeeper::answer(life::Question question) {
  hears::Answer answer{question, std::nullopt, machines_.compute(), world_.chance.one_in(2)};
  if (machines_.answer())
    answer.status = {.state = protocol::JobState::running, .machines = {{"machines"}}};
  hear(answer);
}

/// What protocol::Watcher does, which schedule.h puts to the test.
void FakeKeeper::follow_machines() {
  if (!std::exchange(machines_.have_job, true)) ++machines_.saved.epoch;
  if (is_stopping_ && !machines_.end) machines_.end = {ExitStatus::try_later, "stopped", true};
  const std::optional<Outcome> end = machines_.end;
  hear(hears::Progress{});
  try {
    if (was_finished_ && !end)
      world_.book.add(state_.run, life::Reopened{turn_}, Durability::synced);
    was_finished_ &= end.has_value();
    memory_.witnessed.include(machines_.saved);
    memory_.note_running(machines_.saved.epoch);
    world_.book.vote(state_.run, vote_, memory_);
  } catch (const WorldError&) {
    return;
  }
  world_.show_save(memory_.witnessed.iteration);
  hear(hears::News{protocol::Event::Kind::saved});
  if (!end) return;
  world_.is_log_whole |= end->status == ExitStatus::done;
  if (!hear(hears::End{*end})) return;
  machines_.leave();
  hear(hears::Over{*end});
}

bool FakeKeeper::hear(life::Event::What what) {
  const bool is_in_touch = machines_.answer() && machines_.have_job;
  const bool may_fail = std::holds_alternative<hears::End>(what);
  try {
    for (const life::Action& action :
         step(state_, {std::move(what), now_, {is_in_touch, is_in_touch, false, is_in_touch}}))
      act(action);
  } catch (const WorldError&) {
    if (!may_fail) throw;
    return false;
  }
  return true;
}

void FakeKeeper::act(const life::Action& action) {
  match(
      action,
      [&](const does::StartNodes&) {
        if (has_announced_) throw Violation("a keeper acted after its end");
        if (is_stopping_) throw Violation("a keeper started nodes after a stop");
        if (machines_.answer() && machines_.have_job)
          throw Violation("a keeper started nodes beside those at work");
        const std::int64_t closings = world_.book.state().closings;
        if (!std::exchange(machines_.are_up, true)) machines_.closings = closings;
        has_nodes_ = true;
        hear(hears::Launched{{"machines"}});
      },
      [&](const does::LetNodesGo&) {
        if (machines_.compute()) throw Violation("a keeper made way while its job was at work");
        has_nodes_ = false;
      },
      [&](const does::KillNodes&) { machines_.leave(); },
      [&](const does::Ask& ask) { questions_.push_back(ask.question); },
      [&](const does::StopJob&) {
        if (command_ > world_.perhaps_stopped) throw Violation("a later run inherited a stop");
        is_stopping_ = true;
      },
      [&](const does::Stay& stay) {
        world_.book.add(state_.run, life::Stays{stay.serial}, Durability::cached);
      },
      [&](const does::SyncLog&) {
        world_.between("");
        world_.is_log_synced = world_.is_log_whole;
      },
      [&](const does::RecordEnd& end) { record(end.outcome, Durability::synced); },
      [&](const does::ShutOut&) {
        if (machines_.compute() && !is_stopping_)
          throw Violation("a keeper sent away machines that were at work");
        world_.book.close();
      },
      [&](const does::Conclude& end) { conclude(end.outcome); },
      [&](const does::Announce& end) {
        if (!has_recorded_) record(end.outcome, Durability::cached);
        if (end.outcome.status == ExitStatus::done) world_.show_finished();
        has_announced_ = true;
      },
      [](const does::Vanish&) { throw Violation("a keeper took itself for superseded"); },
      [&](const does::Quit&) { has_quit_ = true; }, [](const auto&) {});
}

void FakeKeeper::record(const Outcome& outcome, Durability durability) {
  if (outcome.status == ExitStatus::done) {
    world_.book.add(state_.run, life::Finished{turn_, Submitter::kIterations, true}, durability,
                    Submitter::kList);
  } else {
    world_.book.add(state_.run, life::Ended{turn_}, durability, outcome.message);
  }
  if (outcome.stopped) world_.surely_stopped = std::max(world_.surely_stopped, command_);
  has_recorded_ = true;
}

void FakeKeeper::conclude(Outcome outcome) {
  if (has_announced_) throw Violation("a keeper acted after its end");
  try {
    if (outcome.status == ExitStatus::done)
      world_.book.publish(std::bind_front(&Submitter::publish, &world_));
  } catch (const WorldError& error) {
    outcome = {ExitStatus::try_later, error.what()};
  }
  hear(hears::Concluded{outcome});
}

}  // namespace tessel::simulator

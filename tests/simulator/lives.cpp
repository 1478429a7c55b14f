#include "simulator/lives.h"

#include <fmt/format.h>

#include <array>

#include "simulator/fake_shelf.h"
#include "simulator/referee.h"
#include "simulator/submitter.h"

namespace tessel::simulator {
namespace {

struct Killed : std::exception {};
struct PowerCut : std::exception {};

class Life {
 public:
  Life(std::uint64_t seed, std::ostream* trace)
      : chance_(seed), trace_(trace), odds_(16 << chance_.below(6)) {}

  void play() {
    for (int steps = chance_.below(400); steps > 0; --steps) take_outermost_step();
    is_calm_ = world_.machines.are_in_reach = true;
    for (int steps = 0; !world_.is_shown_finished; ++steps) {
      if (steps == 20'000) throw Violation("the job's life did not end");
      take_outermost_step();
    }
    cut_power();
    check();
  }

 private:
  /// One step of a process. It is not entered again while it is under way.
  struct Actor {
    const char* name;
    void (Life::*step)();
    int weight;
    bool is_busy = false;
  };

  /// One that is always about would hide some bugs, as `status` would by its syncs.
  int draw_weight() { return std::array{0, 1, 2, 8}[chance_.below(4)]; }

  void take_outermost_step() {
    try {
      take_step();
    } catch (const PowerCut&) {
      cut_power();
    }
    check();
  }

  void take_step() {
    Actor& actor = actors_[chance_.below(actors_.size())];
    if (chance_.below(10) >= actor.weight || std::exchange(actor.is_busy, true)) return;
    const char* const outer = std::exchange(acting_, actor.name);
    try {
      (this->*actor.step)();
    } catch (const Killed&) {
      bury(actor);
    } catch (const WorldError&) {
      bury(actor);
    }
    acting_ = outer;
    actor.is_busy = false;
  }

  void note(const std::string& deed) const {
    if (trace_ && !deed.empty()) *trace_ << fmt::format("{:>12} {}\n", acting_, deed);
  }

  void between(const std::string& deed) {
    note(deed);
    if (is_calm_) return;
    while (chance_.one_in(4)) take_step();
    // A life has many saves, but only one end.
    const bool is_rare = deed.find(".finished.") != deed.npos || deed.find("publish") != deed.npos;
    if (!chance_.one_in(is_rare ? 3 : odds_)) return;
    if (chance_.one_in(3)) throw PowerCut();
    if (chance_.one_in(2)) throw Killed();
    throw WorldError("the disk fails");
  }

  void bury(const Actor& actor) {
    note("DIES");
    if (actor.step == &Life::keep) keeper_.reset();
    if (actor.step == &Life::stop) is_stop_under_way_ = false;
    if ((actor.step == &Life::keep || actor.step == &Life::run) && !keeper_) lock_.reset();
  }

  void cut_power() {
    note("POWER CUT");
    shelf_->cut_power();
    cut_off_.reset();
    world_.is_log_whole = world_.is_log_synced;
    if (chance_.one_in(2)) world_.machines.leave();
    keeper_.reset();
    lock_.reset();
    has_viewer_ = is_stop_under_way_ = false;
    for (Actor& actor : actors_) actor.is_busy = false;
  }

  void check() const {
    const std::vector<life::Fact> facts = shelf_->facts();
    const life::JobState state = life::fold(facts, kJob);
    if (state.last_save().iteration < world_.shown)
      throw Violation("a save that was shown is forgotten");
    if (world_.is_shown_finished && !state.is_finished())
      throw Violation("a job that was shown finished no longer is");
    if (world_.outputs_in_place == Submitter::kOutputs && !state.finish)
      throw Violation("a job that has replaced its input would be resumed");
    const std::size_t lasting = facts.size() - life::superseded(facts).size();
    if (lasting > 20 + state.keepers.size() + state.dismissals.size())
      throw Violation("the facts pile up");
  }

  void keep() {
    if (!keeper_) return;
    if (!is_calm_ && chance_.one_in(keepers_ticks_)) throw Killed();
    if (!is_calm_ && !keeper_->has_announced() && chance_.one_in(4 * keepers_ticks_)) {
      note("IS CUT OFF, and loses its lock");
      cut_off_ = std::move(keeper_);
      throw Killed();
    }
    if (cut_off_) std::exchange(cut_off_, nullptr)->wake();
    keeper_->tick();
    has_viewer_ &= !keeper_->has_announced();
    if (!keeper_->has_quit()) return;
    keeper_.reset();
    lock_.reset();
  }

  /// As launch/run.cpp. Being one actor stands for the door.
  void run() {
    const bool takes_over = has_viewer_ && !keeper_ && chance_.one_in(4);
    if (!takes_over && !chance_.one_in(3)) return;
    const int command = takes_over ? last_begun_ : ++world_.commands;
    if (is_stop_under_way_) world_.perhaps_stopped = world_.commands;
    if (lock_) {
      world_.book.ask(life::Wish(chance_.below(3)));
      return;
    }
    lock_ = {world_.book.state().run_to_keep(takes_over), command};
    note(fmt::format("{} run {}", takes_over ? "takes over" : "locks", lock_->run));
    const life::JobState facts = world_.book.state();
    const bool is_refused = !takes_over && chance_.one_in(3);
    if (is_refused || (takes_over && !facts.may_take_over()) || (facts.finish && shows_log())) {
      lock_.reset();
      return;
    }
    last_begun_ = command;
    has_viewer_ = false;  // If it dies before its first fact, the run before is still the latest.
    auto keeper = std::make_unique<FakeKeeper>(world_, lock_->run, command, launcher_);
    keeper->start();
    keeper_ = std::move(keeper);
    has_viewer_ = true;
  }

  /// False if the end must be computed again.
  bool shows_log() {
    try {
      world_.book.publish(std::bind_front(&Submitter::publish, &world_));
    } catch (const LostOutput&) {
      world_.book.abandon_outputs();
    }
    if (!world_.book.lasting_state().is_finished()) return false;
    world_.show_finished();
    return true;
  }

  void stop() {
    if (is_calm_ || (!lock_ && !has_viewer_) || !chance_.one_in(2)) return;
    is_stop_under_way_ = true;
    world_.perhaps_stopped = world_.commands;
    const int command = lock_ ? lock_->command : last_begun_;
    const auto locked = lock_ ? std::optional(lock_->run) : std::nullopt;
    world_.book.add(world_.book.state().run_to_stop(locked), life::StopAsked{}, Durability::cached);
    world_.surely_stopped = std::max(world_.surely_stopped, command);
    is_stop_under_way_ = false;
  }

  void status() {
    const protocol::Witness known = world_.book.state().last_save();
    protocol::Witness saved = known;
    if (world_.machines.answer()) saved.include(world_.machines.saved);
    world_.book.make_lasting(saved, known);
    world_.show_save(saved.iteration);
    if (world_.book.lasting_state().is_finished()) world_.show_finished();
  }

  void compute() {
    Submitter::Machines& machines = world_.machines;
    if (machines.are_up && world_.book.state().closings > machines.closings) machines.leave();
    if (!machines.compute()) return;
    if (world_.is_shown_finished) throw Violation("a job that was shown finished computes");
    if (machines.saved.iteration == Submitter::kIterations) {
      world_.are_outputs_staged = true;
      machines.end.emplace();
      return;
    }
    ++machines.saved.iteration;
    if (!keeper_ || !machines.are_in_reach) world_.book.note_save({machines.saved});
  }

  void make_trouble() {
    Submitter::Machines& machines = world_.machines;
    if (is_calm_) return;
    if (chance_.one_in(4)) machines.are_in_reach = !machines.are_in_reach || chance_.one_in(2);
    if (chance_.one_in(8)) machines.leave();
    if (chance_.one_in(4)) world_.are_outputs_staged = false;
    // A coordinator of long ago wakes.
    if (chance_.one_in(4))
      world_.book.note_save({{chance_.below(machines.saved.iteration + 1), 0, 1}});
    if (machines.compute() && chance_.one_in(keeper_ ? 8 : 1)) signal_a_node();
  }

  /// SIGUSR1 stops the job without any fact that asks for it.
  void signal_a_node() {
    Submitter::Machines& machines = world_.machines;
    const protocol::Outcome outcome{.status = ExitStatus::try_later,
                                    .stopped = true,
                                    .saved = machines.saved,
                                    .epoch = {machines.saved.epoch}};
    if (keeper_ && machines.are_in_reach) machines.end = outcome;
    if (lock_ || !has_viewer_) return;
    machines.leave();
    is_calm_ = true;  // Otherwise only the nodes' own disks would know, which schedule.h covers.
    world_.book.dismiss(outcome, chance_.draw(), "stopped");
    is_calm_ = false;
    world_.surely_stopped = std::max(world_.surely_stopped, last_begun_);
    world_.perhaps_stopped = world_.commands;
  }

  static constexpr life::JobId kJob = 7;

  Clock chance_;
  std::ostream* trace_;
  int odds_;                                         // Against a fault at each operation.
  int keepers_ticks_ = chance_.one_in(2) ? 3 : 100;  // How long one lives, on average.
  life::Launcher launcher_ = chance_.one_in(2) ? life::Launcher::ssh : life::Launcher::simulated;
  std::shared_ptr<FakeShelf> shelf_ =
      std::make_shared<FakeShelf>(chance_, std::bind_front(&Life::between, this));
  Submitter world_{chance_, life::Book(shelf_, kJob), std::bind_front(&Life::between, this)};

  std::array<Actor, 6> actors_{{{"keeper", &Life::keep, 10},
                                {"run", &Life::run, 6},
                                {"stop", &Life::stop, draw_weight()},
                                {"status", &Life::status, draw_weight()},
                                {"machines", &Life::compute, 10},
                                {"trouble", &Life::make_trouble, draw_weight()}}};
  const char* acting_ = "";
  bool is_calm_ = false;

  struct Lock {
    life::Run run = 0;
    int command = 0;
  };
  std::optional<Lock> lock_;
  std::unique_ptr<FakeKeeper> keeper_, cut_off_;
  bool has_viewer_ = false, is_stop_under_way_ = false;
  int last_begun_ = 0;  // The user's command whose run has had the last keeper.
};

}  // namespace

std::optional<std::string> run_life(std::uint64_t seed, std::ostream* trace) try {
  Life(seed, trace).play();
  return std::nullopt;
} catch (const Violation& violation) {
  return violation.what();
}

}  // namespace tessel::simulator

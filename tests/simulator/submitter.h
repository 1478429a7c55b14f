// What the processes of lives.h share: the job's directory, the machines, and the truth that the
// checks go by. The truth uses none of the facts' numbers.
#pragma once

#include "cluster/life/book.h"
#include "cluster/life/keeping.h"
#include "simulator/clock.h"

namespace tessel::simulator {

/// An output's hidden file has gone.
struct LostOutput : WorldError {
  LostOutput() : WorldError("an output is lost") {}
};

struct Submitter {
  static constexpr std::int64_t kIterations = 12;
  static constexpr int kOutputs = 3;  // The last replaces an input.
  static constexpr char kList[] = "the outputs";

  /// Moves the outputs into place, one by one.
  void publish(const std::string& list);
  /// Tells the user so.
  void show_save(std::int64_t iteration) { shown = std::max(shown, iteration); }
  void show_finished();

  Clock& chance;
  life::Book book;
  std::function<void(const std::string& deed)> between;  // As for a FakeShelf.

  struct Machines {
    bool are_up = false, have_job = false, are_in_reach = true;
    std::int64_t closings = 0;  // That they found when they started.
    protocol::Witness saved{0, 0, 1};
    std::optional<protocol::Outcome> end;  // They wait for a keeper to record it.

    bool compute() const { return are_up && have_job && !end; }
    bool answer() const { return are_up && are_in_reach; }
    void leave() {
      are_up = have_job = false;
      end.reset();
    }
  } machines;

  bool is_log_whole = false, is_log_synced = false, are_outputs_staged = false;
  int outputs_in_place = 0;

  std::int64_t shown = 0;
  bool is_shown_finished = false;
  /// Commands are counted as the user gives them. A stop binds the keepers of those up to
  /// `surely_stopped`, and may bind those up to `perhaps_stopped`, which came while it was given.
  int commands = 0, surely_stopped = 0, perhaps_stopped = 0;
};

/// A keeper: the real `step`, with a sketch of its client and its shell.
class FakeKeeper {
 public:
  /// `command` is the user's that began the run.
  FakeKeeper(Submitter& world, life::Run run, int command, life::Launcher launcher);

  void start();
  void tick();
  /// Its first tick after it was cut off, and another has begun. It must only vanish.
  void wake();
  bool has_quit() const { return has_quit_; }
  bool has_announced() const { return has_announced_; }

 private:
  bool hear(life::Event::What what);
  void act(const life::Action& action);
  void answer(life::Question question);
  void follow_machines();
  void record(const protocol::Outcome& outcome, Durability durability);
  void conclude(protocol::Outcome outcome);

  Submitter& world_;
  Submitter::Machines& machines_;
  int command_;
  life::KeeperState state_;
  life::Time now_;
  life::Turn turn_ = 0;
  std::optional<life::Fact> vote_;
  protocol::Memory memory_;
  std::vector<life::Question> questions_;
  bool was_finished_ = false, has_nodes_ = false, is_stopping_ = false, has_recorded_ = false,
       has_announced_ = false, has_quit_ = false;
};

}  // namespace tessel::simulator

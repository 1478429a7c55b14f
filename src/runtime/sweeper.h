#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "runtime/binding.h"
#include "runtime/early_halos.h"
#include "runtime/put_off_trips.h"
#include "runtime/replay.h"
#include "runtime/stages.h"

namespace tessel::runtime {

/// Runs one Sweep step, time after time. It keeps a few bindings, such as one for each level of a
/// multigrid cycle, so a run usually allocates nothing and plans nothing.
class Sweeper {
 public:
  Sweeper(Worker& worker, const plan::Sweep& sweep);

  /// If its last stages store nothing, it calls `meanwhile` before it waits for their seams' halos.
  /// Only a sweep that is a whole step has a `meanwhile`, and only that sends halos early.
  void run(const std::function<void()>& meanwhile);
  /// Runs `work` in place of the stages.
  void run_instead(const std::function<void(const Binding&)>& work,
                   const std::function<void()>& meanwhile = {});
  Stages& stages() { return stages_; }

  const Replay& replay() const { return replay_; }
  /// Makes the stores that `run` has left for its next time. Collective.
  void catch_up();
  bool has_put_off_trips() const { return put_off_.are_waiting(); }

 private:
  void find_arrays();
  /// For the seals.
  void note_uses(const Binding& binding);
  bool may_give_up_search() const;
  /// Whether one of the `names_` can do without a dense copy of its sparse array, and gains by it.
  bool is_better_expanded(std::size_t access);
  Binding& current_binding();

  Worker& worker_;
  const plan::Sweep& sweep_;
  Stages stages_;
  Replay replay_{worker_, sweep_};
  PutOffTrips put_off_{worker_, sweep_, stages_};
  EarlyHalos early_halos_{worker_, sweep_};
  std::vector<plan::ArrayId> names_;  // Of the operands, then of the anchor.
  std::vector<Instance*> arrays_;
  std::vector<plan::Slot> slots_;  // All that subscripts use.
  std::vector<std::int64_t> values_;
  std::vector<std::unique_ptr<Binding>> bindings_;  // The latest first.
  std::optional<std::uint32_t> first_idle_stage_;   // The one after the last that stores.
  bool has_run_ = false;
};

}  // namespace tessel::runtime

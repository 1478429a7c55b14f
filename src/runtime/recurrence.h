#pragma once

#include <list>
#include <memory>

#include "data/dense/excerpt.h"
#include "runtime/affine_nest.h"

namespace tessel::runtime {

/// Runs a plan::PrivateLoop that is a recurrence. What it keeps only spares work.
class RecurrenceStep {
 public:
  RecurrenceStep(Worker& worker, const plan::PrivateLoop& step);

  /// Returns what plan::PrivateLoop::done says. Collective.
  bool run();

 private:
  /// All that a schedule depends on.
  struct Situation {
    std::vector<std::int64_t> forms;
    std::vector<dense::SharedLayout> layouts;  // By operand.
    bool operator==(const Situation&) const = default;
  };
  struct Schedule {
    Situation situation;
    std::optional<AffineNest> nest;
    std::optional<Wavefront> wavefront;                     // None if it must run as it is written.
    std::vector<std::unique_ptr<dense::Excerpt>> excerpts;  // Of the operands that must be fetched.
  };

  std::optional<Situation> find_situation();
  Schedule& schedule_for(Situation situation);
  void plan(Schedule& schedule);
  void run_trips(const Schedule& schedule, TileId tile, const dense::Box& box,
                 std::span<const dense::Patch> stored);

  Worker& worker_;
  const plan::PrivateLoop& step_;
  const AffineNest::Recurrence& recurrence_;
  kernel::BlockKernel kernel_;
  std::size_t form_count_ = 0;
  std::list<Schedule> schedules_;  // The latest first. Sweeps in turning directions have several.
  std::vector<kernel::View> views_;
};

}  // namespace tessel::runtime

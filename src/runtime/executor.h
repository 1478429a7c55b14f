#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/thresholds.h"
#include "data/dense/indirect.h"
#include "runtime/bands.h"
#include "runtime/effort.h"
#include "runtime/fourier_step.h"
#include "runtime/line_sweeper.h"
#include "runtime/meter.h"
#include "runtime/private_loop.h"
#include "runtime/query_steps.h"
#include "runtime/recurrence.h"
#include "runtime/sweeper.h"
#include "runtime/traverser.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// Walks the plan, from the worker's next step to the program's end.
class Executor {
 public:
  explicit Executor(Worker& worker);

  void run(Meter& meter);

 private:
  /// What a step keeps from one time to the next. Each is made when first needed.
  struct Kept {
    kernel::ScalarKernel scalars = nullptr;
    std::unique_ptr<Sweeper> sweeper;
    std::unique_ptr<LineSweeper> line_sweeper;
    std::unique_ptr<BandLoop> band_loop;
    std::unique_ptr<Traverser> traverser;
    std::unique_ptr<PrivateLoopStep> private_loop;
    std::unique_ptr<RecurrenceStep> recurrence;
    KeptList list;
    std::unique_ptr<FourierStep> fourier;
    std::unique_ptr<dense::Scatter> scatter;
    std::unique_ptr<dense::ScatterAdd> scatter_add;
    OverdueWatch overdue;
    bool has_run = false;
  };

  void take_step();
  void forget(const plan::Step& next);
  /// Of the sweeps that lag (replay.h): those that must before that step, or else all.
  void catch_up(const plan::Step* next = nullptr);
  void execute(const plan::Scalars& scalars);
  void execute(const plan::Jump& jump);
  void execute(const plan::Call& call);
  void execute(const plan::Return& result);
  void execute(const plan::Iteration& iteration);
  void make_due_changes();
  void note_trip(const job::LastTrip& trip);
  void note_end_of_trip(const plan::Iteration& iteration);
  /// Of the point at which it is saved, or has resumed.
  void note_save();
  void execute(const plan::Declare& declare);
  void execute(const plan::Release& release);
  void execute(const plan::Alias& alias);
  void execute(const plan::Swap& swap);
  void execute(const plan::Settle& settle);
  void execute(const plan::Prepare& prepare);
  void execute(const plan::Sweep& sweep);
  void execute(const plan::StartHalo& start);
  void execute(const plan::Round& round);
  void execute(const plan::Deliver& deliver);
  void execute(const plan::Fourier& transform);
  void execute(const plan::Sort& sort);
  void execute(const plan::Scatter& scatter);
  void execute(const plan::Multiply& multiply);
  void execute(const plan::Print& print);
  void execute(const plan::Fail& fail);
  void execute(const plan::ListPattern& list);
  void execute(const plan::Traversal& traversal);
  void execute(const plan::PrivateLoop& loop);
  void execute(const plan::Members& members);
  /// The other kinds keep nothing from one time to the next.
  void execute(const auto& step) { run_step(worker_, step); }

  void save_if_overdue(const plan::Iteration& iteration);
  void save_interim(const plan::Iteration& iteration);
  void save_here(const plan::Iteration& iteration);
  void move_spectra_back(const plan::Iteration& iteration);
  job::Snapshot begin_save(const plan::Iteration& iteration);
  /// Whether the current sweep has run together with earlier ones, or now does with later ones.
  bool runs_in_bands(const plan::Band& band);
  template <class Indirect>
  void run_indirect(std::unique_ptr<Indirect>& kept, plan::ArrayId from, plan::ArrayId positions,
                    plan::ArrayId to, auto... settings);
  /// Returns whether any of them was a traversal's.
  bool deliver_traversals(const plan::Deliver& deliver);
  void after_combining(std::span<const plan::ReductionId> reductions);
  std::string describe_common_state() const;
  [[noreturn]] void fail_here(Diagnostic diagnostic);

  Worker& worker_;
  Instances& instances_;
  const bool is_survey_ = worker_.job.survey, takes_snapshots_ = worker_.host.takes_snapshots();
  const bool forgets_ = forgets_all();
  std::size_t changes_made_ = 0;
  std::optional<job::Place> trip_start_;
  job::LastTrip trip_;
  plan::StepId current_;
  std::optional<plan::StepId> last_in_bands_;       // The sweeps up to there have run already.
  std::int64_t last_save_ = 0, excused_until_ = 0;  // Iterations.
  IdVector<plan::StepId, Kept> kept_;
  std::map<plan::ReductionId, plan::StepId> traversed_;  // Those that wait for their Deliver.
  std::vector<Sweeper*> lagging_;
  std::vector<SharedInstance> delayed_halos_;  // Until the next round has started.
};

}  // namespace tessel::runtime

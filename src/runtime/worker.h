#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/job/host.h"
#include "comm/collectives/team.h"
#include "data/dense/array_files.h"
#include "data/dense/input_files.h"
#include "data/dense/written_files.h"
#include "data/reductions/keyed.h"
#include "data/reductions/whole.h"
#include "runtime/caller_steps.h"
#include "runtime/folder.h"
#include "runtime/frame.h"
#include "runtime/input_pages.h"
#include "runtime/instances.h"
#include "runtime/loaded_kernels.h"
#include "runtime/members/loops.h"
#include "runtime/memo.h"
#include "runtime/predictions.h"
#include "runtime/products.h"
#include "runtime/seals.h"
#include "runtime/step_costs.h"
#include "runtime/threads.h"
#include "runtime/traps.h"

namespace tessel::runtime {

class Retained;

/// What a thread needs to run kernels. All sweeps use the same, so it stays in cache.
struct alignas(64) Workspace {
  kernel::Context context{};
  kernel::Trap trap{};  // Where kernels write.
  std::int64_t row_room = 0;
  Memo memo;
  Trap first_trap;  // The first that this thread has found in the current sweep.
  Buffer memory;    // Columns and lanes.
  std::vector<char*> columns, lanes;
  std::vector<const char*> inputs;
  std::vector<kernel::Taker> takers;
  std::vector<kernel::View> views;  // Of a block, if some operands are expanded into these:
  std::vector<Buffer> expanded;
  std::vector<dense::Box> boxes;  // What each stage runs on in the tile in hand.

  /// If the work `follows_a_trap` that has been caught, its values may be stand-ins. Kernels then
  /// see that trap, so they give up their loops and calls of C, and find no other.
  void run(bool follows_a_trap, const auto& work) {
    if (follows_a_trap) trap = first_trap.details;
    work();
    if (follows_a_trap) trap = {};
  }
};

/// A call that has not yet returned, and what the function's slots and names held before it.
struct PendingCall {
  plan::StepId call;
  Bytes slots;
  std::vector<SharedInstance> arrays;
};

/// How far the program has come. Plain bytes, and the same on every worker.
struct Course {
  plan::StepId next;
  std::int64_t moment = 0;  // Steps run.
  std::int64_t iterations = 0, lines = 0;
  std::int64_t products_met_nan = 0;  // So they go on looking for one (products.h).
  std::int64_t earlier_rounds = 0;    // Those run before this worker started.
  std::int64_t members_began = 0;     // The moment at which the `each` under way did, if any.
  job::Passes passes;
  // Since the last iteration ended. See plan::Iteration::Marks.
  std::int64_t inner_trips = 0, outer_trips_started = 0;
};

/// With what decides splits (effort.h). A checkpoint holds that as a piece of its own.
struct Progress : Course {
  struct Splits {
    std::int64_t first_period_s = 0;
    std::int64_t effort_ns = 0;   // Whole, since steps that overlap add theirs in either order.
    std::int64_t last = -1;       // Its iteration.
    std::int64_t count = 0;       // The iterations that effort has ended, or a member's own loops.
    std::int64_t trip_start = 0;  // The last iteration after which a tunable could change.
  };
  Splits splits;
  std::int64_t interim = 0;  // As in job::Point.

  explicit Progress(const job::Job& job) : splits{job.first_period_s} {}

  job::Point point() const { return {iterations, interim}; }
  /// The iterations that depend on no option. Only these may decide anything that reaches a result.
  std::int64_t trips() const { return iterations - splits.count; }
  /// Of the iteration that has just ended. The passes take it that no tunable changes at a split.
  bool is_at_a_split() const { return iterations == splits.last; }
  /// Of the point at which the job is being saved, or has resumed. No tunable can change there.
  bool is_inside_a_trip() const { return is_at_a_split() || interim > 0 || members_began != 0; }

  /// Takes note of a trip. Returns whether it has ended an iteration.
  bool pass(plan::Iteration::Marks marks);
};

/// All that one worker's steps work on.
struct Worker {
  Worker(const job::Job& job, transport::Endpoint& endpoint, job::Host& host,
         Retained* retained = nullptr);
  Worker(const Worker&) = delete;

  /// The context of thread 0.
  const kernel::Context& context() const { return workspaces.front().context; }
  /// Notes what a kernel that knows no index has recorded. Returns whether one has.
  bool note_trap(Workspace& workspace);
  bool note_trap() { return note_trap(workspaces.front()); }

  reductions::Operation operation(plan::ReductionId id) const;
  reductions::WholeReduction& whole(plan::ReductionId id);
  reductions::KeyedReduction& keyed(plan::ReductionId id);
  /// Drops those, and all products, operators and sparsity patterns. None may be under way.
  void forget_reductions();

  const job::Job& job;
  job::Host& host;
  const plan::Plan plan;
  const SubnormalMode mode;  // Before any thread starts, or any number is read.
  collectives::Team team;
  Retained* const retained;  // Null unless its process may serve another epoch.
  const std::shared_ptr<const LoadedKernels> shared_kernels;
  const LoadedKernels& kernels = *shared_kernels;
  dense::ArrayFiles files;
  Traps traps;
  Threads threads;
  std::vector<Workspace> workspaces;  // By thread.

  // A snapshot holds these.
  Progress progress;
  Frame frame;
  job::Changes changes;  // Those that have been made to its tunables.
  Instances instances;
  std::vector<PendingCall> stack;
  dense::InputFiles inputs;
  InputPages input_pages;
  dense::WrittenFiles written;
  std::shared_ptr<StepCosts> costs = std::make_shared<StepCosts>(plan);
  members::Loops loops{*this};

  Folder folder{*this};
  files::Lists lists{folder_for_lists(*this)};
  Predictor predictor;
  Products products;
  Seals seals{*this};
  std::optional<CallerSteps> caller;             // In a resident job.
  members::MemberFiles* member_files = nullptr;  // If it runs the members of an `each`.
  /// For a survey: why each array that might be sparse is so, or is not.
  std::map<plan::ArrayId, std::string> storage_reasons;
  /// And how each statement over such arrays ran, by its place in the source.
  std::map<std::pair<FileId, std::size_t>, std::string> query_methods;

  /// For each keyed reduction, the sweep's Group stage that began it.
  struct Grouping {
    SharedInstance target;
    bool replicated = false;
  };
  IdVector<plan::ReductionId, Grouping> groupings;
  /// Whether the last long sweep over a layout ended at its start. By a hash of the layout.
  std::array<bool, 61> ended_at_start{};

 private:
  IdVector<plan::ReductionId, std::unique_ptr<reductions::WholeReduction>> wholes_;
  IdVector<plan::ReductionId, std::unique_ptr<reductions::KeyedReduction>> keyeds_;
};

}  // namespace tessel::runtime

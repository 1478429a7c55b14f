#include "runtime/effort.h"

#include "base/thresholds.h"
#include "comm/collectives/setup.h"

namespace tessel::runtime {
namespace {

constexpr std::int64_t kStepNs = 100, kTripNs = 300;
constexpr std::int64_t kMostNs = INT64_MAX / 4;  // A sweep that fails at once may be of any size.
constexpr double kPartsOfAPeriod = 8;

double count_indices(const dense::Region& region) {
  double count = 1;
  for (int d = 0; d < region.rank; ++d) count *= double(region.ranges[d].count);
  return count;
}

/// Counting would sort in any updates that wait, and a job that is not saved would not do that.
double count_stored(Worker& worker, Instance& array) {
  if (!array.is_sparse()) return count_indices(array.region);
  return array.sparse->waiting() ? 0 : double(array.sparse->nonzeros(worker.team));
}

double effort_worth_a_save_ns(Worker& worker, const plan::Iteration& step) {
  const auto kEffortForAByteNs = threshold<double>(100, 0);  // Ten times what a slow disk takes.
  double bytes = 0;
  for (const plan::ArrayId id : step.changing) {
    const SharedInstance& array = worker.instances.name(id);
    if (array && !array->is_sparse() && !array->comes_from_outside())
      bytes += count_indices(array->region) * double(array->format.element_bytes);
  }
  return kEffortForAByteNs * bytes / worker.team.tiles();
}

}  // namespace

void add_effort(Worker& worker, const plan::Step& step) {
  const auto& [region, rank, index_ns, arrays] = step.effort.value();
  double visits = region ? count_indices(worker.frame.region(*region, rank)) : 0;
  if (const auto* loop = std::get_if<plan::PrivateLoop>(&step.action))
    visits *= worker.frame.get<bool>(loop->done) ? worker.frame.get<double>(loop->trips) : 0;
  for (const plan::ArrayId id : arrays)
    if (const SharedInstance& array = worker.instances.name(id))
      visits += count_stored(worker, *array);
  const auto step_ns =
      std::int64_t(std::min(double(kMostNs), index_ns * visits / worker.team.tiles()));
  std::int64_t& effort_ns = worker.progress.splits.effort_ns;
  effort_ns = std::min(kMostNs, effort_ns + kStepNs + step_ns);
}

bool split_long_iteration(Worker& worker, const plan::Iteration& step) {
  Progress& progress = worker.progress;
  progress.splits.effort_ns += kTripNs;
  if (double(progress.splits.effort_ns) <=
      1e9 * double(progress.splits.first_period_s) / kPartsOfAPeriod)
    return false;
  if (double(progress.splits.effort_ns) < effort_worth_a_save_ns(worker, step)) return false;
  progress.splits.last = ++progress.iterations;
  ++progress.splits.count;
  progress.splits.effort_ns = progress.interim = 0;
  return true;
}

bool heeds_the_clock(const Progress& progress, const plan::Iteration& step) {
  using enum plan::Iteration::Clock;
  // Nothing replaces the job's start, and a trip that has been split has no way back to lose.
  const std::int64_t start = progress.splits.trip_start;
  return step.clock == always ||
         (step.clock == if_it_costs_no_way_back && (start == 0 || start < progress.iterations));
}

bool may_take_shortcut(const Progress& progress, const plan::Iteration& step) {
  using enum plan::Iteration::Marks;
  return (step.marks == inner_trip || step.marks == other_trip) && progress.iterations > 0 &&
         !progress.is_inside_a_trip();
}

bool may_save_by_the_clock(Worker& worker, const plan::Iteration& step) {
  return !worker.plan.externs.empty() || effort_worth_a_save_ns(worker, step) <=
                                             1e9 * double(worker.progress.splits.first_period_s);
}

bool OverdueWatch::is_save_overdue(Worker& worker) {
  constexpr auto kWait = std::chrono::milliseconds(20);
  constexpr std::int64_t kMostTrips = 256;  // In case they become much longer.
  if (--trips_left_ > 0) return false;

  const auto now = std::chrono::steady_clock::now();
  const auto past = now - std::exchange(last_conference_, now) + std::chrono::nanoseconds(1);
  auto trips = std::clamp<std::int64_t>(trips_ * kWait / past, 1, std::min(2 * trips_, kMostTrips));
  if (worker.team.rank() != 0 || worker.host.is_save_overdue()) trips = 0;
  trips_left_ = collectives::max_of_all(worker.team, trips);
  trips_ = std::max<std::int64_t>(trips_left_, 1);
  return trips_left_ == 0;
}

}  // namespace tessel::runtime

#include "runtime/effort.h"

#include "base/thresholds.h"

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
  const auto kEffortForAByteNs = threshold<double>(100, 0);  // Ten times what a slow disk takes.
  double bytes = 0;
  for (const plan::ArrayId id : step.changing) {
    const SharedInstance& array = worker.instances.name(id);
    if (array && !array->is_sparse() && !array->comes_from_outside())
      bytes += count_indices(array->region) * double(array->format.element_bytes);
  }
  if (double(progress.splits.effort_ns) < kEffortForAByteNs * bytes / worker.team.tiles())
    return false;
  progress.splits.last = ++progress.iterations;
  ++progress.splits.count;
  progress.splits.effort_ns = 0;
  for (const plan::ArrayId id : step.live)
    if (const SharedInstance& array = worker.instances.name(id);
        array && worker.plan.arrays[id].stays_transposed)
      worker.instances.follow_registry(*array);
  return true;
}

}  // namespace tessel::runtime

#include "runtime/worker.h"

#include "base/running_externs.h"
#include "runtime/retained.h"

#include <utility>

namespace tessel::runtime {

bool Progress::pass(plan::Iteration::Marks marks) {
  using enum plan::Iteration::Marks;
  if (marks == outer_trip_start) ++outer_trips_started;
  const bool ends = marks == counted_trip || (marks == outer_trip && outer_trips_started > 0) ||
                    (marks == inner_trip && ++inner_trips == plan::Iteration::kInnerTrips);
  if (!ends) return false;
  ++iterations;
  splits.effort_ns = interim = 0;
  inner_trips = outer_trips_started = 0;
  return true;
}

Worker::Worker(const job::Job& job, transport::Endpoint& endpoint, job::Host& host,
               Retained* retained)
    : job(job),
      host(host),
      plan(plan::decode(job.executable.plan)),
      mode(plan.subnormals),
      team(endpoint, job.tiles),
      retained(retained),
      shared_kernels(retained && retained->kernels ? retained->kernels
                                                   : std::make_shared<LoadedKernels>(job, plan)),
      files(team),
      traps(team, plan),
      threads(job.threads),
      workspaces(job.threads),
      progress(job),
      frame(plan, job.parameters),
      instances(team, plan, frame, traps, host.saves(), progress.iterations),
      inputs(team, job, host),
      written(job, host),
      products(*this) {
  for (std::size_t thread = 0; Workspace & workspace : workspaces)
    workspace.context = {frame.data(),
                         &workspace.trap,
                         kernels.externs(),
                         team.tiles(),
                         RunningExterns::own().running_in(thread++),
                         &workspace.row_room,
                         &workspace.memo};
  if (host.caller()) caller.emplace(*this, *host.caller());
  groupings.items.resize(plan.reductions.size());
  wholes_.items.resize(plan.reductions.size());
  keyeds_.items.resize(plan.reductions.size());
}

bool Worker::note_trap(Workspace& workspace) {
  kernel::Trap& trap = workspace.trap;
  if (trap.check == 0) return false;
  traps.note({.moment = progress.moment, .details = std::exchange(trap, {})});
  return true;
}

reductions::Operation Worker::operation(plan::ReductionId id) const {
  return {&plan.reductions[id], &kernels.reducer(id), &context()};
}

reductions::WholeReduction& Worker::whole(plan::ReductionId id) {
  if (wholes_[id]) return *wholes_[id];
  std::vector<reductions::Operation> parts;
  for (const plan::Strand& strand : plan.reductions[id].strands)
    parts.push_back(operation(strand.part));
  return *(wholes_[id] = std::make_unique<reductions::WholeReduction>(team, operation(id), parts));
}

reductions::KeyedReduction& Worker::keyed(plan::ReductionId id) {
  if (keyeds_[id]) return *keyeds_[id];
  if (const auto at_owners = plan.reductions[id].at_owners)
    return *(keyeds_[id] = std::make_unique<reductions::KeyedReduction>(team, operation(id),
                                                                        operation(*at_owners)));
  const std::vector<plan::Strand>& strands = plan.reductions[id].strands;
  return *(keyeds_[id] = strands.empty()
                             ? std::make_unique<reductions::KeyedReduction>(team, operation(id))
                             : std::make_unique<reductions::KeyedReduction>(
                                   team, operation(strands[0].part), operation(id)));
}

void Worker::forget_reductions() {
  for (auto& whole : wholes_) whole.reset();
  for (auto& keyed : keyeds_) keyed.reset();
  products.forget_all();
  for (const auto& [serial, instance] : instances.all())
    if (instance->is_sparse()) instance->sparse->forget(team);
}

}  // namespace tessel::runtime

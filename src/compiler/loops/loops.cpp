#include "compiler/loops/loops.h"

#include "compiler/ir/walk.h"

namespace tessel::loops {

Pipeline pipeline_for(const ir::Program& program, const ir::Sweep& sweep, const SlotOf& slot_of,
                      Order order) {
  Pipeline pipeline = translate(program, sweep, slot_of);
  auto stage = pipeline.stages.begin();
  for (const std::span<const ir::Task> tasks : stages_of(sweep)) {
    std::vector<Nest>& nests = stage++->nests;
    share_subexpressions(pipeline, nests.front());
    hoist_invariants(program, sweep.region.rank(), pipeline, nests.front());
    const bool has_columns = skew_of(sweep, tasks[0]) == plan::Skew{} && !runs_alone(tasks[0]);
    if (has_columns && order == Order::any) nests = split_loop(program, pipeline, nests.front());
  }
  return pipeline;
}

}  // namespace tessel::loops

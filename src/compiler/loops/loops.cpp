#include "compiler/loops/loops.h"

#include <algorithm>

#include "compiler/ir/walk.h"

namespace tessel::loops {
namespace {

/// Groups that share a table must take whole blocks in turn, or their order would depend on fusion.
bool may_hand_over(const Stage& stage) {
  std::set<ir::ReductionId> takers;
  for (const plan::Action& action : stage.after) {
    if (const auto* accumulate = std::get_if<plan::Accumulate>(&action))
      takers.insert(accumulate->reduction);
    if (const auto* group = std::get_if<plan::Group>(&action);
        group && !takers.insert(group->reduction).second)
      return false;
  }
  return !takers.empty();
}

/// A bit for each. The first dimensions of an ir::Lines may be those of its inner reductions.
unsigned dimensions_visited(const ir::Sweep& sweep) {
  const std::size_t rank = sweep.region.rank();
  const auto* lines = std::get_if<ir::Lines>(&sweep.tasks[0].work);
  return (1U << rank) - (1U << (lines ? rank - lines->kept.size() - lines->reduced.size() : 0));
}

}  // namespace

Pipeline pipeline_for(const ir::Program& program, const ir::Sweep& sweep,
                      const IdVector<ColumnId, Type>& taken) {
  Pipeline pipeline = translate(program, sweep, taken);
  auto stage = pipeline.stages.begin();
  for (const std::span<const ir::Task> tasks : stages_of(sweep)) {
    const bool has_takers = may_hand_over(*stage);
    for (Nest& nest : stage->row_masks) {
      hoist_invariants(program, sweep.region.rank(), pipeline, nest);
      nest.span = tasks[0].span;
    }
    std::vector<Nest>& nests = stage->nests;
    share_subexpressions(pipeline, nests.front());
    straighten(program, pipeline, nests.front());
    // Those two change how many conditions an operation is under. The rest must not.
    const Nest shared = nests.front();
    hoist_invariants(program, sweep.region.rank(), pipeline, nests.front());
    verify_guards(program, shared, nests, "hoisting");
    const bool has_columns = skew_of(sweep, tasks[0]) == plan::Skew{} && !runs_alone(tasks[0]);
    if (has_columns) nests = split_loop(program, sweep.region.rank(), pipeline, nests.front());
    verify_guards(program, shared, nests, "splitting");
    for (Nest& nest : nests) {
      const std::optional<Expr> true_within_limits = narrow_rows(program, sweep.region, nest);
      if (has_columns) fix_short_rows(program, sweep.region, nest);
      // A ghost has no position in the region to be remembered by.
      if (!skew_of(sweep, tasks[0]).on_ghosts)
        remember_rows(program, sweep.region.rank(), dimensions_visited(sweep), pipeline, nest);
      if (!nest.short_row) find_interior(program, sweep.region, nest, true_within_limits);
    }
    for (Nest& nest : nests) nest.span = tasks[0].span;
    nests.back().has_takers = has_takers;
    take_keys_in_loop(program, sweep.region, pipeline, *stage++);
  }
  return pipeline;
}

}  // namespace tessel::loops

#include "compiler/emit/sweeps.h"

#include <algorithm>

#include "compiler/emit/joints.h"
#include "compiler/emit/line_loops.h"
#include "compiler/emit/loop_nest.h"
#include "compiler/emit/search.h"
#include "compiler/emit/support.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"
#include "compiler/loops/feeds.h"
#include "compiler/loops/loops.h"

namespace tessel::emit {
namespace {

void name_fed_operands(const Program& program, const Region& region, std::span<const Task> tasks,
                       const Operands& operands, std::vector<plan::Action>& actions) {
  for (const Task& task : tasks) {
    const auto* feed = std::get_if<Feed>(&task.work);
    if (!feed || !loops::is_fed_in_place(program, region, tasks, *feed)) continue;
    for (plan::Action& action : actions)
      if (auto* planned = std::get_if<plan::Feed>(&action);
          planned && planned->product == feed->product)
        for (const Expr& part : loops::parts_of(*feed))
          planned->operands.push_back(operands.find(part).operand);
  }
}

/// What makes a stage's stores again, without its reductions and feeds. It adds to the `columns`.
std::vector<plan::Action> write_stores(Writer& writer, const Sweep& sweep,
                                       std::span<const Task> tasks, const Operands& operands,
                                       IdVector<plan::ColumnId, Type>& columns) {
  Sweep stores{.region = sweep.region, .skews = sweep.skews};
  std::ranges::copy_if(tasks, std::back_inserter(stores.tasks), target_of);
  const auto is_replayed = [&](const Task& task) {
    return sweep.replayed.contains(array_of(*target_of(task)));
  };
  if (std::ranges::none_of(stores.tasks, is_replayed)) return {};
  const loops::Pipeline pipeline = loops::pipeline_for(writer.program, stores, columns);
  columns = pipeline.columns;
  std::vector<plan::Action> actions = pipeline.stages[0].before;
  for (const loops::Nest& nest : pipeline.stages[0].nests)
    actions.emplace_back(
        plan::Compute{write_loop_nest(writer, sweep.region, operands, pipeline, nest)});
  return actions;
}

void write_stages(Writer& writer, const Sweep& sweep, plan::Sweep& out) {
  loops::Pipeline pipeline = loops::pipeline_for(writer.program, sweep);
  for (loops::Stage& stage : pipeline.stages) loops::clear_results(writer.program, pipeline, stage);
  IdVector<plan::ColumnId, Type> columns = pipeline.columns;
  std::vector<Operands> all_operands;

  auto stage = pipeline.stages.begin();
  for (const std::span<const Task> tasks : stages_of(sweep)) {
    const Operands& operands = all_operands.emplace_back(writer, sweep.region, tasks, out);
    plan::Stage written{skew_of(sweep, tasks.front()), {}, stage->in_lanes};
    if (const auto when = tasks.front().when) written.when = writer.slot(*when);
    const auto add_kernel = [&](const loops::Nest& nest) {
      const auto write = [&] {
        return write_loop_nest(writer, sweep.region, operands, pipeline, nest);
      };
      const plan::KernelId kernel = write();
      written.actions.push_back(plan::Compute{kernel});
      out.can_fail |= can_fail(writer, nest);
      writer.note_loop(nest);
      if (may_search(writer.program, nest)) write_searching_kernels(writer, kernel, out, write);
    };
    std::ranges::for_each(stage->row_masks, add_kernel);
    std::ranges::copy(stage->before, std::back_inserter(written.actions));
    std::ranges::for_each(stage->nests, add_kernel);
    std::ranges::copy(stage++->after, std::back_inserter(written.actions));
    name_fed_operands(writer.program, sweep.region, tasks, operands, written.actions);
    if (const auto* append = std::get_if<Append>(&tasks[0].work)) {
      auto& action = std::get<plan::Append>(written.actions.back());
      if (append->if_few) action.if_few = writer.slot(*append->if_few);
      action.support = support_of(writer, operands, sweep.region.rank(), *append);
    }
    written.stores = write_stores(writer, sweep, tasks, operands, columns);
    out.stages.push_back(std::move(written));
  }
  write_joints(writer, sweep, all_operands, out);
  for (const Type& column : columns) out.columns.add(size_of(column));
  for (const plan::Stage& written : out.stages)
    for (const plan::Action& action : written.actions)
      if (const auto* feed = std::get_if<plan::Feed>(&action); feed && feed->doubt)
        out.columns[*feed->doubt] = 0;  // It has one byte for all positions.
}

}  // namespace

plan::Sweep write_sweep(Writer& writer, const Sweep& sweep) {
  plan::Sweep out{.region = writer.slot(sweep.region.variable),
                  .rank = sweep.region.rank(),
                  .sharing = sweep.sharing,
                  .ordered = sweep.ordered,
                  .replayed = {sweep.replayed.begin(), sweep.replayed.end()},
                  .fleeting = {sweep.fleeting.begin(), sweep.fleeting.end()},
                  .may_be_put_off = sweep.may_be_put_off};
  if (std::holds_alternative<Lines>(sweep.tasks[0].work)) {
    const plan::KernelId first = writer.next_kernel();
    plan::Sweep again = out;
    write_lines(writer, sweep, out);
    if (may_search(writer.program, sweep))
      write_searching_kernels(writer, first, out, [&] { write_lines(writer, sweep, again); });
  } else {
    write_stages(writer, sweep, out);
  }
  describe_search(writer, sweep, out);

  const auto written = std::ranges::find(out.operands, true, &plan::Operand::writes);
  if (written != out.operands.end())
    out.anchor = written->access;
  else if (sweep.anchor)
    out.anchor = access_of(writer, *sweep.anchor, out.rank);
  for (plan::Operand& read : out.operands)
    read.is_snapshot = std::ranges::any_of(out.operands, [&](const auto& other) {
      return other.writes && other.stage == read.stage && other.access.array == read.access.array &&
             other.access != read.access;
    });
  const Effects effects = writer.effects.of(Statement{sweep});
  for (ReductionId id : effects.states.written) out.can_fail |= writer.plan.reductions[id].can_fail;
  if (effects.can_fail) out.listed = listed_in(writer.program, sweep.region);
  return out;
}

}  // namespace tessel::emit

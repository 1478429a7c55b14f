#include "compiler/emit/joints.h"

#include <algorithm>

#include "compiler/emit/loop_nest.h"
#include "compiler/ir/walk.h"
#include "compiler/loops/loops.h"

namespace tessel::emit {
namespace {

/// Whether the stages first <= s < end are as a plan::Joint wants them.
bool can_join(const plan::Sweep& sweep, std::uint32_t first, std::uint32_t end) {
  const auto is_inside = [&](const plan::Operand& operand) {
    return first <= operand.stage && operand.stage < end;
  };
  for (const plan::Operand& written : sweep.operands)
    for (const plan::Operand& other : sweep.operands)
      if (written.writes && is_inside(written) && is_inside(other) &&
          other.access.array == written.access.array &&
          (other.access != written.access || other.before + other.after > 0 ||
           !other.anywhere.empty()))
        return false;
  return std::all_of(&sweep.stages[first], &sweep.stages[end - 1] + 1, [&](const auto& stage) {
    return stage.skew.ahead == sweep.stages[first].skew.ahead && !stage.skew.has_seam() &&
           stage.actions.size() == 1 && std::holds_alternative<plan::Compute>(stage.actions[0]);
  });
}

/// The tasks as one stage that runs on every trip.
Sweep joined(const Sweep& sweep, std::span<const std::span<const Task>> stages) {
  // Its rows are not those of the blocks, so it is given a skew that rules columns out.
  Sweep one{.region = sweep.region, .skews = {{.on_ghosts = true}}};
  for (const std::span<const Task> tasks : stages)
    std::ranges::copy(tasks, std::back_inserter(one.tasks));
  for (Task& task : one.tasks) {
    task.stage = 0;
    task.when.reset();
  }
  return one;
}

/// The nest numbers its lanes from 0, and the sweep's earlier stages have so many.
void skip_lanes(loops::Code& code, std::uint32_t count) {
  for (loops::Instruction& instruction : code)
    if (auto* accumulate = std::get_if<loops::Accumulate>(&instruction.work))
      accumulate->lanes += count;
}

}  // namespace

void write_joints(Writer& writer, const Sweep& sweep, std::span<const Operands> operands,
                  plan::Sweep& out) {
  const std::vector<std::span<const Task>> stages = stages_of(sweep);
  for (std::uint32_t first = 0, end = 1; end < stages.size(); first = end++) {
    while (end < stages.size() && can_join(out, first, end + 1)) ++end;
    const std::uint32_t count = end - first;
    if (count < 2) continue;
    const Sweep one = joined(sweep, std::span(stages).subspan(first, count));
    if (writer.effects.of(Statement{one}).needs_guard()) continue;
    loops::Pipeline pipeline = loops::pipeline_for(writer.program, one);
    loops::Nest& nest = pipeline.stages[0].nests[0];
    for (const plan::Stage& earlier : std::span(out.stages).first(first)) {
      skip_lanes(nest.per_index, earlier.in_lanes.size());
      if (nest.interior) skip_lanes(nest.interior->per_index, earlier.in_lanes.size());
    }
    const Operands of_all(operands.subspan(first, count));
    out.stages[first].joint = {count,
                               write_loop_nest(writer, sweep.region, of_all, pipeline, nest)};
  }
}

}  // namespace tessel::emit

#include "compiler/emit/search.h"

#include <algorithm>

#include "base/errors.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/large_tables.h"
#include "compiler/ir/walk.h"

namespace tessel::emit {
namespace {

/// As plan::Search::Table::look_ups.
std::int64_t count_look_ups(std::span<const Task> tasks, ArrayId array) {
  const auto is_its_table = [&](const Expr& expr) {
    return expr.op == Op::element && is_table(expr) && array_of(expr) == array;
  };
  std::int64_t uses = 0, look_ups = 0;
  for (const Task& task : tasks)
    for (const Expr* value : values_of(task))
      walk(*value, [&](const Expr& part) {
        uses += is_its_table(part) ? 1 : 0;
        look_ups += is_look_up(part) && is_its_table(part.operands[0]) ? 1 : 0;
      });
  return uses == look_ups ? look_ups : 0;
}

/// Those whose steps its kernels take.
std::vector<ReductionId> reductions_in_kernels(const plan::Sweep& sweep) {
  std::vector<ReductionId> all;
  for (const plan::Stage& stage : sweep.stages) {
    all.insert(all.end(), stage.in_lanes.begin(), stage.in_lanes.end());
    for (const plan::Action& action : stage.actions)
      if (const auto* lines = std::get_if<plan::Lines>(&action)) all.push_back(lines->reduction);
  }
  return all;
}

}  // namespace

bool may_search(const Program& program, const loops::Nest& nest) {
  bool found = false;
  for_each_instruction(nest, [&](const loops::Instruction& instruction) {
    const auto* load = instruction.as<loops::Load>();
    found |= load != nullptr && may_be_searched(program, load->element);
  });
  return found;
}

bool may_search(const Program& program, const Sweep& sweep) {
  return std::ranges::any_of(sweep.tasks, [&](const Task& task) {
    return std::ranges::any_of(elements_read(task),
                               [&](const Expr* read) { return may_be_searched(program, *read); });
  });
}

void write_searching_kernels(Writer& writer, plan::KernelId first, plan::Sweep& out,
                             const std::function<void()>& write) {
  const std::uint32_t count = writer.next_kernel().value - first.value;
  writer.is_searching = true;
  write();
  writer.is_searching = false;
  TESSEL_CHECK(writer.next_kernel().value == first.value + 2 * count,
               "a kernel lacks its searching form");
  plan::Search& search = out.search ? *out.search : out.search.emplace();
  for (std::uint32_t id = first.value; id < first.value + count; ++id)
    search.kernels.emplace(id, id + count);
}

void describe_search(Writer& writer, const Sweep& sweep, plan::Sweep& out) {
  if (!out.search) return;
  plan::Search& search = *out.search;
  std::uint32_t stage = 0;
  for (const std::span<const Task> tasks : stages_of(sweep)) {
    for (std::uint32_t i = 0; i < out.operands.size(); ++i)
      if (const plan::Operand& table = out.operands[i];
          table.stage == stage && !table.anywhere.empty() && !table.packed &&
          table.picked_by.empty() && !is_small_table(writer.program, table.access.array))
        search.tables.push_back({i, count_look_ups(tasks, table.access.array)});
    if (std::ranges::any_of(tasks, [](const Task& task) { return target_of(task) && task.mask; }))
      search.masked_stages.push_back(stage);
    ++stage;
  }
  for (const ReductionId id : reductions_in_kernels(out))
    search.has_harmful_steps |=
        writer.effects.of(writer.program.reductions[id].declaration).may_do_harm();
}

}  // namespace tessel::emit

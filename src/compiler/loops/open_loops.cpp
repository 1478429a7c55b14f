// A call of a function with an open loop gets a nest of its own, where several run side by side.
#include <algorithm>
#include <ranges>
#include <set>

#include "compiler/ir/expressions.h"
#include "compiler/ir/open_loops.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

/// The innermost such call that is sure to be evaluated.
Expr* find_call(const ir::Program& program, Expr& expr) {
  for (Expr& operand : ir::sure_operands(expr))
    if (Expr* found = find_call(program, operand)) return found;
  return ir::can_loop_in_lanes(program, expr) ? &expr : nullptr;
}

/// Those of the instructions that the last one needs, unless one of them must wait for a store.
std::optional<Code> needed_by_last(const Pipeline& pipeline, const Code& code) {
  Code needed;
  std::set<std::uint32_t> wanted;
  std::set<std::uint32_t> loaded;
  for (const Instruction& instruction : code | std::views::reverse) {
    if (const auto* store = instruction.as<Store>(); store && loaded.contains(store->element.id))
      return std::nullopt;
    if (!needed.empty() && !(instruction.result && wanted.contains(instruction.result->id)))
      continue;
    if (instruction.mask) return std::nullopt;
    if (const auto* load = instruction.as<Load>()) loaded.insert(load->element.id);
    for (const Expr* value : values_of(instruction))
      ir::walk(*value, [&](const Expr& part) {
        if (pipeline.is_local(part)) wanted.insert(part.id);
      });
    needed.insert(needed.begin(), instruction);
  }
  return needed;
}

}  // namespace

std::vector<Nest> take_out_open_loops(const ir::Program& program, Pipeline& pipeline, Nest& nest) {
  std::vector<Nest> ahead;
  Code& code = nest.per_index;
  for (std::size_t i = 0; i < code.size(); ++i) {
    Instruction rest = code[i];
    auto* let = std::get_if<Let>(&rest.work);
    Expr* call = let && !rest.mask ? find_call(program, let->value) : nullptr;
    if (!call) continue;
    // The operands stay behind too, for the sake of their checks.
    Code added;
    for (Expr& operand : call->operands) {
      const Expr local = pipeline.new_local(operand.type);
      added.push_back({Let{std::exchange(operand, local)}, local});
    }
    const ColumnId column(pipeline.columns.size());
    Code own(code.begin(), code.begin() + i);
    own.insert(own.end(), added.begin(), added.end());
    own.push_back({CallInLanes{column, *call}});
    const std::optional<Code> needed = needed_by_last(pipeline, own);
    if (!needed) continue;
    ahead.push_back({nest.per_call, nest.per_row, *needed});
    pipeline.columns.add(call->type);
    *call = pipeline.new_local(call->type);
    added.push_back({ReadColumn{column}, *call});
    code[i] = rest;
    code.insert(code.begin() + i, added.begin(), added.end());
  }
  return ahead;
}

}  // namespace tessel::loops

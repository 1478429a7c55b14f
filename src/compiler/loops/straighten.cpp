// Puts straight code in the place of instructions that have knots. Then only a store or a
// reduction's step is left under their mask.
#include <algorithm>

#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"
#include "compiler/loops/straight_code.h"

namespace tessel::loops {
namespace {

/// Instructions with one mask share their locals, so all of them leave it, or none.
std::optional<Code> straightened(const ir::Program& program, Pipeline& pipeline,
                                 std::span<const Instruction> group) {
  StraightCode straight(program, pipeline.next_local);
  const std::optional<Expr>& mask = group[0].mask;
  Code code;
  for (Instruction instruction : group) {
    for (Expr* value : values_of(instruction)) {
      const auto result = straight.add(*value, mask.value_or(ir::boolean(true)));
      if (!result || (mask && !ir::is_small(value->type))) return std::nullopt;
      *value = *result;
    }
    if (mask) instruction.idle_unless = mask;
    for (const auto& [local, value] : straight.take_definitions())
      code.push_back({Let{value}, local, std::nullopt, instruction.idle_unless});
    if (instruction.as<Let>()) instruction.mask.reset();
    code.push_back(std::move(instruction));
  }
  return code;
}

}  // namespace

void straighten(const ir::Program& program, Pipeline& pipeline, Nest& nest) {
  Knots knots(program);
  const auto has_knot = [&](const Instruction& instruction) {
    return std::ranges::any_of(values_of(instruction), [&](const Expr* value) {
      return knots.are_in(*value, instruction.mask.has_value());
    });
  };
  const Code code = std::exchange(nest.per_index, {});
  for (auto first = code.begin(); first != code.end();) {
    const auto end = std::find_if_not(first + 1, code.end(), [&](const Instruction& next) {
      return first->mask && next.mask && ir::same(*first->mask, *next.mask);
    });
    const std::span group(std::exchange(first, end), end);
    const auto straight = std::ranges::any_of(group, has_knot)
                              ? straightened(program, pipeline, group)
                              : std::nullopt;
    std::ranges::copy(straight ? std::span(*straight) : group, std::back_inserter(nest.per_index));
  }
}

}  // namespace tessel::loops

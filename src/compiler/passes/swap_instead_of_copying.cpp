// Replaces a sweep that only copies a dying array by a Swap.
#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/liveness.h"
#include "compiler/ir/walk.h"
#include "compiler/passes/passes.h"

namespace tessel::passes {

using namespace ir;

void swap_instead_of_copying(Program& program) {
  const Liveness liveness(program);
  for_each_block(program, [&](Block& block) {
    for (Statement& statement : block) {
      const auto* sweep = statement.as<Sweep>();
      const auto target =
          sweep ? overwritten_by(program, sweep->tasks[0], sweep->region) : std::nullopt;
      if (!target) continue;
      const Expr& value = std::get<Store>(sweep->tasks[0].work).value;
      if (value.op != Op::element || !is_aligned(program, value, sweep->region)) continue;
      const ArrayId source = array_of(value);
      if (source != *target && program.arrays[source].is_swappable() &&
          program.arrays[*target].is_swappable() && !liveness.after(statement).contains(source))
        statement.node = Swap{*target, source};
    }
  });
}

}  // namespace tessel::passes

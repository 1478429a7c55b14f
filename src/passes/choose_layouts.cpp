#include <algorithm>

#include "ir/affine.h"
#include "ir/expressions.h"
#include "ir/traverse.h"
#include "passes/passes.h"

namespace tessel::passes {

using namespace ir;

void choose_layouts(Program& program) {
  std::vector<Axes> keyed, shifted;
  auto axes_of = [&](ArrayId array) { return program.arrays[array].region.axes; };
  for_each_statement(program, [&](const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    if (!sweep) return;
    const int rank = sweep->region.rank();
    for (const Task& task : sweep->tasks) {
      const auto* group = std::get_if<Group>(&task.work);
      if (group && std::holds_alternative<Expr>(group->key))
        keyed.push_back(axes_of(program.reductions[group->reduction].target));
      for (const Expr* read : elements_read(task))
        if (const auto shift = shift_of(program, *read, rank);
            shift && std::ranges::count(*shift, 0) < rank)
          shifted.push_back(axes_of(array_of(*read)));
    }
  });
  for (Array& array : program.arrays)
    array.info.prefers_order = std::ranges::count(keyed, array.region.axes) > 0 &&
                               std::ranges::count(shifted, array.region.axes) == 0;
}

}  // namespace tessel::passes

#include "compiler/ir/large_tables.h"

#include "compiler/ir/expressions.h"
#include "compiler/plan/sparseness.h"

namespace tessel::ir {

bool is_look_up(const Expr& expr) {
  return expr.builtin == Builtin::look_up || expr.builtin == Builtin::look_up_or ||
         expr.builtin == Builtin::look_up_at_float;
}

bool is_small_table(const Program& program, ArrayId array) {
  double size = 1;
  for (const Axis axis : program.arrays[array].region.axes)
    size *= double(program.known_count(axis).value_or(INT32_MAX));
  return size <= double(plan::small_table());
}

bool may_be_searched(const Program& program, const Expr& element) {
  return is_table(element) && std::ranges::count(extents_of(element), TableExtent::whole) > 0 &&
         !is_small_table(program, array_of(element));
}

}  // namespace tessel::ir

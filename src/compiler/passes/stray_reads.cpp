#include "compiler/passes/stray_reads.h"

#include <span>

#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::passes {

using namespace ir;

namespace {

const Expr* read_outside_branches(const Expr& expr, ArrayId array) {
  if (expr.op == Op::element) return array_of(expr) == array ? &expr : nullptr;
  for (const Expr& operand :
       std::span(expr.operands).first(is_lazy(expr) ? 1 : expr.operands.size()))
    if (const Expr* read = read_outside_branches(operand, array)) return read;
  return nullptr;
}

}  // namespace

std::optional<Expr> sure_read(const Task& task, ArrayId array) {
  for (const Expr* value : task.mask ? std::vector{&*task.mask} : values_of(task))
    if (const Expr* read = read_outside_branches(*value, array)) return *read;
  return std::nullopt;
}

Block fail_if_outside(Program& program, Procedure& procedure, const Region& region,
                      const Expr& read) {
  Expr inside = boolean(true);
  Expr has_indices = boolean(true);
  for (int d = 0; d < region.rank(); ++d) {
    const Expr range = axis(program, region, d);
    const Expr last = add(builtin("range_count", Type::integer(), {range}), integer(-1));
    has_indices = both(has_indices, negation(equal(last, integer(-1))));
    for (const Expr& position : {integer(0), last}) {
      const Expr index = builtin("range_index", Type::integer(), {range, position});
      const Expr whole = axis(program, program.arrays[array_of(read)].region, d);
      inside = both(inside, builtin("range_contains", Type::boolean(), {whole, index}));
    }
  }
  inside = select(has_indices, inside, boolean(true));
  const VariableId is_inside =
      procedure.variables.emplace_back(program.source.variables.add({"", Type::boolean()}));
  const Sweep stray{region, read, false, {}, {{Store{read, read}, std::nullopt, read.span}}};
  const Block fail{{Declare{array_of(read)}, read.span}, {stray, read.span}};
  return {{Scalar{{tree::Assign{variable(program, is_inside), inside}, read.span}}, read.span},
          {If{is_inside, {}, fail, If::Asks::if_inside}, read.span}};
}

}  // namespace tessel::passes

#include "compiler/lower/legs.h"

#include "compiler/ir/effects.h"

namespace tessel::lower {
namespace {

using Rows = PrivateLoop::Rows;

bool breaks(const tree::Block& body) {
  return std::ranges::any_of(body, [](const tree::Stmt& stmt) {
    const auto* branch = std::get_if<tree::If>(&stmt.node);
    return std::holds_alternative<tree::Break>(stmt.node) ||
           (branch && (breaks(branch->then) || breaks(branch->otherwise)));
  });
}

bool can_be_cut(Builder& builder, const tree::Stmt& stmt) {
  const auto& loop = std::get<tree::Loop>(stmt.node);
  if (!loop.counter || loop.condition || breaks(loop.body)) return false;
  Axes axes;
  builder.collect([&] { axes = builder.region(loop.counter->range).axes; });
  return axes[0].unit_stride;
}

std::optional<Rows::Dimension> as_walked(const Program& program, const tree::Block& code,
                                         const Rows& rows, int a) {
  Rows::Dimension dimension{.bounds = rows.dimensions[a].bounds, .is_walked = true};
  for (const tree::Stmt& stmt : code) {
    const Expr counter = variable(program, std::get<tree::Loop>(stmt.node).counter->variable);
    for (const auto& [element, writes] : accesses_of(program, {stmt})) {
      if (array_of(element) != rows.array) continue;
      const auto shift = distance_between(element.operands[a], counter);
      if (!shift || (writes && shift != 0)) return std::nullopt;
      dimension.least_shift = std::min(dimension.least_shift, *shift);
      dimension.most_shift = std::max(dimension.most_shift, *shift);
    }
  }
  const auto border = constant_of(program.arrays[rows.array].border);
  const bool comes_from_afar = border == int(Border::wrap) || border == int(Border::reflect);
  if (comes_from_afar && (!rows.writes || dimension.least_shift != dimension.most_shift))
    return std::nullopt;
  return dimension;
}

}  // namespace

void find_legs(Builder& builder, PrivateLoop& loop, tree::Block& code) {
  // Tiles that run side by side could not tell whose error came first.
  if (loop.diverges || (!loop.is_serial() && EffectAnalysis(builder.program).of(code).can_fail))
    return;
  for (const tree::Stmt& stmt : code)
    if (!can_be_cut(builder, stmt)) return;
  std::vector<Rows> operands = loop.operands;
  for (Rows& rows : operands) {
    for (int a = 0; a < std::ssize(rows.dimensions); ++a)
      if (auto walked = as_walked(builder.program, code, rows, a)) rows.dimensions[a] = *walked;
    if (rows.writes && std::ranges::count_if(rows.dimensions, &Rows::Dimension::is_walked) != 1)
      return;
  }
  loop.operands = std::move(operands);
  for (tree::Stmt& stmt : code) {
    tree::Loop::Counter& counter = *std::get<tree::Loop>(stmt.node).counter;
    const auto changeable = [&](Builtin bound) {
      const VariableId id = builder.new_local("", Type::integer());
      builder.declare(id, integer(0), false);
      builder.assign(id, builtin(bound, Type::integer(), {counter.range}));
      return id;
    };
    const VariableId first = changeable(Builtin::range_first), end = changeable(Builtin::range_end);
    loop.legs.push_back({first, end, counter.downward});
    counter.range = apply(Op::range, Type::region(1), {builder.read(first), builder.read(end)});
  }
}

}  // namespace tessel::lower

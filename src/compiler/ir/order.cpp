#include "compiler/ir/order.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/errors.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {
namespace {

Order placement_of(const Program& program, const Sweep& sweep) {
  Order order{.region = sweep.region.axes, .sharing = sweep.sharing, .ordered = sweep.ordered};
  if (!sweep.anchor) return order;
  order.anchor = program.arrays[array_of(*sweep.anchor)].region.axes;
  for (const Affine& subscript : subscripts_of(program, *sweep.anchor, sweep.region.rank()))
    order.followed.push_back(subscript.dimensions());
  return order;
}

}  // namespace

Orders orders_of(const Program& program) {
  Orders orders;
  for_each_statement(program, [&](const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    if (!sweep) return;
    const auto note = [&](ReductionId id, const Lines* lines = nullptr) {
      Order order = placement_of(program, *sweep);
      order.steps = program.reductions[id].declaration;
      order.lanes = program.reductions[id].lanes;
      if (lines) std::tie(order.kept, order.reduced) = std::tie(lines->kept, lines->reduced);
      orders[id].insert(std::move(order));
    };
    for (const Task& task : sweep->tasks) {
      if (const auto* fold = std::get_if<Fold>(&task.work)) note(fold->reduction);
      if (const auto* group = std::get_if<Group>(&task.work)) note(group->reduction);
      if (const auto* lines = std::get_if<Lines>(&task.work)) note(lines->reduction, lines);
    }
  });
  return orders;
}

void verify_orders(const Orders& before, const Program& program, std::string_view after_pass) {
  for (const auto& [id, orders] : orders_of(program)) {
    const auto old = before.find(id);
    TESSEL_CHECK(old == before.end() || std::ranges::includes(old->second, orders),
                 fmt::format("after {}, the reduction at line {} has another order", after_pass,
                             line_of(program.source.sources, program.reductions[id].span)));
  }
}

}  // namespace tessel::ir

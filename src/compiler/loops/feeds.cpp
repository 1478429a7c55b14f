#include "compiler/loops/feeds.h"

#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::loops {

using namespace ir;

std::vector<Expr> parts_of(const Feed& feed) {
  const bool is_pair =
      feed.value.op == Op::make_small && feed.value.type == Type::small(Type::real(), 2);
  return is_pair ? feed.value.operands : std::vector{feed.value};
}

bool is_fed_in_place(const Program& program, const Region& region, std::span<const Task> stage,
                     const Feed& feed) {
  const auto lies_in_array = [&](const Expr& part) {
    if (part.op != Op::element || is_table(part) || program.arrays[array_of(part)].product ||
        !is_aligned(program, part, region))
      return false;
    bool has_fed = false;
    return std::ranges::none_of(stage, [&](const Task& task) {
      has_fed |= std::get_if<Feed>(&task.work) == &feed;
      const auto* store = std::get_if<Store>(&task.work);
      return store && store->target.id == part.id && (has_fed || !store->kept);
    });
  };
  return std::ranges::all_of(region.axes, &Axis::unit_stride) &&
         std::ranges::all_of(parts_of(feed), lies_in_array);
}

std::optional<ArrayId> weights_of(const Program& program, ProductId id) {
  const Product& product = program.products[id];
  const Type real = Type::real();
  if (product.info.factors != 2 || product.info.lanes != 1 ||
      program.source.variables[product.entry].type != real ||
      program.source.variables[product.element].type != Type::tuple({real, real}))
    return std::nullopt;
  // Lowering lists the factors in the order in which they are multiplied.
  std::vector<std::optional<ArrayId>> found;
  for_each_statement(program, [&](const Statement& statement) {
    const auto* sweep = statement.as<Sweep>();
    for (const Task& task : sweep ? std::span(sweep->tasks) : std::span<const Task>()) {
      const auto* feed = std::get_if<Feed>(&task.work);
      if (!feed || feed->product != id) continue;
      std::optional<ArrayId>& weights = found.emplace_back();
      if (feed->value.op != Op::make_tuple) continue;
      const Expr& first = feed->value.operands[0];
      const auto stores_first = [&](const Task& other) {
        return target_of(other) && target_of(other)->id == first.id;
      };
      if (first.op == Op::element && !is_table(first) && !program.arrays[array_of(first)].product &&
          is_aligned(program, first, sweep->region) &&
          std::ranges::none_of(sweep->tasks, stores_first))
        weights = array_of(first);
    }
  });
  return found.size() == 1 ? found[0] : std::nullopt;
}

}  // namespace tessel::loops

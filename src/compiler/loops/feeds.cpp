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

}  // namespace tessel::loops

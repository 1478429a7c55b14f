#include "compiler/lower/loop_order.h"

#include <numeric>

#include "compiler/ir/affine.h"

namespace tessel::lower {
namespace {

/// How many of the elements jump through memory from one value of the index to the next.
int count_strided(const std::vector<Expr>& values, VariableId index) {
  int count = 0;
  for (const Expr& value : values)
    walk(value, [&](const Expr& part) {
      count += part.op == Op::element && std::any_of(part.operands.begin(), part.operands.end() - 1,
                                                     [&](const Expr& subscript) {
                                                       return uses(subscript, {&index, 1});
                                                     });
    });
  return count;
}

enum class Bound { none, sliding, ragged };

/// Whether some part of a conjunction has the index alone on that side of `<` or `<=`, and on the
/// other a bound that follows the `kept` indices: step for step, or otherwise.
Bound bound_in(const Expr& mask, VariableId index, int side, std::span<const VariableId> kept) {
  const auto& sides = mask.operands;
  if (mask.op == Op::logical_and)
    return std::max(bound_in(sides[0], index, side, kept), bound_in(sides[1], index, side, kept));
  if ((mask.op != Op::less && mask.op != Op::less_equal) || !is_variable(sides[side], index) ||
      uses(sides[1 - side], {&index, 1}) || !uses(sides[1 - side], kept))
    return Bound::none;
  const auto bound = affine_in(sides[1 - side], kept);
  const auto is_step = [](const Term& factor) { return factor.is(1) || factor.is(-1); };
  return bound && std::ranges::any_of(bound->factors, is_step) ? Bound::sliding : Bound::ragged;
}

}  // namespace

void put_segments_innermost(std::vector<int>& order, const Expr& mask,
                            const std::vector<Expr>& values, const std::vector<VariableId>& indices,
                            const std::vector<bool>& is_short, int kept) {
  const auto results = std::span(indices).first(kept);
  const int innermost = order.back();
  for (int d = std::ssize(indices) - 1; d >= kept; --d) {
    const auto [weaker, stronger] = std::minmax(
        {bound_in(mask, indices[d], 0, results), bound_in(mask, indices[d], 1, results)});
    if (weaker == Bound::none || stronger != Bound::ragged) continue;
    const auto is_crossed = [&](const Expr& part) {
      return part.op == Op::element && uses(part.operands.back(), {&indices[innermost], 1}) &&
             count_strided({part}, indices[d]) > 0;
    };
    if (is_short[innermost] || std::ranges::none_of(values, [&](const Expr& value) {
          return contains(value, is_crossed);
        }))
      std::ranges::stable_partition(order, [&](int other) { return other != d; });
    return;
  }
}

std::optional<std::vector<int>> dimensions_followed(const Expr& element,
                                                    const std::vector<VariableId>& indices) {
  std::vector<int> followed;
  for (const Expr& subscript : element.operands) {
    const auto affine = affine_in(subscript, indices);
    if (!affine || affine->dimensions().size() > 1) return std::nullopt;
    const int d = affine->dimensions().empty() ? -1 : affine->dimensions()[0];
    // Tiles would meet a falling subscript's indices out of order.
    if (d >= 0 && (affine->factors[d].rest || affine->factors[d].constant < 0)) return std::nullopt;
    followed.push_back(d);
  }
  for (std::size_t d = 0; d < indices.size(); ++d)
    if (std::ranges::count(followed, d) > 1) return std::nullopt;
  return followed;
}

const Expr* find_anchor(const std::vector<Expr>& values, const std::vector<VariableId>& indices,
                        std::size_t fewest) {
  const Expr* found = nullptr;
  for (const Expr& value : values)
    walk(value, [&](const Expr& part) {
      const auto followed =
          part.op == Op::element ? dimensions_followed(part, indices) : std::nullopt;
      const std::size_t count = followed ? followed->size() - std::ranges::count(*followed, -1) : 0;
      if (count < fewest) return;
      found = &part;
      fewest = count + 1;
    });
  return found;
}

std::vector<int> order_in_memory(const std::vector<Expr>& values,
                                 const std::vector<VariableId>& indices,
                                 const std::vector<bool>& is_short, int kept) {
  std::vector<int> order(indices.size());
  if (const Expr* anchor = find_anchor(values, indices, indices.size())) {
    order = *dimensions_followed(*anchor, indices);
    std::erase(order, -1);
    return order;
  }
  std::iota(order.begin(), order.end(), 0);
  const auto innermost = std::ranges::min_element(order, {}, [&](int d) {
    return std::tuple(count_strided(values, indices[d]), is_short[d], d >= kept, -d);
  });
  std::rotate(innermost, innermost + 1, order.end());
  return order;
}

void transpose_strided_operands(Builder& builder, const Space& space, std::vector<Expr>& values) {
  std::vector<std::pair<Expr, Expr>> copies;
  const auto transpose = [&](Expr& part) {
    if (part.op != Op::element || is_table(part) ||
        count_strided({part}, space.indices.back()) == 0)
      return;
    for (std::size_t d = 0; d < part.operands.size(); ++d)
      if (!builder.runs_over_axis(space, part, d)) return;
    auto copy =
        std::ranges::find_if(copies, [&](const auto& known) { return same(known.first, part); });
    if (copy == copies.end()) {
      Space own;
      std::vector<std::pair<Region, int>> dimensions;
      for (int d = 0; d < space.region.rank(); ++d) {
        if (!uses(part, {&space.indices[d], 1})) continue;
        own.indices.push_back(space.indices[d]);
        dimensions.emplace_back(space.region, d);
      }
      own.region = builder.product(dimensions);
      copy = copies.emplace(
          copy, part, builder.at_index(builder.materialise("a transposed copy", own, part), own));
    }
    part = copy->second;
  };
  for (Expr& value : values) rewrite(value, transpose);
}

}  // namespace tessel::lower

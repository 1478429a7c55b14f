// Reads at subscripts that are computed, such as  table[material]  or  trace[s, int(time)].
//
// If a tile can afford to hold all that it might read, it indexes that directly, at about a tenth
// of the cost of a gather. That is known only from the sizes, so the program has both.

#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

/// For each subscript, the sweep's dimension whose index it is, or -1 if it may be anything.
std::vector<int> dimensions_followed(const Expr& element, const Space& space) {
  std::vector<int> followed;
  for (const Expr& subscript : element.operands) {
    const int d = std::ranges::find_if(space.indices,
                                       [&](VariableId id) { return is_variable(subscript, id); }) -
                  space.indices.begin();
    followed.push_back(d < std::ssize(space.indices) && !std::ranges::count(followed, d) ? d : -1);
  }
  return followed;
}

Expr of_range(const char* name, const Expr& range) {
  return builtin(name, Type::integer(), {range});
}

/// A bit for each dimension that `is_wanted`.
Expr bits(int rank, const std::function<bool(int)>& is_wanted) {
  std::int64_t all = 0;
  for (int d = 0; d < rank; ++d) all |= std::int64_t(is_wanted(d)) << d;
  return integer(all);
}

Expr looked_up(Builder& builder, const Expr& element, const Site& site,
               const std::vector<int>& followed) {
  const Array source = builder.program.arrays[array_of(element)];
  const std::vector<Expr> folded = fold_into(builder, source, element.operands);
  Expr table = element;
  std::vector<Expr> operands(1);
  for (int d = 0; d < source.region.rank(); ++d) {
    const Expr range = axis(builder.program, source.region, d);
    const bool is_inside =
        followed[d] >= 0 && site.space.region.axes[followed[d]] == source.region.axes[d];
    const Expr index =
        is_inside ? integer(0) : checked_index(range, folded[d], quoted(source.info), element.span);
    table.name += followed[d] < 0 ? kAnywhere : '-';
    if (followed[d] < 0) table.operands[d] = of_range("range_first", range);
    operands.push_back(followed[d] < 0
                           ? apply(Op::subtract, Type::integer(), {index, table.operands[d]})
                           : after(index, integer(0)));
  }
  normalise_subscripts(builder, table, site);
  operands[0] = table;
  const Expr inside = builtin("look_up", element.type, operands);
  if (constant_of(has_border(source, Border::constant)) == 0) return inside;
  return unless_on_border(builder, element, inside, builder.read(source.border_value));
}

void gather_into(Builder& builder, ArrayId values, const Expr& element, const Site& site) {
  const Array source = builder.program.arrays[array_of(element)];
  const Expr position =
      checked_position(builder, source.region, fold_into(builder, source, element.operands),
                       quoted(source.info), element.span);
  const ArrayId positions = builder.materialise(
      "the subscripts of " + source.info.name, site.space,
      select(site.guard, unless_on_border(builder, element, position, integer(-1)), integer(-1)));
  builder.emit(Gather{array_of(element), positions, values});
  const Expr missing =
      apply(Op::less, Type::boolean(), {builder.at_index(positions, site.space), integer(0)});
  const Expr on_border = both(has_border(source, Border::constant), missing);
  if (constant_of(on_border) == 0) return;
  builder.emit_sweep(
      site.space,
      {Store{builder.at_index(values, site.space), builder.read(source.border_value)}, on_border});
}

}  // namespace

Expr lower_gather(Builder& builder, const Expr& element, const Site& site) {
  const Array source = builder.program.arrays[array_of(element)];
  const ArrayId values = builder.temporary("the values gathered from " + source.info.name,
                                           element.type, site.space.region);
  const Expr result = builder.at_index(values, site.space);
  const auto gather = [&] { gather_into(builder, values, element, site); };
  const std::vector<int> followed = dimensions_followed(element, site.space);
  if (!std::ranges::all_of(source.region.axes, &Axis::unit_stride) ||
      !std::ranges::all_of(site.space.region.axes, &Axis::unit_stride)) {
    gather();
    return result;
  }

  const Expr fits = builtin(
      "can_look_up", Type::boolean(),
      {builtin("tile_count", Type::integer(), {}), builder.read(site.space.region.variable),
       bits(site.space.region.rank(), [&](int d) { return std::ranges::count(followed, d); }),
       builder.read(source.region.variable),
       bits(source.region.rank(), [&](int d) { return followed[d] < 0; })});
  const auto look_up = [&] {
    const Expr value = looked_up(builder, element, site, followed);
    builder.emit_sweep(site.space, {Store{result, select(site.guard, value, zero(element.type))}});
  };
  builder.emit(If{builder.hold(fits), builder.collect(look_up), builder.collect(gather),
                  If::Asks::if_table_fits});
  return result;
}

}  // namespace tessel::lower

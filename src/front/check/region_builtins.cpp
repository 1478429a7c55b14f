// The built-in functions that measure, make and reshape regions and arrays.
#include "front/check/arrays.h"
#include "front/check/builtins.h"
#include "front/check/conversions.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/field_indices.h"
#include "front/check/groups.h"
#include "front/check/names.h"
#include "front/check/regions.h"
#include "front/check/texts.h"

namespace tessel::check {
namespace {

/// Wherever these functions take a region, an array stands for its own.
Region region_from(Context& context, Entity entity, Span span) {
  entity = one_region(context, std::move(entity), span);
  const ArrayView* array = std::get_if<ArrayView>(&entity);
  Region region = array ? region_of(context, *array) : as_region(context, std::move(entity), span);
  spend(context, 8 * node_count(box_of(region, span)) * region.rank(), span);
  return region;
}

Region region_argument(const BuiltinCall& call, std::size_t i) {
  return region_from(call.context, check_entity(call.context, call.arguments[i]),
                     call.arguments[i].span);
}

Expr box_argument(const BuiltinCall& call, std::size_t i) { return region_argument(call, i).box; }

Entity region_of_array(const BuiltinCall& call) {
  const Syntax& array = call.arguments[0];
  const Entity whole = check_entity(call.context, array);
  Entity field = one_region(call.context, whole, array.span);
  if (std::holds_alternative<Group>(whole) && std::holds_alternative<Region>(field)) return field;
  return region_of(call.context, as_array(call.context, field, array.span));
}

/// The dimension that the second argument names.
int chosen_dimension(const BuiltinCall& call, const Region& region) {
  const Expr& box = region.box;
  const auto dimension = integer_literal(check_integer(call.context, call.arguments[1]));
  if (!dimension || *dimension < 0 || *dimension >= rank_of(box))
    throw Mistake("out-of-range", call.arguments[1].span,
                  "the dimension must be written as a number from 0 to {}", rank_of(box) - 1);
  take_only_dimension(call.context, call.arguments[0], region.name(*dimension));
  return *dimension;
}

Expr chosen_axis(const BuiltinCall& call, const Region& region) {
  return axis(region.box, chosen_dimension(call, region));
}

Entity one_axis(const BuiltinCall& call) {
  const Region region = region_argument(call, 0);
  const int dimension = chosen_dimension(call, region);
  return Region::whole(axis(region.box, dimension), {region.name(dimension)});
}

Expr measure(Builtin function, const Expr& range) {
  return builtin(function, Type::integer(), {range});
}

/// Of one dimension, or a tuple for all.
BuiltinRule measuring(Builtin function) {
  return {1, 2, [=](const BuiltinCall& call) {
            const Region region = region_argument(call, 0);
            const Expr& box = region.box;
            if (call.arguments.size() == 2) return measure(function, chosen_axis(call, region));
            std::vector<Expr> all;
            for (int d = 0; d < rank_of(box); ++d) all.push_back(measure(function, axis(box, d)));
            return one_or_tuple(std::move(all));
          }};
}

/// How many indices the box has, if numbers and `param`s say.
std::optional<double> size_at_launch(const Context& context, const Expr& box) {
  double size = 1;
  for (int d = 0; d < rank_of(box); ++d) {
    const Expr origin = origin_of_range(context, axis(box, d));
    if (origin.op != Op::range) return std::nullopt;
    const auto low = launch_constant(context, origin.operands[0]),
               high = launch_constant(context, origin.operands[1]);
    if (!low || !high) return std::nullopt;
    size *= std::max(double(*high) - double(*low), 0.0);
  }
  return size;
}

/// `count`, which counts indices of `box`. It fails if the box has more than an `int` can count.
Expr countable(Context& context, const Expr& box, Expr count, Span span) {
  constexpr double kMostIndices = 0x1p63 * (1 - 1e-14);  // Less what rounding could hide.
  if (rank_of(box) == 1) return count;
  if (const auto size = size_at_launch(context, box)) {
    if (*size < kMostIndices) return count;
    fix_settings(context);
  }
  Expr size = real(1);
  for (int d = 0; d < rank_of(box); ++d)
    size = make(Op::multiply, Type::real(),
                list(std::move(size), convert(context, volume(axis(box, d)), Type::real())));
  Expr one_if_few =
      select(compare(Op::less, std::move(size), real(kMostIndices)), integer(1), integer(0));
  Expr zero = within(integer(0), integer(0), std::move(one_if_few),
                     "this region has 2^63 indices or more, which no `int` can count", span);
  return on_integers(Op::add, std::move(count), std::move(zero));
}

Entity size(const BuiltinCall& call) {
  Entity entity = check_entity(call.context, call.arguments[0]);
  if (const auto* group = std::get_if<Group>(&entity); group && call.arguments.size() == 1) {
    Expr total = integer(0);
    const Passed whole(call.context, *group, call.arguments[0].span, "this");
    const auto box_of_field = [&](const Syntax& one, std::size_t) {
      return region_from(call.context, check_entity(call.context, one), one.span).box;
    };
    FormulaType type;
    for (const Expr& box : check_each_field(call.context, whole.name, type, box_of_field))
      total = on_integers(Op::add, total, countable(call.context, box, volume(box), call.span));
    note_total(call.context, call.written, group->shape);
    return total;
  }
  const Expr* value = std::get_if<Expr>(&entity);
  if (value && value->type == Type::strings() && call.arguments.size() == 1)
    return count_of_strings(call.context, *value);
  if (value && value->type.kind == Type::Kind::small && call.arguments.size() == 1)
    return integer(value->type.length);
  const Region region = region_from(call.context, std::move(entity), call.arguments[0].span);
  const Expr& box = region.box;
  if (call.arguments.size() == 2) return volume(chosen_axis(call, region));
  return countable(call.context, box, volume(box), call.span);
}

/// A range whose bounds have crossed is the empty one at its first bound, as in kernel::range_make.
Expr end_of(const Context& context, const Expr& range) {
  const Expr &low = range.operands[0], &high = range.operands[1];
  const auto lows = bounds_of(context, low), highs = bounds_of(context, high);
  if (lows && highs && lows->most <= highs->least) return high;
  return builtin(Builtin::max, Type::integer(), {low, high});
}

Expr grown(Context& context, const Expr& along, const Expr& width, Span span) {
  const Expr count = checked_growth(context, along, width, span);
  const Expr origin = origin_of_range(context, along);
  if (origin.op == Op::range && is_stable(context, origin)) {
    const bool shrinks = integer_literal(count).value_or(0) < 0;
    const Expr end = shrinks ? origin.operands[1] : end_of(context, origin);
    const Expr safe = with_room_to_shrink(context, range(origin.operands[0], end), width);
    return range(on_integers(Op::subtract, safe.operands[0], count),
                 on_integers(Op::add, safe.operands[1], count));
  }
  auto index_at = [&](Expr position) {
    return builtin(Builtin::range_index, Type::integer(), list(along, std::move(position)));
  };
  const Expr size = volume(along), lost = on_integers(Op::subtract, integer(0), count);
  const Expr last = index_at(on_integers(Op::add, size, on_integers(Op::add, count, integer(-1))));
  const Expr left =
      on_integers(Op::add, size, builtin(Builtin::min, Type::integer(), {count, integer(0)}));
  Expr end = on_integers(Op::add, last, integer(1));
  // Bounds that have crossed may also have wrapped.
  if (integer_literal(count).value_or(0) <= 0)
    end = select(compare(Op::less, lost, left), std::move(end), index_at(lost));
  return builtin(Builtin::range_by, Type::region(1),
                 {range(index_at(lost), std::move(end)), measure(Builtin::range_stride, along)});
}

/// Bounds must not wrap. A vast width is an error, and one that shrinks just leaves nothing.
Expr bounded_width(Context& context, Expr width, Span span) {
  constexpr std::int64_t kVast = std::int64_t{1} << 62;
  if (const auto known = launch_constant(context, width)) {
    if (-kVast <= *known && *known < kVast) return width;
    fix_settings(context);
  }
  return within(builtin(Builtin::max, Type::integer(), list(std::move(width), integer(-kVast))),
                integer(-kVast), integer(kVast),
                "this width would give a range 2^63 indices or more", span);
}

/// `sign` is 1 for `grow`, and -1 for `shrink`.
template <int sign>
Entity grow(const BuiltinCall& call) {
  const Region region = region_argument(call, 0);
  const Expr& box = region.box;
  auto counts = per_dimension(call.context, check_value(call.context, call.arguments[1]),
                              rank_of(box), "a width", true);
  std::vector<Expr> ranges;
  for (int d = 0; d < rank_of(box); ++d) {
    spend(call.context, node_count(counts[d]), call.span);
    if (sign < 0) counts[d] = on_integers(Op::subtract, integer(0), std::move(counts[d]));
    Expr& along = ranges.emplace_back(axis(box, d));
    if (integer_literal(counts[d]) == 0) continue;
    const Expr width = bounded_width(call.context, counts[d], call.span);
    along = grown(call.context, along, width, call.span);
  }
  return Region::whole(product(std::move(ranges)), region.names);
}

Entity intersect(const BuiltinCall& call) {
  const Region one = region_argument(call, 0), other = region_argument(call, 1);
  const Expr &first = one.box, &second = other.box;
  if (rank_of(first) != rank_of(second))
    throw Mistake("rank-mismatch", call.span, "these regions have {} and {} dimensions",
                  rank_of(first), rank_of(second));
  std::vector<Expr> ranges;
  std::vector<DimensionName> names;
  for (int d = 0; d < rank_of(first); ++d) {
    ranges.push_back(
        builtin(Builtin::range_meet, Type::region(1), list(axis(first, d), axis(second, d))));
    const DimensionName x = call.context.dimensions[one.name(d)].origin,
                        y = call.context.dimensions[other.name(d)].origin;
    names.push_back(x && y && x != y ? 0 : std::max(x, y));
  }
  return Region::whole(product(std::move(ranges)), std::move(names));
}

std::vector<Expr> index_argument(const BuiltinCall& call, std::size_t i, const Expr& box) {
  return per_dimension(call.context, check_value(call.context, call.arguments[i]), rank_of(box),
                       "an index");
}

Entity holds(const BuiltinCall& call) {
  const Expr box = box_argument(call, 0);
  return contains(call.context, box, index_argument(call, 1, box));
}

Entity to_position(const BuiltinCall& call) {
  const Expr box = box_argument(call, 1);
  return countable(call.context, box, flatten(call.context, box, index_argument(call, 0, box)),
                   call.span);
}

Entity to_index(const BuiltinCall& call) {
  Expr position = check_integer(call.context, call.arguments[0]);
  const Expr box = box_argument(call, 1);
  position =
      within(std::move(position), integer(0), countable(call.context, box, volume(box), call.span),
             "a position is outside its region", call.span);
  return one_or_tuple(unflatten(call.context, box, position));
}

Entity reshape(const BuiltinCall& call) {
  Context& context = call.context;
  ArrayExpr whole = check_whole(context, call.arguments[0]);
  const ArrayView* view = std::get_if<ArrayView>(&whole.entity);
  const ArrayId array = view ? view->id : to_array(context, std::move(whole));
  const Region seen = region_argument(call, 1);
  const Expr shape = name_region(context, {"", call.span}, Region::whole(seen.box)).box;
  const Expr box = context.arrays[array].region.box;
  const tree::Text text = {{"an array over ", box},
                           {" cannot be reshaped to ", shape},
                           {", which has a different size"}};
  emit_assertion(
      context, compare(Op::equal, volume(box), countable(context, shape, volume(shape), call.span)),
      text, call.span);
  return ArrayView{array, shape, seen.names};
}

/// Gives a copy, as any function does. It is built in to spare the library's solvers that copy:
/// they use the result at once, and never its border.
Entity unchanged(const BuiltinCall& call) {
  Context& context = call.context;
  if (context.program.sources[call.span.file].library)
    return check_entity(context, call.arguments[0]);
  ArrayExpr whole = check_whole(context, call.arguments[0]);
  return region_of(context, whole) ? ArrayView{copy_of(context, std::move(whole))} : whole.entity;
}

Entity nonzero(const BuiltinCall& call) {
  const ArrayExpr whole = check_whole(call.context, call.arguments[0]);
  take_only_regions(call.context, call.arguments[0]);
  const ArrayId array = to_array(call.context, whole);
  const Type& element = call.context.program.arrays[array].element;
  if (!element.is_number() && element != Type::boolean())
    throw Mistake("operand-types", call.span, "`nonzero` cannot take an array of `{}`",
                  to_string(element));
  Region region = call.context.arrays[array].region;
  region.masks = {{array}};
  region.names = region_of(call.context, whole)->names;
  return region;
}

}  // namespace

void add_region_builtins(BuiltinRules& rules) {
  rules["size"] = {1, 2, size};
  rules["shape"] = measuring(Builtin::range_count);
  rules["low"] = measuring(Builtin::range_first);
  rules["high"] = measuring(Builtin::range_end);
  rules["stride"] = measuring(Builtin::range_stride);
  rules["rank"] = {1, 1,
                   [](const BuiltinCall& call) { return integer(rank_of(box_argument(call, 0))); }};
  rules["axis"] = {2, 2, one_axis};
  rules["region_of"] = {1, 1, region_of_array};
  rules["grow"] = {2, 2, grow<1>};
  rules["shrink"] = {2, 2, grow<-1>};
  rules["intersect"] = {2, 2, intersect};
  rules["contains"] = {2, 2, holds};
  rules["flatten"] = {2, 2, to_position};
  rules["unflatten"] = {2, 2, to_index};
  rules["reshape"] = {2, 2, reshape};
  rules["unchanged"] = {1, 1, unchanged};
  rules["nonzero"] = {1, 1, nonzero};
}

}  // namespace tessel::check

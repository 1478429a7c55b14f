#include "front/check/regions.h"

#include <algorithm>

#include "base/errors.h"
#include "base/kernel/abi.h"
#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/groups.h"
#include "front/check/names.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

Builtin builtin_of(Operator on_regions) {
  switch (on_regions) {
    // clang-format off
    case Operator::by: return Builtin::range_by;
    case Operator::at: return Builtin::range_at;
    case Operator::of: return Builtin::range_of;
    case Operator::in: return Builtin::range_in;
    default: TESSEL_UNREACHABLE("not an operator on regions");
      // clang-format on
  }
}

Expr on_range(Builtin function, std::vector<Expr> operands) {
  return builtin(function, Type::integer(), std::move(operands));
}

/// The Measure is completed when an input turns out to be declared over this range.
Expr check_unknown_size(Context& context, const Expr& low, Span span) {
  if (!context.sizes_may_be_unknown || integer_literal(low) != 0)
    throw Mistake("misplaced", span, "`?` has no meaning here")
        .help("write `0..?` in a `region` or an `input`, outside any prefix");
  const VariableId size = new_variable(context, {"", span}, Type::integer(), Origin::constant);
  context.unknown_sizes[size];
  context.scopes_of_sizes[size] = innermost_braces(context);
  emit(context, tree::Measure{size}, span);
  return read_variable(context, size);
}

Region check_range(Context& context, const Syntax& written) {
  Expr low = check_integer(context, written.operands[0]);
  const Syntax& end = written.operands[1];
  Expr high = end.kind == Kind::unknown_size ? check_unknown_size(context, low, end.span)
                                             : check_integer(context, end);
  return Region::whole(with_span(range(std::move(low), std::move(high)), written.span));
}

Expr checked_step(Expr step, Span span) {
  const auto literal = integer_literal(step);
  if (literal && *literal < 1)
    throw Mistake("bad-step", span, "a step must be positive")
        .help("to count down, write `for k in reverse 0..n`");
  if (literal) return step;
  return within(std::move(step), integer(1), integer(INT64_MAX), "a region's step must be positive",
                span);
}

/// Whether an integer is evidently far from the ends of `int`.
bool is_moderate(Context& context, const Expr& value) {
  constexpr std::int64_t kVast = std::int64_t{1} << 61;
  const auto known = launch_constant(context, value);
  if (!known) return bounds_of(context, value).has_value();
  if (-kVast < *known && *known < kVast) return true;
  fix_settings(context);  // A build for other settings lacks the check.
  return false;
}

/// Whether the bounds of a range stay far from the ends of `int`, if they move by `distance`.
bool evidently_has_room(Context& context, const Expr& range, const Expr& distance) {
  const Expr origin = origin_of_range(context, range);
  return origin.op == Op::range && is_moderate(context, origin.operands[0]) &&
         is_moderate(context, origin.operands[1]) && is_moderate(context, distance);
}

/// No range can hold the greatest `int`, which is what a `min` of nothing gives.
Expr checked_slice_index(Context& context, Expr index, Span span) {
  const bool is_counter =
      index.op == Op::variable && context.variables[VariableId(index.id)].origin == Origin::counter;
  if (is_counter || index.op == Op::subtract || is_moderate(context, index)) return index;
  return within(std::move(index), integer(INT64_MIN), integer(INT64_MAX),
                "the greatest `int` cannot be an index of a region", span);
}

/// How far the bounds of a range may move: down by `below`, and up by less than `above`.
struct Room {
  explicit Room(const Expr& range) {
    const Expr most = integer(INT64_MAX);
    const Expr first = on_range(
        Builtin::clamp, {on_range(Builtin::range_first, {range}), integer(-INT64_MAX), integer(0)});
    const Expr end = on_range(Builtin::max, {on_range(Builtin::range_end, {range}), integer(1)});
    below = on_integers(Op::add, most, first);
    above = on_integers(Op::subtract, most, on_integers(Op::subtract, end, integer(1)));
  }
  Expr below, above;
};

constexpr char kHasNoRoom[] = "this would take a region beyond the least or the greatest `int`";

Expr checked_distance(Context& context, const Expr& range, Expr distance, Span span) {
  if (evidently_has_room(context, range, distance)) return distance;
  spend(context, 2 * node_count(range), span);
  const Room room(range);
  return within(std::move(distance), on_integers(Op::subtract, integer(0), room.below), room.above,
                kHasNoRoom, span);
}

}  // namespace

Expr checked_growth(Context& context, const Expr& range, Expr width, Span span) {
  if (written_constant(context, width).value_or(1) <= 0 ||
      evidently_has_room(context, range, width))
    return width;
  spend(context, 3 * node_count(range), span);
  const Room room(range);
  const Expr strides = on_integers(Op::divide, on_range(Builtin::min, {room.below, room.above}),
                                   on_range(Builtin::range_stride, {range}));
  return within(std::move(width), integer(INT64_MIN), on_range(Builtin::max, {strides, integer(1)}),
                kHasNoRoom, span);
}

Expr with_room_to_shrink(Context& context, Expr range, const Expr& width) {
  if (written_constant(context, width).value_or(-1) >= 0) return range;
  const Expr inwards = integer_literal(width) ? width : on_range(Builtin::min, {width, integer(0)});
  Expr &low = range.operands[0], &high = range.operands[1];
  if (!is_moderate(context, low))
    low = on_range(Builtin::min, {low, on_integers(Op::add, integer(INT64_MAX), inwards)});
  const bool is_size =
      high.op == Op::variable && context.unknown_sizes.contains(VariableId(high.id));
  if (!is_size && !is_moderate(context, high))
    high = on_range(Builtin::max, {high, on_integers(Op::subtract, integer(INT64_MIN), inwards)});
  return range;
}

Region check_region_operator(Context& context, const Syntax& written) {
  if (written.op == Operator::range) return check_range(context, written);
  const bool is_step = written.op == Operator::by;
  const bool region_first = is_step || written.op == Operator::at;
  const Syntax &whole = written.operands[!region_first], &amount = written.operands[region_first];
  const Region region = check_region(context, whole);
  const Expr box = box_of(region, whole.span);
  spend(context, node_count(box) * rank_of(box), written.span);
  auto amounts = per_dimension(context, check_value(context, amount), rank_of(box),
                               is_step ? "a step" : "a direction", is_step);
  std::vector<Expr> ranges;
  for (int d = 0; d < rank_of(box); ++d) {
    if (integer_literal(amounts[d]) == is_step) {
      ranges.push_back(axis(box, d));
      continue;
    }
    if (is_step) amounts[d] = checked_step(std::move(amounts[d]), amount.span);
    if (written.op == Operator::at || written.op == Operator::of)
      amounts[d] = checked_distance(context, axis(box, d), std::move(amounts[d]), amount.span);
    ranges.push_back(builtin(builtin_of(*written.op), Type::region(1),
                             list(axis(box, d), std::move(amounts[d]))));
  }
  return Region::whole(with_span(product(std::move(ranges)), written.span), region.names);
}

Region as_region(Context& context, Entity entity, Span span) {
  entity = one_region(context, std::move(entity), span);
  if (Region* region = std::get_if<Region>(&entity)) return std::move(*region);
  throw Mistake("not-a-region", span, "{} is {}, but a region is needed here", quote(context, span),
                describe(entity))
      .help(std::holds_alternative<ArrayView>(entity) ? "an array's region is `region_of(a)`"
                                                      : "the first n indices are `0..n`");
}

Region check_region(Context& context, const Syntax& written) {
  return as_region(context, check_entity(context, written), written.span);
}

Region check_extent(Context& context, const Syntax& bracket) {
  if (bracket.kind != Kind::bracket || declares_indices_or_mask(context, bracket))
    return check_region(context, bracket);
  std::vector<Region> regions;
  bool only_indices = !bracket.operands.empty();
  for (const Syntax& item : bracket.operands) {
    Entity entity = check_entity(context, item);
    only_indices &= std::holds_alternative<Expr>(entity);
    regions.push_back(region_or_slice(context, std::move(entity), item.span));
  }
  if (only_indices)
    throw Mistake("not-a-region", bracket.span, "this is one index, not a size")
        .help("the first n indices are `[0..n]`, and the index n alone is `[n..n + 1]`");
  return multiply_regions(std::move(regions), bracket.span);
}

Region region_or_slice(Context& context, Entity entity, Span span) {
  if (!std::holds_alternative<Expr>(entity)) return as_region(context, std::move(entity), span);
  std::vector<Expr> ranges;
  for (Expr& index : to_integers(context, std::get<Expr>(std::move(entity)), "an index")) {
    index = checked_slice_index(context, std::move(index), span);
    spend(context, node_count(index), span);
    ranges.push_back(range(index, on_integers(Op::add, index, integer(1))));
  }
  return Region::whole(product(std::move(ranges)));
}

Region multiply_regions(std::vector<Region> regions, Span span) {
  Region all;
  std::vector<Expr> boxes;
  int rank = 0;
  for (Region& region : regions) {
    for (Region::Mask mask : region.masks) all.masks.push_back({mask.array, mask.first + rank});
    all.parts.insert(all.parts.end(), region.parts.begin(), region.parts.end());
    for (DimensionName name : names_of(region)) all.names.push_back(name);
    rank += region.rank();
    boxes.push_back(std::move(region.box));
  }
  if (rank > kernel::kMaxRank)
    throw Mistake("too-many-dimensions", span, "this region has {} dimensions, and the most is {}",
                  rank, kernel::kMaxRank)
        .help("keep short dimensions inside the elements, as in `[Grid] f64[3]`");

  all.box = with_span(product(std::move(boxes)), span);
  return all;
}

Expr box_of(const Region& region, Span span) {
  if (!region.masks.empty())
    throw Mistake("masked-region", span, "a region with a mask cannot be used here")
        .note("a mask chooses the indices of a statement or a reduction; it gives nothing a shape")
        .help(
            "use the region without its mask; `count[R](true)` is the number of indices that a "
            "mask keeps");
  return region.box;
}

void require_fixed(const Context& context, const Region& region, Span span) {
  if (find_free_index(context, region.box))
    throw Mistake("region-uses-index", span,
                  "this region depends on an index of the statement around it")
        .help(
            "use a fixed region and choose with `where`, as in `sum[j in 0..n where j <= i](...)`");
}

Region settle(Context& context, Region region, Span span) {
  require_fixed(context, region, span);
  return is_stable(context, region.box) ? region
                                        : name_region(context, {"", span}, std::move(region));
}

Region name_region(Context& context, const syntax::Name& name, Region region) {
  require_fixed(context, region, name.span);
  if (!name.text.empty()) {
    std::vector<DimensionName> names = new_names(context, name.text, region.rank());
    for (int d = 0; d < region.rank(); ++d) {
      if (!region.name(d)) continue;
      if (is_cheap(axis(region.box, d)))  // It is another region's dimension, as it stands.
        names[d] = region.name(d);
      else
        context.dimensions[names[d]].origin = context.dimensions[region.name(d)].origin;
    }
    region.names = std::move(names);
  }
  if (region.box.op == Op::variable && is_stable(context, region.box)) return region;
  const bool is_product = factors_of(region).size() > 1;
  region.box = define(context, name, std::move(region.box));
  if (!is_product) region.parts = {region.box};
  int first = 0;
  for (Expr& part : region.parts) {
    if (part.op != Op::variable || !is_stable(context, part))
      part = axes(region.box, first, rank_of(part));
    first += rank_of(part);
  }
  return region;
}

std::vector<DimensionName> new_names(Context& context, const std::string& name, int rank) {
  std::vector<DimensionName> names;
  for (int d = 0; d < rank; ++d) {
    names.push_back(context.dimensions.size());
    context.dimensions.push_back(
        {rank == 1 ? fmt::format("`{}`", name) : fmt::format("`axis({}, {})`", name, d),
         names.back()});
  }
  return names;
}

std::vector<DimensionName> names_of(const Region& region, int first, int count) {
  std::vector<DimensionName> names;
  for (int d = first; d < first + count; ++d) names.push_back(region.name(d));
  return names;
}

std::vector<Dimension> dimensions_of(Context& context, const Region& region) {
  std::vector<Dimension> dimensions;
  for (int bounds : value_numbers(context, region.box)) {
    const DimensionName name = region.name(dimensions.size());
    dimensions.push_back({context.dimensions[name].origin, bounds, name});
  }
  return dimensions;
}

std::vector<Expr> per_dimension(Context& context, Expr value, int rank, std::string_view what,
                                bool broadcast) {
  const Span span = value.span;
  std::vector<Expr> all = to_integers(context, std::move(value), what);
  if (broadcast && all.size() == 1) {
    spend(context, node_count(all[0]) * rank, span);
    all.resize(rank, Expr(all[0]));
  }
  if (int(all.size()) != rank)
    throw Mistake("rank-mismatch", span, "{} for {} needs {}", what, counted(rank, "dimension"),
                  counted(rank, "number"))
        .label(fmt::format("this has {}", all.size()));
  return all;
}

Expr flatten(Context& context, const Expr& box, std::vector<Expr> index) {
  spend(context, 2 * node_count(box) * index.size(), box.span);
  Expr position = integer(0);
  for (int d = 0; d < rank_of(box); ++d) {
    if (d > 0) position = on_integers(Op::multiply, std::move(position), volume(axis(box, d)));
    const Expr origin = origin_of_range(context, axis(box, d));
    const bool from_zero = origin.op == Op::range && integer_literal(origin.operands[0]) == 0;
    if (!from_zero)
      index[d] = on_range(Builtin::range_position, list(axis(box, d), std::move(index[d])));
    position = on_integers(Op::add, std::move(position), std::move(index[d]));
  }
  return position;
}

std::vector<Expr> unflatten(Context& context, const Expr& box, const Expr& position) {
  const int rank = rank_of(box);
  spend(context, (node_count(position) + rank * node_count(box)) * rank, position.span);
  std::vector<Expr> index;
  for (int d = 0; d < rank; ++d) {
    Expr along = d + 1 == rank
                     ? position
                     : on_integers(Op::divide, position, volume(axes(box, d + 1, rank - d - 1)));
    if (d > 0) along = on_range(Builtin::remainder, list(std::move(along), volume(axis(box, d))));
    index.push_back(on_range(Builtin::range_index, list(axis(box, d), std::move(along))));
  }
  return index;
}

Expr contains(Context& context, const Expr& box, std::vector<Expr> index) {
  spend(context, node_count(box) * index.size(), box.span);
  Expr all = boolean(true);
  for (int d = 0; d < rank_of(box); ++d)
    all = both(std::move(all), builtin(Builtin::range_contains, Type::boolean(),
                                       list(axis(box, d), std::move(index[d]))));
  return all;
}

std::vector<int> factors_of(const Region& region) {
  auto is_plain_range = [](const Expr& part) {
    return rank_of(part) == 1 && (part.op == Op::range || part.op == Op::builtin);
  };
  if (std::ranges::all_of(region.parts, is_plain_range)) return {region.rank()};
  std::vector<int> factors;
  for (const Expr& part : region.parts) factors.push_back(rank_of(part));
  return factors;
}

}  // namespace tessel::check

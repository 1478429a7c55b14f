#include "front/check/ambiguous_tuples.h"

#include <algorithm>

#include "front/check/names.h"
#include "front/check/reduction_uses.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

/// One array of tuples would be over the first of these.
std::vector<Region> regions_of(const Context& context, const Group& group) {
  std::vector<Region> regions;
  for (const ArrayExpr& field : *group.fields) {
    if (const auto* region = std::get_if<Region>(&field.entity)) regions.push_back(*region);
    if (const auto region = region_of(context, field)) regions.push_back(*region);
  }
  return regions;
}

/// An array of tuples, or its region. It has no values, since it is only checked.
Entity as_one_array(Context& context, const Group& group, Span span) {
  const Region region = regions_of(context, group).front();
  if (std::holds_alternative<Region>(group.fields->front().entity)) return region;
  std::vector<ArrayExpr> elements;
  for (const ArrayExpr& field : *group.fields)
    elements.push_back({Expr{Op::variable, element_type(context, field)}});
  const Type element = std::get<Expr>(join(context, group.shape, std::move(elements))).type;
  return ArrayView{declare_array(context, {"", span}, element, region)};
}

/// Whether `check` finds no mistake if each group in doubt is one array. It leaves no trace.
bool suits_arrays_of_tuples(Context& context, Span span, const std::function<void()>& check) {
  const Savepoint before(context);
  FieldPass no_fields;
  bool suits = false;
  {
    const Temporarily joins(context.joins_tuples, true);
    const Temporarily pass(context.names.pass, &no_fields);
    const Temporarily domains(context.domains, context.domains);
    const Temporarily diagnostics(context.diagnostics, {});
    const Temporarily failures(context.failures, {});
    attempt(context, span, [&] { collect(context, check); });
    suits = context.failures == 0;
  }
  before.roll_back(context);
  return suits;
}

/// Whether the expression would see a tuple as a whole.
bool takes_tuples_whole(const Context& context, const Syntax& written, const Entity& result,
                        bool goes_by_field) {
  if (const Expr* slice = std::get_if<Expr>(&result); slice && written.kind == Kind::subscript)
    return goes_by_field && slice->type.kind == Type::Kind::small;
  if (written.kind == Kind::call)
    return goes_by_field || is_reduction_use(context, written) ||
           is_builtin(context, written.operands[0].text);
  return goes_by_field && (written.kind == Kind::bracket || written.kind == Kind::fill ||
                           written.kind == Kind::tuple || written.kind == Kind::scan ||
                           written.kind == Kind::exclusive_scan || written.op == Operator::equal ||
                           written.op == Operator::not_equal);
}

void settle_as_separate(Shape& shape) {
  shape.may_be_one_array = false;
  std::ranges::for_each(shape.parts, settle_as_separate);
}

}  // namespace

void require_separate_arrays(Context& context, const Group& group, Span use) {
  if (!group.shape.may_be_one_array) return;
  const std::vector<Region> regions = regions_of(context, group);
  Expr are_equal = boolean(true);
  for (const Region& region : regions)
    if (region.rank() == regions[0].rank())
      are_equal = both(std::move(are_equal), is_same_region(context, region.box, regions[0].box));
  const std::string problem = fmt::format(
      "{} has one meaning if its tuple holds separate arrays, and another if that is one array of "
      "tuples",
      quote(context, use));
  const std::string cure =
      "write the type where the tuple is made: `([R] f64, [S] f64)` or `[R] (f64, f64)`";
  if (!find_expr(are_equal, [](const Expr& part) { return part.builtin == Builtin::range_equal; }))
    throw Mistake("ambiguous-tuple", use, "{}", problem).help(cure);
  emit_assertion(context, negation(std::move(are_equal)),
                 {{fmt::format("{} over ", problem), regions[0].box}, {"; " + cure}}, use);
}

void require_unstretched(Context& context, const Group& group, const ArrayExpr& field, Span use) {
  if (!group.shape.may_be_one_array || std::holds_alternative<Region>(field.entity)) return;
  const auto region =
      group_in(field) ? regions_of(context, *group_in(field))[0] : region_of(context, field);
  if (!region || region->rank() != regions_of(context, group)[0].rank())
    require_separate_arrays(context, group, use);
}

void require_one_meaning(Context& context, const Group& group, Span use,
                         const std::function<void()>& check) {
  if (group.shape.may_be_one_array && suits_arrays_of_tuples(context, use, check))
    require_separate_arrays(context, group, use);
}

Entity check_unambiguous(Context& context, const Syntax& written,
                         Entity (*check)(Context&, const Syntax&)) {
  const std::size_t turns = turns_taken(context);
  const std::shared_ptr<const Group> earlier = context.tuple_in_doubt;
  Entity entity = check(context, written);
  if (const auto used = context.tuple_in_doubt;
      used != earlier && takes_tuples_whole(context, written, entity, turns_taken(context) > turns))
    require_one_meaning(context, *used, written.span, [&] { check(context, written); });
  if (turns_taken(context) == turns) context.tuple_in_doubt = earlier;

  auto* group = std::get_if<Group>(&entity);
  if (!group || !group->shape.may_be_one_array) return entity;
  if (context.joins_tuples) return as_one_array(context, *group, written.span);
  // The library's vectors hold numbers, so it takes any tuple as separate arrays.
  if (context.names.module->is_library) settle_as_separate(group->shape);
  return entity;
}

}  // namespace tessel::check

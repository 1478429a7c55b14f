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
  const Type element = std::get<Expr>(join(group.shape, std::move(elements))).type;
  return ArrayView{declare_array(context, {"", span}, element, region)};
}

/// Whether `check` finds no mistake if each group in doubt is one array. It leaves no trace.
bool suits_arrays_of_tuples(Context& context, const std::function<void()>& check) {
  FormulaType no_fields;
  const Temporarily joins(context.joins_tuples, true);
  const Temporarily typing(context.names.typing, &no_fields);
  return would_pass(context, check);
}

/// Whether the expression would see a tuple as a whole.
bool takes_tuples_whole(const Context& context, const Syntax& written, const Entity& result,
                        bool goes_by_field) {
  if (const Expr* slice = std::get_if<Expr>(&result); slice && written.kind == Kind::subscript)
    return goes_by_field && slice->type.kind == Type::Kind::small;
  if (written.kind == Kind::call)
    return goes_by_field || is_reduction_use(context, written) ||
           is_builtin(context, written.operands[0]);
  return goes_by_field && (written.kind == Kind::bracket || written.kind == Kind::fill ||
                           written.kind == Kind::tuple || written.kind == Kind::scan ||
                           written.kind == Kind::exclusive_scan || written.op == Operator::equal ||
                           written.op == Operator::not_equal);
}

bool holds_tuples(const Context& context, const ArrayExpr& field) {
  return !std::holds_alternative<Region>(field.entity) &&
         element_type(context, field).kind == Type::Kind::tuple;
}

[[noreturn]] void refuse_levels(Span use) {
  throw Mistake("ambiguous-tuple", use,
                "this could take apart the fields, or the value that each field has")
      .help("write the formula for each field, or name it with `let` and write its type");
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
  if (group.shape.may_be_one_array && suits_arrays_of_tuples(context, check))
    require_separate_arrays(context, group, use);
}

void refuse_transposition(const Context& context, const Group& group, Span use) {
  if ((group.shape.is_generic || group.shape.has_made_tuples) &&
      holds_tuples(context, group.fields->front()))
    refuse_levels(use);
}

void refuse_transposition(const ArrayExpr& whole) {
  const Expr* tuple = std::get_if<Expr>(&whole.entity);
  const auto is_tuple = [](const Type& type) { return type.kind == Type::Kind::tuple; };
  if (tuple && whole.is_by_generic_field && std::ranges::all_of(tuple->type.fields, is_tuple))
    refuse_levels(whole.span);
}

void refuse_part_of_formula(const Context& context, const Syntax& whole, const std::string& part,
                            Span use) {
  const std::optional<Field> field = field_of(context, whole);
  if (field && !field->is_for_one_array && find_part(field->shape, part))
    throw Mistake("ambiguous-tuple", use, "{} could pick one of the fields `{}`, or a part of each",
                  quote(context, use), spell(field->shape))
        .help("pick the field first, or name the whole with `let`");
}

void refuse_use_of_whole_tuple(const Context& context, const Syntax& written, const Shape& shape) {
  const bool takes_tuples = written.kind == Kind::bracket || written.kind == Kind::fill ||
                            written.op == Operator::equal || written.op == Operator::not_equal;
  if (takes_tuples && !shape.is_generic)
    throw Mistake("ambiguous-tuple", written.span,
                  "{} could be meant for each of the fields `{}`, or for all together",
                  quote(context, written.span), spell(shape))
        .help("write it for each field, or name its operands with `let`");
}

Entity check_unambiguous(Context& context, const Syntax& written,
                         Entity (*check)(Context&, const Syntax&)) {
  const std::shared_ptr<const Group> earlier = context.tuple_in_doubt;
  Entity entity = check(context, written);
  if (const auto used = context.tuple_in_doubt; used != earlier) {
    const bool goes_by_field = field_of(context, written).has_value();
    if (takes_tuples_whole(context, written, entity, goes_by_field))
      require_one_meaning(context, *used, written.span, [&] { check(context, written); });
    if (!goes_by_field) context.tuple_in_doubt = earlier;
  }

  auto* group = std::get_if<Group>(&entity);
  if (!group || !group->shape.may_be_one_array) return entity;
  if (context.joins_tuples) return as_one_array(context, *group, written.span);
  // The library's vectors hold numbers, so it takes any tuple as separate arrays.
  if (context.names.module->is_library) settle_as_separate(group->shape);
  return entity;
}

}  // namespace tessel::check

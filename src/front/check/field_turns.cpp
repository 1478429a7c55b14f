// Checking a formula once for each field of the groups in it.
#include <algorithm>

#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/groups.h"
#include "front/check/names.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;
using Varies = Operand::Varies;

std::vector<DimensionName> dimension_names(const Context& context, const ArrayExpr& field) {
  if (const auto* region = std::get_if<Region>(&field.entity)) return region->names;
  return region_of(context, field).value_or(Region{}).names;
}

void note_shared_names(const Context& context, const Group& group, FieldPass& pass) {
  const std::vector<DimensionName> last = dimension_names(context, group.fields->back());
  for (const DimensionName name : dimension_names(context, group.fields->front()))
    if (std::ranges::count(last, name) > 0) pass.shared_names.insert(name);
}

int depth_of(const Type& type) {
  int deepest = 0;
  if (type.kind == Type::Kind::tuple)
    for (const Type& field : type.fields) deepest = std::max(deepest, 1 + depth_of(field));
  return deepest;
}

bool follows_any_index(const Context& context, const Expr& value) {
  return std::ranges::any_of(
      context.domains, [&](const Domain& domain) { return follows_index(value, domain.indices); });
}

bool has_equal_parts(const Expr& tuple) {
  return tuple.op == Op::make_tuple && std::ranges::all_of(tuple.operands, [&](const Expr& part) {
           return reads_alike(part, tuple.operands[0]);
         });
}

[[noreturn]] void refuse_two_levels(const Context& context, const Expr& tuple, const Shape& shape) {
  throw Mistake("ambiguous-tuple", tuple.span,
                "{} could give one part to each of the fields `{}`, or go whole to every one",
                quote(context, tuple.span), spell(shape))
      .help("give its parts the names of the fields, or write the formula for each field");
}

/// Whether the parts of `tuple` go one to each field. Otherwise it goes whole to every field, as
/// the distance does that is added to an index. The answer never follows from the number of fields:
/// where both could be meant, it is refused.
bool is_shared_out(const Context& context, const Expr& tuple, const Operand& other) {
  const FieldPass& pass = *context.names.pass;
  const Shape own = top_shape_of(tuple.type);
  if (!own.names.empty() && own.names == pass.shape->names) return true;
  if (other.varies == Varies::with_region) return false;
  const bool suits_fields = agree_at_top(own, *pass.shape);
  const bool is_index = follows_any_index(context, tuple);
  if (agree_at_top(own, top_shape_of(other.value.type)) &&
      depth_of(tuple.type) <= depth_of(other.value.type)) {
    const bool makes_index = std::ranges::all_of(other.value.type.fields, &Type::is_integer) &&
                             (is_index || follows_any_index(context, other.value));
    if (suits_fields && !makes_index && !has_equal_parts(tuple))
      refuse_two_levels(context, tuple, *pass.shape);
    return false;
  }
  // No target says what type is meant in `sum[c in Grid](m * c)`.
  if (is_index && context.domains.back().is_reduction) {
    if (suits_fields && !is_for_one_array(pass)) refuse_two_levels(context, tuple, *pass.shape);
    return false;
  }
  return true;
}

Expr part_in_turn(const FieldPass& pass, Expr value, const Type& beside) {
  std::size_t field = pass.field;
  const Span span = value.span;
  const Shape* shape = &*pass.shape;
  do {
    if (!agree_at_top(top_shape_of(value.type), *shape))
      refuse_shape(top_shape_of(value.type), *shape, span);
    std::size_t part = 0;
    for (; field >= count_fields(shape->parts[part]); ++part)
      field -= count_fields(shape->parts[part]);
    value = field_of(std::move(value), part);
    shape = &shape->parts[part];
  } while (!shape->parts.empty() && depth_of(value.type) > depth_of(beside));
  return value;
}

/// Whether it holds only at the indices of the turn that made it.
bool uses_outer_index(const Context& context, const ArrayExpr& made) {
  return std::ranges::any_of(fields_in(made), [&](const ArrayExpr& field) {
    const Expr* value = std::get_if<Expr>(&field.entity);
    return value && find_free_index(context, *value, field.domain.indices);
  });
}

/// The region that `written` moves, thins or resizes; or null.
const Syntax* region_behind(const Context& context, const Syntax& written) {
  if (written.op == Operator::in || written.op == Operator::of) return &written.operands[1];
  if (written.op == Operator::at || written.op == Operator::by) return &written.operands.front();
  if (written.kind != Kind::call || written.operands.size() < 2) return nullptr;
  const std::string& callee = written.operands[0].text;
  const bool resizes = callee == "grow" || callee == "shrink" || callee == "axis";
  return resizes && is_builtin(context, callee, NameKind::callable) ? &written.operands[1]
                                                                    : nullptr;
}

bool gives_several_regions(Context& context, const Syntax& call) {
  bool several = false;
  would_pass(context, [&] {
    const Temporarily domains(context.domains, {});
    FieldPass pass{FieldPass::Kind::regions};
    const Temporarily innermost(context.names.pass, &pass);
    several = std::holds_alternative<Region>(check_entity(context, call)) && pass.region_turns > 0;
  });
  return several;
}

}  // namespace

std::optional<Shape> for_each_field(Context& context, const std::function<void()>& check,
                                    FieldPass pass) {
  FieldPass none;
  FieldPass& outer = context.names.pass ? *context.names.pass : none;
  pass.is_conditional = outer.is_conditional;
  pass.is_repeated = outer.is_repeated;
  if (outer.is_repeated) pass.made_once = outer.made_once;
  const Temporarily innermost(context.names.pass, &pass);
  do {
    pass.is_at_number = false;
    pass.own_indices = outer.own_indices;
    check();
    pass.is_repeated = true;
  } while (pass.shape && ++pass.field < count_fields(*pass.shape));
  if (!outer.is_repeated)
    for (auto& [written, made] : pass.made_once) outer.made_once[written] = std::move(made);
  return pass.shape;
}

Entity in_turn(Context& context, Entity entity, Span span) {
  const Group* group = std::get_if<Group>(&entity);
  if (!group) return entity;
  FieldPass* pass = context.names.pass;
  if (!pass)
    throw Mistake("several-fields", span, "{} has the fields `{}`, but only one can go here",
                  quote(context, span), spell(group->shape))
        .help(fmt::format("pick one, as with `{}`", suffixes_of(group->shape)[0]));
  ++pass->turns_taken;
  const Shape earlier = pass->shape.value_or(group->shape);
  if (!agree(group->shape, earlier)) refuse_shape(group->shape, earlier, span);
  Shape& shape = pass->shape.emplace(earlier.names.empty() ? group->shape : earlier);
  shape.may_be_one_array = earlier.may_be_one_array && group->shape.may_be_one_array;
  shape.is_generic = earlier.is_generic || group->shape.is_generic;
  shape.has_made_tuples = earlier.has_made_tuples || group->shape.has_made_tuples;
  if (shape.may_be_one_array) context.tuple_in_doubt = std::make_shared<Group>(*group);
  if (group->shape.is_generic) note_shared_names(context, *group, *pass);
  return computed(context, (*group->fields)[pass->field]);
}

Entity region_in_turn(Context& context, Entity entity, Span span) {
  if (!std::holds_alternative<Group>(entity)) return entity;
  entity = in_turn(context, std::move(entity), span);
  FieldPass& pass = *context.names.pass;
  if (is_for_one_array(pass)) ++pass.region_turns;
  if (!std::holds_alternative<Expr>(entity)) return entity;
  pass.is_at_number = true;
  return point_region();
}

Region point_region() { return Region::whole(range(integer(0), integer(1))); }

bool is_point(Context& context, const Region& region) {
  return value_numbers(context, region.box) == value_numbers(context, point_region().box);
}

Operand check_operand(Context& context, const std::function<Expr()>& check) {
  const FieldPass* pass = context.names.pass;
  if (!pass) return {check(), Varies::not_by_field};
  const std::size_t turns = pass->turns_taken, region_turns = pass->region_turns;
  Expr value = check();
  if (pass->turns_taken == turns) return {std::move(value), Varies::not_by_field};
  const bool only_regions = pass->turns_taken - turns == pass->region_turns - region_turns;
  return {std::move(value), only_regions ? Varies::with_region : Varies::with_field};
}

void share_out(const Context& context, Operand& operand, const Operand& other) {
  const bool tuple_meets_group = operand.value.type.kind == Type::Kind::tuple &&
                                 operand.varies == Varies::not_by_field &&
                                 other.varies != Varies::not_by_field;
  if (tuple_meets_group && is_shared_out(context, operand.value, other))
    operand.value = part_in_turn(*context.names.pass, std::move(operand.value), other.value.type);
}

Entity once_for_all_fields(Context& context, const Syntax& written,
                           const std::function<Entity()>& check) {
  FieldPass* pass = context.names.pass;
  if (!pass) return check();
  if (const auto made = pass->made_once.find(&written);
      pass->is_repeated && made != pass->made_once.end()) {
    if (!std::holds_alternative<Broken>(made->second)) return made->second;
    throw Mistake("conditional-call", written.span,
                  "this call cannot be made conditional in a formula with several fields")
        .help("use an `if` statement, or make the call first and name its result with `let`");
  }
  const std::size_t turns = pass->turns_taken, emitted = context.out->size();
  Entity entity = check();
  if (!pass->is_repeated && pass->turns_taken == turns && context.out->size() > emitted &&
      !uses_outer_index(context, {entity}))
    pass->made_once[&written] = entity;
  return entity;
}

void forget_results(Context& context, const Syntax& written, const tree::Block& branch) {
  FieldPass* pass = context.names.pass;
  if (!pass || pass->is_repeated) return;
  for (const Syntax& part : written.operands) forget_results(context, part, branch);
  if (pass->made_once.erase(&written) > 0 && tree::has_statement<tree::Call>(branch))
    pass->made_once[&written] = Broken{};
}

bool names_several_regions(Context& context, const Syntax& written) {
  if (const Syntax* region = region_behind(context, written))
    return names_several_regions(context, *region);
  if (written.kind == Kind::call) return gives_several_regions(context, written);
  if (written.kind == Kind::bracket)
    return std::ranges::any_of(
        written.operands, [&](const Syntax& item) { return names_several_regions(context, item); });
  const Symbol* symbol =
      written.kind == Kind::name ? find_symbol(context, written.text, NameKind::anything) : nullptr;
  return symbol && std::holds_alternative<Group>(symbol->entity);
}

bool follows_index(const Expr& value, std::span<const VariableId> indices) {
  if (value.op == Op::variable) return std::ranges::count(indices, VariableId(value.id)) > 0;
  return value.op != Op::element && std::ranges::any_of(value.operands, [&](const Expr& part) {
           return follows_index(part, indices);
         });
}

bool would_pass(Context& context, const std::function<void()>& check) {
  const Temporarily diagnostics(context.diagnostics, {});
  const Temporarily failures(context.failures, {});
  keep_if(context, [&] {
    try {
      check();
    } catch (const Mistake&) {
      ++context.failures;
    }
    return false;
  });
  return context.failures == 0;
}

bool keep_if(Context& context, const std::function<bool()>& check) {
  const Savepoint before(context);
  const std::deque<Domain> domains = context.domains;
  const auto in_doubt = context.tuple_in_doubt;
  const FieldPass pass = context.names.pass ? *context.names.pass : FieldPass{};
  bool is_kept = false;
  tree::Block statements = collect(context, [&] { is_kept = check(); });
  if (is_kept) {
    append(context, std::move(statements));
    return true;
  }
  std::ranges::copy(domains, context.domains.begin());
  context.tuple_in_doubt = in_doubt;
  if (context.names.pass) *context.names.pass = pass;
  before.roll_back(context);
  return false;
}

}  // namespace tessel::check

#include "front/check/formulas.h"

#include <algorithm>

#include "front/check/field_indices.h"
#include "front/check/groups.h"
#include "front/check/regions.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

std::optional<Region> region_in(const Context& context, const ArrayExpr& field) {
  if (const auto* region = std::get_if<Region>(&field.entity)) return *region;
  return region_of(context, field);
}

std::vector<DimensionName> dimension_names(const Context& context, const ArrayExpr& field) {
  const std::optional<Region> region = region_in(context, field);
  return region ? names_of(*region) : std::vector<DimensionName>();
}

void note_names(const Context& context, const Group& group, FormulaType& type) {
  type.names.resize(group.fields->size());
  for (std::size_t field = 0; field < type.names.size(); ++field)
    for (const DimensionName name : dimension_names(context, (*group.fields)[field]))
      type.names[field].insert(name);
  if (!group.shape.is_generic) return;
  const std::vector<DimensionName> last = dimension_names(context, group.fields->back());
  for (const DimensionName name : dimension_names(context, group.fields->front()))
    if (std::ranges::count(last, name) > 0) type.shared_names.insert(name);
}

void note_ranks(const Context& context, const Group& group, FormulaType& type) {
  type.ranks.resize(group.fields->size());
  for (std::size_t field = 0; field < type.ranks.size(); ++field)
    if (const std::optional<Region> region = region_in(context, (*group.fields)[field]))
      type.ranks[field] = std::max(type.ranks[field], region->rank());
    else
      type.numbers.insert(field);
}

/// Whether it holds only at the indices of the field that it was made for.
bool uses_outer_index(const Context& context, const ArrayExpr& made) {
  return std::ranges::any_of(fields_in(made), [&](const ArrayExpr& field) {
    const Expr* value = std::get_if<Expr>(&field.entity);
    return value && find_free_index(context, *value, field.domain.indices);
  });
}

Field nth_field(const FormulaType& type, std::size_t number) {
  const bool is_low = !type.ranks.empty() && type.ranks[number] < std::ranges::max(type.ranks);
  return {type.shape.value_or(Shape{}),
          number,
          is_low ? std::optional(type.ranks[number]) : std::nullopt,
          type.is_for_one_array(),
          type.names,
          type.shared_names};
}

const PartType* typed_part(const FormulaType* type, const Syntax& written) {
  if (!type) return nullptr;
  const auto part = type->parts.find(&written);
  return part == type->parts.end() ? nullptr : &part->second;
}

/// The first part of `written` that takes at least this much of a field.
const Syntax* find_taker(const Context& context, const Syntax& written, Takes least) {
  const PartType* typed = typed_part(context.names.typing, written);
  if ((typed && typed->takes >= least) ||
      (written.expansion && written.expansion->part.takes >= least))
    return &written;
  for (const Syntax& part : written.operands)
    if (const Syntax* found = find_taker(context, part, least)) return found;
  return nullptr;
}

/// Writes into `copy` what typing has decided of `written`.
void expand(Syntax& copy, const Syntax& written, const FormulaType& type,
            const std::shared_ptr<const Field>& field) {
  const PartType* typed = typed_part(&type, written);
  Expansion expansion{typed ? *typed : PartType{}, field};
  if (written.expansion && written.expansion->part.made)  // By a formula around this one.
    expansion.part.made = written.expansion->part.made;
  copy.expansion = std::make_shared<const Expansion>(std::move(expansion));
  for (std::size_t i = 0; i < written.operands.size(); ++i)
    expand(copy.operands[i], written.operands[i], type, field);
}

/// Makes the formula that is being typed go by the fields of `group`.
void add_group(Context& context, const Group& group, Takes takes, Span span) {
  FormulaType* type = context.names.typing;
  if (!type || !group.source)
    throw Mistake("several-fields", span, "{} has the fields `{}`, but only one can go here",
                  quote(context, span), spell(group.shape))
        .help(fmt::format("pick one, as with `{}`", suffixes_of(group.shape)[0]));
  refuse_group_in_tied_function(context, group);
  type->parts[group.source].takes = takes;

  const Shape earlier = type->shape.value_or(group.shape);
  if (!agree(group.shape, earlier)) refuse_shape(group.shape, earlier, span);
  note_ranks(context, group, *type);
  Shape& shape = type->shape.emplace(earlier.names.empty() ? group.shape : earlier);
  shape.may_be_one_array = earlier.may_be_one_array && group.shape.may_be_one_array;
  shape.is_generic = earlier.is_generic || group.shape.is_generic;
  shape.was_generic = earlier.was_generic || group.shape.was_generic;
  shape.is_for_users_generic = earlier.is_for_users_generic || group.shape.is_for_users_generic;
  shape.has_made_tuples = earlier.has_made_tuples || group.shape.has_made_tuples;
  if (shape.may_be_one_array) context.tuple_in_doubt = std::make_shared<Group>(group);
  note_names(context, group, *type);
}

Entity take_field(Context& context, const Group& group, Takes takes, Span span) {
  if (group.field) return computed(context, (*group.fields)[*group.field]);
  add_group(context, group, takes, span);
  return computed(context, group.fields->front());
}

/// A mistake may come of taking `(0, b)` for one array, before the group beside it was met.
void separate_unlike_tuples(FormulaType& type) {
  for (const auto& [written, part] : type.parts)
    if (part.has_unlike_items && type.shape && type.shape->parts.size() == written->operands.size())
      type.separate_tuples.insert(written);
}

}  // namespace

void find_type(Context& context, FormulaType& type, const std::function<void()>& check) {
  FormulaType* const outer = context.names.typing;
  type.is_conditional = outer && outer->is_conditional;
  const Temporarily innermost(context.names.typing, &type);
  // What a tuple is may show only to its right, as in `(0, b) * m`. That can change how the next
  // one is read, so typing goes on until no more are found.
  std::set<const Syntax*> separate;
  const auto has_news = [&] {
    return std::exchange(separate, type.separate_tuples) != type.separate_tuples;
  };
  const auto is_settled = [&] {
    const std::size_t failures = context.failures;
    try {
      check();
    } catch (const Mistake&) {
      separate_unlike_tuples(type);
      if (context.failures != failures || !has_news()) throw;
      return false;
    }
    return !has_news();
  };
  while (!keep_if(context, is_settled)) {
    type.separate_tuples = separate;
    if (would_pass(context, check)) continue;
    type.separate_tuples.clear();  // A function takes only tuples.
    check();
    break;
  }
  refuse_total_at_one_field(context, type);
  if (outer && !outer->total) outer->total = type.total;
  for (const auto& [written, part] : type.parts)
    if (outer && part.made) outer->parts[written].made = part.made;
}

Syntax expanded(const Syntax& written, const FormulaType& type, std::size_t field) {
  Syntax copy = written;
  expand(copy, written, type, std::make_shared<const Field>(nth_field(type, field)));
  return copy;
}

std::vector<Syntax> expanded(const std::vector<Syntax>& written, const FormulaType& type,
                             std::size_t field) {
  std::vector<Syntax> copy;
  copy.reserve(written.size());
  for (const Syntax& one : written) copy.push_back(expanded(one, type, field));
  return copy;
}

syntax::TypeExpr expanded(const syntax::TypeExpr& written, const FormulaType& type,
                          std::size_t field) {
  syntax::TypeExpr copy = written;
  for (std::size_t i = 0; i < written.parts.size(); ++i)
    copy.parts[i] = expanded(written.parts[i], type, field);
  if (written.extent) copy.extent = expanded(*written.extent, type, field);
  if (written.border) copy.border = expanded(*written.border, type, field);
  return copy;
}

syntax::Assign expanded(const syntax::Assign& written, const FormulaType& type, std::size_t field) {
  return {expanded(written.target, type, field), written.op, expanded(written.value, type, field)};
}

Entity one_field(Context& context, Entity entity, Span span) {
  const Group* group = std::get_if<Group>(&entity);
  if (!group) return entity;
  Entity field = take_field(context, *group, Takes::elements, span);
  if (std::holds_alternative<Expr>(field)) require_one_element(context, *group, span);
  return field;
}

Entity one_region(Context& context, Entity entity, Span span) {
  const Group* group = std::get_if<Group>(&entity);
  if (!group) return entity;
  Entity field = take_field(context, *group, Takes::region, span);
  if (!std::holds_alternative<Expr>(field)) return field;
  return point_region();
}

void take_only_regions(Context& context, const Syntax& written) {
  if (const PartType* part = typed_part(context.names.typing, written);
      part && part->takes == Takes::elements)
    context.names.typing->parts[&written].takes = Takes::region;
  for (const Syntax& part : written.operands) take_only_regions(context, part);
}

void take_only_dimension(Context& context, const Syntax& written, DimensionName name) {
  FormulaType* type = context.names.typing;
  const Syntax* taker = find_taker(context, written, Takes::region);
  if (taker && type && type->shared_names.contains(name) && !takes_elements(context, written))
    type->parts[taker].takes = Takes::shared_dimension;
}

std::optional<Field> field_of(const Context& context, const Syntax& written) {
  const Syntax* taker = find_taker(context, written, Takes::region);
  if (!taker) return std::nullopt;
  if (taker->expansion && taker->expansion->part.takes != Takes::nothing)
    return *taker->expansion->field;
  return nth_field(*context.names.typing, 0);
}

bool takes_elements(const Context& context, const Syntax& written) {
  return find_taker(context, written, Takes::elements) != nullptr;
}

Entity once_for_all_fields(Context& context, const Syntax& written,
                           const std::function<Entity()>& check) {
  if (const Entity* made = written.expansion ? written.expansion->part.made.get() : nullptr) {
    if (!std::holds_alternative<Broken>(*made)) return *made;
    throw Mistake("conditional-call", written.span,
                  "this call cannot be made conditional in a formula with several fields")
        .help("use an `if` statement, or make the call first and name its result with `let`");
  }
  const std::size_t emitted = context.out->size();
  Entity entity = check();
  if (context.names.typing && context.out->size() > emitted && !field_of(context, written) &&
      !uses_outer_index(context, {entity}) && !names_tied_index(context, written))
    context.names.typing->parts[&written].made = std::make_shared<const Entity>(entity);
  return entity;
}

void forget_results(Context& context, const Syntax& written, const tree::Block& branch) {
  for (const Syntax& part : written.operands) forget_results(context, part, branch);
  if (const PartType* part = typed_part(context.names.typing, written); part && part->made)
    context.names.typing->parts[&written].made = tree::has_statement<tree::Call>(branch)
                                                     ? std::make_shared<const Entity>(Broken{})
                                                     : nullptr;
}

}  // namespace tessel::check

#include "front/check/field_indices.h"

#include <algorithm>

#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/groups.h"
#include "front/check/names.h"
#include "front/check/used_names.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using Kind = Syntax::Kind;

/// The region that `written` moves, thins or resizes; or null.
const Syntax* region_behind(const Context& context, const Syntax& written) {
  if (written.op == Operator::in || written.op == Operator::of) return &written.operands[1];
  if (written.op == Operator::at || written.op == Operator::by) return &written.operands.front();
  if (written.kind != Kind::call || written.operands.size() < 2) return nullptr;
  const std::string& callee = written.operands[0].text;
  const bool resizes = callee == "grow" || callee == "shrink" || callee == "axis";
  return resizes && is_builtin(context, written.operands[0], NameKind::callable)
             ? &written.operands[1]
             : nullptr;
}

bool gives_several_regions(Context& context, const Syntax& call) {
  bool several = false;
  would_pass(context, [&] {
    const Temporarily domains(context.domains, {});
    FormulaType type{FormulaType::Kind::regions};
    const Temporarily innermost(context.names.typing, &type);
    several = std::holds_alternative<Region>(check_entity(context, call)) &&
              std::ranges::any_of(
                  type.parts, [](const auto& part) { return part.second.takes == Takes::region; });
  });
  return several;
}

std::vector<VariableId> tied_indices(const Context& context) {
  std::vector<VariableId> indices;
  for (const Scope& scope : context.names.scopes)
    if (const auto found = scope.find(context.field_indices); found != scope.end())
      for (const Expr& index : std::get<Expr>(found->second.entity).operands)
        indices.emplace_back(index.id);
  return indices;
}

/// Adds the value that `entity` is, or those that it has captured.
void add_values(const Entity& entity, Expr& values, std::set<Captures>& seen) {
  if (const Expr* value = std::get_if<Expr>(&entity)) values.operands.push_back(*value);
  if (const auto* function = std::get_if<FunctionName>(&entity);
      function && function->captures && seen.insert(function->captures).second)
    for (const Capture& capture : *function->captures)
      add_values(capture.symbol.entity, values, seen);
}

std::vector<VariableId> tied_indices_in(const Context& context, const Syntax& written) {
  std::vector<VariableId> indices = tied_indices(context);
  if (indices.empty()) return indices;
  Expr values{Op::make_tuple};
  std::set<Captures> seen;
  for (const auto& [id, use] : used_names(context, written))
    if (const Symbol* symbol = find_local(context, id)) add_values(symbol->entity, values, seen);
  std::erase_if(indices, [&](const VariableId& one) { return !follows_index(values, {&one, 1}); });
  return indices;
}

/// Plain ranges have no names to go by.
bool run_along_one_dimension(const Context& context, VariableId one, VariableId other) {
  const Dimension &a = context.variables[one].dimension, &b = context.variables[other].dimension;
  return context.dimensions[a.name].origin == context.dimensions[b.name].origin &&
         (a.name != 0 || a.bounds == b.bounds);
}

/// Adds the names in `written` that stand for whole groups of this shape, by where they end.
void find_groups(const Context& context, const Syntax& written, const Shape& shape,
                 std::map<std::size_t, const Group*, std::greater<>>& groups) {
  if (written.kind == Kind::field && written.operands[0].kind == Kind::name) return;
  if (written.kind == Kind::name) {
    const Symbol* symbol = find_symbol(context, name_of(written), NameKind::anything);
    const Group* group = symbol ? std::get_if<Group>(&symbol->entity) : nullptr;
    if (group && agree(group->shape, shape)) groups[written.span.end] = group;
  }
  for (const Syntax& part : written.operands) find_groups(context, part, shape, groups);
}

/// In generic code, each field is given a call of its own.
std::string cure_for_each_field(const Context& context, const Syntax& written, const Shape& shape) {
  return (shape.is_generic || shape.is_for_users_generic) && !context.call_for_each_field.empty()
             ? context.call_for_each_field
             : spell_for_each_field(context, written, shape);
}

[[noreturn]] void refuse(const Context& context, Span use, const Shape& shape, std::string why,
                         const std::string& for_each, std::string_view for_all) {
  throw Mistake("several-fields", use, "{} could be meant for one field of `{}`, or for all",
                quote(context, use), spell(shape))
      .note(std::move(why))
      .help(fmt::format("for each field, write {}; for all, {}", for_each, for_all));
}

}  // namespace

bool names_several_regions(Context& context, const Syntax& written) {
  if (const Syntax* region = region_behind(context, written))
    return names_several_regions(context, *region);
  if (written.kind == Kind::call) return gives_several_regions(context, written);
  if (written.kind == Kind::bracket)
    return std::ranges::any_of(
        written.operands, [&](const Syntax& item) { return names_several_regions(context, item); });
  const Symbol* symbol = find_symbol(context, name_of(written), NameKind::anything);
  return symbol && std::holds_alternative<Group>(symbol->entity);
}

TiePointer tie_along(const Field& field, DimensionName name) {
  const std::set<DimensionName>& names = field.names[field.number];
  const bool is_own = names.empty() || (names.contains(name) && !field.shared_names.contains(name));
  return std::make_shared<const Tie>(Tie{field.shape, is_own});
}

void tie_index(Context& context, VariableId index, TiePointer tie) {
  if (!tie) return;
  context.variables[index].tie = std::move(tie);
  Symbol& in_force = context.names.scopes.back()
                         .try_emplace(context.field_indices, Symbol{Expr{Op::make_tuple}})
                         .first->second;
  std::get<Expr>(in_force.entity).operands.push_back(read_variable(context, index));
}

bool has_tied_index(const Context& context) { return !tied_indices(context).empty(); }

bool names_tied_index(const Context& context, const Syntax& written) {
  return !tied_indices_in(context, written).empty();
}

void require_one_element(Context& context, const Group& group, Span use) {
  if (context.domains.empty() || !group.shape.is_generic) return;
  for (const VariableId index : context.domains.back().indices)
    if (const VariableFacts& facts = context.variables[index];
        facts.tie && facts.tie->is_own && facts.dimension.name == 0 &&
        facts.dimension.bounds != value_numbers(context, point_region().box)[0])
      throw Mistake("several-fields", use,
                    "one field of {} is a number, so its region cannot be moved or resized",
                    quote(context, use))
          .help("declare that field as an array over `[0..1]`");
}

TiePointer tie_of_call(const Context& context, const Syntax& call) {
  if (context.names.tie) return context.names.tie;
  if (const std::vector<VariableId> indices = tied_indices_in(context, call); !indices.empty())
    return context.variables[indices.front()].tie;
  for (const Syntax& argument : std::span(call.operands).subspan(1))
    if (const auto field = field_of(context, argument); field && field->is_for_one_array)
      return std::make_shared<const Tie>(Tie{field->shape});
  return nullptr;
}

void refuse_group_in_tied_function(const Context& context, const Group& group) {
  if (!context.names.tie) return;
  // The caller picks the field of a parameter, as it does that of a generic.
  const bool is_passed = group.shape.is_generic ||
                         (group.source->kind == Kind::name && !group.source->meanings.empty() &&
                          find_local(context, group.source->meanings.front()));
  const Shape shape = as_generic(group.shape, is_passed);
  refuse(context, group.source->span, group.shape,
         "this function is called with an index or an element of one field",
         cure_for_each_field(context, *group.source, shape),
         "compute this outside the function, and name it with `let`");
}

void require_within_field(const Context& context, const Syntax& reduction, const Syntax* bracket,
                          const Expr& fold, const Domain& domain) {
  const std::optional<Field> field = field_of(context, reduction);
  if (!field) return;
  std::vector<VariableId> own = tied_indices(context);
  std::erase_if(own, [&](VariableId index) { return !context.variables[index].tie->is_own; });
  const auto is_run_along = [&](VariableId outer) {
    return std::ranges::any_of(domain.indices, [&](VariableId inner) {
      return run_along_one_dimension(context, outer, inner);
    });
  };
  const auto reads_own = [&](const Expr& part) {
    return part.op == Op::variable && std::ranges::count(own, VariableId(part.id)) > 0;
  };
  if (bracket && find_expr(fold, reads_own) &&
      (!field_of(context, *bracket) || std::ranges::any_of(own, is_run_along)))
    return;
  refuse(context, reduction.span, field->shape,
         "a reduction stays within a field only if it has that field's region in brackets, and "
         "uses an index of that region",
         cure_for_each_field(context, reduction, field->shape), "combine the fields' results");
}

void require_every_dimension(const Context& context, const Syntax& total, const FormulaType& type,
                             std::size_t field, const Domain& domain) {
  if (context.names.module->is_library ||
      !(type.is_for_one_array() || type.shape->is_for_users_generic))
    return;
  // A slice or a plain range, as in `[R, j]`, does not take a dimension that has a name.
  const auto takes_dimension = [&](VariableId index) {
    return context.variables[index].dimension.name != 0 || type.names[field].contains(0);
  };
  if (std::ranges::count_if(domain.indices, takes_dimension) >= type.ranks[field]) return;
  refuse(context, total.span, *type.shape, "it runs along only some of their dimensions",
         cure_for_each_field(context, total, *type.shape),
         "copy that part first, as in `[k in R] column = x[k, j]`, and reduce the copy");
}

void note_total(Context& context, const Syntax& total, const Shape& shape) {
  if (shape.is_generic || shape.is_for_users_generic) context.routine.total = shape;
  if (FormulaType* type = context.names.typing;
      type && !type->total && !context.names.module->is_library)
    type->total = {total.span, shape, cure_for_each_field(context, total, shape)};
}

void refuse_total_at_one_field(const Context& context, const FormulaType& type) {
  if (type.total && type.shape &&
      (type.is_for_one_array() || type.shape->is_for_users_generic ||
       (type.shape->was_generic && type.total->shape.is_generic)))
    refuse(context, type.total->span, type.total->shape,
           "it stands in a formula that is computed for one field at a time",
           type.total->for_each_field, "name it first with `let`");
}

std::string spell_for_each_field(const Context& context, const Syntax& written,
                                 const Shape& shape) {
  std::map<std::size_t, const Group*, std::greater<>> groups;
  find_groups(context, written, shape, groups);
  if (groups.empty()) return "this with that field's arrays";
  const std::string_view text =
      std::string_view(context.program.sources[written.span.file].text)
          .substr(written.span.begin, written.span.end - written.span.begin);
  std::vector<std::string> formulas;
  for (std::size_t field = 0; field < count_fields(shape); ++field) {
    std::string formula(text);
    for (const auto& [end, group] : groups)
      if (end > written.span.begin && end <= written.span.end)
        formula.insert(end - written.span.begin, suffixes_of(group->shape)[field]);
    formulas.push_back("`" + formula + "`");
  }
  return fmt::format("{}", fmt::join(formulas, " and "));
}

}  // namespace tessel::check

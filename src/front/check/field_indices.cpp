#include "front/check/field_indices.h"

#include <algorithm>

#include "front/check/captures.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/field_regions.h"
#include "front/check/groups.h"
#include "front/check/names.h"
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
    const Temporarily all(context.names.tied, Names::Tied::none);
    several = std::holds_alternative<Region>(check_entity(context, call)) &&
              std::ranges::any_of(
                  type.parts, [](const auto& part) { return part.second.takes == Takes::region; });
  });
  return several;
}

std::vector<VariableId> indices_in_force(const Context& context) {
  std::vector<VariableId> indices;
  if (context.names.tie) indices = context.names.tie->indices;
  for (const Scope& scope : context.names.scopes)
    if (const auto found = scope.find(context.field_indices); found != scope.end())
      for (const Expr& index : std::get<Expr>(found->second.entity).operands)
        indices.emplace_back(index.id);
  return indices;
}

/// Whether all the fields have this dimension of `region`, as they have S in `[R, S]`.
bool is_shared(const Context& context, const Field& field, const Syntax& region,
               DimensionName name) {
  const auto has_name = [&](const auto& names) { return names.contains(name); };
  if (name == 0 || std::ranges::any_of(field.names, has_name))
    return field.shared_names.contains(name);
  const Symbol* symbol = find_symbol(context, name_of(region), NameKind::anything);
  if (const auto* plain = symbol ? std::get_if<Region>(&symbol->entity) : nullptr)
    return std::ranges::count(plain->names, name) > 0;
  return std::ranges::any_of(
      region.operands, [&](const Syntax& part) { return is_shared(context, field, part, name); });
}

/// Stops at the first tie that is certain.
void find_tie(const Context& context, const Expr& value, std::span<const VariableId> in_force,
              TiePointer& best) {
  if (best && best->is_certain) return;
  const Expr& whole = value.op == Op::field ? value.operands[0] : value;
  if (whole.op != Op::variable)
    return for_each_child(value,
                          [&](const Expr& part) { find_tie(context, part, in_force, best); });
  const VariableFacts& facts = context.variables[VariableId(whole.id)];
  const bool counts = facts.origin == Origin::index
                          ? std::ranges::count(in_force, VariableId(whole.id)) > 0
                          : context.names.tie != nullptr;
  if (facts.tie && counts && !(value.op == Op::field && facts.tie->free_parts.contains(value.id)))
    best = facts.tie;
}

std::set<std::size_t> free_parts_of(const Context& context, const Expr& value) {
  std::set<std::size_t> parts;
  for (std::size_t i = 0; value.type.kind == Type::Kind::tuple && i < value.type.fields.size(); ++i)
    if (!tie_of(context, field_of(value, i))) parts.insert(i);
  return parts;
}

/// What a call or a reduction is given, directly or by the captures of functions.
struct Given {
  void add(const Entity& entity) {
    if (const auto* group = std::get_if<Group>(&entity)) groups.push_back(*group);
    if (const Expr* value = std::get_if<Expr>(&entity)) values.operands.push_back(*value);
    if (const auto* function = std::get_if<FunctionName>(&entity);
        function && function->captures && seen.insert(function->captures).second)
      for (const Capture& capture : *function->captures) add(capture.symbol.entity);
  }

  bool has_generic_group(const Context& context, const Field& field) const {
    return std::ranges::any_of(groups, [&](const Group& group) {
      return group.shape.is_generic && has_field(context, group, field);
    });
  }

  Expr values{Op::make_tuple};
  std::vector<Group> groups;
  std::set<Captures> seen;
};

Given given_to(const FunctionName& callee, const Arguments& arguments) {
  Given given;
  given.add(callee);
  for (const auto& argument : arguments)
    if (argument) given.add(argument->entity);
  return given;
}

/// Of several indices, a call goes by the innermost for which it is given a group.
TiePointer tie_among(const Context& context, const Given& given,
                     std::span<const VariableId> in_force, Span call) {
  TiePointer innermost, with_group;
  for (const VariableId& index : in_force) {
    if (!follows_index(given.values, {&index, 1})) continue;
    innermost = context.variables[index].tie;
    const auto is_own = [&](const Group& one) { return has_field(context, one, innermost->field); };
    if (!innermost || std::ranges::none_of(given.groups, is_own)) continue;
    if (with_group && !are_related(context, with_group->field, innermost->field))
      refuse_two_records(context, call);
    with_group = innermost;
  }
  if (with_group) return with_group;
  return innermost ? innermost : tie_of(context, given.values);
}

Given named_in(const Context& context, const Syntax& written) {
  Given given;
  for (const auto& [id, use] : used_names(context, written))
    if (const Symbol* symbol = find_local(context, id)) given.add(symbol->entity);
  return given;
}

/// Whether all its fields can be read at one index, so that `m[k]` is a tuple that may be meant
/// whole.
bool has_cells(const Context& context, const Group& group) {
  std::set<ValueNumbers> regions;
  for (const ArrayExpr& field : *group.fields) {
    const auto* view = std::get_if<ArrayView>(&field.entity);
    if (view == nullptr) return false;
    regions.insert(context.arrays[view->id].numbers);
  }
  return regions.size() == 1;
}

bool has_generic_region(const syntax::Function& function, const syntax::TypeExpr& array) {
  return std::ranges::any_of(function.generics, [&](const syntax::Name& generic) {
    return array.extent && std::ranges::any_of(array.extent->operands, [&](const Syntax& item) {
             return item.is_name(generic.id());
           });
  });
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

void tie_to_region(Context& context, VariableId variable, const Syntax& region,
                   DimensionName name) {
  TiePointer tie;
  if (const std::optional<Field> field = field_of(context, region)) {
    if (field->is_for_one_array && !is_shared(context, *field, region, name))
      tie = std::make_shared<const Tie>(Tie{*field});
  } else if (context.names.tie &&
             (name == 0 || is_field_dimension(context, name, context.names.tie->field)) &&
             names_several_regions(context, region)) {
    tie = context.names.tie;
  }
  tie_index(context, variable, std::move(tie));
}

void tie_index(Context& context, VariableId variable, TiePointer tie) {
  if (!tie) return;
  context.variables[variable].tie = std::move(tie);
  Symbol& in_force = context.names.scopes.back()
                         .try_emplace(context.field_indices, Symbol{Expr{Op::make_tuple}})
                         .first->second;
  std::get<Expr>(in_force.entity).operands.push_back(read_variable(context, variable));
}

bool is_tied(const Context& context, const Group& group) {
  const Names& names = context.names;
  if (!names.tie || names.tied == Names::Tied::none) return false;
  if (names.tied == Names::Tied::all_groups) return agree(group.shape, names.tie->field.shape);
  return (group.shape.is_generic || (names.tie->has_named_records && !has_cells(context, group))) &&
         has_field(context, group, names.tie->field);
}

Takes taken_by(Context& context, const std::function<void()>& check) {
  Takes takes = Takes::nothing;
  {
    const Temporarily afresh(context.taken, Takes::nothing);
    check();
    takes = context.taken;
  }
  note_taken(context, takes);
  return takes;
}

void note_holders(Context& context, const Syntax& pattern, Takes takes) {
  if (!context.names.tie) return;
  if (pattern.kind == Kind::tuple)
    for (const Syntax& part : pattern.operands) note_holders(context, part, takes);
  if (pattern.kind != Kind::name || pattern.meanings.empty()) return;
  for (Scope& scope : context.names.scopes)
    if (const auto found = scope.find(pattern.meanings.front()); found != scope.end())
      found->second.takes = std::max(found->second.takes, takes);
}

bool has_field_index(const Context& context) {
  return (context.names.tie && context.names.tie->is_certain) ||
         find_local(context, context.field_indices);
}

bool has_field_index(const Context& context, const Group& group) {
  const auto is_own = [&](const TiePointer& tie) {
    return tie && tie->is_certain &&
           relation_to(context, group.shape, names_in(context, group), tie->field) !=
               Relation::unrelated;
  };
  if (context.names.tie) return is_own(context.names.tie);
  return std::ranges::any_of(indices_in_force(context), [&](VariableId index) {
    return is_own(context.variables[index].tie);
  });
}

bool names_index_in_force(const Context& context, const Syntax& written) {
  const std::vector<VariableId> in_force = indices_in_force(context);
  return !in_force.empty() && follows_index(named_in(context, written).values, in_force);
}

void require_one_element(Context& context, const Group& group, Span use) {
  if (context.domains.empty()) return;
  for (const VariableId index : context.domains.back().indices)
    if (const VariableFacts& facts = context.variables[index];
        facts.tie && group.shape.is_generic && has_field(context, group, facts.tie->field) &&
        facts.dimension.bounds != value_numbers(context, point_region().box)[0])
      throw Mistake("several-fields", use,
                    "one field of {} is a number, so its region cannot be moved or resized",
                    quote(context, use))
          .help("declare that field as an array over `[0..1]`");
}

void refuse_two_records(const Context& context, Span use) {
  throw Mistake("several-fields", use,
                "{} reads two records over different regions, each at an index of one field",
                quote(context, use))
      .help("read the outer one outside the reduction, or write this for each field");
}

TiePointer tie_of(const Context& context, const Expr& value) {
  TiePointer best;
  find_tie(context, value, indices_in_force(context), best);
  return best;
}

TiePointer tie_of_new(const Context& context, Origin origin, const Expr* value) {
  const TiePointer& own = context.names.tie;
  if (!own || origin == Origin::index) return nullptr;
  if (const TiePointer tie = value ? tie_of(context, *value) : nullptr)
    return std::make_shared<const Tie>(Tie{.field = tie->field,
                                           .is_certain = own->is_certain && tie->is_certain,
                                           .free_parts = free_parts_of(context, *value)});
  // Anything may be assigned to it later.
  return origin == Origin::variable ? std::make_shared<const Tie>(Tie{own->field, false}) : nullptr;
}

bool names_field_index(const Context& context, const Syntax& written) {
  if (indices_in_force(context).empty()) return false;
  const Given given = named_in(context, written);
  const TiePointer tie = tie_of(context, given.values);
  return tie && tie->is_certain && given.has_generic_group(context, tie->field);
}

void require_certain(const Context& context, const Tie& tie, Span use) {
  if (!tie.is_certain)
    throw Mistake("several-fields", use, "{} could be meant for one field, or for all",
                  quote(context, use))
        .note("it is used with an element of one field, or with a `var` that may hold its index")
        .help(
            "for the one field, pass the index too; for all, compute this first, outside the "
            "function");
}

void tie_call(Context& context, FunctionName& callee, Arguments& arguments, Span call) {
  const std::vector<VariableId> in_force = indices_in_force(context);
  if (in_force.empty()) return;
  const Given given = given_to(callee, arguments);
  const TiePointer found = tie_among(context, given, in_force, call);
  if (!found) return;
  const bool has_index = follows_index(given.values, in_force) ||
                         (context.names.tie && context.names.tie->is_certain && found->is_certain);
  const Field& field = found->field;
  const bool is_generic = given.has_generic_group(context, field);
  const bool may_see_group = !given.groups.empty() || !callee.module->is_library;
  if (!is_generic && !(has_index && may_see_group)) return;
  callee.tie = std::make_shared<const Tie>(Tie{field, has_index, in_force});
  std::ranges::copy(given.values.operands, std::back_inserter(context.tied_arguments));
  // A parameter that is one array can only mean the one field.
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    std::optional<ArrayExpr>& argument = arguments[i];
    const syntax::TypeExpr& type = callee.syntax->parameters[i].type;
    if (!argument || type.kind != syntax::TypeExpr::Kind::array) continue;
    const Group* group = group_in(*argument);
    if (!group || !group->shape.is_generic || has_generic_region(*callee.syntax, type)) continue;
    const Temporarily inside(context.names, names_around(callee));
    if (is_tied(context, *group)) argument->entity = one_field(context, *group, argument->span);
  }
}

TiePointer inherited_tie(const Context& context, const FunctionName& callee,
                         const Arguments& arguments) {
  const TiePointer& own = context.names.tie;
  if (callee.tie || !own || !own->is_certain || context.names.tied == Names::Tied::none ||
      !given_to(callee, arguments).has_generic_group(context, own->field))
    return nullptr;
  return std::make_shared<const Tie>(Tie{own->field, true, own->indices, true});
}

std::string key_of_ties(const Context& context, const TiePointer& tie, std::span<const Expr> values,
                        std::span<const DimensionName> passed) {
  std::string key =
      fmt::format("{} {} {:d}{:d}{:d}:", shape_key(tie->field.shape), tie->field.number,
                  tie->is_certain, tie->is_inherited, tie->has_named_records);
  for (const auto& names : tie->field.names) key += fmt::format("{};", fmt::join(names, ","));
  for (const DimensionName name : passed)
    key += is_field_dimension(context, name, tie->field) ? '+' : '-';
  for (const Expr& value : values) {
    const TiePointer own = tie_of(context, value);
    key += own ? fmt::format("{} {:d} {};", own->field.number, own->is_certain,
                             fmt::join(free_parts_of(context, value), ","))
               : ";";
  }
  return key;
}

}  // namespace tessel::check

// `let`, `var`, `param`, `tunable`, `region` and `direction`.
#include <algorithm>

#include "front/check/ambiguous_tuples.h"
#include "front/check/arrays.h"
#include "front/check/conversions.h"
#include "front/check/derive/derived_functions.h"
#include "front/check/domains.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/group_statements.h"
#include "front/check/kept_states.h"
#include "front/check/names.h"
#include "front/check/regions.h"
#include "front/check/statements.h"
#include "front/check/texts.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = syntax::Declare::Kind;
using Role = Symbol::Role;

/// Short enough to compute again at each use, which keeps `let k = i + 1` a shift.
bool is_rematerialisable(const Context& context, const Expr& value) {
  constexpr std::size_t kLongestFormula = 32;
  return is_stable(context, value) && node_count(value) <= kLongestFormula;
}

void name_array(Context& context, const syntax::Name& name, ArrayId array, Kind kind) {
  context.program.arrays[array].name = name.text;
  context.program.arrays[array].span = name.span;
  context.arrays[array].access =
      kind == Kind::let ? ArrayFacts::Access::constant : ArrayFacts::Access::writable;
  declare(context, name, ArrayView{array});
}

/// Names a block's value, which is the `element` of a hidden array.
void name_element(Context& context, const syntax::Name& name, Expr element) {
  if (const Domain& domain = context.domains.back(); !domain.mask.empty())
    context.arrays[ArrayId(element.id)].masked_block = to_tree(domain);
  declare(context, name, std::move(element), Role::per_element);
}

/// Outside a prefix, a value that differs by element makes an array. Inside one it stays a value.
enum class Placement { anywhere, under_prefix, whole_array };

void name_value(Context& context, const syntax::Name& name, Expr value, Kind kind,
                Placement placement) {
  if (value.type.kind == Type::Kind::string) {
    if (kind == Kind::let && value.op == Op::literal)
      return declare(context, name, std::move(value));
    require_uniform(context, value, "a string");
  }
  const bool varies = find_free_index(context, value) || placement == Placement::whole_array ||
                      (placement == Placement::under_prefix && kind == Kind::var);
  if (!varies)
    return declare(context, name,
                   define(context, name, std::move(value),
                          kind == Kind::var ? Origin::variable : Origin::constant));
  if (context.domains.empty()) require_uniform(context, value, "this");
  if (placement == Placement::under_prefix && kind == Kind::let &&
      is_rematerialisable(context, value))
    return declare(context, name, std::move(value), Role::per_element);
  Expr element = store_hidden(context, context.domains.back(), name, std::move(value));
  const ArrayId array(element.id);
  if (placement == Placement::whole_array) return name_array(context, name, array, kind);
  if (kind == Kind::let) context.arrays[array].access = ArrayFacts::Access::constant;
  name_element(context, name, std::move(element));
}

void bind_pattern(Context& context, const Syntax& pattern, Expr value, Kind kind,
                  Placement placement) {
  if (pattern.kind == Syntax::Kind::name)
    return name_value(context, name_of(pattern), std::move(value), kind, placement);
  if (value.op != Op::make_tuple && !is_cheap(value)) value = hold(context, std::move(value));
  std::vector<Expr> fields = take_apart(context, pattern, std::move(value));
  for (std::size_t i = 0; i < fields.size(); ++i)
    if (pattern.operands[i].text != "_")
      bind_pattern(context, pattern.operands[i], std::move(fields[i]), kind, placement);
}

syntax::Name only_name(const Syntax& pattern) {
  if (pattern.kind != Syntax::Kind::name)
    throw Mistake("bad-pattern", pattern.span, "only a tuple can be taken apart")
        .help("give this one name");
  return name_of(pattern);
}

/// `nonzero(A)` follows A, so a region that is named keeps a copy of the pattern.
void declare_region(Context& context, const syntax::Name& name, Region region) {
  for (Region::Mask& mask : region.masks) {
    if (context.program.arrays[mask.array].name.empty() ||
        context.arrays[mask.array].access != ArrayFacts::Access::writable)
      continue;
    Region source = context.arrays[mask.array].region;
    source.masks = {{mask.array}};
    Domain domain;
    close_domain(context, domain, std::move(source), name.span);
    Expr kept = std::exchange(domain.mask, {})[0];
    mask.array = ArrayId(store_hidden(context, domain, {"", name.span}, std::move(kept)).id);
  }
  declare(context, name, name_region(context, name, std::move(region)));
}

// Names that share a type and a value share one check of them, before any of the names is visible.

void declare_typed_arrays(Context& context, const syntax::Declare& written) {
  const syntax::TypeExpr& type = *written.type;
  Temporarily domains(context.domains, {});
  const Region region = check_extent(context, *type.extent);
  box_of(region, type.extent->span);
  const Type element = check_type(context, type.parts[0]);
  const BorderRule border = check_border(context, type, element);
  std::vector<std::pair<syntax::Name, ArrayId>> arrays;
  for (const Syntax* pattern : written.patterns()) {
    const syntax::Name name = only_name(*pattern);
    arrays.emplace_back(name, declare_array(context, name, element, region, border, type.storage));
  }
  if (written.value) {
    const Region own = context.arrays[arrays[0].second].region;
    const ArrayExpr whole = check_whole(context, *written.value, own);
    if (std::holds_alternative<ArrayView>(whole.entity))
      require_over(context, whole, own, fmt::format("the value of `{}`", arrays[0].first.text),
                   whole.span);
    for (const auto& [name, array] : arrays) fill_array(context, array, whole);
  } else if (const std::optional<Expr> empty = empty_states(context, element, type.span)) {
    for (const auto& [name, array] : arrays) fill_array(context, array, {*empty, {}, type.span});
  }
  for (const auto& [name, array] : arrays) name_array(context, name, array, written.kind);
}

void declare_zeros(Context& context, const syntax::Name& name, const Type& type,
                   Placement placement) {
  if (placement == Placement::under_prefix) {
    const Domain& domain = context.domains.back();
    const ArrayId array = declare_array(context, name, type, *domain.region);
    context.program.arrays[array].is_block_variable = true;
    return name_element(context, name, element_at(context, array, domain, name.span));
  }
  const VariableId variable = new_variable(context, name, type, Origin::variable);
  emit(context, tree::Declare{variable}, name.span);
  declare(context, name, read_variable(context, variable));
}

void declare_typed_values(Context& context, const syntax::Declare& written, Placement placement) {
  const Type type = check_type(context, *written.type);
  std::optional<Expr> value;
  if (written.value)
    value = coerce(context, check_value(context, *written.value), type,
                   quote(context, written.pattern.span));
  else
    value = empty_states(context, type, written.type->span);
  for (const Syntax* pattern : written.patterns()) {
    if (value)
      bind_pattern(context, *pattern, *value, written.kind, placement);
    else
      declare_zeros(context, only_name(*pattern), type, placement);
  }
}

ArrayExpr check_whole_value(Context& context, const syntax::Declare& written) {
  return written.pattern.kind == Syntax::Kind::tuple ? check_parts(context, *written.value)
                                                     : check_fields(context, *written.value);
}

void declare_inferred(Context& context, const syntax::Declare& written, Placement placement) {
  const Syntax& source = *written.value;
  const ArrayId first_new(context.arrays.size());
  const bool is_whole = placement == Placement::anywhere;
  ArrayExpr whole =
      is_whole ? check_whole_value(context, written) : ArrayExpr{check_entity(context, source)};
  refuse_transposition(whole);
  if (is_whole && group_in(whole))
    return declare_group(context, written, *group_in(whole), first_new);
  std::optional<Pushed<Domain>> domain;
  if (is_whole) domain.emplace(context.domains, std::move(whole.domain));
  Entity& entity = whole.entity;
  if ((source.function || is_derived_function(context, source)) && written.kind == Kind::let)
    return declare(context, only_name(written.pattern), std::move(entity));
  if (Region* region = std::get_if<Region>(&entity)) {
    if (written.kind == Kind::var)
      throw Mistake("not-a-value", written.pattern.span, "a region cannot change")
          .help("declare it with `region`");
    return declare_region(context, only_name(written.pattern), std::move(*region));
  }
  const ArrayView* view = std::get_if<ArrayView>(&entity);
  // An array that was made just now has no other name, so it need not be copied.
  if (view && !view->shape && view->id >= first_new && placement == Placement::anywhere &&
      written.pattern.kind == Syntax::Kind::name)
    return name_array(context, name_of(written.pattern), view->id, written.kind);
  Expr value = value_of(context, std::move(entity), source.span);
  if (domain && (*domain)->region) placement = Placement::whole_array;
  if (placement == Placement::anywhere) domain.reset();
  bind_pattern(context, written.pattern, std::move(value), written.kind, placement);
}

void declare_parameter(Context& context, const syntax::Name& name, const Type& type,
                       std::optional<Expr> value, Kind kind) {
  for (const tree::Parameter& other : context.program.parameters)
    if (const tree::Variable& earlier = context.program.variables[other.variable];
        earlier.name == name.text)
      throw Mistake("duplicate-name", name.span, "there are two parameters called `{}`", name.text)
          .see(earlier.span, "the other one");
  const bool is_tunable = kind == Kind::tunable;
  if (is_tunable && type.kind == Type::Kind::string)
    throw Mistake("not-a-value", name.span, "text cannot be tunable")
        .help("declare it with `param`");
  const VariableId variable =
      is_tunable ? new_variable(context, name, type, Origin::tunable)
                 : new_variable(context, name, type, Origin::launch, value ? &*value : nullptr);
  context.program.parameters.push_back({variable, !value, is_tunable});
  emit(context, tree::Declare{variable, std::move(value)}, name.span);
  declare(context, name, read_variable(context, variable));
}

void declare_parameters(Context& context, const syntax::Declare& written) {
  std::optional<Expr> value;
  tree::Block work = collect(context, [&] {
    if (written.value) value = check_value(context, *written.value);
  });
  const Type type = written.type ? check_type(context, *written.type) : value->type;
  if (type == Type::strings())
    throw Mistake("type-mismatch", written.pattern.span, "a `param` cannot be a list")
        .help("make it a `string`, and give that to `split`, `glob` or `lines`");
  if (value)
    value = coerce(context, std::move(*value), type,
                   fmt::format("the default of `{}`", written.pattern.text));
  // A default that takes work, which can fail or have effects, is left out if nothing will use it.
  const auto patterns = written.patterns();
  const auto is_set = [&](const Syntax* name) {
    return written.kind == Kind::param && context.settings &&
           context.settings->contains(name->text);
  };
  if ((!work.empty() || (value && find_expr(*value, is_distributed))) &&
      std::ranges::all_of(patterns, is_set)) {
    for (const Syntax* name : patterns)
      context.program.fixed_settings[name->text] = context.settings->at(name->text);
    work.clear();
    value.reset();
  }
  append(context, std::move(work));
  for (const Syntax* name : patterns)
    declare_parameter(context, name_of(*name), type, value, written.kind);
}

/// A direction is written out at each use, so that the compiler sees the width of a shift.
void declare_direction(Context& context, const syntax::Declare& written) {
  std::vector<Expr> distances =
      to_integers(context, check_value(context, *written.value), "a direction");
  for (Expr& distance : distances) {
    require_uniform(context, distance, "a direction");
    distance = hold(context, std::move(distance));
  }
  declare(context, name_of(written.pattern), one_or_tuple(std::move(distances)), Role::direction);
}

}  // namespace

Expr hold(Context& context, Expr value) {
  if (is_rematerialisable(context, value)) return value;
  if (value.op == Op::make_tuple) {
    for (Expr& field : value.operands) field = hold(context, std::move(field));
    return value;
  }
  const syntax::Name name{"", value.span};
  if (!find_free_index(context, value)) return define(context, name, std::move(value));
  if (context.domains.empty() || !context.domains.back().region)
    require_uniform(context, value, "this");
  return store_hidden(context, context.domains.back(), name, std::move(value));
}

std::vector<Expr> take_apart(Context& context, const Syntax& pattern, Expr value) {
  refuse_state(value, "be taken apart");
  if (value.type.kind != Type::Kind::tuple || value.type.fields.size() != pattern.operands.size())
    throw Mistake("bad-pattern", pattern.span, "{} cannot be taken apart into {}",
                  a_value_of(value.type), counted(pattern.operands.size(), "name"))
        .help(value.type.kind == Type::Kind::tuple
                  ? "give one name for each field, and `_` for those that are not needed"
                  : "");
  return spread(context, std::move(value));
}

void check_declare(Context& context, const syntax::Declare& declare, Span span) {
  const Kind kind = declare.kind;
  const bool is_parameter = kind == Kind::param || kind == Kind::tunable;
  if ((is_parameter || (kind == Kind::input && !declare.value)) && !at_top_level(context))
    throw Mistake("misplaced", declare.pattern.span,
                  "this can only be declared at the top level of a file")
        .help(kind == Kind::input ? "elsewhere, an input names its file: add `from \"path\"`"
                                  : "move it out of the braces");
  if (kind == Kind::input && !context.domains.empty())
    throw Mistake("misplaced", span, "a file holds a whole array, so it takes no prefix")
        .help("move this out of the prefix");
  if ((kind == Kind::region || kind == Kind::direction) && declare.type)
    throw Mistake("misplaced", declare.type->span, "this declaration takes no type");
  Temporarily sizes(context.sizes_may_be_unknown,
                    context.domains.empty() && (kind == Kind::region || kind == Kind::input));
  const Placement placement =
      context.domains.empty() ? Placement::anywhere : Placement::under_prefix;
  if (is_parameter) return declare_parameters(context, declare);
  if (kind == Kind::input) return check_input(context, declare, span);
  if (kind == Kind::direction) return declare_direction(context, declare);
  if (kind == Kind::region)
    return declare_region(context, name_of(declare.pattern), check_extent(context, *declare.value));
  if (!declare.type) return declare_inferred(context, declare, placement);
  if (const auto group = check_group_type(context, *declare.type))
    return declare_typed_groups(context, declare, *group);
  if (declare.type->kind == syntax::TypeExpr::Kind::array)
    return declare_typed_arrays(context, declare);
  declare_typed_values(context, declare, placement);
}

}  // namespace tessel::check

#include "front/check/kept_states.h"

#include <algorithm>

#include "base/types/values.h"
#include "front/check/conversions.h"
#include "front/check/domains.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/names.h"
#include "front/check/reductions.h"
#include "front/check/types.h"

namespace tessel::check {

struct KeptState {
  ReductionName reduction;
  CallBinding binding;  // Its parameters mean the same everywhere. Its inputs have only types.
  std::string key;      // Equal for the same reduction, types and parameters.
  bool starts_as_zeros = false;
  std::vector<Type> inputs;  // With the index, if it sees one.
  std::string spelled_inputs;
};

namespace {

constexpr std::string_view kPrefix = "state of ";

const KeptState& facts_of(const Context& context, const Type& state) {
  return *context.kept_states.at(state.name);
}

std::vector<Expr> parameters_of(const KeptState& kept) {
  std::vector<Expr> values = values_of(kept.binding);
  values.resize(values.size() - kept.reduction.syntax->inputs.size());
  return values;
}

/// A state may be used in any function, so its parameters must be visible there, and never change.
void fix_parameter(Context& context, Entity& parameter) {
  Expr* value = std::get_if<Expr>(&parameter);
  if (!value) return;
  if (const auto constant = demand_constant(context, *value))
    *value = convert(context, with_span(integer(*constant), value->span), value->type);
  if (!is_fixed_at_top(context, *value))
    throw Mistake("bad-state", value->span, "a kept state's parameters must be constants")
        .help("use numbers, `param`s, and `let`s of the top level");
}

/// Those that are written in `<...>`. The others are `f64`.
Scope generics_of(Context& context, const syntax::Reduction& reduction,
                  const syntax::TypeExpr& written) {
  if (written.parts.size() > reduction.generics.size())
    throw Mistake("argument-count", written.span, "`{}` has {}", reduction.name.text,
                  counted(reduction.generics.size(), "generic type"));
  Scope scope;
  for (std::size_t i = 0; i < reduction.generics.size(); ++i)
    scope[reduction.generics[i].id()] = {
        i < written.parts.size() ? check_type(context, written.parts[i]) : Type::real(),
        written.span};
  return scope;
}

CallBinding bind_state(Context& context, ReductionName reduction, const syntax::TypeExpr& written) {
  const syntax::Reduction& declared = *reduction.syntax;
  const Signature signature = signature_of(reduction);
  Scope scope = generics_of(context, declared, written);
  Arguments arguments = check_arguments(
      context, declared.name, declared.parameters,
      written.extent ? std::span(written.extent->operands) : std::span<const Syntax>(),
      written.span, "parameter");
  for (std::size_t i = 0; i < arguments.size(); ++i)
    if (arguments[i])
      scope[declared.parameters[i].name.id()] = {arguments[i]->entity, written.span};
  for (const syntax::Parameter& input : declared.inputs) {
    const Temporarily names(context.names, signature.around.with(scope));
    const Type type = check_type(context, input.type);
    arguments.push_back(
        ArrayExpr{read_variable(context, new_variable(context, input.name, type, Origin::variable)),
                  {},
                  written.span});
  }
  return bind_arguments(context, signature, std::move(arguments), written.span);
}

/// As a user would write it, and unlike that of any other state.
std::string name_for(const Context& context, const KeptState& kept,
                     const syntax::TypeExpr& written) {
  for (const auto& [name, other] : context.kept_states)
    if (other->key == kept.key) return name;
  std::string name = std::string(kPrefix) + written.name;
  std::vector<std::string> types, values;
  for (const auto& [id, generic] : kept.binding.generics)
    if (const Type* type = std::get_if<Type>(&generic.entity)) types.push_back(to_string(*type));
  for (const Expr& value : parameters_of(kept))
    values.push_back(value.op == Op::literal ? format_value(value.type, value.value.data())
                     : value.op == Op::variable
                         ? context.program.variables[VariableId(value.id)].name
                         : "...");
  if (!types.empty()) name += fmt::format("<{}>", fmt::join(types, ", "));
  if (!values.empty()) name += fmt::format("({})", fmt::join(values, ", "));
  while (context.kept_states.contains(name)) name += "'";
  return name;
}

Type state_type(Context& context, ReductionName reduction, const syntax::TypeExpr& written) {
  const Temporarily domains(context.domains, {});
  KeptState kept{reduction};
  const tree::Block work =
      collect(context, [&] { kept.binding = bind_state(context, reduction, written); });
  if (!work.empty() || !kept.binding.captured.empty())
    throw Mistake("bad-state", written.span, "a kept state's parameters must be constants")
        .help("name them first at the top level, with `let` or `fn`");
  for (std::size_t i = 0; i < reduction.syntax->parameters.size(); ++i)
    fix_parameter(context, kept.binding.arguments[i]);
  kept.key = fmt::format("{} {}", fmt::ptr(reduction.syntax), kept.binding.key);
  for (const Expr& value : parameters_of(kept))
    kept.key += fmt::format(" {}", fmt::join(value_numbers(context, value), ","));

  const tree::Reduction& steps =
      context.program.reductions[instantiate(context, reduction, kept.binding, written.span)];
  kept.starts_as_zeros = steps.identity.empty();
  std::vector<std::string> inputs;
  for (const VariableId input : steps.inputs) {
    kept.inputs.push_back(context.program.variables[input].type);
    inputs.push_back(context.program.variables[input].name);
  }
  kept.spelled_inputs = fmt::format("({})", fmt::join(inputs, ", "));
  Type type = context.program.variables[steps.state].type;
  type.name = name_for(context, kept, written);
  context.kept_states[type.name] = std::make_shared<KeptState>(std::move(kept));
  return type;
}

/// One value for each of the reduction's inputs.
std::vector<Expr> inputs_in(Context& context, const Type& state, Expr taken) {
  const KeptState& kept = facts_of(context, state);
  const std::string what = fmt::format("what {} takes", a_value_of(state));
  if (kept.inputs.size() == 1 && !is_state(taken.type))
    return list(coerce(context, std::move(taken), kept.inputs[0], what));
  const Span span = taken.span;
  if (is_state(taken.type) || taken.type.kind != Type::Kind::tuple ||
      taken.type.fields.size() != kept.inputs.size())
    throw Mistake("bad-state", span, "{} takes `{}`, or a state of the same type",
                  a_value_of(state), kept.spelled_inputs)
        .label("this is " + a_value_of(taken.type))
        .help(kept.spelled_inputs.ends_with("index)")
                  ? "you say what `index` an element has, as in `best += (x, step)`"
                  : "");
  std::vector<Expr> inputs = spread(context, std::move(taken));
  for (std::size_t i = 0; i < inputs.size(); ++i)
    inputs[i] = coerce(context, with_span(std::move(inputs[i]), span), kept.inputs[i], what);
  return inputs;
}

Expr call_on(Context& context, const Type& state, Step step, std::vector<Expr> arguments,
             Span span) {
  const KeptState kept = facts_of(context, state);
  if (step == Step::combine)
    context.program.reductions[instantiate(context, kept.reduction, kept.binding, span)]
        .has_kept_states_combined = true;
  Expr call = call_step(context, kept.reduction, kept.binding, step, parameters_of(kept),
                        std::move(arguments), span);
  if (step != Step::finalize) {
    call.type = state;
    context.program.functions[tree::FunctionId(call.id)].result = state;
  }
  return call;
}

}  // namespace

bool is_state(const Type& type) { return type.name.starts_with(kPrefix); }

bool holds_state(const Type& type) {
  return is_state(type) || std::ranges::any_of(type.fields, holds_state);
}

std::optional<Type> check_state_type(Context& context, const syntax::TypeExpr& written) {
  const syntax::Name name = name_of(written);
  const bool has_arguments = written.extent || !written.parts.empty();
  const Symbol* symbol = find_symbol(context, name, NameKind::callable);
  if (symbol && std::holds_alternative<ReductionName>(symbol->entity) &&
      (has_arguments || !find_symbol(context, name, NameKind::type)))
    return state_type(context,
                      std::get<ReductionName>(look_up(context, name, NameKind::callable).entity),
                      written);
  if (!has_arguments) return std::nullopt;
  throw Mistake("wrong-kind", written.span, "`{}` is {}, not a reduction", name.text,
                describe(look_up(context, name, NameKind::callable).entity))
      .help("only the type of a reduction's state has parameters, as in `histogram(8, 0, 1)`");
}

std::optional<Expr> empty_states(Context& context, const Type& type, Span span) {
  if (is_state(type)) {
    if (facts_of(context, type).starts_as_zeros) return std::nullopt;
    return call_on(context, type, Step::identity, {}, span);
  }
  std::vector<Expr> parts;
  bool are_zeros = true;
  for (const Type& field : type.fields) {
    std::optional<Expr> part = empty_states(context, field, span);
    are_zeros &= !part;
    parts.push_back(part ? std::move(*part) : Expr{.type = field, .span = span});
  }
  if (are_zeros) return std::nullopt;
  for (Expr& part : parts)
    if (part.op == Op::literal) part.value.resize(size_of(part.type));
  return make(type.kind == Type::Kind::small ? Op::fill_small : Op::make_tuple, type,
              std::move(parts));
}

Expr take_into(Context& context, Expr state, Expr taken, Span span) {
  const Type type = state.type;
  if (taken.type == type)
    return call_on(context, type, Step::combine, list(std::move(state), std::move(taken)), span);
  const auto accumulate = [&](std::vector<Expr> pair) {
    std::vector<Expr> arguments = inputs_in(context, type, std::move(pair[1]));
    arguments.insert(arguments.begin(), std::move(pair[0]));
    return call_on(context, type, Step::accumulate, std::move(arguments), span);
  };
  const bool is_spread = facts_of(context, type).inputs.size() > 1 && taken.op != Op::make_tuple;
  std::vector<Expr> pair = list(std::move(state), std::move(taken));
  return is_spread ? share(context, std::move(pair), accumulate) : accumulate(std::move(pair));
}

Expr state_of_all(Context& context, const Type& state, const Domain& domain, Expr taken,
                  Span span) {
  if (!is_state(state))
    throw Mistake("colliding-update", span, "several indices may update these states")
        .help("update each state by itself, as in `stats[key].low += x`");
  const KeptState kept = facts_of(context, state);
  const bool takes_states = taken.type == state;
  tree::Reduce use{
      .reduction = instantiate(context, kept.reduction, kept.binding, span,
                               takes_states ? Gives::state_of_states : Gives::kept_state),
      .parameters = parameters_of(kept),
      .domain = to_tree(domain),
      .inputs =
          takes_states ? list(std::move(taken)) : inputs_in(context, state, std::move(taken))};
  return {.op = Op::reduce, .type = state, .span = span, .reduce = {std::move(use)}};
}

void refuse_state(const Expr& value, std::string_view use) {
  if (is_state(value.type))
    throw Mistake("bad-state", value.span, "{} cannot {}", a_value_of(value.type), use)
        .help("`result(s)` gives a state's result, and `s += x` adds an element or another state");
}

void add_state_builtins(BuiltinRules& rules) {
  rules["result"] = {
      1, 1, [](const BuiltinCall& call) -> Entity {
        Expr state = check_value(call.context, call.arguments[0]);
        const Type type = state.type;
        if (!is_state(type))
          throw Mistake("bad-state", state.span, "`result` needs a reduction's state")
              .label("this is " + a_value_of(type))
              .help("a reduction's name is the type of its state: `var m: moments`");
        return call_on(call.context, type, Step::finalize, list(std::move(state)), call.span);
      }};
}

}  // namespace tessel::check

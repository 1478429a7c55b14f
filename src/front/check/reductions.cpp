#include "front/check/reductions.h"

#include <algorithm>

#include "front/check/captures.h"
#include "front/check/conversions.h"
#include "front/check/effects.h"
#include "front/check/facts.h"
#include "front/check/functions.h"
#include "front/check/inout.h"
#include "front/check/kept_states.h"
#include "front/check/names.h"
#include "front/check/per_element.h"
#include "front/check/types.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

void require_complete(const syntax::Reduction& written) {
  const char* missing = !written.state        ? "state"
                        : !written.accumulate ? "accumulate"
                        : !written.combine    ? "combine"
                                              : nullptr;
  if (missing)
    throw Mistake("missing-step", written.name.span, "`{}` has no `{}`", written.name.text, missing)
        .note(
            "a reduction needs `state { ... }`, `accumulate { ... }` and `combine(right) { ... }`");
}

bool mentions(const tree::Block& block, VariableId variable) {
  return any_expr(block, [&](const Expr& expr) {
    return expr.op == Op::variable && expr.id == variable.value;
  });
}

class Steps {
 public:
  Steps(Context& context, const syntax::Reduction& written)
      : context_(context),
        written_(written),
        checked_{written.name.text, written.name.span, written.commutative, written.approximate} {}

  tree::Reduction check(const CallBinding& binding) {
    receive(binding);
    declare_state();
    if (written_.identity)
      checked_.identity = check_step(*written_.identity, Result{}, checked_.state);
    start_inner_states();
    check_accumulation();
    checked_.right =
        new_variable(context_, *written_.combine->argument, state_type(), Origin::argument);
    checked_.combine = check_step(*written_.combine, Result{}, checked_.state, checked_.right);
    check_finalize();
    return std::move(checked_);
  }

 private:
  Type state_type() const { return context_.program.variables[checked_.state].type; }

  bool is_input(NameId name) const {
    return std::ranges::any_of(
        written_.inputs, [&](const syntax::Parameter& input) { return input.name.id() == name; });
  }

  void receive_hidden(CallBinding& binding) {
    std::vector<Entity> received;
    for (const auto& [name, symbol, is_stored, id] : binding.captured) {
      const Expr* value = std::get_if<Expr>(&symbol.entity);
      if (!value || is_stored || value->type.kind == Type::Kind::region)
        throw Mistake("impure-step", context_.uses.back().span,
                      "the function that `{}` is given {} `{}`", written_.name.text,
                      is_stored ? "changes" : "uses", name)
            .see(symbol.span, "declared here")
            .note("a reduction's steps may only read values from outside");
      checked_.parameters.push_back(
          new_variable(context_, {name, symbol.span}, value->type, Origin::argument, value));
      received.emplace_back(read_variable(context_, checked_.parameters.back()));
    }
    Captures none;
    receive_captures(context_, none, binding, received);
  }

  void receive(CallBinding binding) {
    receive_hidden(binding);
    for (std::size_t i = 0; i < binding.arguments.size(); ++i) {
      const bool is_input = i >= written_.parameters.size();
      const syntax::Parameter& parameter =
          is_input ? written_.inputs[i - written_.parameters.size()] : written_.parameters[i];
      const syntax::Name& name = parameter.name;
      if (parameter.inout)
        throw Mistake("bad-signature", name.span, "a reduction changes only its state");
      const Expr* value = std::get_if<Expr>(&binding.arguments[i]);
      if (!value && !is_input &&
          written_.parameters[i].type.kind == syntax::TypeExpr::Kind::function) {
        declare(context_, name, binding.arguments[i]);
        continue;
      }
      if (!value || value->type.kind == Type::Kind::string)
        throw Mistake("bad-signature", name.span, "`{}` cannot be {}", name.text,
                      describe(binding.arguments[i]))
            .note(
                "a reduction's inputs are one element's values; its parameters are values or "
                "functions");
      const VariableId variable =
          new_variable(context_, name, value->type, Origin::argument, is_input ? nullptr : value);
      (is_input ? checked_.inputs : checked_.parameters).push_back(variable);
      if (!is_input) declare(context_, name, read_variable(context_, variable));
    }
  }

  void declare_state() {
    const Type type = check_type(context_, *written_.state);
    checked_.state =
        new_variable(context_, {"state", written_.state->span}, type, Origin::variable);
    const Expr state = read_variable(context_, checked_.state);
    for (std::size_t i = 0; i < type.fields.size(); ++i)
      declare(context_, written_.state->field_names[i], field_of(state, i));
    context_.names.scopes.back().try_emplace(written_.whole_state.id(),
                                             Symbol{state, written_.state->span});
  }

  tree::Block check_step(const syntax::Reduction::Step& step, std::optional<Result> result,
                         VariableId first_own, std::optional<VariableId> argument = std::nullopt) {
    // A copy of the scope, so that the step's argument cannot hide a field or a parameter.
    Pushed scope(context_.names.scopes, context_.names.scopes.back());
    Temporarily routine(context_.routine, {Routine::Kind::step, step.name.text, std::move(result)});
    if (argument) declare(context_, *step.argument, read_variable(context_, *argument));
    tree::Block block = check_body(context_, step.body, step.name.span);
    if (const auto effect = find_effect(context_, block, first_own))
      report(context_,
             Mistake("impure-step", effect->span, "`{}` {}", step.name.text, effect->doing)
                 .note("a step runs on any process, any number of times, and all but `finalize` "
                       "may change the state")
                 .help("bring values in as inputs or parameters, and out as the result"),
             step.name.span);
    if (context_.routine.result->type) checked_.result = *context_.routine.result->type;
    substitute_pinned(context_, block, checked_.parameters);
    return block;
  }

  /// A field may be the state of another reduction.
  void start_inner_states() {
    const Span span = written_.state->span;
    if (std::optional<Expr> empty = empty_states(context_, state_type(), span))
      checked_.identity.insert(
          checked_.identity.begin(),
          {tree::Assign{read_variable(context_, checked_.state), std::move(*empty)}, span});
  }

  void check_accumulation() {
    Pushed scope(context_.names.scopes, context_.names.scopes.back());
    for (std::size_t i = 0; i < checked_.inputs.size(); ++i)
      declare(context_, written_.inputs[i].name, read_variable(context_, checked_.inputs[i]));
    const VariableId index =
        new_variable(context_, {"index", written_.name.span}, Type::integer(), Origin::argument);
    const auto [other, is_free] = scope->try_emplace(
        written_.index.id(), Symbol{read_variable(context_, index), written_.name.span});
    if (!is_free && !is_input(written_.index.id())) other->second.role = Symbol::Role::hides_index;
    checked_.accumulate = check_step(*written_.accumulate, Result{}, checked_.state);
    if (const auto& run = written_.accumulate_run) {
      const VariableId length =
          new_variable(context_, *run->argument, Type::integer(), Origin::argument);
      checked_.accumulate_run = {length, check_step(*run, Result{}, checked_.state, length)};
    }
    checked_.sees_index =
        mentions(checked_.accumulate, index) ||
        (checked_.accumulate_run && mentions(checked_.accumulate_run->body, index));
    if (checked_.sees_index) checked_.inputs.push_back(index);
  }

  /// Without a `finalize`, the result is the state's only field, or else the whole state.
  void check_finalize() {
    if (!written_.finalize) {
      Expr result = read_variable(context_, checked_.state);
      if (result.type.fields.size() == 1) result = field_of(std::move(result), 0);
      checked_.result = result.type;
      checked_.finalize = {{tree::Return{std::move(result)}, written_.name.span}};
      return;
    }
    checked_.finalize =
        check_step(*written_.finalize, std::nullopt, VariableId(context_.variables.size()));
    if (checked_.result == Type{} || checked_.result.kind == Type::Kind::region)
      throw Mistake("missing-return", written_.finalize->name.span,
                    "`finalize` must return a value");
  }

  Context& context_;
  const syntax::Reduction& written_;
  tree::Reduction checked_;
};

/// Reads of them, or the values of those that are pinned.
std::vector<Expr> own_parameters(Context& context, const tree::Reduction& steps) {
  std::vector<Expr> values = read_variables(context, steps.parameters);
  for (Expr& value : values)
    if (const auto pinned = context.variables[VariableId(value.id)].pinned)
      value = convert(context, integer(*pinned), value.type);
  return values;
}

bool try_instance(Context& context, ReductionName reduction, std::int64_t trial) {
  const std::size_t failures = context.failures;
  const Span span = reduction.syntax->name.span;
  const Signature signature = signature_of(reduction);
  attempt(context, span, [&] {
    const Arguments none(signature.parameters.size());
    instantiate(context, reduction, bind_arguments(context, signature, none, span, trial), span);
  });
  return context.failures == failures;
}

}  // namespace

tree::Reduction check_steps(Context& context, ReductionName reduction, const CallBinding& binding,
                            Span use) {
  const syntax::Reduction& written = *reduction.syntax;
  const auto depth = deeper(context, use, kLevelsPerCall);
  Pushed in_use(context.uses, {use, !written.generics.empty()});
  Temporarily names(context.names, {reduction.module, {binding.generics}});
  Temporarily domains(context.domains, {});
  Temporarily sizes(context.sizes_may_be_unknown, false);
  try {
    require_complete(written);
    return Steps(context, written).check(binding);
  } catch (Mistake& mistake) {
    report(context, std::move(mistake), use);
    throw Mistake();
  }
}

tree::ReductionId instantiate(Context& context, ReductionName reduction, const CallBinding& binding,
                              Span use, Gives gives) {
  const syntax::Reduction& written = *reduction.syntax;
  const InstanceKey key{&written, binding.key + std::to_string(int(gives))};
  std::vector<Expr> parameters =
      values_of({.arguments = {binding.arguments.begin(),
                               binding.arguments.begin() + written.parameters.size()},
                 .captured = binding.captured});
  if (const Instantiation* known = find_instance(context, context.reductions, key, parameters))
    return tree::ReductionId(known->id);

  tree::Reduction checked = check_steps(context, reduction, binding, use);
  if (gives != Gives::result) {
    const Expr state = read_variable(context, checked.state);
    checked.origin = instantiate(context, reduction, binding, use);
    if (gives == Gives::state_of_states) {
      checked.takes_states = true;
      checked.inputs = {new_variable(context, {"", use}, state.type, Origin::argument)};
      Expr both =
          call_step(context, reduction, binding, Step::combine, own_parameters(context, checked),
                    list(state, read_variable(context, checked.inputs[0])), use);
      checked.accumulate = {{tree::Assign{state, std::move(both)}, use}};
    }
    if (gives != Gives::state && (std::exchange(checked.sees_index, false) || checked.takes_states))
      checked.accumulate_run.reset();
    checked.result = state.type;
    checked.finalize = {{tree::Return{state}, use}};
  }
  Instantiation instance{0, checked.parameters};
  instance.id = context.program.reductions.add(std::move(checked)).value;
  return tree::ReductionId(context.reductions.emplace(key, std::move(instance))->second.id);
}

Expr call_step(Context& context, ReductionName reduction, const CallBinding& binding, Step step,
               const std::vector<Expr>& parameters, std::vector<Expr> arguments, Span use) {
  // A function needs variables of its own.
  tree::Reduction steps = check_steps(context, reduction, binding, use);
  Closure closure{context};
  for (std::size_t i = 0; i < parameters.size(); ++i)
    closure.pass(steps.parameters[i], parameters[i]);
  for (std::size_t i = 0; i < arguments.size(); ++i)
    closure.pass(i == 0                  ? steps.state
                 : step == Step::combine ? steps.right
                                         : steps.inputs[i - 1],
                 std::move(arguments[i]));
  if (step == Step::finalize)
    return closure.call(steps.name, steps.result, std::move(steps.finalize), use);
  tree::Function function{.span = use,
                          .body = std::move(step == Step::identity     ? steps.identity
                                            : step == Step::accumulate ? steps.accumulate
                                                                       : steps.combine)};
  if (step == Step::identity)
    function.body.insert(function.body.begin(), {tree::Declare{steps.state}, use});
  const Expr state = read_variable(context, steps.state);
  return_inouts(function, {state});
  return closure.call(steps.name, state.type, std::move(function.body), use);
}

Expr combine_states(Context& context, ReductionName reduction, const CallBinding& binding,
                    std::vector<Expr> states, Span use) {
  const std::vector<Expr> parameters = states[0].reduce[0].parameters;
  Expr total = std::move(states[0]);
  for (const Expr& right : std::span(states).subspan(1))
    total = call_step(context, reduction, binding, Step::combine, parameters,
                      list(std::move(total), right), use);
  return call_step(context, reduction, binding, Step::finalize, parameters, list(std::move(total)),
                   use);
}

void check_unused(Context& context, ReductionName reduction) {
  const syntax::Reduction& written = *reduction.syntax;
  for (const syntax::Parameter* parameter : signature_of(reduction).parameters)
    if (parameter->type.kind == syntax::TypeExpr::Kind::function ||
        parameter->type.kind == syntax::TypeExpr::Kind::region)
      return;
  // Small sizes let a few random inputs fill the state. Guesses that do not suit it are no mistake.
  const std::size_t reported = context.diagnostics.size();
  for (const std::int64_t trial : {3, 16}) {
    context.diagnostics.resize(reported);
    const Savepoint before(context);
    if (try_instance(context, reduction, trial)) return;
    before.roll_back(context);
  }
  if (!written.generics.empty()) context.diagnostics.resize(reported);
}

}  // namespace tessel::check

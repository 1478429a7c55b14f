#include "front/check/functions.h"

#include <algorithm>
#include <numeric>

#include "front/check/captures.h"
#include "front/check/conversions.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/group_results.h"
#include "front/check/group_statements.h"
#include "front/check/inout.h"
#include "front/check/names.h"
#include "front/check/per_element.h"
#include "front/check/regions.h"
#include "front/check/specialise.h"
#include "front/check/statements.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

ArrayId receive_array(Context& context, tree::Function& function, const syntax::Name& name,
                      ArrayId argument) {
  tree::Array array = context.program.arrays[argument];
  array.name = name.text;
  array.span = name.span;
  function.array_parameters.push_back(
      new_opaque_array(context, std::move(array), context.arrays[argument].border));
  context.arrays[function.array_parameters.back()].access = ArrayFacts::Access::parameter;
  return function.array_parameters.back();
}

Expr receive_value(Context& context, tree::Function& function, const syntax::Name& name,
                   const Expr& argument, Origin origin = Origin::argument) {
  function.parameters.push_back(new_variable(context, name, argument.type, origin, &argument));
  return read_variable(context, function.parameters.back());
}

/// `box`, divided into factors of these ranks, under names that are the function's own.
Region own_region(Context& context, const std::string& name, const Expr& box,
                  const std::vector<int>& factors) {
  Region region{.box = box, .names = new_names(context, name, rank_of(box))};
  int first = 0;
  for (int rank : factors)
    region.parts.push_back(axes(box, std::exchange(first, first + rank), rank));
  return region;
}

Entity receive(Context& context, tree::Function& function, const syntax::Parameter& parameter,
               const Entity& argument) {
  if (const ArrayView* view = std::get_if<ArrayView>(&argument)) {
    const ArrayId array = receive_array(context, function, parameter.name, view->id);
    context.arrays[array].is_argument = true;
    if (parameter.inout) context.arrays[array].access = ArrayFacts::Access::writable;
    return ArrayView{array};
  }
  if (const Region* passed = std::get_if<Region>(&argument)) {
    Region region = own_region(context, parameter.name.text,
                               receive_value(context, function, parameter.name, passed->box),
                               factors_of(*passed));
    for (const Region::Mask& mask : passed->masks)
      region.masks.push_back(
          {receive_array(context, function, {"", parameter.name.span}, mask.array), mask.first});
    return region;
  }
  const Expr* value = std::get_if<Expr>(&argument);
  return value && (value->type.kind != Type::Kind::string || value->op != Op::literal)
             ? receive_value(context, function, parameter.name, *value,
                             parameter.inout ? Origin::variable : Origin::argument)
             : argument;
}

/// A parameter for each of the hidden arguments.
std::vector<Entity> receive_hidden(Context& context, tree::Function& function,
                                   const CallBinding& binding) {
  std::vector<Entity> received;
  for (const auto& [name, symbol, is_stored, id] : binding.captured) {
    received.push_back(receive(context, function, {.name = {name, symbol.span}, .inout = is_stored},
                               symbol.entity));
    const auto* view = std::get_if<ArrayView>(&received.back());
    if (!view) continue;
    const ArrayId outer = std::get<ArrayView>(symbol.entity).id;
    keep_region(context, view->id, outer);
    context.arrays[view->id].is_captured = true;
    if (context.arrays[outer].access == ArrayFacts::Access::constant)
      context.arrays[view->id].access = ArrayFacts::Access::constant;
  }
  return received;
}

/// The caller has made sure that each array is over the region that its parameter names.
void declare_parameters(Context& context, tree::Function& function, const syntax::Function& written,
                        const CallBinding& binding) {
  Scope& scope = context.names.scopes.emplace_back(binding.generics);
  std::vector<Entity> received;
  for (std::size_t i = 0; i < written.parameters.size(); ++i) {
    received.push_back(receive(context, function, written.parameters[i], binding.arguments[i]));
    declare(context, written.parameters[i].name, received.back());
  }
  for (const CallBinding::RegionSource& source : binding.regions) {
    const Expr whole = region_of(context, std::get<ArrayView>(received[source.parameter])).box;
    const int rank = std::reduce(source.factors.begin(), source.factors.end());
    scope[source.name.id()].entity = own_region(
        context, source.name.text,
        define(context, {source.name.text, written.name.span}, axes(whole, source.first, rank)),
        source.factors);
    std::vector<DimensionName>& names = std::get<Region>(scope[source.name.id()].entity).names;
    if (keeps_names(binding, written, source.name.id()))
      names = std::get<Region>(binding.generics.at(source.name.id()).entity).names;
    else if (lends_names(context.names, binding))
      for (std::size_t d = 0; const DimensionName name : users_names(context, binding, source))
        context.dimensions[names.at(d++)].passed_as = name;
  }
  join_split_names(context, written, scope);
  for (std::size_t i = 0; i < received.size(); ++i) {
    const ArrayView* view = std::get_if<ArrayView>(&received[i]);
    if (!view) continue;
    const Region region = settle(context, check_extent(context, *written.parameters[i].type.extent),
                                 written.name.span);
    context.arrays[view->id].numbers = value_numbers(context, region.box);
    context.arrays[view->id].region = region;
  }
  for (ArrayId array : function.array_parameters) {
    const auto first = std::ranges::find(function.array_parameters, context.arrays[array].numbers,
                                         [&](ArrayId id) { return context.arrays[id].numbers; });
    function.known.push_back({context.arrays[array].border.kind,
                              std::size_t(first - function.array_parameters.begin())});
  }
  context.routine.first_array = ArrayId(context.arrays.size());
}

void declare_result(Context& context, const syntax::TypeExpr& type) {
  if (type.kind == Kind::region) return;  // Its rank comes from the first `return`.
  if (const auto group = check_group_type(context, type))
    return declare_group_result(context, *group, type.span);
  Result result{check_type(context, type.kind == Kind::array ? type.parts[0] : type)};
  if (type.kind == Kind::array) {
    const Region region = settle(context, check_extent(context, *type.extent), type.span);
    box_of(region, type.extent->span);
    result = {result.type,        region.rank(),
              factors_of(region), check_border(context, type, *result.type),
              type.storage,       region.names};
    result.region = in_terms_of_parameters(context, region);
    context.routine.result_region = region;
  }
  context.routine.result = std::move(result);
}

/// Makes the function a pure one that reads its arrays as tables, or says why it cannot be.
void make_per_element(const Context& context, tree::Function& function, VariableId first_own,
                      bool gives_value, bool recurses) {
  std::optional<Effect> effect = find_effect(context, function.body, first_own, true);
  if (!effect && (recurses || !gives_value))
    effect = {function.span,
              recurses ? "reads arrays or prints, and calls itself" : "gives no value"};
  if (effect)
    throw Mistake("call-per-element", context.uses.back().span,
                  "`{}` cannot be called for each element", function.name)
        .label("its arguments differ from element to element")
        .see(effect->span, "it " + effect->doing)
        .help(
            "such a function may loop and read arrays, and reduce over indices that it names; "
            "do anything else before the statement");
  function.pure = true;
  function.tables = std::exchange(function.array_parameters, {});
  add_tables(function);
}

void check_instance(Context& context, FunctionName function, CallBinding binding,
                    Instantiation& instance, bool may_be_pure, Called called) {
  const syntax::Function& written = *function.syntax;
  const tree::FunctionId id(instance.id);
  const VariableId first_own(context.variables.size());
  Temporarily routine(context.routine, {called == Called::once ? Routine::Kind::function
                                                               : Routine::Kind::per_element,
                                        written.name.text});
  Temporarily domains(context.domains, {});
  Temporarily sizes(context.sizes_may_be_unknown, false);
  tree::Function checked{written.name.text, written.name.span};
  const Temporarily tie(context.names.tie, function.tie);
  const std::vector<Entity> hidden = receive_hidden(context, checked, binding);
  receive_captures(context, function.captures, binding, hidden);
  Temporarily names(context.names, names_around(function));
  checked.body = collect(context, [&] {
    declare_parameters(context, checked, written, binding);
    instance.own_names = passed_names(binding, written, context.names.scopes.back());
    if (written.result) declare_result(context, *written.result);
  });
  std::vector<Expr> inouts;
  for (std::size_t i = 0; i < hidden.size(); ++i)
    if (const Expr* value = std::get_if<Expr>(&hidden[i]); value && binding.captured[i].is_stored)
      inouts.push_back(*value);
  for (const syntax::Parameter& parameter : written.parameters)
    if (is_inout_value(parameter))
      inouts.push_back(std::get<Expr>(context.names.scopes.back().at(parameter.name.id()).entity));
  auto gives_value = [&] {
    const Result result = instance.result.value_or(Result{});
    return result.rank == 0 && (result.type || !inouts.empty());
  };
  instance.parameters = checked.parameters;
  instance.result = context.routine.result;
  add_result_parameters(context, instance.result.value_or(Result{}), checked);
  checked.pure = may_be_pure && checked.array_parameters.empty() && gives_value();
  context.program.functions[id] = checked;  // For recursive calls.

  const std::size_t failures = context.failures;
  for (tree::Stmt& statement : check_body(context, written.body, written.name.span))
    checked.body.push_back(std::move(statement));
  instance.total = context.routine.total;
  instance.result = context.routine.result;
  add_result_parameters(context, *instance.result, checked);
  return_inouts(checked, inouts);
  checked.result = outcome_type(inouts, *instance.result).value_or(Type{});
  checked.pure = may_be_pure && checked.array_parameters.empty() && gives_value() &&
                 !find_effect(context, checked.body, first_own);
  if (called == Called::per_element) {
    if (context.failures != failures) throw Mistake();
    make_per_element(context, checked, first_own, gives_value(), instance.called_recursively);
  }
  substitute_pinned(context, checked.body, checked.parameters);
  context.program.functions[id] = std::move(checked);
}

/// A result whose type is not written has that in which the values of all `return`s meet.
void infer_result(Routine& routine, const Expr& value) {
  if (!routine.returned) return;
  std::vector<Expr>& met = *routine.returned;
  if (auto both = meet(met.empty() ? value : met.back(), value)) met.push_back(std::move(*both));
  routine.result->type = met.back().type;
}

void return_array(Context& context, ArrayExpr whole, Span span) {
  Routine& routine = context.routine;
  const Region region = routine.result_region ? *routine.result_region : *region_of(context, whole);
  if (!routine.result)
    routine.result = {.type = element_type(context, whole),
                      .rank = region.rank(),
                      .factors = factors_of(region),
                      .names = region.names,
                      .region = in_terms_of_parameters(context, region)};
  if (auto& known = routine.result->region;
      known &&
      value_numbers(context, known->box) !=
          value_numbers(context, in_terms_of_parameters(context, region).value_or(region).box))
    known.reset();
  infer_result(routine, {Op::variable, element_type(context, whole)});
  const Result& result = *routine.result;
  if (region.rank() != result.rank)
    throw Mistake("rank-mismatch", whole.span, "the result must have {}, but this has {}",
                  counted(result.rank, "dimension"), region.rank());
  const ArrayView* view = std::get_if<ArrayView>(&whole.entity);
  if (view)
    require_over(context, whole, region, fmt::format("the result of `{}`", routine.name), span);
  // A local array is handed over without a copy if nothing could tell.
  const bool as_it_is = view && !view->shape && view->id >= routine.first_array &&
                        element_type(context, *view) == *result.type &&
                        context.arrays[view->id].border.kind == Border::none &&
                        context.program.arrays[view->id].storage != Storage::sparse &&
                        result.border.kind == Border::none && result.storage == Storage::automatic;
  const ArrayId array = as_it_is ? view->id
                                 : declare_array(context, {"", span}, *result.type, region,
                                                 result.border, result.storage);
  if (!as_it_is) fill_array(context, array, std::move(whole));
  emit(context, tree::Return{std::nullopt, array}, span);
}

void return_value(Context& context, Entity entity, Span span) {
  Routine& routine = context.routine;
  const Region* region = std::get_if<Region>(&entity);
  Expr value =
      region ? with_span(box_of(*region, span), span) : value_of(context, std::move(entity), span);
  require_uniform(context, value, "a result");
  if (!routine.result)
    routine.result = {.type = value.type,
                      .names = region ? region->names : std::vector<DimensionName>()};
  infer_result(routine, value);
  // While the type is being inferred, the value waits for it.
  if (!routine.returned || !converts_implicitly(value.type, *routine.result->type))
    value = coerce(context, std::move(value), *routine.result->type,
                   fmt::format("the result of `{}`", routine.name));
  emit(context, tree::Return{std::move(value)}, span);
}

void convert_results(Context& context, tree::Block& body, const Type& type) {
  for_each_statement(body, [&](tree::Stmt& statement) {
    if (auto* result = std::get_if<tree::Return>(&statement.node); result && result->value)
      result->value = convert(context, std::move(*result->value), type);
  });
}

}  // namespace

Instantiation& instantiate(Context& context, FunctionName function, const CallBinding& binding,
                           Span use, Called called) {
  const InstanceKey key{function.syntax, binding.key + (called == Called::once ? "" : "each")};
  if (Instantiation* known = find_instance(context, context.functions, key, values_of(binding))) {
    known->called_recursively |= !known->finished;
    for (VariableId parameter : known->parameters)
      context.variables[parameter].passed_recursively |= !known->finished;
    return *known;
  }
  const auto depth = deeper(context, use, kLevelsPerCall);
  Pushed in_use(context.uses, {use, !function.syntax->generics.empty()});
  const Savepoint before(context);
  const bool may_be_pure = !context.known_impure.contains(key);
  Instantiation& instance =
      context.functions.emplace(key, Instantiation{context.program.functions.add({}).value})
          ->second;
  instance.first_variable = VariableId(before.variables);
  instance.first_array = ArrayId(before.arrays);
  try {
    check_instance(context, function, binding, instance, may_be_pure, called);
  } catch (Mistake& mistake) {
    report(context, std::move(mistake), use);
    before.roll_back(context);
    throw Mistake();
  }
  instance.finished = true;
  require_one_name(context, instance, std::exchange(instance.inouts_to_check, {}));
  const tree::Function& checked = context.program.functions[tree::FunctionId(instance.id)];
  const bool gives_value = checked.result != Type{} && instance.result->rank == 0;
  if (!may_be_pure || !instance.called_recursively || checked.pure || !gives_value ||
      !checked.array_parameters.empty())
    return instance;
  // Its recursive calls were checked on the wrong guess that it is pure.
  context.known_impure.insert(key);
  before.roll_back(context);
  return instantiate(context, function, binding, use);
}

void check_return(Context& context, const syntax::Return& statement, Span span) {
  Routine& routine = context.routine;
  if (routine.kind == Routine::Kind::main)
    throw Mistake("misplaced", span, "`return` is outside any function");
  if (!routine.result && !statement.value) routine.result = Result{};
  if (routine.result && routine.result->exists() != statement.value.has_value())
    throw Mistake("bad-return", span, "`{}` {}", routine.name,
                  statement.value ? "has no result" : "must return a result");
  if (!statement.value) return emit(context, tree::Return{}, span);

  Temporarily domains(context.domains, {});
  if (routine.result && routine.result->group)
    return return_group(
        context, check_for_fields(context, *statement.value, routine.result->group->shape), span);
  if (routine.result && routine.result->rank == 0)
    return return_value(context, check_entity(context, *statement.value), statement.value->span);
  ArrayExpr whole = check_fields(context, *statement.value, routine.result_region);
  if (group_in(whole) && !routine.result && routine.kind != Routine::Kind::step) {
    declare_group_result(context, type_of(context, *group_in(whole)), whole.span);
    return return_group(context, std::move(whole), span);
  }
  if (region_of(context, whole)) return return_array(context, std::move(whole), span);
  if (routine.result) as_array(context, whole.entity, whole.span);
  return_value(context, std::move(whole.entity), whole.span);
}

tree::Block check_body(Context& context, const syntax::Block& body, Span name) {
  const std::size_t failures = context.failures;
  const Savepoint before(context);
  if (!context.routine.result) context.routine.returned.emplace();
  tree::Block block = check_block(context, body);
  const auto met = std::exchange(context.routine.returned, {}).value_or(std::vector<Expr>());
  if (context.failures == failures && !met.empty()) {
    if (context.routine.result->rank == 0) {
      convert_results(context, block, met.back().type);
    } else if (met.front().type != met.back().type) {
      before.roll_back(context);  // The earlier `return`s filled arrays of another type.
      block = check_block(context, body);
    }
  }
  const bool sound = context.failures == failures;
  if (!context.routine.result && !sound) throw Mistake();
  if (!context.routine.result) context.routine.result = Result{};
  if (sound && context.routine.result->exists() && !always_returns(block))
    report(context,
           Mistake("missing-return", name, "`{}` can end without returning a result",
                   context.routine.name)
               .help("end every path with `return`"),
           name);
  return block;
}

}  // namespace tessel::check

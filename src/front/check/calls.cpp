#include "front/check/calls.h"

#include <algorithm>

#include "front/check/ambiguous_tuples.h"
#include "front/check/builtins.h"
#include "front/check/catalogues.h"
#include "front/check/conversions.h"
#include "front/check/derive/derived_functions.h"
#include "front/check/effects.h"
#include "front/check/expressions.h"
#include "front/check/externs.h"
#include "front/check/facts.h"
#include "front/check/field_indices.h"
#include "front/check/functions.h"
#include "front/check/group_results.h"
#include "front/check/group_statements.h"
#include "front/check/inlining.h"
#include "front/check/inout.h"
#include "front/check/names.h"
#include "front/check/per_element.h"
#include "front/check/reduction_uses.h"
#include "front/check/regions.h"
#include "front/check/specialise.h"
#include "front/check/texts.h"
#include "front/check/types.h"
#include "front/syntax/parse.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

constexpr std::int64_t kTrialInteger = 16;

std::span<const Syntax> arguments_of(const Syntax& call) {
  return std::span(call.operands).subspan(1);
}

Expr convert_explicitly(Context& context, const Type& type, const Syntax& call) {
  if (call.operands.size() != 2)
    throw Mistake("argument-count", call.span, "a conversion takes one value")
        .help("`complex(re, im)` makes a complex number");
  Expr value = check_value(context, call.operands[1]);
  if (std::optional<Expr> cell = convert_cell(context, value, type)) return std::move(*cell);
  if (type.is_number() && value.type == Type{Type::Kind::string})
    return ask(context, TextVerb::parse, {{"", std::move(value)}}, type, call.span);
  if (!type.is_scalar() || !value.type.is_scalar() ||
      (value.type.is_complex() && !type.is_complex()))
    return coerce(context, std::move(value), type, "this");
  return convert(context, std::move(value), type);
}

/// A record with arrays takes its fields as a function would. They get the types that it declares.
Group construct_group(Context& context, RecordName record, const GroupType& type,
                      const Syntax& call) {
  const auto& [name, fields] = *record.syntax;
  syntax::Function made{name};
  for (std::size_t i = 0; i < fields.parts.size(); ++i)
    made.parameters.push_back({fields.field_names[i], fields.parts[i]});
  Arguments arguments = check_arguments(
      context, name,
      for_caller(context, signature_of(FunctionName{&made, record.module}), made.parameters),
      arguments_of(call), call.span, "field");
  std::vector<ArrayExpr> values;
  for (std::size_t i = 0; i < arguments.size(); ++i)
    std::ranges::move(split(context, std::move(*arguments[i]), type.shape.parts[i]),
                      std::back_inserter(values));
  return as_group_of_type(context, {name.text, call.span}, type, values);
}

Entity construct(Context& context, RecordName record, const Syntax& call) {
  const Syntax& callee = call.operands[0];
  if (const auto group = check_group_type(context, as_type(name_of(callee))))
    return construct_group(context, record, *group, call);
  const Type type = check_record(context, record);
  std::vector<syntax::Parameter> parameters;
  for (const syntax::Name& name : record.syntax->fields.field_names) parameters.push_back({name});
  Arguments arguments = check_arguments(context, record.syntax->name, parameters,
                                        arguments_of(call), call.span, "field");
  std::vector<Expr> fields;
  for (std::size_t i = 0; i < arguments.size(); ++i)
    fields.push_back(coerce(context, std::get<Expr>(std::move(arguments[i]->entity)),
                            type.fields[i], fmt::format("`{}`", type.field_names[i])));
  return make(Op::make_tuple, type, std::move(fields));
}

/// What the caller calls the dimensions of a result: those that it passed keep their names.
std::vector<DimensionName> names_of_result(const Context& context, FunctionName function,
                                           const CallBinding& binding,
                                           const Instantiation& instance,
                                           std::vector<DimensionName> names) {
  const std::vector<DimensionName>& own = instance.own_names;
  const auto passed = passed_names(binding, *function.syntax, binding.names.scopes.back());
  for (DimensionName& name : names)
    if (const auto found = std::ranges::find(own, context.dimensions[name].origin);
        found != own.end())
      name = passed[found - own.begin()];
  return names;
}

/// If the signature names the result's region, the caller can know which region that is.
ArrayId receive_result(Context& context, FunctionName function, const CallBinding& binding,
                       const Result& result, Span span) {
  if (function.syntax->result) {
    Temporarily names(context.names, binding.names);
    Temporarily domains(context.domains, {});
    std::optional<Region> region;
    const tree::Block needed =
        collect(context, [&] { region = check_extent(context, *function.syntax->result->extent); });
    if (needed.empty() && is_stable(context, region->box))
      return new_array(context, {"", span}, *result.type, *region, result.border, result.storage);
  }
  return new_opaque_array(context,
                          {"", *result.type, result.rank, result.factors, result.storage, span},
                          result.border);
}

std::vector<ArrayId> arrays_of(const CallBinding& binding) {
  std::vector<ArrayId> arrays;
  for (const Capture& capture : binding.captured)
    if (const auto* view = std::get_if<ArrayView>(&capture.symbol.entity))
      arrays.push_back(view->id);
  for (const Entity& argument : binding.arguments) {
    if (const ArrayView* view = std::get_if<ArrayView>(&argument)) arrays.push_back(view->id);
    if (const Region* region = std::get_if<Region>(&argument))
      for (const Region::Mask& mask : region->masks) arrays.push_back(mask.array);
  }
  return arrays;
}

void note_formula(Context& context, ArrayId result, Expr box) {
  const ValueNumbers numbers = value_numbers(context, box);
  for (std::size_t d = 0; d < numbers.size(); ++d)
    context.equal_numbers[context.arrays[result].numbers[d]] =
        first_equal_number(context, numbers[d]);
  context.arrays[result].formula = std::move(box);
}

/// What a call gives: `value` has any `inout` values before the function's own result.
struct Outcome {
  std::optional<Expr> value;
  std::optional<ArrayId> array;
  std::vector<DimensionName> names;  // Of the array's dimensions, or a region's.
  std::optional<Group> group;
};

Outcome emit_call(Context& context, FunctionName function, const CallBinding& binding,
                  const Instantiation& instance, const std::optional<Type>& type, Span span) {
  tree::Call call{tree::FunctionId(instance.id), values_of(binding), arrays_of(binding)};
  if (instance.result && instance.result->rank > 0) {
    call.result_array = receive_result(context, function, binding, *instance.result, span);
    context.arrays[*call.result_array].access = ArrayFacts::Access::constant;
  }
  const auto rename = [&](std::vector<DimensionName> names) {
    return names_of_result(context, function, binding, instance, std::move(names));
  };
  const Result result = instance.result.value_or(Result{});
  std::optional<Group> group;
  if (result.group) group = receive_group(context, *result.group, call, rename, span);
  if (result.region && instance.finished)
    if (Expr box = in_terms_of_arguments(context, *result.region, call).box;
        is_stable(context, box))
      note_formula(context, *call.result_array, std::move(box));
  if (type) call.result = new_variable(context, {"", span}, *type, Origin::constant);
  emit(context, call, span);
  return {type ? std::optional(read_variable(context, *call.result)) : std::nullopt,
          call.result_array, rename(result.names), std::move(group)};
}

bool differs_by_element(const Context& context, const CallBinding& binding) {
  return std::ranges::any_of(values_of(binding),
                             [&](const Expr& value) { return find_free_index(context, value); });
}

Outcome call_declared(Context& context, FunctionName function, const CallBinding& binding,
                      const std::vector<Expr>& inouts, Span span) {
  const syntax::Function& written = *function.syntax;
  Instantiation* instance = &instantiate(context, function, binding, span);
  if (!instance->finished && (!written.result || written.result->kind == Kind::region) &&
      syntax::returns_value(written.body))
    throw Mistake("recursion-needs-type", span,
                  "`{}` calls itself, so the type of its result must be written", written.name.text)
        .see(written.name.span, "declared here")
        .help("add `-> type` after its parameters");
  require_one_name(context, *instance, inouts);
  if (instance->total) context.routine.total = instance->total;
  const auto type = outcome_type(inouts, instance->result.value_or(Result{}));
  if (!context.program.functions[tree::FunctionId(instance->id)].pure) {
    const bool varies = differs_by_element(context, binding);
    if (!varies && context.routine.kind != Routine::Kind::per_element)
      return emit_call(context, function, binding, *instance, type, span);
    if (varies && instance->finished && inouts.empty())
      if (auto formula = inline_call(context, written, binding, *instance->result))
        return {formula};
    instance = &instantiate(context, function, binding, span, Called::per_element);
  }
  if (!type) throw Mistake();  // It is unfinished, and will be refused for calling itself.
  return {call_pure(context, tree::FunctionId(instance->id), *type, values_of(binding),
                    arrays_of(binding), span),
          std::nullopt,
          names_of_result(context, function, binding, *instance,
                          instance->result.value_or(Result{}).names)};
}

/// Where a call stands. Only as a statement can it change values that differ by element.
enum class Stands { in_expression, alone };

std::optional<Entity> call_bound(Context& context, FunctionName function, CallBinding binding,
                                 Span span, Stands stands) {
  const syntax::Function& written = *function.syntax;
  std::optional<Temporarily<std::deque<Domain>>> outside_domains;
  const auto is_stored_value = [](const Capture& capture) {
    return capture.is_stored && std::holds_alternative<Expr>(capture.symbol.entity);
  };
  if (stands == Stands::in_expression && (std::ranges::any_of(written.parameters, is_inout_value) ||
                                          std::ranges::any_of(binding.captured, is_stored_value))) {
    if (differs_by_element(context, binding))
      throw Mistake("bad-inout", span,
                    "for each element, a call that changes values must be a statement of its own")
          .help("have it give its result through another `inout` value");
    outside_domains.emplace(context.domains, std::deque<Domain>());
  }
  const std::vector<Expr> inouts = inout_targets(context, written, binding, span);
  const std::size_t emitted = context.out->size();
  Outcome outcome = written.library ? Outcome{call_extern(context, written, binding, span)}
                                    : call_declared(context, function, binding, inouts, span);
  if (!inouts.empty()) {
    require_left_alone(context, written, inouts, std::span(*context.out).subspan(emitted));
    const bool has_result = outcome.value->type != outcome_type(inouts, {});
    outcome.value = assign_inouts(context, inouts, *outcome.value, has_result, span);
  }
  if (outcome.group) return with_values(*outcome.group, outcome.value);
  if (outcome.array) {
    context.arrays[*outcome.array].region.names = outcome.names;
    return ArrayView{*outcome.array};
  }
  if (outcome.value && outcome.value->type.kind == Type::Kind::region)
    return Region::whole(with_span(*outcome.value, span), outcome.names);
  if (!outcome.value) return std::nullopt;
  return as_result_of(context, binding, std::move(*outcome.value));
}

bool is_generic_group(const std::optional<ArrayExpr>& argument) {
  return argument && group_in(*argument) && group_in(*argument)->shape.is_generic;
}

bool is_for_users_generic(const std::optional<ArrayExpr>& argument) {
  return argument && group_in(*argument) && group_in(*argument)->shape.is_for_users_generic;
}

bool captures_users_generic(const FunctionName& function) {
  return function.captures && std::ranges::any_of(*function.captures, [](const Capture& capture) {
           return is_for_users_generic(ArrayExpr{capture.symbol.entity});
         });
}

/// A call for each element is bound again for each field, with all that its defaults do.
void refuse_repeated_changes(const Context& context, std::span<const tree::Stmt> binding,
                             Span call) {
  if (const Changes changes = changes_of(context, binding);
      !changes.arrays.empty() || !changes.variables.empty())
    throw Mistake("several-fields", call,
                  "a default of this call would make its changes once for each field")
        .help("give that argument yourself");
}

std::optional<Entity> call_with(Context& context, const FunctionName& declared, Arguments arguments,
                                Span span, Stands stands, bool is_repeated = false) {
  const bool is_generic = std::ranges::any_of(arguments, is_generic_group);
  const bool is_for_users =
      std::ranges::any_of(arguments, is_for_users_generic) || captures_users_generic(declared);
  const FunctionName function = specialise(context, declared, arguments);
  const std::size_t emitted = context.out->size();
  CallBinding binding = bind_arguments(context, signature_of(function), std::move(arguments), span);
  if (is_repeated) refuse_repeated_changes(context, std::span(*context.out).subspan(emitted), span);
  join_split_names(context, *function.syntax, binding.names.scopes.back());
  std::optional<Entity> result = call_bound(context, function, std::move(binding), span, stands);
  if (Group* group = result ? std::get_if<Group>(&*result) : nullptr) {
    if (!is_generic) group->shape = as_generic(std::move(group->shape), false);
    group->shape.is_for_users_generic = is_for_users;
  }
  return result;
}

/// The call once for each field, if it is here that a group's fields lose their names.
std::string spell_calls(const Context& context, const Syntax& call, const Arguments& arguments) {
  for (const std::optional<ArrayExpr>& argument : arguments)
    if (argument && group_in(*argument) && !context.names.module->is_library &&
        std::ranges::none_of(arguments, is_generic_group) &&
        std::ranges::none_of(arguments, is_for_users_generic))
      return spell_for_each_field(context, call, group_in(*argument)->shape);
  return context.call_for_each_field;
}

std::optional<Entity> call_anything(Context& context, const Syntax& call, Stands stands) {
  const auto depth = deeper(context, call.span, kLevelsPerCall);
  if (is_reduction_use(context, call)) return check_fold(context, call);
  const Syntax& callee = call.operands[0];
  const bool is_derived = is_derived_function(context, callee);
  if (callee.kind != Syntax::Kind::name && !is_derived)
    throw Mistake("wrong-kind", callee.span, "{} is not the name of a function",
                  quote(context, callee.span))
        .help(callee.kind == Syntax::Kind::field
                  ? "there are no methods: write `sum(a)`, not `a.sum()`; a file gets a prefix "
                    "from `import ... as`"
                  : "a product needs `*`");
  // For the library's noise, which must differ between the fields of a group: 0, 1, ...
  if (callee.text == "field_number" && context.names.module->is_library)
    return integer(call.expansion ? call.expansion->field->number : 0);
  // For the library's messages: the line of the table that a name came from, or 0.
  if (callee.text == "source_line" && context.names.module->is_library) {
    const Expr key = check_value(context, call.operands[1]);
    return is_short_string(key.type) ? field_of(key, 1) : integer(0);
  }
  const Entity named = is_derived ? check_builtin(context, callee.operands[0].text, callee)
                                  : look_up(context, name_of(callee), NameKind::callable).entity;
  if (const auto* function = std::get_if<FunctionName>(&named)) {
    if (gives_row(*function->syntax)) misplace_row(function->syntax->name.text, call.span);
    if (auto sorted = check_whole_sort(context, *function, call)) return sorted;
    const std::vector<syntax::Parameter> parameters =
        for_caller(context, signature_of(*function), function->syntax->parameters);
    Arguments arguments =
        check_arguments(context, function->syntax->name, parameters, arguments_of(call), call.span);
    FunctionName callee_here = *function;
    callee_here.tie = tie_of_call(context, call);
    // For `x: [R] T`, either R stands for several regions, or T for a tuple.
    for (std::size_t i = 0; i < arguments.size() && !function->module->is_library; ++i)
      if (arguments[i] && group_in(*arguments[i]) &&
          parameters[i].type.kind == syntax::TypeExpr::Kind::array)
        require_one_meaning(context, *group_in(*arguments[i]), call.span,
                            [&] { call_anything(context, call, stands); });
    const Temporarily for_each(context.call_for_each_field, spell_calls(context, call, arguments));
    const bool is_generic = function->captures ||
                            std::ranges::any_of(arguments, is_generic_group) ||
                            std::ranges::any_of(arguments, is_for_users_generic);
    const std::optional<Shape> earlier = std::exchange(context.routine.total, std::nullopt);
    std::optional<Entity> result = call_with(context, callee_here, std::move(arguments), call.span,
                                             stands, call.expansion != nullptr);
    // A result without fields that rests on a total is one too.
    if (std::optional<Shape> total = std::exchange(context.routine.total, earlier);
        total && !(result && std::holds_alternative<Group>(*result))) {
      total->is_for_users_generic &= is_generic;
      note_total(context, call, as_generic(*total, is_generic));
    }
    return result;
  }
  if (const auto* record = std::get_if<RecordName>(&named))
    return construct(context, *record, call);
  if (const auto* type = std::get_if<Type>(&named)) return convert_explicitly(context, *type, call);
  if (const auto* reduction = std::get_if<ReductionName>(&named))
    return check_builtin(context, reduction->syntax->name.text, call);
  if (const auto* builtin = std::get_if<BuiltinName>(&named))
    return check_builtin(context, builtin->name, call);
  throw Mistake("wrong-kind", callee.span, "`{}` is {}, not a function", callee.text,
                describe(named));
}

}  // namespace

const FunctionName* function_called(const Context& context, const Syntax& call) {
  if (call.kind != Syntax::Kind::call || call.operands[0].kind != Syntax::Kind::name)
    return nullptr;
  const Symbol* symbol = find_symbol(context, name_of(call.operands[0]), NameKind::callable);
  return symbol ? std::get_if<FunctionName>(&symbol->entity) : nullptr;
}

CallBinding bind_call(Context& context, FunctionName function, const Syntax& call) {
  const syntax::Function& written = *function.syntax;
  return bind_arguments(
      context, signature_of(function),
      check_arguments(context, written.name, written.parameters, arguments_of(call), call.span),
      call.span);
}

std::optional<Entity> call_function(Context& context, FunctionName function, Arguments arguments,
                                    Span span) {
  if (gives_row(*function.syntax)) misplace_row(function.syntax->name.text, span);
  return call_with(context, function, std::move(arguments), span, Stands::in_expression);
}

Expr call_with_values(Context& context, FunctionName function, std::vector<Expr> values,
                      Span span) {
  Arguments arguments;
  for (Expr& value : values) arguments.push_back(ArrayExpr{std::move(value), {}, span});
  return std::get<Expr>(*call_function(context, std::move(function), std::move(arguments), span));
}

Entity check_call(Context& context, const Syntax& call) {
  std::optional<Entity> result = call_anything(context, call, Stands::in_expression);
  if (!result)
    throw Mistake("no-result", call.span, "{} gives no result",
                  quote(context, call.operands[0].span))
        .help("call it on a line of its own");
  return std::move(*result);
}

void check_call_statement(Context& context, const Syntax& call) {
  if (is_outside_call(context, call)) return check_outside_call(context, call);
  if (is_derivation(call)) return check_derivation(context, call);
  if (changes_values(context, call)) {
    call_anything(context, call, Stands::alone);
    return;
  }
  Temporarily domains(context.domains, {});
  const std::size_t before = context.out->size();
  call_anything(context, call, Stands::alone);
  // The numbers of an `inout` record are assigned after the call.
  const auto ends_call = [](const tree::Stmt& last) {
    return std::holds_alternative<tree::Call>(last.node) ||
           std::holds_alternative<tree::Assign>(last.node);
  };
  if (context.out->size() == before || !ends_call(context.out->back()))
    throw Mistake("unused-value", call.span, "this value is computed and never used")
        .help("assign it, name it with `let`, or `print` it");
}

void check_unused(Context& context, FunctionName function) {
  const syntax::Function& written = *function.syntax;
  auto is_open = [](const syntax::Parameter& parameter) {
    return parameter.type.kind == Kind::function || parameter.type.kind == Kind::region ||
           parameter.type.kind == Kind::inferred;
  };
  if (is_used(context.functions, &written) || is_used(context.specialised, &written)) return;
  if (written.library) require_c_signature(written);
  if (!written.generics.empty() || std::ranges::any_of(written.parameters, is_open)) return;
  const Span span = written.name.span;
  const Savepoint before(context);
  collect(context, [&] {
    Arguments none(written.parameters.size());
    function = specialise(context, function, none);
    const CallBinding binding =
        bind_arguments(context, signature_of(function), std::move(none), span, kTrialInteger);
    if (written.library)
      call_extern(context, written, binding, span);
    else
      instantiate(context, function, binding, span);
  });
  before.roll_back(context);
}

}  // namespace tessel::check

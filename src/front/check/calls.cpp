#include "front/check/calls.h"

#include <algorithm>

#include "front/check/builtins.h"
#include "front/check/conversions.h"
#include "front/check/expressions.h"
#include "front/check/facts.h"
#include "front/check/formulas.h"
#include "front/check/functions.h"
#include "front/check/names.h"
#include "front/check/reduction_uses.h"
#include "front/check/regions.h"
#include "front/check/types.h"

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
  if (!is_scalar(type) || !is_scalar(value.type) || (value.type.is_complex() && !type.is_complex()))
    return coerce(context, std::move(value), type, "this");
  value = convert(context, std::move(value), type);
  // The user asked for this precision, so the number must no longer adapt.
  return is_adaptable(value) && !type.is_integer() ? make(Op::convert, type, list(std::move(value)))
                                                   : value;
}

Expr construct(Context& context, RecordName record, const Syntax& call) {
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

std::uint32_t extern_id(Context& context, FunctionName function) {
  const syntax::Function& written = *function.syntax;
  auto& externs = context.program.externs;
  const std::size_t id =
      std::ranges::find(externs, written.name.span, &tree::Extern::span) - externs.begin();
  if (id < externs.size()) return id;
  auto refuse = [](Span span) {
    throw Mistake("bad-signature", span,
                  "an `extern fn` takes and returns only `bool`, `i32`, `int`, `f32` and `f64`")
        .help("it must have a result, and cannot be generic");
  };
  auto c_type = [&](const syntax::TypeExpr& written_type) {
    Temporarily names(context.names, {function.module});
    const Type type = written_type.kind == Kind::name ? check_type(context, written_type) : Type{};
    if (!is_scalar(type) || type.is_complex()) refuse(written_type.span);
    return type;
  };
  if (!written.result || !written.generics.empty()) refuse(written.name.span);
  tree::Extern declared{
      written.library->text, written.name.text, {}, c_type(*written.result), written.name.span};
  for (const syntax::Parameter& parameter : written.parameters)
    declared.parameters.push_back(c_type(parameter.type));
  externs.push_back(std::move(declared));
  return id;
}

/// If the signature names the result's region, the caller can know which region that is.
ArrayId receive_result(Context& context, FunctionName function, const Binding& binding,
                       const Result& result, Span span) {
  if (function.syntax->result) {
    Temporarily names(context.names, binding.names);
    Temporarily nests(context.nests, {});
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

std::optional<Entity> emit_call(Context& context, FunctionName function, const Binding& binding,
                                const Instance& instance, Span span) {
  tree::Call call{tree::FunctionId(instance.id), values_of(binding)};
  for (const Expr& value : call.values)
    if (find_free_index(context, value))
      throw Mistake("call-per-element", value.span, "`{}` cannot be called for each element",
                    function.syntax->name.text)
          .label("this differs from element to element")
          .note("it uses distributed arrays, prints, or changes something outside itself")
          .help("to read arrays for each element, its body must be only `let`s and a `return`");
  for (const Entity& argument : binding.arguments) {
    if (const ArrayView* view = std::get_if<ArrayView>(&argument)) call.arrays.push_back(view->id);
    if (const Region* region = std::get_if<Region>(&argument))
      for (const Region::Mask& mask : region->masks) call.arrays.push_back(mask.array);
  }
  const Result result = instance.result.value_or(Result{});
  if (result.rank > 0) call.result_array = receive_result(context, function, binding, result, span);
  if (result.rank == 0 && result.type)
    call.result = new_variable(context, {"", span}, *result.type, Origin::constant);
  emit(context, call, span);
  if (call.result_array) return ArrayView{*call.result_array};
  return call.result ? std::optional(read_variable(context, *call.result)) : std::nullopt;
}

bool returns_value(const syntax::Block& block) {
  return std::ranges::any_of(block, [](const syntax::Stmt& statement) {
    return std::visit(
        []<class Node>(const Node& node) {
          if constexpr (std::is_same_v<Node, syntax::Return>) return node.value.has_value();
          if constexpr (std::is_same_v<Node, syntax::If>)
            return returns_value(node.then) || returns_value(node.otherwise);
          if constexpr (requires { node.body; }) return returns_value(node.body);
          return false;
        },
        statement.node);
  });
}

std::optional<Entity> call_function(Context& context, FunctionName function, const Syntax& call) {
  const syntax::Function& written = *function.syntax;
  const std::optional<std::uint32_t> foreign =
      written.library ? std::optional(extern_id(context, function)) : std::nullopt;
  const Binding binding = bind_arguments(
      context, signature_of(function),
      check_arguments(context, written.name, written.parameters, arguments_of(call), call.span),
      call.span);
  if (foreign)
    return make(Op::extern_call, context.program.externs[*foreign].result, values_of(binding),
                *foreign);
  const Instance& instance = instantiate(context, function, binding, call.span);
  if (!instance.finished && (!written.result || written.result->kind == Kind::region) &&
      returns_value(written.body))
    throw Mistake("recursion-needs-type", call.span,
                  "`{}` calls itself, so the type of its result must be written", written.name.text)
        .see(written.name.span, "declared here")
        .help("add `-> type` after its parameters");
  std::vector<Expr> values = values_of(binding);
  if (context.program.functions[tree::FunctionId(instance.id)].pure)
    return make(Op::call, *instance.result->type, std::move(values), instance.id);
  const bool per_element = std::ranges::any_of(
      values, [&](const Expr& value) { return find_free_index(context, value); });
  if (per_element && instance.finished)
    if (auto formula = write_out(context, written, binding, *instance.result)) return formula;
  return emit_call(context, function, binding, instance, call.span);
}

std::optional<Entity> call_anything(Context& context, const Syntax& call) {
  const auto depth = deeper(context, call.span, kLevelsPerCall);
  if (is_reduction_use(context, call)) return check_fold(context, call);
  const Syntax& callee = call.operands[0];
  if (callee.kind != Syntax::Kind::name)
    throw Mistake("wrong-kind", callee.span, "{} is not the name of a function",
                  quote(context, callee.span))
        .help(callee.kind == Syntax::Kind::field
                  ? "there are no methods or module prefixes: write `sum(a)`, not `a.sum()`"
                  : "a product needs `*`");
  const Entity named = look_up(context, name_of(callee), Wanted::callable).entity;
  if (const auto* function = std::get_if<FunctionName>(&named))
    return call_function(context, *function, call);
  if (const auto* record = std::get_if<RecordName>(&named))
    return construct(context, *record, call);
  if (const auto* type = std::get_if<Type>(&named)) return convert_explicitly(context, *type, call);
  if (const auto* reduction = std::get_if<ReductionName>(&named))
    return check_builtin(context, reduction->syntax->name.text, call);
  if (const auto* builtin = std::get_if<Builtin>(&named))
    return check_builtin(context, builtin->name, call);
  throw Mistake("wrong-kind", callee.span, "`{}` is {}, not a function", callee.text,
                describe(named));
}

}  // namespace

Entity check_call(Context& context, const Syntax& call) {
  std::optional<Entity> result = call_anything(context, call);
  if (!result)
    throw Mistake("no-result", call.span, "{} gives no result",
                  quote(context, call.operands[0].span))
        .help("call it on a line of its own");
  const Expr* value = std::get_if<Expr>(&*result);
  if (value && value->type.kind == Type::Kind::region)
    return Region::whole(with_span(*value, call.span));
  return std::move(*result);
}

void check_call_statement(Context& context, const Syntax& call) {
  Temporarily nests(context.nests, {});
  const std::size_t before = context.out->size();
  call_anything(context, call);
  if (context.out->size() == before ||
      !std::holds_alternative<tree::Call>(context.out->back().node))
    throw Mistake("unused-value", call.span, "this value is computed and never used")
        .help("assign it, name it with `let`, or `print` it");
}

void check_unused(Context& context, FunctionName function) {
  const syntax::Function& written = *function.syntax;
  auto is_open = [](const syntax::Parameter& parameter) {
    return parameter.type.kind == Kind::function || parameter.type.kind == Kind::region;
  };
  if (written.library) extern_id(context, function);
  if (written.library || !written.generics.empty() ||
      std::ranges::any_of(written.parameters, is_open))
    return;
  const Span span = written.name.span;
  instantiate(context, function,
              bind_arguments(context, signature_of(function), Arguments(written.parameters.size()),
                             span, kTrialInteger),
              span);
}

}  // namespace tessel::check

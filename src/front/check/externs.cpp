#include "front/check/externs.h"

#include <algorithm>

#include "front/check/inout.h"
#include "front/check/per_element.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;

[[noreturn]] void refuse(Span span, std::string_view why) {
  throw Mistake("bad-signature", span, "an `extern fn` {}", why)
      .note("it takes values and arrays, and gives a `bool`, an integer or a float")
      .help("for any other result, have it fill an `inout` value");
}

std::optional<Type> result_of(Context& context, const syntax::Function& function,
                              const Binding& binding) {
  if (!function.result) return std::nullopt;
  Temporarily names(context.names, binding.names);
  const Type type =
      function.result->kind == Kind::name ? check_type(context, *function.result) : Type{};
  if (!is_scalar(type) || type.is_complex()) refuse(function.result->span, "cannot give this");
  return type;
}

}  // namespace

void require_c_signature(const syntax::Function& function) {
  if (!function.generics.empty()) refuse(function.name.span, "cannot be generic");
  for (const syntax::Parameter& parameter : function.parameters) {
    const syntax::TypeExpr& type = parameter.type;
    if (type.kind == Kind::region || type.kind == Kind::function || type.name == "string")
      refuse(type.span, "cannot take this");
    if (type.kind == Kind::array && parameter.inout)
      refuse(parameter.name.span, "cannot change a distributed array");
  }
}

Expr call_extern(Context& context, const syntax::Function& function, const Binding& binding,
                 Span span) {
  require_c_signature(function);
  tree::Extern declared{function.library->text,
                        function.name.text,
                        {},
                        result_of(context, function, binding),
                        function.name.span};
  std::vector<Expr> operands, inouts;
  for (std::size_t i = 0; i < function.parameters.size(); ++i) {
    const syntax::Parameter& parameter = function.parameters[i];
    const auto* array = std::get_if<ArrayView>(&binding.arguments[i]);
    const auto* value = std::get_if<Expr>(&binding.arguments[i]);
    operands.push_back(array ? table_of(context, array->id, span) : *value);
    declared.parameters.push_back({operands.back().type, parameter.inout});
    if (parameter.inout) inouts.push_back(*value);
  }
  const std::optional<Type> outcome = outcome_type(inouts, {declared.result});
  if (!outcome) refuse(function.name.span, "must have a result or an `inout` value");

  // A small array's length may come from an argument, so one declaration can have several types.
  auto& externs = context.program.externs;
  const auto known = std::ranges::find_if(externs, [&](const tree::Extern& other) {
    return other.span == declared.span && other.parameters == declared.parameters;
  });
  const std::size_t id = known - externs.begin();
  if (known == externs.end()) externs.push_back(std::move(declared));
  return with_span(make(Op::extern_call, *outcome, std::move(operands), id), span);
}

}  // namespace tessel::check

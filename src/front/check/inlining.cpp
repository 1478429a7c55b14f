#include "front/check/inlining.h"

#include <algorithm>

#include "front/check/conversions.h"
#include "front/check/expressions.h"
#include "front/check/names.h"
#include "front/check/statements.h"
#include "front/check/types.h"

namespace tessel::check {
namespace {

bool is_plain_let(const syntax::Stmt& statement) {
  const auto* declare = std::get_if<syntax::Declare>(&statement.node);
  return declare && declare->kind == syntax::Declare::Kind::let &&
         (!declare->type || declare->type->kind != syntax::TypeExpr::Kind::array);
}

/// A value that was passed or named has its type, even if it was written as a plain number.
Expr fixed(Expr value) {
  constexpr std::size_t kMostNodes =
      2000;  // Also bounds its height, which later stages recurse on.
  if (node_count(value) > kMostNodes)
    throw Mistake("too-complex", value.span,
                  "this formula is too long to write out for each element")
        .help("store some of its parts in arrays first");
  const Type type = value.type;
  return is_adaptable(value) && !integer_literal(value)
             ? make(Op::convert, type, list(std::move(value)))
             : value;
}

void name_parts(Context& context, const Syntax& pattern, Expr value) {
  if (pattern.kind == Syntax::Kind::name)
    return declare(context, name_of(pattern), fixed(std::move(value)));
  std::vector<Expr> fields = take_apart(context, pattern, std::move(value));
  for (std::size_t i = 0; i < fields.size(); ++i)
    name_parts(context, pattern.operands[i], std::move(fields[i]));
}

std::optional<Expr> substitute(Context& context, const syntax::Function& function,
                               const CallBinding& binding, const Result& result) {
  if (!result.type || result.rank > 0 || result.type->kind == Type::Kind::region ||
      function.body.empty())
    return std::nullopt;
  const std::span lets = std::span(function.body).first(function.body.size() - 1);
  const auto* last = std::get_if<syntax::Return>(&function.body.back().node);
  if (!last || !last->value || !std::ranges::all_of(lets, is_plain_let)) return std::nullopt;

  Temporarily names(context.names, binding.names);
  Temporarily domains(context.domains, {});
  for (const syntax::Parameter& parameter : function.parameters)
    if (const auto symbol = context.names.scopes.back().find(parameter.name.text);
        symbol != context.names.scopes.back().end())
      if (Expr* value = std::get_if<Expr>(&symbol->second.entity))
        *value = fixed(std::move(*value));
  Pushed scope(context.names.scopes);
  for (const syntax::Stmt& statement : lets) {
    const auto& let = std::get<syntax::Declare>(statement.node);
    Expr value = check_value(context, *let.value);
    if (let.type) value = coerce(context, std::move(value), check_type(context, *let.type), "this");
    name_parts(context, let.pattern, std::move(value));
  }
  return fixed(coerce(context, check_value(context, *last->value), *result.type, "the result"));
}

}  // namespace

std::optional<Expr> inline_call(Context& context, const syntax::Function& function,
                                const CallBinding& binding, const Result& result) {
  try {
    return substitute(context, function, binding, result);
  } catch (const Mistake& mistake) {
    // A reduction whose region depends on an argument can still be a loop for each element.
    if (mistake.diagnostic.code == "region-uses-index") return std::nullopt;
    throw;
  }
}

}  // namespace tessel::check

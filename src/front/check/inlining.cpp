#include "front/check/inlining.h"

#include <algorithm>

#include "front/check/conversions.h"
#include "front/check/effects.h"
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

Expr bounded(Expr value) {
  constexpr std::size_t kMostNodes =
      2000;  // Also bounds its height, which later stages recurse on.
  if (node_count(value) > kMostNodes)
    throw Mistake("too-complex", value.span,
                  "this formula is too long to write out for each element")
        .help("store some of its parts in arrays first");
  return value;
}

void name_parts(Context& context, const Syntax& pattern, Expr value) {
  if (pattern.kind == Syntax::Kind::name)
    return declare(context, name_of(pattern), bounded(std::move(value)));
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

  Temporarily names(context.names, names_as_declared(context, function, binding));
  Temporarily inlined(context.routine.is_inlined, true);
  Temporarily domains(context.domains, {});
  for (const syntax::Parameter& parameter : function.parameters)
    if (const auto symbol = context.names.scopes.back().find(parameter.name.text);
        symbol != context.names.scopes.back().end())
      if (Expr* value = std::get_if<Expr>(&symbol->second.entity))
        *value = with_source(bounded(std::move(*value)), Expr::Source::passed);
  Pushed scope(context.names.scopes);
  for (const syntax::Stmt& statement : lets) {
    const auto& let = std::get<syntax::Declare>(statement.node);
    Expr value = check_value(context, *let.value);
    if (let.type) value = coerce(context, std::move(value), check_type(context, *let.type), "this");
    for (const Syntax* pattern : let.patterns()) name_parts(context, *pattern, value);
  }
  Expr value = coerce(context, check_value(context, *last->value), *result.type, "the result");
  return with_source(bounded(std::move(value)), Expr::Source::passed);
}

}  // namespace

std::optional<Expr> inline_call(Context& context, const syntax::Function& function,
                                const CallBinding& binding, const Result& result) {
  std::optional<Expr> formula;
  tree::Block before;
  try {
    before = collect(context, [&] { formula = substitute(context, function, binding, result); });
  } catch (const Mistake& mistake) {
    // These come from knowing the arguments, so the function can still be called for each element.
    for (const char* code : {"region-uses-index", "out-of-range", "bad-step"})
      if (mistake.diagnostic.code == code) return std::nullopt;
    throw;
  }
  // The formula is evaluated after all of its calls, wherever they stood among the `let`s.
  const Changes changes = changes_of(context, before);
  if (!formula || !changes.arrays.empty() || !changes.variables.empty() || changes.may_be_more)
    return std::nullopt;
  append(context, std::move(before));
  return formula;
}

}  // namespace tessel::check

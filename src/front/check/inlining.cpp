#include "front/check/inlining.h"

#include <algorithm>

#include "front/check/conversions.h"
#include "front/check/effects.h"
#include "front/check/element_prints.h"
#include "front/check/evaluations.h"
#include "front/check/expressions.h"
#include "front/check/names.h"
#include "front/check/specialise.h"
#include "front/check/statements.h"
#include "front/check/types.h"
#include "front/tree/sparseness.h"

namespace tessel::check {
namespace {

bool is_plain_let(const syntax::Stmt& statement) {
  const auto* declare = std::get_if<syntax::Declare>(&statement.node);
  return declare && declare->kind == syntax::Declare::Kind::let &&
         (!declare->type || declare->type->kind != syntax::TypeExpr::Kind::array);
}

constexpr std::size_t kMostNodes = 2000;  // Also bounds its height, which later stages recurse on.

Expr bounded(Expr value, std::size_t most_nodes = kMostNodes) {
  if (node_count(value) > most_nodes)
    throw Mistake("too-complex", value.span,
                  "this formula is too long to write out for each element")
        .help("store some of its parts in arrays first");
  return value;
}

bool names_sparse(const Context& context, const Expr& value) {
  const tree::Named named(value);
  return named.is_marked_sparse || std::ranges::any_of(named.elements, [&](const Expr* element) {
           return context.program.arrays[ArrayId(element->id)].storage == Storage::sparse;
         });
}

Expr marked(Builtin mark, Expr value) {
  const Type type = value.type;
  return builtin(mark, type, list(std::move(value)));
}

/// The formula, to stand where a call that is made once has a variable.
Expr as_variable(const Context& context, Expr value) {
  if (value.op == Op::make_tuple) {
    for (Expr& field : value.operands) field = as_variable(context, std::move(field));
    return value;
  }
  return names_sparse(context, value) ? marked(Builtin::as_plain, std::move(value)) : value;
}

void name_parts(Context& context, const Syntax& pattern, Expr value, Evaluations& evaluations) {
  if (pattern.kind == Syntax::Kind::name || (value.op != Op::make_tuple && !is_cheap(value)))
    evaluations.require(value);
  if (pattern.kind == Syntax::Kind::name)
    return declare(context, name_of(pattern), as_variable(context, bounded(std::move(value))));
  std::vector<Expr> fields = take_apart(context, pattern, std::move(value));
  for (std::size_t i = 0; i < fields.size(); ++i)
    if (pattern.operands[i].text != "_")
      name_parts(context, pattern.operands[i], std::move(fields[i]), evaluations);
}

std::optional<Expr> substitute(Context& context, const syntax::Function& function,
                               const CallBinding& binding, const Result& result) {
  if (!result.type || result.rank > 0 || result.group || result.type->kind == Type::Kind::region ||
      function.body.empty())
    return std::nullopt;
  const std::span lets = std::span(function.body).first(function.body.size() - 1);
  const auto* last = std::get_if<syntax::Return>(&function.body.back().node);
  if (!last || !last->value || !std::ranges::all_of(lets, is_plain_let)) return std::nullopt;

  Evaluations evaluations(context);
  for (Expr& argument : values_of(binding)) evaluations.require(std::move(argument));
  Temporarily names(context.names, names_as_declared(context, function, binding));
  Temporarily inlined(context.routine.is_inlined, true);
  Temporarily domains(context.domains, {});
  for (const syntax::Parameter& parameter : function.parameters)
    if (const auto symbol = context.names.scopes.back().find(parameter.name.id());
        symbol != context.names.scopes.back().end())
      if (Expr* value = std::get_if<Expr>(&symbol->second.entity))
        *value =
            as_variable(context, with_source(bounded(std::move(*value)), Expr::Source::passed));
  // Whatever prints does so where it is required, and not wherever it is named.
  for (auto& [name, symbol] : context.names.scopes.back())
    if (Expr* value = std::get_if<Expr>(&symbol.entity))
      *value = silenced(context, std::move(*value));
  join_split_names(context, function, context.names.scopes.back());
  Pushed scope(context.names.scopes);
  for (const syntax::Stmt& statement : lets) {
    const auto& let = std::get<syntax::Declare>(statement.node);
    Expr value = check_value(context, *let.value);
    if (let.type) value = coerce(context, std::move(value), check_type(context, *let.type), "this");
    if (may_print(context, value))
      evaluations.require(std::exchange(value, silenced(context, value)));
    for (const Syntax* pattern : let.patterns()) name_parts(context, *pattern, value, evaluations);
  }
  Expr value = coerce(context, check_value(context, *last->value), *result.type, "the result");
  value = with_source(bounded(std::move(value)), Expr::Source::passed);
  return bounded(evaluations.ensure_in(std::move(value)), 2 * kMostNodes);
}

/// Written out, an argument or a `let` that prints is computed twice. But a function that has a
/// reduction may have no other way to run for each element.
bool is_better_called(const Context& context, const Expr& formula) {
  return may_print(context, formula) &&
         !find_expr(formula, [](const Expr& part) { return part.op == Op::reduce; });
}

}  // namespace

std::optional<Expr> inline_call(Context& context, const syntax::Function& function,
                                const CallBinding& binding, const Result& result) {
  std::optional<Expr> formula;
  tree::Block before;
  try {
    before = collect(context, [&] { formula = substitute(context, function, binding, result); });
  } catch (const Mistake& mistake) {
    // These come from writing it out, so the function can still be called for each element.
    for (const char* code : {"region-uses-index", "out-of-range", "bad-step", "too-complex",
                             "not-a-value", "array-as-value", "conditional-call", "several-fields"})
      if (mistake.diagnostic.code == code) return std::nullopt;
    throw;
  }
  // The formula is evaluated after all of its calls, wherever they stood among the `let`s.
  const Changes changes = changes_of(context, before);
  if (!formula || !changes.arrays.empty() || !changes.variables.empty() || changes.may_be_more)
    return std::nullopt;
  if (before.empty() && is_better_called(context, *formula)) return std::nullopt;
  append(context, std::move(before));
  return as_variable(context, std::move(*formula));
}

Expr as_result_of(const Context& context, const CallBinding& binding, Expr result) {
  const auto is_sparse = [&](const Expr& argument) { return names_sparse(context, argument); };
  if (result.type.kind == Type::Kind::region || is_sparse(result) ||
      std::ranges::none_of(values_of(binding), is_sparse))
    return result;
  return marked(Builtin::as_sparse, std::move(result));
}

}  // namespace tessel::check

#include "front/check/specialise.h"

#include <algorithm>

namespace tessel::check {
namespace {

using syntax::TypeExpr;
using Kind = TypeExpr::Kind;

/// The type of a parameter that has none written. It adds generics, with names that no program has.
TypeExpr type_to_take(const Context& context, const ArrayExpr& argument, const syntax::Name& name,
                      std::vector<syntax::Name>& generics) {
  const Span span = name.span;
  const Expr* value = std::get_if<Expr>(&argument.entity);
  const bool is_array = region_of(context, argument).has_value();
  if (std::holds_alternative<Region>(argument.entity)) return {Kind::region, span};
  if (!value && !is_array) return {Kind::function, span};
  if (value && value->type.kind == Type::Kind::string) return {Kind::name, span, "string"};
  TypeExpr element{Kind::name, span, "the type of " + name.text};
  generics.push_back({element.name, span});
  if (!is_array) return element;
  const Syntax region{Syntax::Kind::name, span, fmt::format("region_of({})", name.text)};
  generics.push_back({region.text, span});
  return {.kind = Kind::array,
          .span = span,
          .parts = {element},
          .extent = Syntax{Syntax::Kind::bracket, span, "", {region}}};
}

}  // namespace

FunctionName specialise(Context& context, FunctionName function, Arguments& arguments) {
  const syntax::Function& written = *function.syntax;
  syntax::Function made{written.name, written.generics, written.parameters, written.result};
  std::string key;
  for (std::size_t i = 0; i < arguments.size(); ++i) {
    syntax::Parameter& parameter = made.parameters[i];
    if (parameter.type.kind != Kind::inferred) continue;
    parameter.type = type_to_take(context, *arguments[i], parameter.name, made.generics);
    parameter.is_inferred = true;
    key += fmt::format("{}{};", int(parameter.type.kind), parameter.type.name);
  }
  if (key.empty()) return function;
  const auto [entry, is_new] = context.specialised.try_emplace({&written, key}, std::move(made));
  if (is_new) entry->second.body = written.body;
  function.syntax = &entry->second;
  return function;
}

}  // namespace tessel::check

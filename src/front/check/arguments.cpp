// The first half of binding.h: which written argument goes to which parameter.
#include <algorithm>

#include "front/check/binding.h"
#include "front/check/builtins.h"
#include "front/check/captures.h"
#include "front/check/derive/derived_functions.h"
#include "front/check/early_reads.h"
#include "front/check/expressions.h"
#include "front/check/field_indices.h"
#include "front/check/group_types.h"
#include "front/check/groups.h"
#include "front/check/names.h"
#include "front/check/places.h"
#include "front/check/regions.h"

namespace tessel::check {
namespace {

using Kind = syntax::TypeExpr::Kind;
using Parameters = std::span<const syntax::Parameter>;

std::vector<std::string> names_of(Parameters parameters) {
  std::vector<std::string> names;
  for (const syntax::Parameter& parameter : parameters) names.push_back(parameter.name.text);
  return names;
}

void add_pointers(Signature& signature, Parameters parameters) {
  for (const syntax::Parameter& parameter : parameters) signature.parameters.push_back(&parameter);
}

ArrayExpr check_one_value(Context& context, const syntax::Parameter& parameter,
                          const Syntax& written) {
  const auto elements =
      is_tuple(context, parameter.type) ? wanting_elements(context) : std::nullopt;
  Expr value = check_value(context, written);
  if (parameter.inout) value = as_target(context, std::move(value));
  return {std::move(value), {}, written.span, name_of_place(context, written) != nullptr};
}

/// An array, or a group of them. Arrays that are `inout` stay apart, whatever their regions.
ArrayExpr check_array(Context& context, const syntax::Parameter& parameter, const Syntax& written,
                      const std::optional<Region>& over = std::nullopt) {
  if (written.kind != Syntax::Kind::tuple) return check_fields(context, written, over);
  if (parameter.inout) return check_group(context, written);
  if (parameter.type.kind != Kind::array || !is_tuple(context, parameter.type.parts[0]))
    return check_fields(context, written, over);
  const Temporarily one_array(context.names.typing, nullptr);
  return check_whole(context, written, over);
}

/// For a parameter without a type. A formula of arrays is an array, unless it also uses an index
/// of the statement around it.
ArrayExpr check_anything(Context& context, const syntax::Parameter& parameter,
                         const Syntax& written) {
  const auto as_value = [&] { return check_one_value(context, parameter, written); };
  if (field_of(context, written) ||
      (names_tied_index(context, written) && would_pass(context, as_value)))
    return as_value();
  ArrayExpr whole;
  const bool is_whole = keep_if(context, [&] {
    whole = check_array(context, parameter, written);
    if (whole.is_by_generic_field && is_value(whole) && has_tied_index(context)) return false;
    const Expr* value = std::get_if<Expr>(&whole.entity);
    return !value || !(whole.domain.region || parameter.inout) ||
           !find_free_index(context, *value, whole.domain.indices);
  });
  if (!is_whole) return as_value();
  whole.is_place = name_of_place(context, written) != nullptr;
  return whole;
}

}  // namespace

bool is_tuple(const Context& context, const syntax::TypeExpr& type) {
  if (type.kind != Kind::name) return type.kind == Kind::tuple;
  const Symbol* named = find_symbol(context, name_of(type), NameKind::type);
  return named && std::holds_alternative<RecordName>(named->entity);
}

Signature signature_of(const FunctionName& function) {
  Signature signature{function.syntax->name,  function.syntax->generics, {},
                      names_around(function), function.captures,         function.syntax};
  add_pointers(signature, function.syntax->parameters);
  return signature;
}

Signature signature_of(ReductionName reduction) {
  Signature signature{reduction.syntax->name, reduction.syntax->generics, {}, {reduction.module}};
  add_pointers(signature, reduction.syntax->parameters);
  add_pointers(signature, reduction.syntax->inputs);
  return signature;
}

std::vector<syntax::Parameter> for_caller(Context& context, const Signature& signature,
                                          Parameters written) {
  const Temporarily names(context.names, signature.around);
  std::vector<syntax::Parameter> parameters(written.begin(), written.end());
  for (syntax::Parameter& parameter : parameters) {
    syntax::TypeExpr& type = parameter.type;
    if (signature.function && written_fields(context, type)) type.kind = Kind::group;
    syntax::TypeExpr& element = type.kind == Kind::array ? type.parts[0] : type;
    if (is_tuple(context, element)) element.kind = Kind::tuple;
  }
  return parameters;
}

ArrayExpr check_argument(Context& context, const syntax::Parameter& parameter,
                         const Syntax& written, const std::optional<Region>& over) {
  if (parameter.type.kind == Kind::group) {
    ArrayExpr whole = check_group(context, written);
    whole.is_place = name_of_place(context, written) != nullptr;
    return whole;
  }
  if (parameter.type.kind == Kind::inferred) return check_anything(context, parameter, written);
  if (parameter.type.kind == Kind::array) {
    ArrayExpr whole = check_array(context, parameter, written, over);
    whole.is_place = name_of_place(context, written);
    return whole;
  }
  if (parameter.type.kind == Kind::region)
    return {check_region(context, written), {}, written.span};
  if (parameter.type.kind != Kind::function) return check_one_value(context, parameter, written);
  if (written.function) return {enclose(context, *written.function), {}, written.span};
  if (is_derived_function(context, written))
    return {check_builtin(context, written.operands[0].text, written), {}, written.span};
  if (written.kind != Syntax::Kind::name)
    throw Mistake("wrong-kind", written.span, "`{}` must be a function", parameter.name.text)
        .help("pass its name without arguments, or write one here: `fn(x) = 2 * x`");
  return {look_up(context, name_of(written), NameKind::callable).entity, {}, written.span};
}

Arguments check_arguments(Context& context, const syntax::Name& callee, Parameters parameters,
                          std::span<const Syntax> written, Span call, std::string_view noun) {
  const std::vector<std::string> names = names_of(parameters);
  const std::string listing =
      names.empty() ? "" : fmt::format("its {}s are `{}`", noun, fmt::join(names, "`, `"));
  Arguments arguments(parameters.size());
  const std::size_t emitted = context.out->size();
  for (std::size_t i = 0; i < written.size(); ++i) {
    const Syntax& argument = written[i];
    const bool named = argument.kind == Syntax::Kind::named;
    const std::size_t slot = named ? std::ranges::find(names, argument.text) - names.begin() : i;
    if (named && slot == names.size())
      throw Mistake("argument-name", argument.span, "`{}` has no {} called `{}`", callee.text, noun,
                    argument.text)
          .help(argument.text == "axis" && noun == "input"
                    ? "name the dimension in brackets: `[i in Rows] y = sum[j in Columns](A[i, j])`"
                    : suggest(argument.text, names, listing));
    if (slot >= names.size())
      throw Mistake("argument-count", argument.span, "`{}` takes {}, but is given {}", callee.text,
                    counted(names.size(), std::string(noun)), written.size())
          .help(listing);
    if (arguments[slot])
      throw Mistake("argument-name", argument.span, "`{}` is given twice", names[slot]);
    arguments[slot] =
        check_argument(context, parameters[slot], named ? argument.operands[0] : argument);
  }
  for (std::size_t i = 0; i < parameters.size(); ++i)
    if (!arguments[i] && !parameters[i].default_value)
      throw Mistake("argument-count", call, "`{}` is not given its {} `{}`", callee.text, noun,
                    names[i])
          .help(listing);
  postpone_early_reads(context, emitted);
  return arguments;
}

}  // namespace tessel::check

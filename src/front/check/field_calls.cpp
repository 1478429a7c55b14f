#include "front/check/field_calls.h"

#include "front/check/free_names.h"
#include "front/check/groups.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using Narrow = std::function<Entity(const Group&)>;

/// With `narrow` applied to each generic group that it is or has captured. A call such as `norm(x)`
/// that cannot depend on the index goes on seeing all the fields.
Entity narrowed(const Context& context, Entity entity, const Narrow& narrow,
                const std::set<std::string>& closed_parameters = {}) {
  if (const auto* group = std::get_if<Group>(&entity); group && group->shape.is_generic)
    return narrow(*group);
  if (auto* function = std::get_if<FunctionName>(&entity); function && function->captures) {
    std::vector<Capture> captures = *function->captures;
    std::set<std::string> of_one_field{"shape", "low", "high", "region_of"};
    const auto is_own = [&](const Expr& value) {
      return follows_index(value, context.names.pass->own_indices);
    };
    for (const Capture& capture : captures)
      if (const Expr* value = std::get_if<Expr>(&capture.symbol.entity);
          value && find_expr(*value, is_own))
        of_one_field.insert(capture.name);
    FreeNames uses =
        uses_of_names(context, function->declared ? *function->declared : *function->syntax,
                      {of_one_field, closed_parameters});
    for (Capture& capture : captures) {
      const NameUse use = uses[capture.name];
      if (use.is_in_closed_call && !use.is_elsewhere) continue;
      const auto refuse = [&](const Group&) -> Entity {
        throw Mistake("several-fields", function->syntax->name.span,
                      "this function needs both one field of `{}` and all of them", capture.name)
            .help("compute what it needs of all the fields first, with `let`");
      };
      capture.symbol.entity = narrowed(context, std::move(capture.symbol.entity),
                                       use.is_in_closed_call ? Narrow(refuse) : narrow);
    }
    function->captures = std::make_shared<const std::vector<Capture>>(std::move(captures));
  }
  return entity;
}

}  // namespace

void keep_to_own_field(Context& context, FunctionName& callee,
                       std::span<const syntax::Parameter> parameters, Arguments& arguments,
                       Span call) {
  if (!context.names.pass || context.names.pass->own_indices.empty()) return;
  const auto is_own = [&](const Expr& value) {
    return follows_index(value, context.names.pass->own_indices);
  };
  bool has_index = false, has_element = false;
  const std::function<void(const Entity&)> look_at = [&](const Entity& entity) {
    if (const auto* function = std::get_if<FunctionName>(&entity); function && function->captures)
      for (const Capture& capture : *function->captures) look_at(capture.symbol.entity);
    if (const Expr* value = std::get_if<Expr>(&entity)) {
      has_index |= is_own(*value);
      has_element |= find_expr(*value, is_own) != nullptr;
    }
  };
  for (const auto& argument : arguments)
    if (argument) look_at(argument->entity);
  if (!has_element) return;
  const auto narrow = [&](const Group& group) {
    if (has_index) return in_turn(context, group, call);
    throw Mistake(
        "several-fields", call,
        "this call has an element of one field, and could be meant to see that field or all")
        .help(
            "for the one field, pass the index too; for all, compute what it needs of them first");
  };
  std::set<std::string> closed;
  for (std::size_t i = 0; i < arguments.size(); ++i)
    if (const Expr* value = arguments[i] ? std::get_if<Expr>(&arguments[i]->entity) : nullptr;
        value && !find_expr(*value, is_own))
      closed.insert(parameters[i].name.text);
  callee = std::get<FunctionName>(narrowed(context, callee, narrow, closed));
  for (std::size_t i = 0; i < arguments.size(); ++i)
    if (arguments[i] && parameters[i].type.kind != syntax::TypeExpr::Kind::group)
      arguments[i]->entity = narrowed(context, std::move(arguments[i]->entity), narrow);
}

}  // namespace tessel::check

#include "front/check/field_calls.h"

#include "front/check/groups.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using Narrow = std::function<Entity(const Group&)>;

/// With `narrow` applied to each generic group that it is or has captured.
Entity narrowed(Entity entity, const Narrow& narrow) {
  if (const auto* group = std::get_if<Group>(&entity); group && group->shape.is_generic)
    return narrow(*group);
  if (auto* function = std::get_if<FunctionName>(&entity); function && function->captures) {
    std::vector<Capture> captures = *function->captures;
    for (Capture& capture : captures)
      capture.symbol.entity = narrowed(std::move(capture.symbol.entity), narrow);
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
  for (const auto& argument : arguments)
    if (const Expr* value = argument ? std::get_if<Expr>(&argument->entity) : nullptr) {
      has_index |= is_own(*value);
      has_element |= find_expr(*value, is_own) != nullptr;
    }
  if (!has_element) return;
  const auto narrow = [&](const Group& group) {
    if (has_index) return in_turn(context, group, call);
    throw Mistake(
        "several-fields", call,
        "this call has an element of one field, and could be meant to see that field or all")
        .help(
            "for the one field, pass the index too; for all, compute what it needs of them first");
  };
  callee = std::get<FunctionName>(narrowed(callee, narrow));
  for (std::size_t i = 0; i < arguments.size(); ++i)
    if (arguments[i] && parameters[i].type.kind != syntax::TypeExpr::Kind::group)
      arguments[i]->entity = narrowed(std::move(arguments[i]->entity), narrow);
}

}  // namespace tessel::check

#include "front/check/inout.h"

#include <algorithm>
#include <map>

#include "front/check/calls.h"
#include "front/check/captures.h"
#include "front/check/conversions.h"
#include "front/check/effects.h"
#include "front/check/facts.h"
#include "front/check/names.h"
#include "front/check/places.h"
#include "front/check/reduction_uses.h"
#include "front/check/statements.h"
#include "front/check/stores.h"

namespace tessel::check {
namespace {

bool names(const Context& context, tree::FunctionId function, const Expr& root,
           std::set<tree::FunctionId>& seen) {
  if (!seen.insert(function).second) return false;
  auto is_use = [&](const Expr& expr) {
    return (expr.op == root.op && expr.id == root.id) ||
           (expr.op == Op::call && names(context, tree::FunctionId(expr.id), root, seen));
  };
  const tree::Block& body = context.program.functions[function].body;
  bool found = any_expr(body, is_use);
  for_each_statement(body, [&](const tree::Stmt& statement) {
    if (const auto* call = std::get_if<tree::Call>(&statement.node))
      found |= names(context, call->function, root, seen);
  });
  return found;
}

/// Whether two values of one type differ anywhere. A NaN does not differ from a NaN.
Expr differ(Context& context, const Expr& one, const Expr& other) {
  const Type& type = one.type;
  const auto compare_pair = [&](std::vector<Expr> pair) {
    const Expr &x = pair[0], &y = pair[1];
    if (!type.is_composite()) {
      const Expr are_nan = both(compare(Op::not_equal, x, x), compare(Op::not_equal, y, y));
      return both(compare(Op::not_equal, x, y), negation(are_nan));
    }
    const Expr found = define(context, {"", one.span}, boolean(false), Origin::variable);
    const auto visit = [&](const Expr& x_part, const Expr& y_part) {
      Expr either = compare(Op::logical_or, found, differ(context, x_part, y_part));
      emit(context, tree::Assign{found, std::move(either)}, one.span);
    };
    if (type.kind == Type::Kind::small)
      emit_loop(
          context, type.length, [&](const Expr& k) { visit(element_of(x, k), element_of(y, k)); },
          one.span);
    else
      for (std::size_t i = 0; i < type.fields.size(); ++i) visit(field_of(x, i), field_of(y, i));
    return found;
  };
  return share(context, {one, other}, compare_pair, type.is_composite());
}

void stop_if_lost(Context& context, Expr is_lost, Span target) {
  if (!context.domains.empty())
    is_lost = fold_with_library(context, "any", context.domains.back(), {is_lost}, target);
  emit_assertion(
      context, negation(std::move(is_lost)),
      {{fmt::format("the change to {} is lost, since another `inout` argument is the same element",
                    quote(context, target))}},
      target);
}

}  // namespace

bool changes_values(const Context& context, const Syntax& call) {
  const FunctionName* function = function_called(context, call);
  const auto stores = [&](const Syntax& operand) {
    const Syntax& written = operand.kind == Syntax::Kind::named ? operand.operands[0] : operand;
    if (written.function) return stores_to_captured_value(enclose(context, *written.function));
    const Symbol* symbol = find_symbol(context, name_of(written), NameKind::callable);
    const auto* named = symbol ? std::get_if<FunctionName>(&symbol->entity) : nullptr;
    return named && stores_to_captured_value(*named);
  };
  return function && (std::ranges::any_of(function->syntax->parameters, is_inout_value) ||
                      std::ranges::any_of(call.operands, stores));
}

void require_changeable(const Context& context, const syntax::Parameter& parameter,
                        const Type& type, const ArrayExpr& argument) {
  const Expr* value = std::get_if<Expr>(&argument.entity);
  if (value && argument.is_place && is_changeable(context, *value) && value->type == type) return;
  throw Mistake("bad-inout", argument.span,
                "`{}` is `inout`, so it needs a `var` of exactly its type, or a part of one",
                parameter.name.text)
      .see(parameter.type.span, "its type")
      .help("copy this into such a variable first");
}

std::optional<Type> outcome_type(const std::vector<Expr>& inouts, const Result& result) {
  std::vector<Type> types;
  for (const Expr& value : inouts) types.push_back(value.type);
  if (result.type && result.rank == 0) types.push_back(*result.type);
  if (types.empty()) return std::nullopt;
  return types.size() == 1 ? types[0] : Type::tuple(std::move(types));
}

void return_inouts(tree::Function& function, const std::vector<Expr>& inouts) {
  if (inouts.empty()) return;
  if (!always_returns(function.body)) function.body.push_back({tree::Return{}, function.span});
  for_each_statement(function.body, [&](tree::Stmt& statement) {
    auto* exit = std::get_if<tree::Return>(&statement.node);
    if (!exit) return;
    std::vector<Expr> all = inouts;
    if (exit->value) all.push_back(std::move(*exit->value));
    exit->value = one_or_tuple(std::move(all));
  });
}

std::vector<Expr> inout_targets(Context& context, const syntax::Function& function,
                                CallBinding& binding, Span call) {
  std::vector<Expr> as_written, targets;
  for (const Capture& capture : binding.captured) {
    const Expr* value = std::get_if<Expr>(&capture.symbol.entity);
    if (!value || !capture.is_stored) continue;
    if (!context.domains.empty() && root_of(*value).op == Op::variable)
      throw Mistake("scalar-in-parallel", call,
                    "this call changes `{}`, which is one value, but it runs for each element",
                    capture.name)
          .help("to gather elements into one value, use a reduction: `total = sum[Grid](a)`");
    targets.push_back(with_span(*value, capture.symbol.span));
  }
  for (std::size_t i = 0; i < function.parameters.size(); ++i) {
    if (!is_inout_value(function.parameters[i])) continue;
    Expr& target = std::get<Expr>(binding.arguments[i]);
    for (const Capture& capture : binding.captured)
      if (const Expr* value = std::get_if<Expr>(&capture.symbol.entity);
          value && may_overlap(*value, target))
        throw Mistake("bad-inout", target.span,
                      "`{}` changes `{}`, which is also used by its own name during the call",
                      function.name.text, capture.name)
            .help("pass a copy");
    if (std::ranges::any_of(as_written,
                            [&](const Expr& earlier) { return overlap(context, earlier, target); }))
      throw Mistake("bad-inout", target.span, "`{}` would change {} twice", function.name.text,
                    quote(context, target.span));
    if (root_of(target).op == Op::element && !context.domains.empty() &&
        may_collide(context, context.domains.back(), root_of(target)))
      throw Mistake("colliding-update", target.span, "several indices may change this element")
          .help("use `+=`, or a reduction with `per`");
    as_written.push_back(target);
    hold_subscripts(context, target, [](const Expr&) { return true; });
    targets.push_back(target);
  }
  return targets;
}

void require_one_name(const Context& context, Instantiation& instance,
                      const std::vector<Expr>& targets) {
  const tree::FunctionId function(instance.id);
  for (const Expr& target : targets) {
    const Expr& root = root_of(target);
    const bool is_variable = root.op == Op::variable;
    if (!instance.finished) {
      if (root.id < (is_variable ? instance.first_variable.value : instance.first_array.value))
        instance.inouts_to_check.push_back(target);
      continue;
    }
    std::set<tree::FunctionId> seen;
    const tree::Function& callee = context.program.functions[function];
    if (is_variable ? !std::ranges::count(callee.parameters, VariableId(root.id)) &&
                          names(context, function, root, seen)
                    : changes_of(context, callee.body).arrays.contains(ArrayId(root.id)))
      throw Mistake("bad-inout", target.span, "`{}` changes {}, and also uses it by its own name",
                    context.program.functions[function].name, quote(context, target.span))
          .help("pass a copy");
  }
}

void require_left_alone(const Context& context, const syntax::Function& function,
                        const std::vector<Expr>& targets, std::span<const tree::Stmt> call) {
  const Changes changes = changes_of(context, call);
  for (const Expr& target : targets)
    if (const Expr& root = root_of(target);
        root.op == Op::element && changes.arrays.contains(ArrayId(root.id)))
      throw Mistake("bad-inout", target.span, "`{}` changes {}, and also the array that holds it",
                    function.name.text, quote(context, target.span))
          .help("pass a copy");
}

std::optional<Expr> assign_inouts(Context& context, const std::vector<Expr>& targets, Expr outcome,
                                  bool has_result, Span span) {
  const bool is_tuple = targets.size() + has_result > 1;
  if (is_tuple) outcome = hold(context, std::move(outcome));
  // Of the targets that a later one may overwrite: whether the call has changed them.
  std::map<std::size_t, Expr> changed;
  for (std::size_t i = 0; i < targets.size(); ++i)
    if (std::any_of(targets.begin() + i + 1, targets.end(),
                    [&](const Expr& later) { return may_overlap(targets[i], later); }))
      changed[i] = hold(context, differ(context, targets[i], field_of(outcome, i)));
  for (std::size_t i = 0; i < targets.size(); ++i)
    assign(context, targets[i].span, targets[i], std::nullopt,
           is_tuple ? field_of(outcome, i) : outcome, span);
  for (const auto& [i, is_changed] : changed)
    stop_if_lost(context, both(is_changed, differ(context, targets[i], field_of(outcome, i))),
                 targets[i].span);
  return has_result ? std::optional(field_of(outcome, targets.size())) : std::nullopt;
}

}  // namespace tessel::check

#include "front/check/facts.h"

#include <algorithm>

#include "front/tree/walk.h"

namespace tessel::check {
namespace {

constexpr std::size_t kLongestDefinition = 100;

ValueNumbers fresh_numbers(Context& context, const Type& type) {
  ValueNumbers numbers(type.kind == Type::Kind::region ? type.length : 1);
  for (int& number : numbers) number = ++context.last_number;
  return numbers;
}

/// Whether an operation's value can change although its operands' do not.
bool reads_state(const Context& context, const Expr& expr) {
  if (expr.op == Op::variable) {
    const Origin origin = context.variables[VariableId(expr.id)].origin;
    return origin == Origin::variable || origin == Origin::tunable;
  }
  return expr.op == Op::element || expr.op == Op::reduce || expr.op == Op::call ||
         expr.builtin == Builtin::as_sparse;  // A name for it must not stand for its formula.
}

/// Bounds are kept only while they are small, so that arithmetic on them cannot overflow.
std::optional<Bounds> moderate(Bounds bounds) {
  constexpr std::int64_t kLimit = std::int64_t(1) << 30;
  auto fits = [](std::int64_t x) { return -kLimit < x && x < kLimit; };
  return fits(bounds.least) && fits(bounds.most) ? std::optional(bounds) : std::nullopt;
}

std::optional<Bounds> bounds_of_indices(const Context& context, const Expr& range) {
  const Expr origin = origin_of_range(context, range);
  if (origin.op != Op::range) return std::nullopt;
  const auto low = bounds_of(context, origin.operands[0]),
             high = bounds_of(context, origin.operands[1]);
  if (!low || !high) return std::nullopt;
  return Bounds{low->least, std::max(low->least, high->most - 1)};
}

std::optional<Bounds> bounds_of_pair(const Context& context, const Expr& value) {
  const auto x = bounds_of(context, value.operands[0]), y = bounds_of(context, value.operands[1]);
  if (value.builtin == Builtin::remainder && y && y->least > 0) return Bounds{0, y->most - 1};
  if (!x || !y) return std::nullopt;
  if (value.op == Op::add) return moderate({x->least + y->least, x->most + y->most});
  if (value.op == Op::subtract) return moderate({x->least - y->most, x->most - y->least});
  if (value.op == Op::multiply && x->least >= 0 && y->least >= 0)
    return moderate({x->least * y->least, x->most * y->most});
  if (value.op == Op::divide && x->least >= 0 && y->least > 0)
    return Bounds{x->least / y->most, x->most / y->least};
  if (value.builtin == Builtin::min)
    return Bounds{std::min(x->least, y->least), std::min(x->most, y->most)};
  if (value.builtin == Builtin::max)
    return Bounds{std::max(x->least, y->least), std::max(x->most, y->most)};
  return std::nullopt;
}

}  // namespace

VariableId new_variable(Context& context, const syntax::Name& name, Type type, Origin origin,
                        const Expr* value) {
  VariableFacts facts{origin, fresh_numbers(context, type)};
  if (origin == Origin::index || origin == Origin::counter) {
    if (value) facts.bounds = bounds_of_indices(context, *value);
  } else if (value && origin != Origin::variable) {
    if (origin == Origin::constant) {
      facts.numbers = value_numbers(context, *value);
      facts.bounds = bounds_of(context, *value);
      facts.written = written_constant(context, *value);
    }
    if (origin != Origin::argument) facts.at_launch = launch_constant(context, *value);
    if ((type.is_integer() || type.kind == Type::Kind::region) &&
        (origin == Origin::launch || node_count(*value) <= kLongestDefinition))
      facts.definition = *value;
  }
  if (origin == Origin::launch && type.is_integer())
    if (const auto set = setting_of(context, name.text)) facts.at_launch = set;
  context.variables.add(std::move(facts));
  return context.program.variables.add({name.text, std::move(type), name.span});
}

Expr read_variable(const Context& context, VariableId variable) {
  const tree::Variable& declared = context.program.variables[variable];
  return {Op::variable, declared.type, declared.span, {}, variable.value};
}

std::vector<Expr> read_variables(const Context& context, const std::vector<VariableId>& variables) {
  std::vector<Expr> reads;
  for (VariableId variable : variables) reads.push_back(read_variable(context, variable));
  return reads;
}

Expr define(Context& context, const syntax::Name& name, Expr value, Origin origin) {
  const VariableId variable = new_variable(context, name, value.type, origin, &value);
  emit(context, tree::Declare{variable, std::move(value)}, name.span);
  return read_variable(context, variable);
}

bool is_stable(const Context& context, const Expr& expr) {
  return !find_expr(expr, [&](const Expr& part) { return reads_state(context, part); });
}

bool is_fixed_at_top(const Context& context, const Expr& expr) {
  return is_stable(context, expr) && !find_expr(expr, [&](const Expr& part) {
           return part.op == Op::region_of ||
                  (part.op == Op::variable && !context.top_variables.contains(VariableId(part.id)));
         });
}

const Expr* find_free_index(const Context& context, const Expr& expr,
                            std::vector<VariableId> allowed) {
  if (expr.op == Op::variable) {
    const VariableId variable(expr.id);
    const bool free = context.variables[variable].origin == Origin::index &&
                      !std::ranges::count(allowed, variable);
    return free ? &expr : nullptr;
  }
  for (const tree::Reduce& use : expr.reduce)
    allowed.insert(allowed.end(), use.domain.indices.begin(), use.domain.indices.end());
  const Expr* found = nullptr;
  for_each_child(expr, [&](const Expr& child) {
    if (!found) found = find_free_index(context, child, allowed);
  });
  return found;
}

bool follows_index(const Expr& value, std::span<const VariableId> indices) {
  if (value.op == Op::variable) return std::ranges::count(indices, VariableId(value.id)) > 0;
  return value.op != Op::element && std::ranges::any_of(value.operands, [&](const Expr& part) {
           return follows_index(part, indices);
         });
}

ValueNumbers value_numbers(Context& context, const Expr& expr) {
  if (reads_state(context, expr)) return fresh_numbers(context, expr.type);
  if (expr.op == Op::variable) return context.variables[VariableId(expr.id)].numbers;
  if (expr.op == Op::region_of) return context.arrays[ArrayId(expr.id)].numbers;
  ValueNumbers operands;
  for (const Expr& operand : expr.operands)
    for (int number : value_numbers(context, operand)) operands.push_back(number);
  if (expr.op == Op::product) return operands;
  if (expr.op == Op::axis) return {operands[expr.id]};
  if (expr.type.kind == Type::Kind::region && rank_of(expr) > 1)
    return fresh_numbers(context, expr.type);
  const std::tuple key{expr.op,      expr.type.kind, expr.id,   expr.builtin,
                       expr.message, operands,       expr.value};
  return {context.numbering.try_emplace(key, ++context.last_number).first->second};
}

std::optional<Bounds> bounds_of(const Context& context, const Expr& value) {
  if (!value.type.is_integer()) return std::nullopt;
  if (const auto literal = integer_literal(value)) return moderate({*literal, *literal});
  if (value.op == Op::variable) {
    const VariableFacts& facts = context.variables[VariableId(value.id)];
    return facts.pinned ? moderate({*facts.pinned, *facts.pinned}) : facts.bounds;
  }
  if (value.op == Op::convert || value.op == Op::nonzero)
    return bounds_of(context, value.operands[0]);
  if (value.builtin == Builtin::clamp) {
    const auto low = bounds_of(context, value.operands[1]),
               high = bounds_of(context, value.operands[2]);
    if (low && high) return Bounds{std::min(low->least, high->least), high->most};
  }
  return value.operands.size() == 2 ? bounds_of_pair(context, value) : std::nullopt;
}

Expr origin_of_range(const Context& context, Expr range) {
  constexpr int kMaxSteps = 16;
  for (int step = 0; step < kMaxSteps; ++step) {
    const Expr& region = range.op == Op::axis ? range.operands[0] : range;
    if (region.op != Op::variable) break;
    const VariableFacts& facts = context.variables[VariableId(region.id)];
    if (facts.origin != Origin::constant || !facts.definition) break;
    range = axis(*facts.definition, range.op == Op::axis ? range.id : 0);
  }
  return range;
}

}  // namespace tessel::check

#include "compiler/loops/straight_code.h"

#include <algorithm>

#include "base/kernel/ranges.h"
#include "base/overloaded.h"
#include "base/thresholds.h"
#include "compiler/ir/constants.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/large_tables.h"

namespace tessel::loops {
namespace {

using namespace ir;

/// Beyond these, the C++ compiler would take too long.
constexpr int kMostNodes = 3000, kMostBytes = 256;
/// A loop that may end early runs to its end here, and a computed subscript tries every element.
constexpr std::int64_t kMostTried = 9;
/// The function's result, among the values of a path.
constexpr std::uint32_t kResult = UINT32_MAX;

struct NotStraight : std::exception {};

bool is_sure(const Expr& guard) { return constant_of(guard) == 1; }
bool is_never(const Expr& guard) { return constant_of(guard) == 0; }
bool is_list(const Expr& expr) { return expr.op == Op::make_tuple || expr.op == Op::make_small; }

bool has_subscript(const Expr& expr) {
  return ir::is_look_up(expr) || (expr.op == Op::small_element && !constant_of(expr.operands[1]));
}

/// Whether repeating it computes nothing again.
bool is_named(const Expr& expr) {
  if (expr.op == Op::field || (expr.op == Op::small_element && !has_subscript(expr)))
    return is_named(expr.operands[0]);
  return expr.op == Op::variable || expr.op == Op::literal;
}

/// A tuple or small array that is named or listed, as the list of its parts.
Expr as_list(const Expr& whole) {
  if (is_list(whole)) return whole;
  if (size_of(whole.type) > kMostBytes) throw NotStraight();
  const bool is_tuple = whole.type.kind == Type::Kind::tuple;
  Expr list = apply(is_tuple ? Op::make_tuple : Op::make_small, whole.type, {});
  for (std::uint32_t i = 0; i < (is_tuple ? std::ssize(whole.type.fields) : whole.type.length); ++i)
    list.operands.push_back(
        is_tuple ? field(whole, i)
                 : apply(Op::small_element, whole.type.fields[0], {whole, integer(i)}));
  return list;
}

template <class Node>
bool has(const tree::Block& code) {
  bool found = false;
  for_each_statement(code,
                     [&](const tree::Stmt& s) { found |= std::holds_alternative<Node>(s.node); });
  return found;
}

}  // namespace

bool Knots::are_in(const Expr& expr, int depth) {
  const int kManyWays = threshold(3, 1);
  if (depth >= kManyWays || (depth > 0 && (is_long_call(expr) || has_subscript(expr))) ||
      (expr.op == Op::select &&
       (expr.type.is_composite() || expr.type.is_complex() || expr.type == Type::boolean())))
    return true;
  for (std::size_t i = 0; i < expr.operands.size(); ++i) {
    // `and` and `or` make no branch unless they must.
    const int inner = expr.op == Op::select ? depth + 1 : std::max(depth, 1);
    if (are_in(expr.operands[i], i < sure_operands(expr).size() ? depth : inner)) return true;
  }
  if (expr.op != Op::call) return false;
  const auto [known, is_new] = functions_.try_emplace({expr.id, depth}, true);
  if (is_new)
    known->second = are_in(program_.source.functions[tree::FunctionId(expr.id)].body, depth);
  return known->second;
}

bool Knots::are_in(const tree::Block& code, int depth) {
  bool found = false;
  for (const tree::Stmt& stmt : code) {
    found |= std::holds_alternative<tree::Loop>(stmt.node);
    // A store at a computed place would keep its small array in memory.
    if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
      found |=
          has_subscript(assign->target) && assign->target.operands[0].type.length <= kMostTried;
    for_each_expression(stmt, [&](const Expr& expr) { found = found || are_in(expr, depth); });
    const auto* branch = std::get_if<tree::If>(&stmt.node);
    if (!branch) continue;
    const int inner = depth + !is_sure(branch->condition);
    found = found || are_in(branch->then, inner) || are_in(branch->otherwise, inner);
    depth += has<tree::Return>(branch->then) || has<tree::Return>(branch->otherwise);
  }
  return found;
}

std::optional<Expr> StraightCode::add(const Expr& expr, const Expr& guard) try {
  nodes_ = depth_of_calls_ = 0;
  return value(expr, {}, guard);
} catch (const NotStraight&) {
  return std::nullopt;
}

std::optional<std::vector<StraightCode::Definition>> StraightCode::add(
    const tree::Block& code, const std::set<VariableId>& changed) try {
  nodes_ = depth_of_calls_ = 0;
  Path path{boolean(true)};
  for (const VariableId id : changed) path.values[id.value] = variable(program_, id);
  path = routine(code, std::move(path));
  std::vector<Definition> results;
  results.reserve(changed.size());
  for (const VariableId id : changed)
    results.push_back({variable(program_, id), path.values.at(id.value)});
  return results;
} catch (const NotStraight&) {
  return std::nullopt;
}

void StraightCode::spend() {
  if (++nodes_ > kMostNodes) throw NotStraight();
}

Expr StraightCode::name(Expr value) {
  if (is_list(value))
    for (Expr& part : value.operands) part = name(std::move(part));
  if (is_list(value) || is_named(value)) return value;
  if (size_of(value.type) > kMostBytes) throw NotStraight();
  Expr local{.op = Op::variable, .type = value.type, .id = next_local_++};
  definitions_.push_back({local, std::move(value)});
  return local;
}

Expr StraightCode::choose(const Expr& condition, const Expr& one, const Expr& other) {
  if (is_sure(condition) || (is_named(one) && same(one, other))) return one;
  if (one.type.is_number() || one.type == Type::boolean()) {
    spend();
    return name(builtin(Builtin::choose, one.type, {condition, one, other}));
  }
  if (!one.type.is_composite()) throw NotStraight();
  Expr list = as_list(name(one));
  const Expr others = as_list(name(other));
  for (std::size_t i = 0; i < list.operands.size(); ++i)
    list.operands[i] = choose(condition, list.operands[i], others.operands[i]);
  return list;
}

Expr StraightCode::value(const Expr& expr, const Path& path, const Expr& guard) {
  spend();
  if (expr.op == Op::variable)
    return path.values.contains(expr.id) ? path.values.at(expr.id) : expr;
  if (is_lazy(expr)) return lazy(expr, path, guard);
  if (expr.op == Op::element) throw NotStraight();
  Expr result = expr;
  for (Expr& operand : result.operands) operand = value(operand, path, guard);
  fold_constants(result);
  return operation(std::move(result), guard);
}

Expr StraightCode::lazy(const Expr& expr, const Path& path, const Expr& guard) {
  const Expr condition = name(value(expr.operands[0], path, guard));
  const auto side = [&](bool holds) {
    if (expr.op == (holds ? Op::logical_or : Op::logical_and)) return boolean(holds);
    return value(holds ? expr.operands[1] : expr.operands.back(), path,
                 name(both(guard, holds ? condition : negation(condition))));
  };
  if (constant_of(condition)) return side(is_sure(condition));
  const Expr one = name(side(true)), other = name(side(false));
  if (expr.op == Op::select) return choose(condition, one, other);
  return expr.op == Op::logical_and ? both(condition, one) : either(condition, other);
}

/// Its operands are straight already. All that can fail is named, since its value may be dropped.
Expr StraightCode::operation(Expr expr, const Expr& guard) {
  if (expr.op == Op::call) return call(expr, guard);
  if (expr.op == Op::small_element) return element(std::move(expr), guard);
  if (expr.op == Op::field && is_list(expr.operands[0])) return expr.operands[0].operands[expr.id];
  const Effects effects = effects_.of_operation(expr);
  if (is_sure(guard)) return effects.can_fail || effects.calls_extern ? name(expr) : expr;

  // As after a check that has failed, the first position stands in, and can always be read.
  if (expr.op == Op::within || expr.op == Op::nonzero)
    return name(select(guard, expr, expr.op == Op::within ? expr.operands[1] : zero(expr.type)));
  if (expr.builtin == Builtin::look_up) {
    for (Expr& position : std::span(expr.operands).subspan(1))
      position = choose(guard, position, integer(0));
    return expr;
  }
  if (effects.needs_guard() || expr.builtin == Builtin::range_by) throw NotStraight();
  // A value that is not wanted must not make the block run again.
  if (effects.has_shortcut) return name(select(guard, expr, zero(expr.type)));
  const auto is_alike = [&](const Expr& operand) { return operand.type == expr.type; };
  if (is_long_call(expr) && expr.type.is_float() && std::ranges::all_of(expr.operands, is_alike))
    return builtin(Builtin::if_wanted, expr.type, {guard, expr});
  return expr;
}

Expr StraightCode::element(Expr expr, const Expr& guard) {
  Expr &array = expr.operands[0], &subscript = expr.operands[1];
  if (const auto at = constant_of(subscript)) {
    // Only on a path that is never taken can it be outside.
    if (*at < 0 || *at >= array.type.length) return zero(expr.type);
    return is_list(array) ? array.operands[*at] : expr;
  }
  if (array.type.length == 0) throw NotStraight();
  subscript = name(subscript);
  if (array.type.length > kMostTried || size_of(array.type) > kMostBytes) {
    if (is_list(array)) throw NotStraight();
    subscript = choose(guard, subscript, integer(0));
    return expr;
  }
  const std::vector<Expr> parts = as_list(name(array)).operands;
  Expr found = parts[0];
  for (std::int64_t i = 1; i < std::ssize(parts); ++i)
    found = choose(equal(subscript, integer(i)), parts[i], found);
  return found;
}

Expr StraightCode::call(const Expr& expr, const Expr& guard) {
  const tree::Function& function = program_.source.functions[tree::FunctionId(expr.id)];
  const Effects& effects = effects_.of(tree::FunctionId(expr.id));
  const bool may_stay = is_sure(guard) || !(effects.needs_guard() || effects.has_shortcut);
  if (may_stay && (effects.may_do_harm() || !knots_.are_in(function.body, !is_sure(guard))))
    return name(expr);
  if (effects.may_do_harm()) throw NotStraight();

  const auto [definitions, nodes, depth] =
      std::tuple(definitions_.size(), nodes_, depth_of_calls_++);
  try {
    Path path{guard, {{kResult, zero(expr.type)}}};
    for (std::size_t i = 0; i < expr.operands.size(); ++i)
      path.values[function.parameters[i].value] = name(expr.operands[i]);
    path = routine(function.body, std::move(path));
    depth_of_calls_ = depth;
    return path.values.at(kResult);
  } catch (const NotStraight&) {
    if (depth > 0 || !is_sure(guard)) throw;
    definitions_.resize(definitions);
    nodes_ = nodes;
    depth_of_calls_ = depth;
    return name(expr);
  }
}

StraightCode::Path StraightCode::routine(const tree::Block& body, Path path) {
  const auto outer = path.values;
  Exits exits;
  run(body, path, exits);
  for (auto exit = exits.returns.rbegin(); exit != exits.returns.rend(); ++exit) {
    std::erase_if(exit->values, [&](const auto& own) { return !outer.contains(own.first); });
    join(path, *exit, exit->guard);
  }
  return path;
}

void StraightCode::run(const tree::Block& block, Path& path, Exits& exits) {
  const auto evaluate = [&](const Expr& expr) { return name(value(expr, path, path.guard)); };
  const auto leave = [&](std::vector<Path>& list) {
    list.push_back(path);
    path.guard = boolean(false);
  };
  for (const tree::Stmt& stmt : block) {
    if (is_never(path.guard)) return;
    match(
        stmt.node,
        [&](const tree::Declare& s) {
          const Type& type = program_.source.variables[s.variable].type;
          if (size_of(type) > kMostBytes) throw NotStraight();
          path.values[s.variable.value] = s.value ? evaluate(*s.value) : zero(type);
        },
        [&](const tree::Assign& s) { assign(s.target, evaluate(s.value), path); },
        [&](const tree::If& s) { run(s, path, exits); },
        [&](const tree::Loop& s) { run(s, path, exits); },
        [&](const tree::Break&) { leave(exits.breaks); },
        [&](const tree::Continue&) { leave(exits.continues); },
        [&](const tree::Return& s) {
          if (s.value) path.values[kResult] = evaluate(*s.value);
          leave(exits.returns);
        },
        [](const auto&) { throw NotStraight(); });
  }
}

void StraightCode::run(const tree::If& branch, Path& path, Exits& exits) {
  const Expr guard = path.guard, condition = name(value(branch.condition, path, guard));
  if (constant_of(condition))
    return run(is_sure(condition) ? branch.then : branch.otherwise, path, exits);
  const auto count_exits = [&] {
    return exits.returns.size() + exits.breaks.size() + exits.continues.size();
  };
  const std::size_t before = count_exits();
  Path then{name(both(guard, condition)), path.values};
  path.guard = name(both(guard, negation(condition)));
  run(branch.then, then, exits);
  run(branch.otherwise, path, exits);
  join(path, then, condition);
  if (count_exits() == before) path.guard = guard;
}

void StraightCode::run(const tree::Loop& loop, Path& path, Exits& exits) {
  if (!loop.counter || loop.condition || !loop.prelude.empty()) throw NotStraight();
  const tree::Loop::Counter& counter = *loop.counter;
  if (counter.range.op != Op::range) throw NotStraight();
  const auto low = constant_of(value(counter.range.operands[0], path, path.guard)),
             high = constant_of(value(counter.range.operands[1], path, path.guard));
  if (!low || !high || kernel::is_too_long(*low, *high)) throw NotStraight();
  const std::int64_t first = *low, trips = kernel::range_make(*low, *high).count;
  if (trips > kMostTried && (has<tree::Break>(loop.body) || has<tree::Return>(loop.body)))
    throw NotStraight();
  Exits own;
  for (std::int64_t trip = 0; trip < trips; ++trip) {
    spend();
    path.values[counter.variable.value] =
        integer(first + (counter.downward ? trips - 1 - trip : trip));
    run(loop.body, path, own);
    for (const Path& exit : std::exchange(own.continues, {})) join(path, exit, exit.guard);
  }
  for (const Path& exit : own.breaks) join(path, exit, exit.guard);
  std::ranges::move(own.returns, std::back_inserter(exits.returns));
}

void StraightCode::assign(const Expr& target, const Expr& assigned, Path& path) {
  if (target.op == Op::variable) {
    if (!path.values.contains(target.id)) throw NotStraight();
    path.values[target.id] = assigned;
    return;
  }
  if (target.op != Op::field && target.op != Op::small_element) throw NotStraight();
  Expr whole = as_list(name(value(target.operands[0], path, path.guard)));
  const Expr at = target.op == Op::field ? integer(target.id)
                                         : name(value(target.operands[1], path, path.guard));
  if (!constant_of(at) && whole.type.length > kMostTried) throw NotStraight();
  for (std::int64_t i = 0; Expr & part : whole.operands)
    if (const Expr is_here = equal(at, integer(i++)); !is_never(is_here))
      part = choose(is_here, assigned, part);
  assign(target.operands[0], whole, path);
}

/// A variable that only one of them has is out of scope by now.
void StraightCode::join(Path& path, const Path& other, const Expr& is_other) {
  if (is_never(other.guard)) return;
  if (is_never(path.guard)) {
    path = other;
    return;
  }
  std::erase_if(path.values, [&](const auto& own) { return !other.values.contains(own.first); });
  for (auto& [id, own] : path.values) own = choose(is_other, other.values.at(id), own);
  path.guard = name(either(path.guard, other.guard));
}

}  // namespace tessel::loops

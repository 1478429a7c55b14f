// The effects of expressions, scalar code, functions and products. Those of the IR's own statements
// are in statement_effects.cpp.
#include "compiler/ir/effects.h"

#include <algorithm>

#include "base/kernel/ranges.h"
#include "compiler/ir/constants.h"
#include "compiler/ir/expressions.h"
#include "compiler/ir/shrinking_loops.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {
namespace {

constexpr std::int64_t kFewTrips = 1 << 20;

template <class Thing>
void merge_into(Touched<Thing>& into, const Touched<Thing>& from) {
  into.read.insert(from.read.begin(), from.read.end());
  into.written.insert(from.written.begin(), from.written.end());
}

template <class Thing>
bool overlap(const Touched<Thing>& left, const Touched<Thing>& right) {
  return std::ranges::any_of(left.written, [&](Thing thing) { return right.has(thing); }) ||
         std::ranges::any_of(right.written, [&](Thing thing) { return left.has(thing); });
}

/// The value of an int, if it is known before the program runs.
std::optional<std::int64_t> value_of(const Program& program, Expr expr) {
  rewrite(expr, [&](Expr& part) {
    if (part.op == Op::variable && program.constants.contains(VariableId(part.id)))
      part = program.constants.at(VariableId(part.id));
    fold_constants(part);
  });
  return constant_of(expr);
}

/// Takes apart `x + 2`, `x - 2` and `2`. Anything else has an offset of 0.
std::pair<Expr, std::int64_t> with_offset(const Program& program, const Expr& bound) {
  if (const auto value = value_of(program, bound)) return {integer(0), *value};
  if (bound.op == Op::add || bound.op == Op::subtract)
    if (const auto offset = value_of(program, bound.operands[1]))
      return {bound.operands[0], bound.op == Op::add ? *offset : kernel::negate(*offset)};
  return {bound, 0};
}

/// At most how many indices a range has, if that is evident, as it is of `i - 1..i + 2`.
std::optional<std::int64_t> most_indices(const Program& program, const Expr& range) {
  if (range.builtin == Builtin::range_by) return most_indices(program, range.operands[0]);
  if (range.op != Op::range) return std::nullopt;
  const auto [low, from] = with_offset(program, range.operands[0]);
  const auto [high, to] = with_offset(program, range.operands[1]);
  if (!same(low, high) || kernel::is_too_long(from, to) || (to < from && !constant_of(low)))
    return std::nullopt;
  return kernel::range_make(from, to).count;
}

bool has_few_trips(const Program& program, const tree::Loop& loop) {
  const auto trips = loop.counter ? most_indices(program, loop.counter->range) : std::nullopt;
  return (trips && *trips <= kFewTrips) || shrinks_to_zero(loop);
}

/// Whether an expression is sure to check that `counter` is among a few values. If it `holds`, so
/// do both sides of an `and`.
bool confines(const Program& program, const Expr& expr, VariableId counter, bool holds = false) {
  if (expr.op == Op::within && is_variable(with_offset(program, expr.operands[0]).first, counter)) {
    const auto high = value_of(program, expr.operands[2]);
    if (value_of(program, expr.operands[1]) == 0 && high && *high <= kFewTrips) return true;
  }
  holds &= expr.op == Op::logical_and;
  return std::ranges::any_of(holds ? std::span(expr.operands) : sure_operands(expr),
                             [&](const Expr& e) { return confines(program, e, counter, holds); });
}

/// The variables that each trip moves by a constant, and changes in no other way.
std::vector<VariableId> counters_of(const Program& program, const tree::Loop& loop) {
  std::vector<VariableId> counters;
  if (loop.counter) counters.push_back(loop.counter->variable);
  std::map<VariableId, int> changes;
  for (const tree::Block* block : {&loop.prelude, &loop.body})
    for_each_statement(*block, [&](const tree::Stmt& stmt) {
      if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
        ++changes[root_of(assign->target)];
      if (const auto* declare = std::get_if<tree::Declare>(&stmt.node))
        ++changes[declare->variable];
    });
  for (const tree::Stmt& stmt : loop.body) {
    const auto* assign = std::get_if<tree::Assign>(&stmt.node);
    if (!assign || assign->target.op != Op::variable) continue;
    const VariableId variable(assign->target.id);
    const auto [from, step] = with_offset(program, assign->value);
    if (is_variable(from, variable) && step != 0 && changes[variable] == 1)
      counters.push_back(variable);
  }
  return counters;
}

/// Adds the effects of one operation, without its operands. Reads of arrays, reductions and calls
/// of pure functions are left to the caller.
void add_operation(Effects& effects, const Program& program, const Expr& part) {
  if (part.op == Op::variable) effects.variables.read.emplace(part.id);
  effects.can_fail |= part.op == Op::nonzero || part.op == Op::within ||
                      (part.op == Op::range && may_be_too_long(program, part)) ||
                      (part.op == Op::extern_call && program.source.externs[part.id].entry);
  effects.has_shortcut |= is_truncation(part) || is_scalar_without_shortcut(part);
  effects.calls_extern |= part.op == Op::extern_call;
  effects.trusts_subscripts |= part.builtin == Builtin::look_up ||
                               (part.op == Op::small_element && part.operands[1].op != Op::within &&
                                part.operands[1].op != Op::literal);
}

void forget_locals(Effects& effects, const tree::Stmt& code) {
  for_each_statement(code, [&](const tree::Stmt& stmt) {
    if (const auto* declare = std::get_if<tree::Declare>(&stmt.node))
      effects.forget(declare->variable);
    if (const auto* loop = std::get_if<tree::Loop>(&stmt.node); loop && loop->counter)
      effects.forget(loop->counter->variable);
  });
}

/// Adds the pure functions that `caller` calls, directly or not.
void add_callees(const tree::Program& source, tree::FunctionId caller,
                 std::set<tree::FunctionId>& callees) {
  walk(source.functions[caller].body, [&](const Expr& part) {
    if (part.op == Op::call && callees.emplace(part.id).second)
      add_callees(source, tree::FunctionId(part.id), callees);
  });
}

}  // namespace

bool needs_guard(const Program& program, const Expr& expr) {
  return EffectAnalysis(program).of(expr).needs_guard();
}

bool may_be_too_long(const Program& program, const Expr& range) {
  return value_of(program, range.operands[0]).value_or(-1) < 0 && !most_indices(program, range);
}

bool runs_into_a_check(const Program& program, const tree::Loop& loop) {
  if (has_few_trips(program, loop)) return false;
  bool skips = false;
  for_each_statement(loop.body, [&](const tree::Stmt& stmt) {
    skips |= std::holds_alternative<tree::Continue>(stmt.node);
  });
  return !skips && std::ranges::any_of(counters_of(program, loop), [&](VariableId counter) {
    bool found = loop.condition && confines(program, *loop.condition, counter, true);
    for (const tree::Stmt& stmt : loop.body)
      if (!std::holds_alternative<tree::Loop>(stmt.node) &&
          !std::holds_alternative<tree::Fail>(stmt.node))
        for_each_expression(stmt, [&](const Expr& e) { found |= confines(program, e, counter); });
    return found;
  });
}

bool is_recursive(const tree::Program& source, tree::FunctionId function) {
  std::set<tree::FunctionId> callees;
  add_callees(source, function, callees);
  return callees.contains(function);
}

void Effects::merge(const Effects& other) {
  merge_into(variables, other.variables);
  merge_into(arrays, other.arrays);
  merge_into(states, other.states);
  merge_into(vectors, other.vectors);
  merge_into(layouts, other.layouts);
  settles |= other.settles;
  can_fail |= other.can_fail;
  has_shortcut |= other.has_shortcut;
  calls_extern |= other.calls_extern;
  has_open_loop |= other.has_open_loop;
  may_not_end |= other.may_not_end;
  trusts_subscripts |= other.trusts_subscripts;
  trusts_sizes |= other.trusts_sizes;
  asserts |= other.asserts;
  reads_files |= other.reads_files;
  visible |= other.visible;
  barrier |= other.barrier;
}

void Effects::forget(VariableId local) {
  variables.read.erase(local);
  variables.written.erase(local);
}

bool conflict(const Effects& earlier, const Effects& later) {
  auto observed = [](const Effects& e) { return e.visible || e.can_fail || e.reads_files; };
  const bool protects =
      (observed(earlier) && later.may_do_harm()) || (earlier.asserts && later.trusts_sizes);
  return earlier.barrier || later.barrier || protects || (earlier.visible && observed(later)) ||
         (later.visible && observed(earlier)) || overlap(earlier.variables, later.variables) ||
         overlap(earlier.arrays, later.arrays) || overlap(earlier.states, later.states) ||
         overlap(earlier.vectors, later.vectors) || overlap(earlier.layouts, later.layouts) ||
         (earlier.settles && later.settles);
}

void EffectAnalysis::add(Effects& effects, const Expr& expr) {
  walk(expr, [&](const Expr& part) {
    add_operation(effects, program_, part);
    if (part.op == Op::element) add_read(effects, array_of(part));
    if (part.op == Op::reduce) effects.merge(of(part.reduce[0].reduction));
    if (is_table(part) && extents_of(part).empty())
      effects.can_fail = true;  // Its checks are yet to come.
    if (part.op == Op::call) effects.merge(of(tree::FunctionId(part.id)));
  });
}

void EffectAnalysis::add_read(Effects& effects, ArrayId array) {
  effects.arrays.read.insert(array);
  if (const auto product = program_.arrays[array].product) add_product(effects, *product);
}

/// An operator may do its work at any of a product's steps.
void EffectAnalysis::add_product(Effects& effects, ProductId product) {
  effects.merge(of(program_.products[product], true));
}

Effects EffectAnalysis::of(const Product& described, bool with_fusion) {
  const plan::Product& info = described.info;
  const Reduction& use = program_.reductions[info.reduction];
  Effects own = of(use.declaration);
  own.variables.read.insert(use.parameters.begin(), use.parameters.end());
  for (const Expr& input : described.inputs) add(own, input);
  if (described.mask) add(own, *described.mask);
  if (described.fed_back && with_fusion) {
    Expr without_result = *described.fed_back;
    rewrite(without_result, [&](Expr& part) {
      if (part.op == Op::element && array_of(part) == described.result) part = zero(part.type);
    });
    add(own, without_result);
  }
  for (VariableId local : {described.entry, described.element, described.scale}) own.forget(local);
  for (VariableId index : program_.indices) own.forget(index);
  own.arrays.read.insert({info.matrix, info.scales.value_or(info.matrix)});
  return own;
}

/// Adds the effects of one statement, without its expressions and the statements inside it.
void EffectAnalysis::add_control(Effects& effects, const tree::Stmt& stmt) const {
  if (std::holds_alternative<tree::Fail>(stmt.node)) effects.can_fail = effects.asserts = true;
  effects.has_open_loop |= std::holds_alternative<tree::Break>(stmt.node);
  const auto* loop = std::get_if<tree::Loop>(&stmt.node);
  if (!loop) return;
  effects.has_open_loop |= loop->condition || !loop->counter;
  effects.may_not_end |= !has_few_trips(program_, *loop) && !runs_into_a_check(program_, *loop);
}

Effects EffectAnalysis::of(const Expr& expr) {
  Effects effects;
  add(effects, expr);
  return effects;
}

Effects EffectAnalysis::of_operation(const Expr& expr) {
  Effects effects;
  add_operation(effects, program_, expr);
  if (expr.op == Op::call) effects.merge(of(tree::FunctionId(expr.id)));
  return effects;
}

Effects EffectAnalysis::of(const tree::Stmt& code) {
  Effects effects;
  for_each_statement(code, [&](const tree::Stmt& stmt) {
    for_each_expression(stmt, [&](const Expr& expr) { add(effects, expr); });
    add_control(effects, stmt);
    if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
      effects.variables.written.insert(root_of(assign->target));
  });
  forget_locals(effects, code);
  if (const auto* declare = std::get_if<tree::Declare>(&code.node))
    effects.variables.written.insert(declare->variable);
  return effects;
}

Effects EffectAnalysis::of(const tree::Block& code) {
  Effects effects;
  for (const tree::Stmt& stmt : code) effects.merge(of(stmt));
  for (const tree::Stmt& stmt : code) forget_locals(effects, stmt);
  return effects;
}

const Effects& EffectAnalysis::of(tree::FunctionId function) {
  if (const auto known = functions_.find(function); known != functions_.end()) return known->second;
  // Functions may call one another in a cycle, so gather all that this one reaches.
  Effects effects;
  std::set<tree::FunctionId> reached{function};
  add_callees(program_.source, function, reached);
  for (tree::FunctionId id : reached) {
    const tree::Function& callee = program_.source.functions[id];
    if (is_recursive(program_.source, id))
      effects.can_fail = effects.has_open_loop = effects.may_not_end = true;
    walk(callee.body, [&](const Expr& part) { add_operation(effects, program_, part); });
    for_each_statement(callee.body, [&](const tree::Stmt& stmt) { add_control(effects, stmt); });
    for (const tree::Stmt& stmt : callee.body) forget_locals(effects, stmt);
    for (VariableId parameter : callee.parameters) effects.forget(parameter);
  }
  effects.trusts_subscripts = false;
  return functions_[function] = std::move(effects);
}

const Effects& EffectAnalysis::of(tree::ReductionId id) {
  if (const auto known = reductions_.find(id); known != reductions_.end()) return known->second;
  const tree::Reduction& reduction = program_.source.reductions[id];
  Effects effects;
  for (const tree::Block* step :
       {&reduction.identity, &reduction.accumulate, &reduction.combine, &reduction.finalize})
    effects.merge(of(*step));
  if (reduction.accumulate_run) {
    effects.merge(of(reduction.accumulate_run->body));
    effects.forget(reduction.accumulate_run->length);
  }
  for (const auto& own :
       {reduction.parameters, reduction.inputs, {reduction.state, reduction.right}})
    for (VariableId local : own) effects.forget(local);
  effects.trusts_subscripts = false;
  return reductions_[id] = std::move(effects);
}

void EffectAnalysis::trust_library_reductions() {
  const tree::Program& source = program_.source;
  for (const tree::ReductionId id : source.reductions.ids()) {
    if (!source.sources[source.reductions[id].span.file].library) continue;
    const bool asserts = of(id).asserts;
    reductions_[id].can_fail = asserts;
    reductions_[id].may_not_end = false;
  }
}

std::vector<std::pair<VariableId, Expr>> definitions(const Program& program) {
  EffectAnalysis analysis(program);
  std::map<VariableId, int> writers;
  std::vector<std::pair<VariableId, Expr>> found;
  for_each_statement(program, [&](const Statement& statement) {
    if (!blocks_of(statement).empty()) return;
    for (VariableId id : analysis.of(statement).variables.written) ++writers[id];
    const auto* scalar = statement.as<Scalar>();
    const auto* declare = scalar ? std::get_if<tree::Declare>(&scalar->code.node) : nullptr;
    if (declare && declare->value) found.emplace_back(declare->variable, *declare->value);
  });
  std::erase_if(found, [&](const auto& definition) { return writers[definition.first] > 1; });
  return found;
}

}  // namespace tessel::ir

#include "tools/cli/limits_of_loops.h"

#include <algorithm>
#include <set>

#include "compiler/lower/program_facts.h"
#include "front/tree/walk.h"
#include "tools/cli/dependents.h"

namespace tessel::cli {
namespace {

using namespace tree;
using Variables = std::set<VariableId>;
using Functions = std::set<FunctionId>;

/// Of procedures and of pure functions, at any depth.
void for_each_call(const Stmt& outer, const auto& visit) {
  any_expr(outer, [&](const Expr& expr) {
    if (expr.op == Op::call) visit(FunctionId(expr.id), expr.operands);
    return false;
  });
  for_each_statement(outer, [&](const Stmt& stmt) {
    if (const auto* call = std::get_if<Call>(&stmt.node)) visit(call->function, call->values);
  });
}

/// The loops of a program, as they lie around the end of its last iteration.
class Loops {
 public:
  explicit Loops(const Program& program) : program_(program), facts_(program) {}

  /// Whether the tunable ends a loop that may run before the block's last iteration is over.
  bool ends_one_by_the_last(const Block& block, const Dependents& tunable, Functions entered = {}) {
    const Stmt* last = last_in(block);
    if (last == nullptr) return false;
    if (std::any_of(block.data(), last, [&](const Stmt& one) { return ends_one_in(one, tunable); }))
      return true;
    if (const auto* branch = std::get_if<If>(&last->node))
      return ends_one_by_the_last(branch->then, tunable, entered) ||
             ends_one_by_the_last(branch->otherwise, tunable, entered);
    const auto* call = std::get_if<Call>(&last->node);
    if (call == nullptr) return ends_one_in(*last, tunable);
    return tunable.reaches(call->function, call->values) && entered.insert(call->function).second &&
           ends_one_by_the_last(program_.functions[call->function].body, tunable, entered);
  }

  bool ends_one_in(const Stmt& stmt, const Dependents& tunable) {
    Functions entered;
    return ends_one_in(stmt, tunable, entered);
  }

  /// Whether a loop's last iteration is one of a loop inside it.
  bool holds_the_last(const Stmt& loop) const {
    return !std::get<Loop>(loop.node).iterate && facts_.holds_iterate(loop);
  }

  /// Whether they may be read before the block's last iteration is over.
  bool are_read_by_the_last(const Block& block, const Variables& variables) {
    const Stmt* last = last_in(block);
    return last != nullptr && std::any_of(block.data(), last + 1,
                                          [&](const Stmt& one) { return reads(one, variables); });
  }

  /// Adds the loops that are under way when the block's last iteration ends, and whose heads then
  /// see a change to the `tuned` variables. See compiler/lower/tunables.cpp.
  void find_open(const Block& block, const Variables& tuned, std::vector<const Stmt*>& open,
                 Functions entered = {}) {
    const Stmt* last = last_in(block);
    if (last == nullptr) return;
    if (const auto* branch = std::get_if<If>(&last->node)) {
      find_open(branch->then, tuned, open, entered);
      find_open(branch->otherwise, tuned, open, entered);
    } else if (const auto* loop = std::get_if<Loop>(&last->node)) {
      if (head_follows(*loop, tuned)) open.push_back(last);
      if (holds_the_last(*last)) find_open(loop->body, tuned, open, entered);
    } else if (const auto& call = std::get<Call>(last->node);
               entered.insert(call.function).second) {
      find_open(program_.functions[call.function].body, with_followers(call, tuned), open, entered);
    }
  }

 private:
  /// Null unless it is tested again after each trip.
  static const Expr* upper_end(const Loop& loop) {
    if (!loop.counter || loop.counter->downward || loop.members) return nullptr;
    const Expr& range = loop.counter->range;
    const Expr& ends = range.builtin == Builtin::range_by ? range.operands[0] : range;
    return ends.op == Op::range && !calls_extern(ends.operands[1]) ? &ends.operands[1] : nullptr;
  }

  static bool calls_extern(const Expr& expr) {
    return find_expr(expr, [](const Expr& part) { return part.op == Op::extern_call; }) != nullptr;
  }

  bool head_follows(const Loop& loop, const Variables& tuned) const {
    const Expr* end = upper_end(loop);
    return (end != nullptr && reads(*end, tuned)) || reads(loop.prelude, tuned) ||
           (loop.condition && reads(*loop.condition, tuned));
  }

  Variables with_followers(const Call& call, const Variables& tuned) const {
    Variables all = tuned;
    if (facts_.recurses(call.function)) return all;
    for (std::size_t i = 0; i < call.values.size(); ++i) {
      const VariableId parameter = program_.functions[call.function].parameters[i];
      const Expr& value = call.values[i];
      if (reads(value, tuned) && !calls_extern(value) && !facts_.is_assigned(parameter) &&
          value.type.kind != Type::Kind::region)
        all.insert(parameter);
    }
    return all;
  }

  bool reads(const Expr& expr, const Variables& variables) const {
    return reads(Stmt{Return{expr}}, variables);
  }

  /// Also in the functions that it calls.
  template <class Code>
  bool reads(const Code& code, const Variables& variables) const {
    Functions entered;
    return reads(code, variables, entered);
  }

  bool reads(const Block& block, const Variables& variables, Functions& entered) const {
    return std::ranges::any_of(block,
                               [&](const Stmt& stmt) { return reads(stmt, variables, entered); });
  }

  bool reads(const Stmt& stmt, const Variables& variables, Functions& entered) const {
    bool found = any_expr(stmt, [&](const Expr& expr) {
      return expr.op == Op::variable && variables.contains(VariableId(expr.id));
    });
    for_each_call(stmt, [&](FunctionId id, const std::vector<Expr>&) {
      found = found ||
              (entered.insert(id).second && reads(program_.functions[id].body, variables, entered));
    });
    return found;
  }

  bool ends_one_in(const Stmt& outer, const Dependents& tunable, Functions& entered) {
    bool found = false;
    // How many passes the library makes for a quantile is its own affair.
    for_each_statement(outer, [&](const Stmt& stmt) {
      found = found || (tunable.ends(stmt) && (!is_library(stmt.span) || iterates(stmt)));
    });
    for_each_call(outer, [&](FunctionId id, const std::vector<Expr>& arguments) {
      if (!tunable.reaches(id, arguments) || !entered.insert(id).second) return;
      for (const Stmt& stmt : program_.functions[id].body)
        found = found || ends_one_in(stmt, tunable, entered);
    });
    return found;
  }

  bool is_library(Span span) const { return program_.sources[span.file].library; }

  /// The last statement that may end an iteration, or null.
  const Stmt* last_in(const Block& block) {
    const auto last = std::find_if(block.rbegin(), block.rend(),
                                   [&](const Stmt& stmt) { return iterates(stmt); });
    return last == block.rend() ? nullptr : &*last;
  }

  bool iterates(const Stmt& outer) {
    bool found = false;
    for_each_statement(outer, [&](const Stmt& stmt) {
      if (const auto* loop = std::get_if<Loop>(&stmt.node))
        found =
            found || loop->iterate || (!is_library(stmt.span) && facts_.has_parallel_work(stmt));
      if (const auto* call = std::get_if<Call>(&stmt.node))
        found = found || iterates(call->function);
    });
    return found;
  }

  bool iterates(FunctionId function) {
    if (iterating_.emplace(function, false).second)
      iterating_[function] = last_in(program_.functions[function].body) != nullptr;
    return iterating_[function];
  }

  const Program& program_;
  const lower::ProgramFacts facts_;
  std::map<FunctionId, bool> iterating_;
};

}  // namespace

life::Limits limits_of_loops(const tree::Program& program) {
  life::Limits limits;
  if (std::ranges::none_of(program.parameters, &Parameter::is_tunable)) return limits;
  Loops loops(program);
  std::map<VariableId, std::vector<const Stmt*>> open_loops;
  for (const Parameter& parameter : program.parameters)
    if (parameter.is_tunable)
      loops.find_open(program.main, {parameter.variable}, open_loops[parameter.variable]);
  for (const auto& entry : open_loops) {
    const VariableId id = entry.first;
    const Dependents tunable(program, id);
    if (!loops.ends_one_by_the_last(program.main, tunable)) continue;
    const Variable& variable = program.variables[id];
    life::Limit& limit = limits[variable.name];
    for (const auto& [other, open] : open_loops)
      for (const Stmt* loop : open) {
        if (!loops.ends_one_in(*loop, tunable)) continue;
        limit.reopened_by.insert(program.variables[other].name);
        if (loops.holds_the_last(*loop) || (other == id && !tunable.leaves(*loop)))
          limit.reopened_after_break_by.insert(program.variables[other].name);
      }
  }
  return limits;
}

std::set<std::string> tunables_in_trips(const tree::Program& program) {
  std::set<std::string> names;
  if (std::ranges::none_of(program.parameters, &Parameter::is_tunable)) return names;
  Loops loops(program);
  for (const Parameter& parameter : program.parameters)
    if (parameter.is_tunable && loops.are_read_by_the_last(program.main, {parameter.variable}))
      names.insert(program.variables[parameter.variable].name);
  return names;
}

}  // namespace tessel::cli

#include "tools/cli/limits_of_loops.h"

#include <algorithm>
#include <functional>
#include <set>
#include <span>

#include "base/types/values.h"
#include "compiler/ir/expressions.h"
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

  bool any_head_follows(const Block& block, const Variables& tuned, Functions entered = {}) {
    bool found = false;
    for_each_statement(block, [&](const Stmt& stmt) {
      if (found || !iterates(stmt)) return;
      if (const auto* loop = std::get_if<Loop>(&stmt.node)) found = head_follows(*loop, tuned);
      const auto* call = std::get_if<Call>(&stmt.node);
      if (call == nullptr || !entered.insert(call->function).second) return;
      found = any_head_follows(program_.functions[call->function].body,
                               with_followers(*call, tuned), entered);
      entered.erase(call->function);
    });
    return found;
  }

  /// Whether nothing comes of it, or of the values that are named after it, but the ends of loops
  /// and printed lines.
  bool only_ends_loops(VariableId tunable) {
    const Variables copies = copies_of(tunable);
    bool has_other_use = false;
    for_each_own_statement([&](const Stmt& stmt) {
      if (const auto* call = std::get_if<Call>(&stmt.node)) {
        const Function& function = program_.functions[call->function];
        for (std::size_t i = 0; i < call->values.size() && is_library(function.span); ++i) {
          const std::string& name = program_.variables[function.parameters[i]].name;
          has_other_use |= name != "limit" && name != "tolerance" && reads(call->values[i], copies);
        }
      } else if (!std::holds_alternative<Loop>(stmt.node) && !stores_nothing(stmt)) {
        for_each_expression(stmt, [&](const Expr& expr) { has_other_use |= reads(expr, copies); });
      }
    });
    return !has_other_use;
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

  /// Whether raising the `tuned` ints changes nothing before the block's last iteration ends. That
  /// is so if until then they only bound its last loop from above, and that loop is entered once.
  bool only_bound_the_last(const Block& block, const Variables& tuned) {
    const Stmt* last = last_in(block);
    const auto reads_tuned = [&](const auto& code) { return reads(code, tuned); };
    if (last == nullptr) return true;
    if (std::any_of(block.data(), last, reads_tuned)) return false;
    if (const auto* branch = std::get_if<If>(&last->node))
      return !reads_tuned(branch->condition) && only_bound_the_last(branch->then, tuned) &&
             only_bound_the_last(branch->otherwise, tuned);
    if (const auto* loop = std::get_if<Loop>(&last->node))
      return !reads_tuned(loop->prelude) && !reads_tuned(loop->body) &&
             (!loop->counter || !reads_tuned(loop->counter->range) ||
              (upper_end(*loop) != nullptr && only_grows(loop->counter->range, tuned))) &&
             (!loop->condition || only_grows(*loop->condition, tuned));
    return only_bound_the_last(std::get<Call>(last->node), tuned);
  }

 private:
  /// Leaves out what follows the last iteration, and pure functions, which `reads` looks into.
  void for_each_own_statement(const std::function<void(const Stmt&)>& visit) {
    if (const Stmt* last = last_in(program_.main))
      for (const Stmt& stmt : std::span(program_.main.data(), last + 1))
        for_each_statement(stmt, visit);
    for (const Function& function : program_.functions)
      if (!function.pure && !is_library(function.span)) for_each_statement(function.body, visit);
  }

  /// The tunable, and all variables and parameters whose first values are computed from it.
  Variables copies_of(VariableId tunable) {
    Variables copies{tunable};
    for (std::size_t known = 0; known < copies.size();) {
      known = copies.size();
      for_each_own_statement([&](const Stmt& stmt) {
        const auto* declare = std::get_if<Declare>(&stmt.node);
        if (declare != nullptr && reads(stmt, copies)) copies.insert(declare->variable);
        const auto* call = std::get_if<Call>(&stmt.node);
        if (call == nullptr || is_library(program_.functions[call->function].span)) return;
        for (std::size_t i = 0; i < call->values.size(); ++i)
          if (reads(call->values[i], copies))
            copies.insert(program_.functions[call->function].parameters[i]);
        if (call->result && reads(stmt, copies)) copies.insert(*call->result);
      });
    }
    return copies;
  }

  /// It only names values, prints, or leaves its loop.
  static bool stores_nothing(const Stmt& stmt) {
    if (const auto* branch = std::get_if<If>(&stmt.node))
      return std::ranges::all_of(branch->then, stores_nothing) &&
             std::ranges::all_of(branch->otherwise, stores_nothing);
    return std::holds_alternative<Declare>(stmt.node) || std::holds_alternative<Break>(stmt.node) ||
           std::holds_alternative<Print>(stmt.node) || std::holds_alternative<Fail>(stmt.node);
  }

  bool only_bound_the_last(const Call& call, const Variables& tuned) {
    const Function& function = program_.functions[call.function];
    const Variables inner = with_followers(call, tuned);
    // A solver works in legs, and keeps its limit in a record. That it only stops there is tested.
    bool is_solvers_limit = is_library(function.span) && !reads(function.body, tuned);
    for (std::size_t i = 0; i < call.values.size(); ++i) {
      if (!reads(call.values[i], tuned)) continue;
      if (!inner.contains(function.parameters[i]) || !only_grows(call.values[i], tuned))
        return false;
      is_solvers_limit &= program_.variables[function.parameters[i]].name == "limit";
    }
    return is_solvers_limit ||
           (!facts_.recurses(call.function) && only_bound_the_last(function.body, inner));
  }

  /// Of an int, a range, or a condition, for which true is more than false.
  bool only_grows(const Expr& expr, const Variables& tuned) const {
    if (expr.op == Op::variable || !reads(expr, tuned)) return true;
    const auto grows = [&](int i) { return only_grows(expr.operands[i], tuned); };
    const auto stays = [&](int i) { return !reads(expr.operands[i], tuned); };
    const auto scales = [&](int i) {
      return expr.type == Type::integer() && ir::constant_of(expr.operands[i]) > 0;
    };
    switch (expr.op) {
      case Op::add:
      case Op::logical_and:
      case Op::logical_or:
        return grows(0) && grows(1);
      case Op::subtract:
        return grows(0) && stays(1);
      case Op::multiply:
        return (scales(0) && grows(1)) || (grows(0) && scales(1));
      case Op::less:
      case Op::less_equal:
      case Op::range:
        return stays(0) && grows(1);
      default:
        return expr.builtin == Builtin::range_by && grows(0) && stays(1);
    }
  }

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

std::optional<std::int64_t> preset_of(const Program& program, VariableId variable) {
  for (const Stmt& stmt : program.main) {
    const auto* declare = std::get_if<Declare>(&stmt.node);
    if (declare != nullptr && declare->variable == variable && declare->value &&
        declare->value->op == Op::literal)
      return from_bytes<std::int64_t>(declare->value->value.data());
  }
  return std::nullopt;
}

}  // namespace

life::Limits limits_of_loops(const tree::Program& program) {
  life::Limits limits;
  if (std::ranges::none_of(program.parameters, &Parameter::is_tunable)) return limits;
  Loops loops(program);
  std::map<VariableId, std::vector<const Stmt*>> open_loops;
  for (const Parameter& parameter : program.parameters)
    if (parameter.is_tunable)
      loops.find_open(program.main, {parameter.variable}, open_loops[parameter.variable]);
  for (const auto& [id, own_loops] : open_loops) {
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
    limit.is_plain = variable.type == Type::integer() && !own_loops.empty() &&
                     loops.only_bound_the_last(program.main, {id});
    limit.is_a_weight = !loops.any_head_follows(program.main, {id}) && !loops.only_ends_loops(id);
    if (limit.is_plain) limit.preset = preset_of(program, id);
  }
  return limits;
}

std::set<std::string> tunables_in_trips(const tree::Program& program) {
  std::set<std::string> names;
  if (std::ranges::none_of(program.parameters, &Parameter::is_tunable)) return names;
  Loops loops(program);
  for (const Parameter& parameter : program.parameters)
    if (parameter.is_tunable && loops.are_read_by_the_last(program.main, {parameter.variable}) &&
        !loops.only_bound_the_last(program.main, {parameter.variable}))
      names.insert(program.variables[parameter.variable].name);
  return names;
}

}  // namespace tessel::cli

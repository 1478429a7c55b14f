// Works backwards from what shows a sign, without regard to the order of statements, until nothing
// more is found.
#include "compiler/lower/zero_signs.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "base/overloaded.h"
#include "compiler/ir/expressions.h"
#include "front/tree/walk.h"

namespace tessel::lower {
namespace {

using namespace tree;

/// By a reduction's laws `combine` does what `accumulate` would, so it can be left out.
std::vector<const Block*> steps_of(const Reduction& reduction) {
  std::vector steps{&reduction.identity, &reduction.accumulate, &reduction.finalize};
  if (reduction.accumulate_run) steps.push_back(&reduction.accumulate_run->body);
  return steps;
}

/// The field of a variable that a target is part of, or -1 for all of it.
int field_of(const Expr& target) {
  if (target.op == Op::variable) return -1;
  const bool is_outermost = target.op == Op::field && target.operands[0].op == Op::variable;
  return is_outermost ? int(target.id) : field_of(target.operands[0]);
}

/// The updates of those fields that are only ever added to. They start as +0, so no term's sign of
/// zero shows in them.
std::set<const Assign*> running_totals(const Reduction& reduction) {
  std::multimap<int, const Assign*> additions;
  std::set<int> otherwise_set;
  for (const Block* step : steps_of(reduction))
    for_each_statement(*step, [&](const Stmt& stmt) {
      const auto* assign = std::get_if<Assign>(&stmt.node);
      if (!assign || ir::root_of(assign->target) != reduction.state) return;
      const Expr& value = assign->value;
      if ((value.op == Op::add || value.op == Op::subtract) &&
          ir::same(value.operands[0], assign->target))
        additions.emplace(field_of(assign->target), assign);
      else if (value.op != Op::literal || value.value != Bytes(value.value.size()))
        otherwise_set.insert(field_of(assign->target));
    });
  std::set<const Assign*> totals;
  for (const auto& [field, assign] : additions)
    if (!otherwise_set.contains(field) && !otherwise_set.contains(-1)) totals.insert(assign);
  return totals;
}

/// Whether the sign of a zero operand can change the result by more than its own sign of zero.
bool reveals_sign(const Expr& expr, std::size_t operand) {
  if (expr.op == Op::divide) return operand == 1;
  if (expr.op != Op::builtin) return expr.op == Op::extern_call;
  if (expr.name == "power") return ir::constant_of(expr.operands[1]).value_or(-1) < 0;
  if (expr.name == "sqrt" || expr.name == "log") return expr.type.is_complex();
  return expr.name == "copysign" || expr.name == "atan2" || expr.name == "arg" ||
         expr.name == "gamma";
}

bool hides_sign(const Expr& expr) {
  if (expr.type.is_integer() || expr.type == Type::boolean()) return true;
  if (expr.op == Op::multiply)
    return expr.type.is_float() && ir::same(expr.operands[0], expr.operands[1]);
  if (expr.op == Op::add)
    return std::ranges::any_of(expr.operands, [](const Expr& term) {
      const auto value = ir::real_constant(term);
      return value && !(*value == 0 && std::signbit(*value));
    });
  return expr.op == Op::builtin && (expr.name == "abs" || expr.name == "hypot");
}

class Search {
 public:
  Search(const Program& program, const FileFormats& formats)
      : program_(program), formats_(formats) {
    for (const Reduction& reduction : program.reductions) totals_.merge(running_totals(reduction));
  }

  ZeroSigns run() && {
    for (std::size_t known = SIZE_MAX; known != count();) {
      known = count();
      visit(program_.main, false);
      for (FunctionId id : program_.functions.ids())
        visit(program_.functions[id].body, functions_.contains(id));
      for (ReductionId id : program_.reductions.ids()) {
        const Reduction& reduction = program_.reductions[id];
        for (const Block* step : steps_of(reduction)) visit(*step, reductions_.contains(id));
      }
    }
    return std::move(found_);
  }

 private:
  std::size_t count() const {
    return found_.arrays.size() + fields_.size() + functions_.size() + reductions_.size();
  }

  void visit(const Expr& expr, bool shows) {
    shows = shows && !hides_sign(expr);
    if (expr.op == Op::variable || (expr.op == Op::field && expr.operands[0].op == Op::variable)) {
      if (shows) found_.variables.insert(ir::root_of(expr));
      if (shows) fields_.emplace(ir::root_of(expr), field_of(expr));
      return;
    }
    if (shows && expr.op == Op::element) found_.arrays.emplace(expr.id);
    if (expr.op == Op::call) {
      if (shows) functions_.emplace(expr.id);
      return pass(expr.operands, program_.functions[FunctionId(expr.id)].parameters);
    }
    if (expr.op == Op::reduce) {
      const Reduce& use = expr.reduce[0];
      if (shows) reductions_.insert(use.reduction);
      for_each_child(expr, [&](const Expr& child) { visit(child, false); });
      pass(use.parameters, program_.reductions[use.reduction].parameters);
      return pass(use.inputs, program_.reductions[use.reduction].inputs);
    }
    for (std::size_t i = 0; i < expr.operands.size(); ++i)
      visit(expr.operands[i], shows || reveals_sign(expr, i));
  }

  void pass(const std::vector<Expr>& arguments, const std::vector<VariableId>& parameters) {
    for (std::size_t i = 0; i < arguments.size(); ++i)
      visit(arguments[i], found_.variables.contains(parameters[i]));
  }

  bool target_shows(const Expr& target) const {
    const VariableId root = ir::root_of(target);
    if (field_of(target) < 0) return found_.variables.contains(root);
    return fields_.contains({root, -1}) || fields_.contains({root, field_of(target)});
  }

  void equate(ArrayId one, ArrayId other) {
    if (found_.arrays.contains(one) || found_.arrays.contains(other))
      found_.arrays.insert({one, other});
  }

  void visit(const Call& call) {
    const Function& function = program_.functions[call.function];
    if (call.result && found_.variables.contains(*call.result)) functions_.insert(call.function);
    pass(call.values, function.parameters);
    for (std::size_t i = 0; i < call.arrays.size(); ++i)
      equate(call.arrays[i], function.array_parameters[i]);
    for_each_statement(function.body, [&](const Stmt& stmt) {
      const auto* result = std::get_if<Return>(&stmt.node);
      if (result && result->array && call.result_array) equate(*result->array, *call.result_array);
    });
  }

  void visit(const Block& block, bool result_shows) {
    for_each_statement(block, [&](const Stmt& stmt) {
      const auto shows = [&](VariableId id) { return found_.variables.contains(id); };
      const bool values_show = match(
          stmt.node, [&](const Declare& s) { return shows(s.variable); },
          [&](const Assign& s) { return target_shows(s.target) && !totals_.contains(&s); },
          [&](const DeclareArray& s) { return found_.arrays.contains(s.array); },
          [&](const Parallel& s) { return found_.arrays.contains(s.array); },
          [&](const Return&) { return result_shows; }, [](const Call&) { return false; },
          [](const auto&) { return true; });
      for_each_expression(stmt, [&](const Expr& expr) { visit(expr, values_show); });
      if (const auto* call = std::get_if<Call>(&stmt.node)) visit(*call);
      const auto* write = std::get_if<Write>(&stmt.node);
      if (write && !formats_.written_as_entries.contains(write->array.value))
        found_.arrays.insert(write->array);
    });
  }

  const Program& program_;
  const FileFormats& formats_;
  std::set<const Assign*> totals_;
  ZeroSigns found_;
  std::set<std::pair<VariableId, int>> fields_;  // Of those variables, as `field_of` numbers them.
  std::set<FunctionId> functions_;               // Those whose results show.
  std::set<ReductionId> reductions_;
};

}  // namespace

ZeroSigns find_visible_zero_signs(const Program& program, const FileFormats& formats) {
  return Search(program, formats).run();
}

}  // namespace tessel::lower

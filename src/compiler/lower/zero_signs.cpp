// Works backwards from what shows a sign, without regard to the order of statements, until nothing
// more is found.
#include "compiler/lower/zero_signs.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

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
  if (expr.builtin == Builtin::power) return ir::constant_of(expr.operands[1]).value_or(-1) < 0;
  if (expr.builtin == Builtin::sqrt || expr.builtin == Builtin::log) return expr.type.is_complex();
  return expr.builtin == Builtin::copysign || expr.builtin == Builtin::atan2 ||
         expr.builtin == Builtin::arg || expr.builtin == Builtin::gamma;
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
  return expr.builtin == Builtin::abs || expr.builtin == Builtin::hypot;
}

/// The fields of a value that show, a bit for each. The last bit is also for any beyond it.
using Fields = std::uint64_t;
constexpr Fields kNone = 0, kAll = ~Fields{0};
Fields only(std::size_t field) { return Fields{1} << std::min<std::size_t>(field, 63); }
Fields all_if(bool shows) { return shows ? kAll : kNone; }

class Search {
 public:
  Search(const Program& program, const FileFormats& formats)
      : program_(program), formats_(formats) {
    for (const Reduction& reduction : program.reductions) totals_.merge(running_totals(reduction));
  }

  ZeroSigns run() && {
    while (std::exchange(has_grown_, false)) {
      visit(program_.main, kNone);
      for (FunctionId id : program_.functions.ids())
        visit(program_.functions[id].body, functions_[id]);
      for (ReductionId id : program_.reductions.ids())
        for (const Block* step : steps_of(program_.reductions[id])) visit(*step, reductions_[id]);
    }
    ZeroSigns found;
    for (const auto& [array, shown] : arrays_)
      if (shown) found.arrays.insert(array);
    for (const auto& [variable, shown] : variables_)
      if (shown) found.variables.insert(variable);
    return found;
  }

 private:
  void add(Fields& known, Fields more) {
    has_grown_ |= (more & ~known) != 0;
    known |= more;
  }

  void visit(const Expr& expr, Fields shown) {
    if (hides_sign(expr)) shown = kNone;
    switch (expr.op) {
      case Op::variable:
        return add(variables_[VariableId(expr.id)], shown);
      case Op::field:
        return visit(expr.operands[0], shown ? only(expr.id) : kNone);
      case Op::call: {
        const Function& function = program_.functions[FunctionId(expr.id)];
        add(functions_[FunctionId(expr.id)], shown);
        pass(expr.operands, function.parameters);
        for (std::size_t i = function.parameters.size(); const ArrayId table : function.tables)
          visit(expr.operands.at(i++), arrays_[table]);
        return;
      }
      case Op::reduce: {
        const Reduce& use = expr.reduce[0];
        add(reductions_[use.reduction], shown);
        visit(use.domain.region, kNone);
        for (const auto* others : {&use.domain.mask, &use.keys, &use.key_region, &use.at})
          for (const Expr& child : *others) visit(child, kNone);
        pass(use.parameters, program_.reductions[use.reduction].parameters);
        return pass(use.inputs, program_.reductions[use.reduction].inputs);
      }
      default:
        if (expr.op == Op::element) add(arrays_[ArrayId(expr.id)], shown);
        for (std::size_t i = 0; i < expr.operands.size(); ++i) {
          const bool shows =
              (expr.op == Op::make_tuple ? shown & only(i) : shown) || reveals_sign(expr, i);
          visit(expr.operands[i], expr.op == Op::select ? shown : all_if(shows));
        }
    }
  }

  void pass(const std::vector<Expr>& arguments, const std::vector<VariableId>& parameters) {
    for (std::size_t i = 0; i < parameters.size(); ++i)
      visit(arguments.at(i), variables_[parameters[i]]);
  }

  void equate(ArrayId one, ArrayId other) {
    add(arrays_[one], arrays_[other]);
    add(arrays_[other], arrays_[one]);
  }

  void visit(const Call& call) {
    const Function& function = program_.functions[call.function];
    if (call.result) add(functions_[call.function], variables_[*call.result]);
    pass(call.values, function.parameters);
    for (std::size_t i = 0; i < call.arrays.size(); ++i)
      equate(call.arrays[i], function.array_parameters[i]);
    for_each_statement(function.body, [&](const Stmt& stmt) {
      const auto* result = std::get_if<Return>(&stmt.node);
      if (result && result->array && call.result_array) equate(*result->array, *call.result_array);
    });
  }

  Fields shown_of(const Assign& assign) {
    if (totals_.contains(&assign)) return kNone;
    const Fields shown = variables_[ir::root_of(assign.target)];
    if (assign.target.op == Op::variable) return shown;
    const int field = field_of(assign.target);
    return all_if(field < 0 ? shown : shown & only(field));
  }

  void visit(const Block& block, Fields of_result) {
    for_each_statement(block, [&](const Stmt& stmt) {
      const Fields shown = match(
          stmt.node, [&](const Declare& s) { return variables_[s.variable]; },
          [&](const Assign& s) { return shown_of(s); },
          [&](const DeclareArray& s) { return arrays_[s.array]; },
          [&](const Parallel& s) { return arrays_[s.array]; },
          [&](const Return&) { return of_result; }, [](const Call&) { return kNone; },
          [](const auto&) { return kAll; });
      for_each_expression(stmt, [&](const Expr& expr) { visit(expr, shown); });
      if (const auto* call = std::get_if<Call>(&stmt.node)) visit(*call);
      if (const auto* transform = std::get_if<Transform>(&stmt.node))
        add(arrays_[transform->source], all_if(arrays_[transform->array]));
      const auto* write = std::get_if<Write>(&stmt.node);
      if (write && !formats_.written_as_entries.contains(write->array.value))
        add(arrays_[write->array], kAll);
    });
  }

  const Program& program_;
  const FileFormats& formats_;
  std::set<const Assign*> totals_;
  bool has_grown_ = true;
  std::map<ArrayId, Fields> arrays_;
  std::map<VariableId, Fields> variables_;
  std::map<FunctionId, Fields> functions_;  // Of their results.
  std::map<ReductionId, Fields> reductions_;
};

}  // namespace

ZeroSigns find_visible_zero_signs(const Program& program, const FileFormats& formats) {
  return Search(program, formats).run();
}

}  // namespace tessel::lower

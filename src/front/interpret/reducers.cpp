#include "front/interpret/reducers.h"

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "base/types/values.h"
#include "front/interpret/samples.h"
#include "front/tree/walk.h"

namespace tessel::interpret {
namespace {

using tree::Expr, tree::Op;
using Uses = std::map<tree::ReductionId, const tree::Reduce*>;

constexpr std::int64_t kMadeUp = 3;
constexpr std::int64_t kWorkForValue = 100'000;

constexpr std::int64_t kUnsetParameter = 16;  // As the checker takes it, for small arrays' lengths.

/// Gives main's variables values that the program could have. The checker leaves out the checks of
/// subscripts that it has proved, as for `count(a > 0) % 2`, so such a formula must still be
/// computed.
class MainsVariables {
 public:
  MainsVariables(const tree::Program& program, const Settings& settings, Metered& interpreter)
      : program_(program), interpreter_(interpreter) {
    find_unknown();
    for (tree::VariableId id : program.variables.ids())
      if (declared_.contains(id) || unknown_.contains(id))
        interpreter.declare(id, filled_with(program.variables[id].type, kMadeUp));
    for (const tree::Stmt& stmt : program.main) {
      const auto* declare = std::get_if<tree::Declare>(&stmt.node);
      if (!declare) continue;
      interpreter.allow(Metered::kUnlimited);
      const std::string& name = program.variables[declare->variable].name;
      if (is_parameter(*declare) && settings.parameters.contains(name))
        interpreter.execute(stmt);
      else
        define(*declare);
    }
  }

  /// Nothing if it fails, or needs what is not known.
  std::optional<Bytes> real_value(const Expr& expr) try {
    std::set<tree::FunctionId> seen;
    if (find_expr(expr, [&](const Expr& part) { return is_unknown(part, seen); }))
      return std::nullopt;
    interpreter_.allow(kWorkForValue);
    return interpreter_.evaluate(expr);
  } catch (const UserError&) {
    return std::nullopt;
  } catch (const Unknown&) {
    return std::nullopt;
  }

  /// Whether all the variables that `expr` itself reads are main's own, and not a function's.
  bool reads_only_mains(const Expr& expr) const {
    return !find_expr(expr, [&](const Expr& part) {
      return part.op == Op::variable && !declared_.contains(tree::VariableId(part.id));
    });
  }

 private:
  bool is_parameter(const tree::Declare& declare) const {
    return std::ranges::count(program_.parameters, declare.variable, &tree::Parameter::variable);
  }

  void find_unknown() {
    for (const tree::Stmt& stmt : program_.main) {
      if (const auto* declare = std::get_if<tree::Declare>(&stmt.node))
        declared_.insert(declare->variable);
      if (const auto* measure = std::get_if<tree::Measure>(&stmt.node))
        unknown_.insert(measure->variable);
      if (const auto* ask = std::get_if<tree::Ask>(&stmt.node)) unknown_.insert(ask->variable);
      if (const auto* call = std::get_if<tree::Call>(&stmt.node); call && call->result)
        unknown_.insert(*call->result);
    }
    tree::for_each_node<tree::Assign>(program_, [&](const tree::Assign& assign, Span) {
      const tree::VariableId target(whole_of(assign.target).id);
      if (declared_.contains(target)) unknown_.insert(target);
    });
  }

  void define(const tree::Declare& declare) {
    const tree::VariableId id = declare.variable;
    std::optional<Bytes> value;
    if (declare.value && !unknown_.contains(id)) {
      value = real_value(*declare.value);
      if (!value) {
        unknown_.insert(id);
        value = possible_value(*declare.value);
      }
    } else {
      unknown_.insert(id);
      if (is_parameter(declare) && program_.variables[id].type.is_integer())
        value = filled_with(program_.variables[id].type, kUnsetParameter);
    }
    if (value) interpreter_.declare(id, std::move(*value));
  }

  bool is_unknown(const Expr& expr, std::set<tree::FunctionId>& seen) const {
    if (expr.op == Op::variable) return unknown_.contains(tree::VariableId(expr.id));
    if (expr.op == Op::call && seen.emplace(expr.id).second)
      return any_expr(program_.functions[tree::FunctionId(expr.id)].body,
                      [&](const Expr& part) { return is_unknown(part, seen); });
    return expr.op == Op::element || expr.op == Op::region_of || expr.op == Op::reduce;
  }

  /// No function is called, since it might not end on made-up arguments, and no check fails.
  Bytes possible_value(const Expr& expr) {
    if (expr.op == Op::element || expr.op == Op::region_of || expr.op == Op::reduce ||
        expr.op == Op::call || expr.op == Op::extern_call)
      return filled_with(expr.type, kMadeUp);
    if (expr.op == Op::nonzero) return possible_value(expr.operands[0]);
    Expr flat = expr;
    for (Expr& operand : flat.operands)
      operand = {.type = operand.type, .value = possible_value(operand)};
    try {
      interpreter_.allow(Metered::kUnlimited);  // It is one operation.
      return interpreter_.evaluate(flat);
    } catch (const UserError&) {
      return expr.op == Op::within ? flat.operands[1].value : filled_with(expr.type, kMadeUp);
    }
  }

  const tree::Program& program_;
  Metered& interpreter_;
  std::set<tree::VariableId> declared_;  // At the top level.
  std::set<tree::VariableId> unknown_;
};

}  // namespace

std::vector<Reducer> prepare_reducers(const tree::Program& program, const Settings& settings,
                                      Metered& interpreter) {
  MainsVariables variables(program, settings, interpreter);
  Uses uses;
  tree::for_each_body(program, [&](const tree::Block& body) {
    any_expr(body, [&](const Expr& expr) {
      for (const tree::Reduce& use : expr.reduce)
        uses.emplace(program.reductions[use.reduction].origin.value_or(use.reduction), &use);
      return false;
    });
  });

  std::vector<Reducer> reducers;
  for (tree::ReductionId id : program.reductions.ids()) {
    const tree::Reduction& steps = program.reductions[id];
    std::vector<Bytes> parameters;
    for (std::size_t i = 0; i < steps.parameters.size(); ++i) {
      const Expr* given = uses.contains(id) ? &uses[id]->parameters[i] : nullptr;
      // Made-up floats rise, so that a `low` is less than the `high` after it. None is 1, which as
      // a factor or a power would hide faults.
      const Type& type = program.variables[steps.parameters[i]].type;
      const auto real =
          given && variables.reads_only_mains(*given) ? variables.real_value(*given) : std::nullopt;
      parameters.push_back(
          real ? *real : filled_with(type, type.is_float() ? 0.75 + 2 * double(i) : kMadeUp));
    }
    reducers.push_back({steps, std::move(parameters), steps.span});
  }
  return reducers;
}

}  // namespace tessel::interpret

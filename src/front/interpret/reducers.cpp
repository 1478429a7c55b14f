#include "front/interpret/reducers.h"

#include <algorithm>
#include <set>

#include "front/interpret/samples.h"
#include "front/tree/walk.h"

namespace tessel::interpret {
namespace {

using tree::Expr, tree::Op;
using Known = std::set<tree::VariableId>;
using Uses = std::map<tree::ReductionId, const tree::Reduce*>;

constexpr std::int64_t kMadeUp = 3;

bool is_known(const Expr& expr, const Known& known) {
  if (expr.op == Op::variable) return known.contains(tree::VariableId(expr.id));
  return expr.op != Op::element && expr.op != Op::region_of && expr.op != Op::reduce &&
         std::ranges::all_of(expr.operands, [&](const Expr& x) { return is_known(x, known); });
}

Known declare_variables(const tree::Program& program, const Settings& settings,
                        Interpreter& interpreter) {
  for (tree::VariableId id : program.variables.ids())
    interpreter.declare(id, filled_with(program.variables[id].type, kMadeUp));
  Known set_at_launch, known;
  for (const tree::Parameter& parameter : program.parameters)
    if (settings.parameters.contains(program.variables[parameter.variable].name))
      set_at_launch.insert(parameter.variable);
  for (const tree::Stmt& stmt : program.main) {
    const auto* declare = std::get_if<tree::Declare>(&stmt.node);
    if (!declare) continue;
    if (!set_at_launch.contains(declare->variable) &&
        !(declare->value && is_known(*declare->value, known)))
      continue;
    interpreter.execute(stmt);
    known.insert(declare->variable);
  }
  return known;
}

}  // namespace

std::vector<Reducer> prepare_reducers(const tree::Program& program, const Settings& settings,
                                      Interpreter& interpreter) {
  const Known known = declare_variables(program, settings, interpreter);
  Uses uses;
  tree::for_each_body(program, [&](const tree::Block& body) {
    any_expr(body, [&](const Expr& expr) {
      for (const tree::Reduce& use : expr.reduce) uses.emplace(use.reduction, &use);
      return false;
    });
  });

  std::vector<Reducer> reducers;
  for (tree::ReductionId id : program.reductions.ids()) {
    const tree::Reduction& steps = program.reductions[id];
    std::vector<Bytes> parameters;
    for (std::size_t i = 0; i < steps.parameters.size(); ++i) {
      const Expr* given = uses.contains(id) ? &uses[id]->parameters[i] : nullptr;
      // Made-up floats rise, so that a `low` is less than the `high` after it.
      const Type& type = program.variables[steps.parameters[i]].type;
      parameters.push_back(given && is_known(*given, known)
                               ? interpreter.evaluate(*given)
                               : filled_with(type, type.is_float() ? 1 + 2 * i : kMadeUp));
    }
    reducers.push_back({steps, std::move(parameters), steps.span});
  }
  return reducers;
}

}  // namespace tessel::interpret

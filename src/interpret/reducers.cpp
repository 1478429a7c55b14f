#include "interpret/reducers.h"

#include <algorithm>
#include <set>

#include "base/errors.h"
#include "base/overloaded.h"
#include "interpret/samples.h"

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

void find_uses(const Expr& expr, Uses& uses) {
  for (const Expr& operand : expr.operands) find_uses(operand, uses);
  for (const tree::Reduce& use : expr.reduce) {
    uses.emplace(use.reduction, &use);
    for (const auto* exprs : {&use.parameters, &use.inputs, &use.keys, &use.domain.mask})
      for (const Expr& inner : *exprs) find_uses(inner, uses);
  }
}

void find_uses(const std::optional<Expr>& expr, Uses& uses) {
  if (expr) find_uses(*expr, uses);
}

void find_uses(const tree::TextPiece& piece, Uses& uses) { find_uses(piece.value, uses); }
void find_uses(const tree::Stmt& stmt, Uses& uses);

template <class T>
void find_uses(const std::vector<T>& items, Uses& uses) {
  for (const T& item : items) find_uses(item, uses);
}

void find_uses(const tree::Stmt& stmt, Uses& uses) {
  const auto find = [&](const auto&... parts) { (find_uses(parts, uses), ...); };
  match(
      stmt.node, [&](const tree::Declare& s) { find(s.value); },
      [&](const tree::Assign& s) { find(s.target, s.value); },
      [&](const tree::DeclareArray& s) { find(s.region, s.border_value); },
      [&](const tree::Parallel& s) { find(s.value, s.subscripts, s.domain.mask); },
      [&](const tree::If& s) { find(s.condition, s.then, s.otherwise); },
      [&](const tree::Loop& s) { find(s.prelude, s.condition, s.body); },
      [&](const tree::Call& s) { find(s.values); }, [&](const tree::Return& s) { find(s.value); },
      [&](const tree::Print& s) { find(s.text); }, [&](const tree::Fail& s) { find(s.text); },
      [](const auto&) {});
}

Known declare_variables(const tree::Program& program, const Settings& settings, Machine& machine) {
  for (tree::VariableId id : program.variables.ids())
    machine.declare(id, filled_with(program.variables[id].type, kMadeUp));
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
    machine.execute(stmt);
    known.insert(declare->variable);
  }
  return known;
}

}  // namespace

std::vector<Reducer> prepare_reducers(const tree::Program& program, const Settings& settings,
                                      Machine& machine) {
  const Known known = declare_variables(program, settings, machine);
  Uses uses;
  find_uses(program.main, uses);
  for (const tree::Function& function : program.functions) find_uses(function.body, uses);

  std::vector<Reducer> reducers;
  for (tree::ReductionId id : program.reductions.ids()) {
    const tree::Reduction& steps = program.reductions[id];
    std::vector<Bytes> parameters;
    for (std::size_t i = 0; i < steps.parameters.size(); ++i) {
      const Expr* given = uses.contains(id) ? &uses[id]->parameters[i] : nullptr;
      // Made-up floats rise, so that a `low` is less than the `high` after it.
      const Type& type = program.variables[steps.parameters[i]].type;
      parameters.push_back(given && is_known(*given, known)
                               ? machine.evaluate(*given)
                               : filled_with(type, type.is_float() ? 1 + 2 * i : kMadeUp));
    }
    reducers.push_back({steps, std::move(parameters), steps.span});
  }
  return reducers;
}

}  // namespace tessel::interpret

#include "compiler/lower/mesh_sides.h"

#include <algorithm>
#include <ranges>

#include "compiler/ir/expressions.h"

namespace tessel::lower {
namespace {

using namespace tree;

class IndexFinder {
 public:
  IndexFinder(const Program& program, const Function& function, const std::vector<MeshSides>& sides)
      : program_(program), function_(function) {
    for (std::size_t i = 0; i < sides.size(); ++i) sides_[function.tables[i]] = sides[i];
  }

  /// Goes backward, so that a variable's uses are known when its value is reached.
  std::optional<IndicesTaken> run() {
    std::vector<const Stmt*> statements;
    for_each_statement(function_.body, [&](const Stmt& stmt) { statements.push_back(&stmt); });
    std::set<VariableId> traced(function_.parameters.begin(), function_.parameters.end());
    for (const Stmt* stmt : statements | std::views::reverse) {
      const auto* declare = std::get_if<Declare>(&stmt->node);
      if (declare && declare->value) traced.insert(declare->variable);
      const MeshSide side = declare ? found_.variables[declare->variable] : MeshSide::none;
      for_each_expression(*stmt, [&](const Expr& expr) { visit(expr, side); });
    }
    for (const auto& [variable, side] : found_.variables)
      is_possible_ &= side == MeshSide::none || traced.contains(variable);
    return is_possible_ ? std::optional(found_) : std::nullopt;
  }

 private:
  void note(auto& known, auto id, MeshSide side) {
    is_possible_ &= known.emplace(id, side).first->second == side;
  }

  MeshSides sides_of(const Expr& element) const {
    const auto found = sides_.find(ArrayId(element.id));
    return found == sides_.end() ? MeshSides(element.operands.size()) : found->second;
  }

  void visit(const Expr& expr, MeshSide side) {
    if (expr.op == Op::variable) return note(found_.variables, VariableId(expr.id), side);
    if (expr.op == Op::element) {
      note(found_.tables, ArrayId(expr.id), side);
      for (std::size_t d = 0; const MeshSide own : sides_of(expr)) visit(expr.operands[d++], own);
      return;
    }
    is_possible_ &= side == MeshSide::none || passes_on_number(expr);
    if (expr.op == Op::call && !program_.functions[FunctionId(expr.id)].tables.empty())
      return visit_call(expr);
    for (const Expr& operand : expr.operands) visit(operand, std::exchange(side, MeshSide::none));
  }

  void visit_call(const Expr& call) {
    const Function& callee = program_.functions[FunctionId(call.id)];
    const auto tables = std::span(call.operands).subspan(callee.parameters.size());
    std::vector<MeshSides> sides;
    for (const Expr& table : tables) sides.push_back(sides_of(table));
    std::optional<IndicesTaken> taken = indices_taken(program_, FunctionId(call.id), sides);
    is_possible_ &= taken.has_value();
    if (!taken) return;
    for (std::size_t i = 0; i < callee.parameters.size(); ++i)
      visit(call.operands[i], taken->variables[callee.parameters[i]]);
    for (std::size_t i = 0; i < tables.size(); ++i)
      note(found_.tables, ArrayId(tables[i].id), taken->tables[callee.tables[i]]);
  }

  const Program& program_;
  const Function& function_;
  std::map<ArrayId, MeshSides> sides_;
  IndicesTaken found_;
  bool is_possible_ = true;
};

}  // namespace

bool has_side(const MeshSides& sides) { return sides != MeshSides(sides.size()); }

NamedRanges::NamedRanges(const Program& program) {
  for (const tree::Parameter& parameter : program.parameters)
    if (parameter.is_tunable) assigned_.insert(parameter.variable);
  for_each_node<Assign>(
      program, [&](const Assign& assign, Span) { assigned_.insert(ir::root_of(assign.target)); });
  for_each_statement(program.main, [&](const Stmt& stmt) {
    if (const auto* array = std::get_if<DeclareArray>(&stmt.node)) arrays_[array->array] = *array;
    const auto* declare = std::get_if<Declare>(&stmt.node);
    if (declare && declare->value && declare->value->type.kind == Type::Kind::region &&
        !is_assigned(declare->variable))
      regions_[declare->variable] = *declare->value;
  });
}

std::optional<Expr> NamedRanges::of(const Expr& region, int dimension) const {
  if (region.op == Op::region_of) return of(ArrayId(region.id), dimension);
  if (region.op == Op::axis) return of(region.operands[0], int(region.id));
  if (region.op == Op::product) {
    auto factor = region.operands.begin();
    for (; dimension >= factor->type.length; ++factor) dimension -= int(factor->type.length);
    return of(*factor, dimension);
  }
  if (region.op == Op::variable && regions_.contains(VariableId(region.id)))
    if (auto range = of(regions_.at(VariableId(region.id)), dimension)) return range;
  const bool varies = ir::names_array(region) || ir::contains(region, [&](const Expr& part) {
                        return part.op == Op::variable && is_assigned(VariableId(part.id));
                      });
  return varies || region.type.length != 1 ? std::nullopt : std::optional(region);
}

std::optional<Expr> NamedRanges::of(ArrayId array, int dimension) const {
  const auto found = arrays_.find(array);
  return found == arrays_.end() ? std::nullopt : of(found->second.region, dimension);
}

bool passes_on_number(const Expr& expr) {
  return expr.op == Op::small_element || (expr.op == Op::convert && expr.type == Type::integer() &&
                                          expr.operands[0].type.is_integer());
}

std::optional<IndicesTaken> indices_taken(const Program& program, FunctionId function,
                                          const std::vector<MeshSides>& tables) {
  return IndexFinder(program, program.functions[function], tables).run();
}

}  // namespace tessel::lower

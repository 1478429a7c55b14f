#include "compiler/emit/in_place.h"

#include <algorithm>

#include "compiler/ir/expressions.h"

namespace tessel::emit {
namespace {

using namespace ir;

constexpr std::size_t kFitsInRegisters = 64;

/// A variable under fields and subscripts, from the variable outwards. Empty for a computed value.
std::vector<const Expr*> path_of(const Expr& expr) {
  if (expr.op == Op::variable) return {&expr};
  if (expr.op != Op::field && expr.op != Op::small_element) return {};
  std::vector<const Expr*> path = path_of(expr.operands[0]);
  if (!path.empty()) path.push_back(&expr);
  return path;
}

/// Whether the argument, which is passed by reference, could be part of the target or hold it.
bool may_overlap(const Expr& argument, const Expr& target) {
  if (argument.type.fields.empty()) return false;
  const auto one = path_of(argument), other = path_of(target);
  const VariableId root = root_of(target);
  if (one.empty()) return argument.op != Op::call && uses(argument, {&root, 1});
  for (std::size_t i = 0; i < std::min(one.size(), other.size()); ++i)
    if (one[i]->op != Op::small_element && one[i]->id != other[i]->id) return false;
  return true;
}

int count_in(std::span<const tree::Stmt> code, const std::function<bool(const Expr&)>& wanted) {
  int count = 0;
  for (const tree::Stmt& outer : code)
    for_each_statement(outer, [&](const tree::Stmt& stmt) {
      for_each_expression(stmt, [&](const Expr& expr) {
        walk(expr, [&](const Expr& part) { count += wanted(part); });
      });
    });
  return count;
}

int count_uses(std::span<const tree::Stmt> code, VariableId variable) {
  return count_in(code, [&](const Expr& part) { return is_variable(part, variable); });
}

/// Whether `code` begins by filling all of `result`, each element from the same one of `source`,
/// and needs `source` no more. Arithmetic on small arrays is written so.
bool fills_alike(std::span<const tree::Stmt> code, VariableId result, const Expr& source) {
  const auto* loop = code.empty() ? nullptr : std::get_if<tree::Loop>(&code[0].node);
  if (!loop || !loop->counter || loop->condition || loop->body.size() != 1) return false;
  const Expr& range = loop->counter->range;
  const auto* assign = std::get_if<tree::Assign>(&loop->body[0].node);
  const auto is_element_of = [&](VariableId array, const Expr& expr) {
    return expr.op == Op::small_element && is_variable(expr.operands[0], array) &&
           is_variable(expr.operands[1], loop->counter->variable);
  };
  const VariableId old(source.id);
  return range.op == Op::range && constant_of(range.operands[0]) == 0 &&
         constant_of(range.operands[1]) == source.type.length && assign &&
         is_element_of(result, assign->target) && count_uses(loop->body, result) == 1 &&
         count_uses(code, old) == count_in(loop->body, std::bind_front(is_element_of, old));
}

/// Where a local takes over from the parameter, as in `var after = before`, makes them one.
void merge_successor(const tree::Program& source, tree::Block& body, const Expr& parameter) {
  const VariableId own(parameter.id);
  for (auto stmt = body.begin(); stmt != body.end(); ++stmt) {
    const auto* declare = std::get_if<tree::Declare>(&stmt->node);
    if (!declare || source.variables[declare->variable].type != parameter.type) continue;
    const std::span<const tree::Stmt> rest(stmt + 1, body.end());
    const VariableId local = declare->variable;
    if (declare->value ? count_uses(rest, own) > 0 : !fills_alike(rest, local, parameter)) continue;
    stmt->node = tree::Assign{parameter, declare->value.value_or(parameter)};
    rewrite(body, [&](Expr& part) {
      if (is_variable(part, local)) part.id = own.value;
    });
  }
}

void return_through(tree::Block& block, const Expr& parameter) {
  for (auto stmt = block.begin(); stmt != block.end(); ++stmt) {
    if (auto* branch = std::get_if<tree::If>(&stmt->node)) {
      return_through(branch->then, parameter);
      return_through(branch->otherwise, parameter);
    } else if (auto* loop = std::get_if<tree::Loop>(&stmt->node)) {
      return_through(loop->body, parameter);
    } else if (auto* leave = std::get_if<tree::Return>(&stmt->node); leave && leave->value) {
      Expr value = *std::exchange(leave->value, std::nullopt);
      stmt = block.insert(stmt, {tree::Assign{parameter, std::move(value)}, stmt->span});
    }
  }
}

int count_uses(const loops::Code& code, const Expr& local) {
  int count = 0;
  for (const loops::Instruction& instruction : code)
    for (const Expr* value : values_of(instruction))
      walk(*value, [&](const Expr& part) { count += is_variable(part, VariableId(local.id)); });
  return count;
}

/// The place of the instruction whose result `value` is.
std::optional<std::size_t> maker_of(const loops::Code& code, const Expr& value) {
  for (std::size_t at = 0; at < code.size() && value.op == Op::variable; ++at)
    if (code[at].result && code[at].result->id == value.id) return at;
  return std::nullopt;
}

std::optional<ElementUpdate> update_by(const Program& program, const loops::Code& code,
                                       std::size_t store) {
  const auto& [element, value] = *code[store].as<loops::Store>();
  auto call = maker_of(code, value);
  const auto* let = call ? code[*call].as<loops::Let>() : nullptr;
  while (let != nullptr && let->value.op == Op::variable) {  // Another name for it.
    call = maker_of(code, let->value);
    let = call ? code[*call].as<loops::Let>() : nullptr;
  }
  if (size_of(value.type) <= kFitsInRegisters || !let || let->value.op != Op::call ||
      is_recursive(program.source, tree::FunctionId(let->value.id)))
    return std::nullopt;
  const auto &mask = code[store].mask, &own_mask = code[*call].mask;
  if (mask.has_value() != own_mask.has_value() || (mask && !same(*mask, *own_mask)))
    return std::nullopt;
  // Nothing else may see the array's old elements, or replace the new one while that is in use.
  const auto names_array = [&](const loops::Instruction& other) {
    const auto* load = other.as<loops::Load>();
    const auto* stored = other.as<loops::Store>();
    return (load || stored) &&
           array_of(load ? load->element : stored->element) == array_of(element);
  };
  if (std::ranges::count_if(code, names_array) != 2) return std::nullopt;
  for (std::size_t i = 0; i < let->value.operands.size(); ++i) {
    const Expr& argument = let->value.operands[i];
    const auto maker = maker_of(code, argument);
    const auto* load = maker ? code[*maker].as<loops::Load>() : nullptr;
    if (load && same(load->element, element) && count_uses(code, argument) == 1)
      return ElementUpdate{*maker, *call, store, i};
  }
  return std::nullopt;
}

}  // namespace

std::vector<ElementUpdate> element_updates(const Program& program, const loops::Code& code) {
  std::vector<ElementUpdate> updates;
  for (std::size_t at = 0; at < code.size(); ++at)
    if (code[at].as<loops::Store>())
      if (const auto update = update_by(program, code, at)) updates.push_back(*update);
  return updates;
}

std::optional<std::size_t> updated_argument(const Program& program, EffectAnalysis& effects,
                                            const tree::Assign& assign) {
  const auto& [target, call] = assign;
  const tree::FunctionId function(call.id);
  if (call.op != Op::call || size_of(target.type) <= kFitsInRegisters ||
      is_recursive(program.source, function) ||
      effects.of(function).variables.read.contains(root_of(target)))
    return std::nullopt;
  const auto is_target = [&](const Expr& argument) { return same(argument, target); };
  const auto overlaps = [&](const Expr& argument) { return may_overlap(argument, target); };
  const auto found = std::ranges::find_if(call.operands, is_target);
  if (found == call.operands.end() || std::ranges::count_if(call.operands, overlaps) > 1)
    return std::nullopt;
  return found - call.operands.begin();
}

tree::Block body_in_place(const tree::Program& source, const tree::Function& function,
                          std::size_t parameter) {
  const VariableId id = function.parameters[parameter];
  const Expr own{.op = Op::variable, .type = source.variables[id].type, .id = id.value};
  tree::Block body = function.body;
  merge_successor(source, body, own);
  return_through(body, own);
  return body;
}

}  // namespace tessel::emit

#include "front/check/derive/copier.h"

#include <algorithm>

#include "front/check/element_prints.h"

namespace tessel::check::derive {
namespace {

bool is_plain(const Context& context, const Expr& value) {
  if (value.op == Op::variable) return is_constant(context, VariableId(value.id));
  if (value.op == Op::literal) return value.type.is_scalar();
  return value.op == Op::make_tuple && std::ranges::all_of(value.operands, [&](const Expr& field) {
           return is_plain(context, field);
         });
}

void for_each_formula(Stmt& statement, const std::function<void(Expr&)>& visit) {
  for_each_expression(statement, visit);
  if (auto* store = std::get_if<tree::Parallel>(&statement.node))
    std::ranges::for_each(store->updated_keys, visit);
}

}  // namespace

Expr Copier::copy(Expr expr) const {
  rewrite(expr, [&](Expr& part) {
    if (part.op == Op::element) part.id = array(ArrayId(part.id)).value;
    if (part.op == Op::region_of && arrays.contains(ArrayId(part.id))) {
      part = box_of(derivation_, array(ArrayId(part.id)));
    } else if (part.op == Op::variable && variables.contains(VariableId(part.id))) {
      Expr value = with_span(variables.at(VariableId(part.id)), part.span);
      value.update = part.update;
      part = std::move(value);
    } else {
      part = folded(std::move(part));
    }
  });
  return expr;
}

void Copier::emit_copy(const Block& code) {
  for (const Stmt& statement : code) emit_copy(statement);
}

void Copier::bind(VariableId variable, Expr value) {
  Context& context = derivation_.context;
  if (is_constant(context, variable) && is_plain(context, value)) {
    variables[variable] = std::move(value);
    return;
  }
  const VariableId fresh = variable_like(context, variable, &value);
  replace(variable, fresh);
  emit(context, tree::Declare{fresh, std::move(value)}, derivation_.place);
}

void Copier::replace(Name old, Name fresh) {
  if (old.is_array)
    arrays[old.array()] = fresh.array();
  else
    variables[old.variable()] = read_variable(derivation_.context, fresh.variable());
}

void Copier::emit_copy(Stmt statement) {
  Context& context = derivation_.context;
  // What the library does is charged to the user's line that called it.
  const Temporarily place(derivation_.place, users_span(derivation_, statement.span));
  statement.span = derivation_.place;
  if (auto* loop = std::get_if<tree::Loop>(&statement.node)) {
    copy_loop(*loop);
    return context.out->push_back(std::move(statement));
  }
  for_each_formula(statement, [&](Expr& expr) { expr = copy(std::move(expr)); });
  if (auto* declare = std::get_if<tree::Declare>(&statement.node); declare && declare->value)
    return bind(declare->variable, std::move(*declare->value));
  if (auto* call = std::get_if<tree::Call>(&statement.node)) {
    for (ArrayId& argument : call->arrays) argument = array(argument);
    return on_call(*call);
  }
  if (const auto* declare = std::get_if<tree::DeclareArray>(&statement.node)) {
    arrays[declare->array] = array_like(derivation_, context.program.arrays[declare->array],
                                        declare->region, {declare->border, declare->border_value});
    return emit_declaration(derivation_, arrays[declare->array]);
  }
  if (auto* branch = std::get_if<tree::If>(&statement.node)) {
    branch->then = copied(branch->then);
    branch->otherwise = copied(branch->otherwise);
  }
  std::visit(
      [&]<class Node>(Node& node) {
        if constexpr (requires { node.variable; }) {
          const VariableId fresh = variable_like(context, node.variable);
          replace(std::exchange(node.variable, fresh), fresh);
        }
        if constexpr (requires { node.array.value + 0; }) node.array = array(node.array);
        if constexpr (requires { node.source; }) node.source = array(node.source);
      },
      statement.node);
  context.out->push_back(std::move(statement));
}

void Copier::copy_loop(tree::Loop& loop) {
  Context& context = derivation_.context;
  if (loop.counter) {
    const tree::Variable declared = context.program.variables[loop.counter->variable];
    loop.counter->range = copy(std::move(loop.counter->range));
    const VariableId fresh = new_variable(context, {declared.name, declared.span}, declared.type,
                                          Origin::counter, &loop.counter->range);
    replace(std::exchange(loop.counter->variable, fresh), fresh);
  }
  if (loop.members && loop.members->tiles) loop.members->tiles = copy(*loop.members->tiles);
  loop.prelude = copied(loop.prelude);
  if (loop.condition) loop.condition = copy(std::move(*loop.condition));
  loop.body = copied(loop.body);
}

Block Copier::copied(const Block& code) {
  return collect(derivation_.context, [&] { emit_copy(code); });
}

ArrayId Copier::array(ArrayId old) const {
  const auto found = arrays.find(old);
  return found == arrays.end() ? old : found->second;
}

void rename_reads(Stmt& code, Name old, Name fresh) {
  rewrite(code, [&](Expr& part) {
    if ((part.op == Op::element || part.op == Op::variable) && Name::of(part) == old)
      part.id = fresh.id;
  });
  for_each_statement(code, [&](Stmt& statement) {
    auto* transform = std::get_if<tree::Transform>(&statement.node);
    if (transform && Name(transform->source) == old) transform->source = fresh.array();
  });
}

void rewrite(Expr& expr, const std::function<void(Expr&)>& change) {
  for_each_child(expr, [&](Expr& child) { rewrite(child, change); });
  change(expr);
}

void rewrite(Stmt& code, const std::function<void(Expr&)>& change) {
  for_each_statement(code, [&](Stmt& statement) {
    for_each_formula(statement, [&](Expr& expr) { rewrite(expr, change); });
  });
}

Block without_effects(Context& context, Block code) {
  std::erase_if(code, [](const Stmt& statement) {
    return std::holds_alternative<tree::Print>(statement.node) ||
           std::holds_alternative<tree::Fail>(statement.node) ||
           std::holds_alternative<tree::Write>(statement.node);
  });
  for (Stmt& statement : code) {
    for_each_expression(statement, [&](Expr& expr) { expr = silenced(context, std::move(expr)); });
    std::vector<Block*> inner;
    if (auto* branch = std::get_if<tree::If>(&statement.node))
      inner = {&branch->then, &branch->otherwise};
    if (auto* loop = std::get_if<tree::Loop>(&statement.node))
      inner = {&loop->prelude, &loop->body};
    for (Block* block : inner) *block = without_effects(context, std::move(*block));
  }
  return code;
}

}  // namespace tessel::check::derive

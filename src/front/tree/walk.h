// Visiting the parts of a checked tree. Each function serves both const and mutable trees.
#pragma once

#include <type_traits>

#include "front/tree/program.h"

namespace tessel::tree {

/// The expressions directly inside `expr`, including those of a reduction.
template <class AnyExpr, class Visit>
void for_each_child(AnyExpr& expr, Visit&& visit) {
  for (auto& operand : expr.operands) visit(operand);
  for (auto& use : expr.reduce) {
    visit(use.domain.region);
    for (auto* list :
         {&use.parameters, &use.domain.mask, &use.inputs, &use.keys, &use.key_region, &use.at})
      for (auto& child : *list) visit(child);
  }
}

/// The first expression, `expr` or inside it, that passes `test`.
template <class Test>
const Expr* find_expr(const Expr& expr, Test&& test) {
  const Expr* found = test(expr) ? &expr : nullptr;
  for_each_child(expr, [&](const Expr& child) {
    if (!found) found = find_expr(child, test);
  });
  return found;
}

inline std::size_t node_count(const Expr& expr) {
  std::size_t count = 1;
  for_each_child(expr, [&](const Expr& child) { count += node_count(child); });
  return count;
}

/// The expressions of a statement, but not those of the statements inside it.
template <class AnyStmt, class Visit>
void for_each_expression(AnyStmt& statement, Visit&& visit) {
  auto optional = [&](auto& expr) {
    if (expr) visit(*expr);
  };
  auto all = [&](auto& list) {
    for (auto& expr : list) visit(expr);
  };
  auto text = [&](auto& pieces) {
    for (auto& piece : pieces) optional(piece.value);
  };
  std::visit(
      [&]<class Node>(Node& node) {
        using Is = std::remove_const_t<Node>;
        if constexpr (std::is_same_v<Is, Declare> || std::is_same_v<Is, Return>)
          optional(node.value);
        if constexpr (std::is_same_v<Is, Assign>) {
          visit(node.target);
          visit(node.value);
        }
        if constexpr (std::is_same_v<Is, DeclareArray>) {
          visit(node.region);
          optional(node.border_value);
        }
        if constexpr (requires { node.domain; }) {
          visit(node.domain.region);
          all(node.domain.mask);
        }
        if constexpr (std::is_same_v<Is, Assemble>) visit(node.row);
        if constexpr (std::is_same_v<Is, Parallel>) {
          all(node.subscripts);
          visit(node.value);
        }
        if constexpr (std::is_same_v<Is, If>) visit(node.condition);
        if constexpr (std::is_same_v<Is, Loop>) {
          if (node.counter) visit(node.counter->range);
          if (node.members) optional(node.members->tiles);
          optional(node.condition);
        }
        if constexpr (std::is_same_v<Is, Call>) all(node.values);
        if constexpr (requires { node.text; }) text(node.text);
        if constexpr (requires { node.file; }) {
          text(node.file.path);
          text(node.file.start);
        }
      },
      statement.node);
}

/// A statement and all those inside it, or all those of a block, in the order written.
template <class Code, class Visit>
void for_each_statement(Code& code, Visit&& visit) {
  if constexpr (std::is_same_v<std::remove_const_t<Code>, Block>) {
    for (auto& statement : code) for_each_statement(statement, visit);
  } else {
    visit(code);
    if (auto* branch = std::get_if<If>(&code.node)) {
      for_each_statement(branch->then, visit);
      for_each_statement(branch->otherwise, visit);
    } else if (auto* loop = std::get_if<Loop>(&code.node)) {
      for_each_statement(loop->prelude, visit);
      for_each_statement(loop->body, visit);
    }
  }
}

template <class Node>
bool has_statement(const Block& block) {
  bool found = false;
  for_each_statement(
      block, [&](const Stmt& statement) { found |= std::holds_alternative<Node>(statement.node); });
  return found;
}

/// Whether any expression of a statement or a block, at any depth, passes `test`.
template <class Code, class Test>
bool any_expr(const Code& code, Test&& test) {
  bool found = false;
  for_each_statement(code, [&](const Stmt& statement) {
    for_each_expression(statement,
                        [&](const Expr& expr) { found = found || find_expr(expr, test); });
  });
  return found;
}

/// Main's statements, each function's, and those of each step of each reduction.
template <class AnyProgram, class Visit>
void for_each_body(AnyProgram& program, Visit&& visit) {
  visit(program.main);
  for (auto& function : program.functions) visit(function.body);
  for (auto& reduction : program.reductions) {
    for (auto* step :
         {&reduction.identity, &reduction.accumulate, &reduction.combine, &reduction.finalize})
      visit(*step);
    if (reduction.accumulate_run) visit(reduction.accumulate_run->body);
  }
}

/// Every statement of a program that is a `Node`.
template <class Node, class Visit>
void for_each_node(const Program& program, Visit&& visit) {
  for_each_body(program, [&](const Block& body) {
    for_each_statement(body, [&](const Stmt& statement) {
      if (const Node* node = std::get_if<Node>(&statement.node)) visit(*node, statement.span);
    });
  });
}

}  // namespace tessel::tree

// Visiting the parts of a checked tree. Each function serves both const and mutable trees.
#pragma once

#include <type_traits>

#include "tree/program.h"

namespace tessel::check {

/// The expressions directly inside `expr`, including those of a reduction.
template <class Expr, class Visit>
void for_each_child(Expr& expr, Visit&& visit) {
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
const tree::Expr* find_expr(const tree::Expr& expr, Test&& test) {
  const tree::Expr* found = test(expr) ? &expr : nullptr;
  for_each_child(expr, [&](const tree::Expr& child) {
    if (!found) found = find_expr(child, test);
  });
  return found;
}

/// The expressions of a statement, but not those of the statements inside it.
template <class Stmt, class Visit>
void for_each_expr(Stmt& statement, Visit&& visit) {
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
        using namespace tree;
        if constexpr (std::is_same_v<Is, Declare> || std::is_same_v<Is, Return>)
          optional(node.value);
        if constexpr (std::is_same_v<Is, Assign>) visit(node.target), visit(node.value);
        if constexpr (std::is_same_v<Is, DeclareArray>)
          visit(node.region), optional(node.border_value);
        if constexpr (std::is_same_v<Is, Parallel>)
          visit(node.domain.region), all(node.domain.mask), all(node.subscripts), visit(node.value);
        if constexpr (std::is_same_v<Is, If>) visit(node.condition);
        if constexpr (std::is_same_v<Is, Loop>) {
          if (node.counter) visit(node.counter->range);
          optional(node.condition);
        }
        if constexpr (std::is_same_v<Is, Call>) all(node.values);
        if constexpr (requires { node.text; }) text(node.text);
        if constexpr (requires { node.file; }) text(node.file.path);
      },
      statement.node);
}

/// Every statement in `block`, at any depth, in the order written.
template <class Block, class Visit>
void for_each_statement(Block& block, Visit&& visit) {
  for (auto& statement : block) {
    visit(statement);
    if (auto* branch = std::get_if<tree::If>(&statement.node)) {
      for_each_statement(branch->then, visit);
      for_each_statement(branch->otherwise, visit);
    } else if (auto* loop = std::get_if<tree::Loop>(&statement.node)) {
      for_each_statement(loop->prelude, visit);
      for_each_statement(loop->body, visit);
    }
  }
}

}  // namespace tessel::check

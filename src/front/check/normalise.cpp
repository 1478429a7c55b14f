#include "front/check/normalise.h"

#include <map>
#include <set>

#include "front/tree/sparseness.h"
#include "front/tree/walk.h"

namespace tessel::check {
namespace {

using Renaming = std::map<std::uint32_t, std::uint32_t>;

/// A mark matters only in a factor. Elsewhere it would just hide a formula's shape from the
/// compiler.
void drop_idle_marks(tree::Expr& expr, bool is_in_factor) {
  while (!is_in_factor && tree::is_sparseness_mark(expr))
    expr = tree::Expr(std::move(expr.operands[0]));
  const bool hides_operands =
      expr.op == tree::Op::element || expr.op == tree::Op::reduce || tree::is_sparseness_mark(expr);
  for_each_child(expr, [&](tree::Expr& child) {
    drop_idle_marks(child, expr.op == tree::Op::multiply || (is_in_factor && !hides_operands));
  });
}

class Normaliser {
 public:
  explicit Normaliser(tree::Program& program) : program_(program) {}

  void normalise(tree::Block& block) {
    for_each_statement(block, [&](tree::Stmt& statement) {
      Renaming renaming;
      if (auto* store = std::get_if<tree::Parallel>(&statement.node))
        claim(store->domain, renaming);
      if (auto* assemble = std::get_if<tree::Assemble>(&statement.node))
        claim(assemble->domain, renaming);
      for_each_expression(statement, [&](tree::Expr& expr) {
        normalise(expr, renaming);
        drop_idle_marks(expr, false);
      });
    });
  }

 private:
  void claim(tree::Domain& domain, Renaming& renaming) {
    for (tree::VariableId& index : domain.indices) {
      if (claimed_.insert(index).second) continue;
      const tree::VariableId copy = program_.variables.add(program_.variables[index]);
      renaming[index.value] = copy.value;
      index = copy;
    }
  }

  void normalise(tree::Expr& expr, const Renaming& outer) {
    while (expr.op == tree::Op::convert && expr.operands[0].type == expr.type)
      expr = tree::Expr(std::move(expr.operands[0]));
    if (expr.op == tree::Op::literal && program_.subnormals == Subnormals::flushed)
      flush_subnormals(expr.type, expr.value.data());
    if (expr.op == tree::Op::variable && outer.contains(expr.id)) expr.id = outer.at(expr.id);
    if (expr.op != tree::Op::reduce)
      return for_each_child(expr, [&](tree::Expr& child) { normalise(child, outer); });
    Renaming inner = outer;
    claim(expr.reduce[0].domain, inner);
    for_each_child(expr, [&](tree::Expr& child) { normalise(child, inner); });
  }

  tree::Program& program_;
  std::set<tree::VariableId> claimed_;
};

}  // namespace

void normalise(tree::Program& program) {
  Normaliser normaliser(program);
  for_each_body(program, [&](tree::Block& body) { normaliser.normalise(body); });
}

}  // namespace tessel::check

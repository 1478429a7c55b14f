#pragma once

#include <set>

#include "front/tree/program.h"

namespace tessel::cli {

/// All in a program that depends on one tunable's value: a forward slice, which ignores the order
/// of statements. The numbers in arrays are data, or nearly everything would be in it. Only a
/// verdict, as in `all(change < tolerance)`, comes through an array.
class Dependents {
 public:
  Dependents(const tree::Program& program, tree::VariableId tunable);

  /// Whether it says when that statement ends, if that is a loop.
  bool ends(const tree::Stmt& stmt) const;
  /// The same, but only by `break` or `return`.
  bool leaves(const tree::Stmt& loop) const;
  /// Whether it reaches that function, by these arguments or by a variable of the top level.
  bool reaches(tree::FunctionId function, const std::vector<tree::Expr>& arguments) const;

 private:
  bool has(const tree::Expr& expr) const;
  bool jumps(const tree::Block& block, bool is_guarded, bool is_in_inner_loop) const;
  /// Returns whether the block may return a dependent value. It `is_guarded` by a dependent `if`.
  bool spread(const tree::Block& block, bool is_guarded);
  void spread_into(tree::FunctionId function, const std::vector<tree::Expr>& arguments);
  bool reads_top_level(const tree::Function& function) const;

  const tree::Program& program_;
  std::set<tree::VariableId> top_level_, variables_;
  std::set<tree::ArrayId> verdicts_;
  std::set<tree::FunctionId> readers_, results_;
};

}  // namespace tessel::cli

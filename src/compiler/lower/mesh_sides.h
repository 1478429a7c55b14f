// What is known, in the checked tree, of which dimensions and values belong to a mesh's sides.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "front/tree/program.h"

namespace tessel::lower {

enum class MeshSide { none, elements, nodes };
using MeshSides = std::vector<MeshSide>;  // For each dimension.

bool has_side(const MeshSides& sides);

/// Follows the names of regions back to the ranges that they were made of.
class NamedRanges {
 public:
  explicit NamedRanges(const tree::Program& program);

  /// A range that is written in constants. Two that are the `same` are equal.
  std::optional<tree::Expr> of(const tree::Expr& region, int dimension) const;
  std::optional<tree::Expr> of(tree::ArrayId array, int dimension) const;
  bool is_assigned(tree::VariableId id) const { return assigned_.contains(id); }
  Border border_of(tree::ArrayId array) const { return arrays_.at(array).border; }

 private:
  std::set<tree::VariableId> assigned_;
  std::map<tree::VariableId, tree::Expr> regions_;
  std::map<tree::ArrayId, tree::DeclareArray> arrays_;
};

/// Whether the value is its first operand, or a part of that, with no number changed.
bool passes_on_number(const tree::Expr& expr);

/// The values that a pure function uses only as indices of a side.
struct IndicesTaken {
  std::map<tree::VariableId, MeshSide> variables;
  std::map<tree::ArrayId, MeshSide> tables;  // By what they hold.
};

/// `tables` has the sides of the arrays that it is given. Nothing if it computes such an index, or
/// uses one for anything else.
std::optional<IndicesTaken> indices_taken(const tree::Program& program, tree::FunctionId function,
                                          const std::vector<MeshSides>& tables);

}  // namespace tessel::lower

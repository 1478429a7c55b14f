// Writing out code for each index of a short range, in the checked tree.
#pragma once

#include <map>
#include <optional>

#include "compiler/ir/expressions.h"

namespace tessel::lower {

/// As many as a cell has neighbours, with itself.
constexpr std::int64_t kMostUnrolled = 27;

/// What is known before lowering of a program's whole numbers, tables of those, and regions.
class KnownValues {
 public:
  explicit KnownValues(const tree::Program& program);

  /// Works out what these decide, such as `offsets[2] + 1`, and drops branches that are not taken.
  void simplify(tree::Expr& expr) const;
  /// One dimension of a region, if it has known bounds and no stride.
  std::optional<kernel::Range> range(const tree::Expr& region, int dimension) const;

 private:
  std::map<tree::VariableId, tree::Expr> values_, regions_;
  std::map<tree::ArrayId, tree::Expr> regions_of_arrays_;
};

/// The region with another range in one dimension, or with none.
tree::Expr with_dimension(const tree::Expr& region, int dimension, const std::optional<tree::Expr>& range);

/// Copies code for one value of one of a domain's indices. Every domain in a copy has new indices.
class CopyAt {
 public:
  CopyAt(tree::Program& program, const KnownValues& known, tree::VariableId index, std::int64_t value);

  void rename(std::vector<tree::VariableId>& indices);
  tree::Expr operator()(tree::Expr expr);

 private:
  tree::Program& program_;
  const KnownValues& known_;
  std::map<tree::VariableId, tree::Expr> replacements_;
};

/// The same fold without a dimension whose range is known. Each element of what is left brings all
/// those along that dimension. Gives nothing if the reduction does not allow that.
std::optional<tree::Expr> unroll_fold(tree::Program& program, const KnownValues& known, tree::Expr fold, int dimension);

}  // namespace tessel::lower

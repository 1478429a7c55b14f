// Statements over arrays that may be sparse.
//
// Such a statement is emitted once for each pattern that could serve it, and once to visit every
// index; tests of how the arrays are stored at the time choose one. Over a pattern it is a
// traversal if it can be. Otherwise the entries are listed, and it is the same statement over that
// list: its other operands become gathers, its stores scatters, and its reductions along dimensions
// keyed ones. Either way entries come in row-major order, so ordered reductions stay right.
#pragma once

#include <functional>

#include "compiler/lower/traversals.h"
#include "compiler/lower/values.h"

namespace tessel::lower {

/// The entries of a pattern, as a domain.
struct Listing {
  tree::Domain domain;
  std::vector<std::pair<Expr, Expr>> values, indices;  // Of the statement, and of the k-th entry.

  Expr translate(Expr expr) const;
  std::vector<Expr> translate(std::vector<Expr> exprs) const;
};

struct Shortcut {
  std::function<void()> emit;
  std::vector<Expr> hazards;  // Besides the pattern's.
};

struct Query {
  Space space;
  std::optional<Pattern> pattern;
  Shortcut shortcut;  // If there is one, it is the best way over the whole pattern.
  /// What a traversal of that part of the pattern would do, if one is wanted.
  std::function<std::optional<EntryWork>(const Pattern&)> work;
  std::function<void(const Listing&)> over_list;  // If empty, lists are not wanted.
  std::function<void()> otherwise;
  Expr condition = boolean(true);  // Unless this holds it goes straight to `otherwise`.
  std::string remark;
};
void emit_query(Builder& builder, const Query& query);

/// Emits what finds whether the pattern serves just now, and `condition` holds.
VariableId emit_test(Builder& builder, const Space& space, const Pattern& pattern,
                     const Expr& condition = boolean(true));

/// A query never looks at the keys or subscripts of the zeros that it skips. This emits a check
/// that they are in `region`, which is `what`, where that is cheap. A formula without a mask is
/// tried at the domain's corners, which finds every stray if it only rises or falls along each
/// index. One like `label[j]` is tried at every `j`. Outside loops, one like
/// `min(label[i], label[j])` is tried on a square's diagonal, which has every label.
void check_at_zeros(Builder& builder, const tree::Domain& domain,
                    const std::vector<Expr>& subscripts, const Region& region,
                    const std::string& what, Span span);

/// Emits a test that the array is sparse, and stays so if it takes as many `stores` as that float
/// says.
Expr emit_room_test(Builder& builder, ArrayId array, Expr stores);

/// Emits a test of how the array is stored just now.
Expr is_stored_sparsely(Builder& builder, ArrayId array);

std::optional<Pattern> mask_pattern(const Builder& builder, const tree::Domain& domain,
                                    std::span<const VariableId> indices);

/// The sums in a statement whose results are sparse, as is the product of two sparse matrices.
class SparseSums {
 public:
  explicit SparseSums(Builder& builder) : builder_(builder) {}

  /// Takes note of those in `value`, which must outlive this. If `wanted`, the statement's target
  /// starts sparse, and so any sum counts that is zero where no entry falls.
  void find(Expr& value, const Site& site, bool wanted);
  bool empty() const { return found_.empty(); }
  /// Emits what finds whether any would be computed from sparse arrays alone, just now.
  Expr are_sparse() const;
  /// Computes them, and puts their results in their places, where those can join a pattern.
  /// The statement has nothing to do outside `pattern`.
  void compute_first(const std::optional<Pattern>& pattern);

 private:
  struct Sum {
    Expr* written;
    Site site;
    std::optional<Expr> by_key;  // If it is a long window.
    const Expr& expr() const { return by_key ? *by_key : *written; }
  };

  Builder& builder_;
  std::vector<Sum> found_;
};

}  // namespace tessel::lower

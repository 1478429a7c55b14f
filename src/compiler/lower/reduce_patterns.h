#pragma once

#include "compiler/lower/patterns.h"
#include "compiler/lower/values.h"

namespace tessel::lower {

/// Finds which indices a reduction must visit, and what it would have met at all the others.
class ReducePattern {
 public:
  ReducePattern(Builder& builder, const Expr& expr, const Site& outer);
  ReducePattern(const ReducePattern&) = delete;

  bool has_pattern() const { return pattern_ && !leaves_of(*pattern_).empty(); }

  /// A last resort, for a mask or keys that differ from gap to gap. If order means nothing, each
  /// result need only know how many elements it missed. Returns whether that gives a pattern.
  bool try_counting_gaps();

  /// Emits what finds whether all the pattern's arrays are stored sparsely just now.
  Expr operands_are_sparse() const;
  /// And whether a term for each of their entries and each index of the window is less to compute
  /// and to hold than all their elements are.
  Expr has_few_terms(const tree::Domain& window) const;

 protected:
  bool ignores_order() const;

  Builder& builder_;
  Expr expr_;
  const tree::Reduce& reduce_;
  const Site& outer_;
  const bool is_sum_, sees_index_;
  std::vector<VariableId> indices_;  // The enclosing ones that it uses, then its own.
  Space space_;  // Of those. Its region is known only once the query is emitted.
  std::size_t kept_ = 0;
  bool is_possible_ = false;
  /// Whether it could go wrong for a result that nobody wants. The guard must then become its mask.
  bool needs_mask_ = false;
  bool may_stray_ = false;  // Then only a traversal will do, since it tests its subscripts first.
  std::vector<std::pair<Region, int>> dimensions_;  // Of the enclosing ones.
  std::optional<Pattern> pattern_;
  bool has_gaps_ = false;         // Whether the elements outside the pattern count.
  std::vector<Expr> background_;  // Their inputs, of which a reduction may have none.
  std::vector<Expr> key_of_gaps_;
  bool counts_gaps_ = false;

 private:
  void find_pattern();
  /// Drops a pattern whose hazards could fail where the guard is false.
  void heed_guard();
  void find_background();
  /// Also of small arrays, which `is_sum` does not see through.
  bool is_library_sum() const;
};

}  // namespace tessel::lower

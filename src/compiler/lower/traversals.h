// Statements that can run on a pattern's entries where they lie (plan/traversal.h).
#pragma once

#include <optional>

#include "compiler/lower/builder.h"

namespace tessel::lower {

/// What a statement does at each index of its space, not yet lowered.
struct EntryWork {
  std::vector<Expr> inputs, mask;
  /// Without a reduction, the one input is the whole target's new value.
  std::optional<tree::ReductionId> reduction;
  std::vector<Expr> parameters;
  Expr target;  // An element at the kept indices, or the variable for a whole reduction.
  Span span;    // Of the reduction, as its other versions have it.
};

/// A traversal is possible if nothing in it can fail, all subscripts follow one index each, and
/// reductions inside it are either the same for many entries, or plain loops.
class TraversalLowering {
 public:
  TraversalLowering(Builder& builder, const Space& space, const Pattern& pattern, EntryWork work);

  bool is_possible() const { return is_possible_; }
  /// If so a list is better, since its reductions can spread their states or send their elements.
  bool sends_large_states() const;
  /// A bool that must hold too: that no subscript leaves its array.
  Expr condition() const { return condition_; }
  /// Whether that may be false in a right program, whose own condition keeps a read inside.
  bool may_be_too_strict() const { return has_guarded_read_; }
  void emit(const std::string& remark);

 private:
  void order_indices();
  bool is_kept(VariableId index) const { return uses(work_.target, {&index, 1}); }
  bool is_shared_by_entries(const Expr& reduce) const;
  bool can_go_first(const Expr& reduce, bool guarded) const;

  bool accept(const Expr& expr, bool guarded, bool is_inner);
  bool accept_element(const Expr& element, bool guarded);
  bool accept_inner(const tree::Reduce& reduce, bool guarded);

  Space space_of(const std::vector<VariableId>& indices);
  ReductionId use(tree::ReductionId reduction, const std::vector<Expr>& parameters);
  Expr lower(Expr expr);
  Expr lower_inner(const Expr& expr);

  Builder& builder_;
  Pattern pattern_;
  EntryWork work_;
  /// The bound ones, the free ones, and then those of inner reductions.
  std::vector<VariableId> indices_;
  std::map<VariableId, std::pair<Region, int>> dimensions_;
  std::size_t bound_ = 0;
  bool is_possible_ = true, has_guarded_read_ = false;
  Expr condition_ = boolean(true);

  Space space_;
  Traversal step_;
};

}  // namespace tessel::lower

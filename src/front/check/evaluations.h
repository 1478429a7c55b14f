// A call evaluates all of its arguments and `let`s, so their errors are reported. A function that
// is written out in place has their formulas only where it uses them, which may be under an `if`,
// or nowhere. This adds back the parts that could fail.
#pragma once

#include "front/check/context.h"

namespace tessel::check {

class Evaluations {
 public:
  /// Made at the call, since it relies on the caller's indices.
  explicit Evaluations(Context& context);

  /// In the order in which a call would evaluate them.
  void require(Expr value) { required_.push_back(std::move(value)); }
  /// The formula, after whatever is required that it might not evaluate itself.
  Expr ensure_in(Expr formula) const;

 private:
  bool can_fail_itself(const Expr& operation) const;
  bool is_inside(const Expr& element) const;
  void ensure(const Expr& value, Expr& formula) const;

  Context& context_;
  std::map<VariableId, int> ranges_;  // The value number of each index's range.
  std::vector<Expr> required_;
};

}  // namespace tessel::check

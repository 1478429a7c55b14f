#include "compiler/ir/shrinking_loops.h"

#include <algorithm>
#include <map>

#include "compiler/ir/expressions.h"
#include "compiler/ir/walk.h"

namespace tessel::ir {
namespace {

/// What one trip leaves in each variable that it changes, as a formula of the values at its start.
class Trip {
 public:
  explicit Trip(const tree::Block& body) {
    for (const tree::Stmt& top : body)
      for_each_statement(top, [&](const tree::Stmt& stmt) {
        const bool is_sure = &stmt == &top && !may_have_skipped_;
        may_have_skipped_ |= std::holds_alternative<tree::Continue>(stmt.node);
        if (const auto* assign = std::get_if<tree::Assign>(&stmt.node))
          set(root_of(assign->target), assign->value, is_sure && assign->target.op == Op::variable);
        if (const auto* declare = std::get_if<tree::Declare>(&stmt.node))
          set(declare->variable, declare->value, is_sure);
      });
  }

  /// Null if that is not known, or if the trip does not change it.
  const Expr* result(const Expr& variable) const {
    if (variable.op != Op::variable) return nullptr;
    const auto found = results_.find(VariableId(variable.id));
    return found != results_.end() && found->second ? &*found->second : nullptr;
  }

 private:
  static constexpr int kMostParts = 32;  // Or a formula could double with each statement.

  void set(VariableId variable, std::optional<Expr> value, bool is_known) {
    int parts = 0;
    if (value) {
      rewrite(*value, [&](Expr& part) {
        if (const Expr* earlier = result(part))
          part = *earlier;
        else if (part.op == Op::variable && results_.contains(VariableId(part.id)))
          is_known = false;
      });
      walk(*value, [&](const Expr&) { ++parts; });
    }
    results_[variable] = is_known && parts <= kMostParts ? value : std::nullopt;
  }

  std::map<VariableId, std::optional<Expr>> results_;
  bool may_have_skipped_ = false;
};

const Expr& divisor_of(const Expr& division) {
  const Expr& divisor = division.operands[1];
  return divisor.op == Op::nonzero ? divisor.operands[0] : divisor;
}

/// `(a, b) = (b, a % b)`. Without the first half, `b` might fall by only 1 in each trip.
bool is_euclids(const Trip& trip, const Expr& b) {
  const Expr* next_b = trip.result(b);
  if (!next_b || next_b->builtin != Builtin::remainder || !same(divisor_of(*next_b), b))
    return false;
  const Expr* next_a = trip.result(next_b->operands[0]);
  return next_a && same(*next_a, b);
}

bool is_halved(const Trip& trip, const Expr& n) {
  const Expr* next = trip.result(n);
  return next && next->op == Op::divide && same(next->operands[0], n) &&
         constant_of(divisor_of(*next)).value_or(0) >= 2;
}

bool comes_to_fail(const Expr& test, const Trip& trip) {
  if (test.op == Op::logical_and)
    return std::ranges::any_of(test.operands,
                               [&](const Expr& side) { return comes_to_fail(side, trip); });
  if (test.operands.size() != 2 || !test.operands[0].type.is_integer()) return false;
  const Expr &left = test.operands[0], &right = test.operands[1];
  if (test.op == Op::not_equal) return constant_of(right) == 0 && is_euclids(trip, left);
  // Division rounds down, so a negative number would stay at -1.
  const std::int64_t bound = constant_of(left).value_or(-1);
  const bool is_positive =
      (test.op == Op::less && bound >= 0) || (test.op == Op::less_equal && bound >= 1);
  return is_positive && (is_euclids(trip, right) || is_halved(trip, right));
}

}  // namespace

bool shrinks_to_zero(const tree::Loop& loop) {
  return loop.condition && loop.prelude.empty() && comes_to_fail(*loop.condition, Trip(loop.body));
}

}  // namespace tessel::ir

// Index-set splitting, as far as it pays: where one mask covers all that a nest does, and compares
// the last index with something, each row need be run only between the bounds that this implies.
//
//   [i in R, j in R where abs(i - j) <= w]   has the limits   i - j < w + 1,   j - i < w + 1
//
// The mask stays, so a limit need only be true wherever the mask is.
#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/expressions.h"
#include "compiler/loops/loops.h"

namespace tessel::loops {
namespace {

using ir::Op;

class Narrower {
 public:
  Narrower(const ir::Program& program, int rank, Nest& nest)
      : program_(program), index_(program.indices[rank - 1]), nest_(nest) {
    for (const Instruction& instruction : nest.per_index)
      if (instruction.result) varying_[instruction.result->id] = instruction.as<Let>();
  }

  /// Returns whether the limits say all that the condition does.
  bool add(const Expr& condition) {
    const auto& sides = condition.operands;
    if (condition.op == Op::variable && varying_.contains(condition.id)) {
      const Let* let = varying_.at(condition.id);
      return let && add(let->value);
    }
    if (condition.op == Op::logical_and) return std::ranges::min({add(sides[0]), add(sides[1])});
    if (is_fixed_in_row(condition) && !ir::uses(condition, {&index_, 1}))
      return add_less(ir::integer(0), ir::apply(Op::convert, Type::integer(), {condition}), 0);
    if (condition.op == Op::less || condition.op == Op::less_equal)
      return add_less(sides[0], sides[1], condition.op == Op::less_equal);
    return condition.op == Op::equal &&
           std::ranges::min({add_less(sides[0], sides[1], 1), add_less(sides[1], sides[0], 1)});
  }

  /// For a mask such as `start[i] <= j and j < start[i + 1]`, whose checks are the same along a
  /// row. A row in which one would fail has no limits, so that the error is not skipped.
  void add_unless_it_fails(Expr mask) {
    Expr passes = ir::boolean(true);
    ir::rewrite(mask, [&](Expr& part) {
      const auto& sides = part.operands;
      const auto is_harmless = [&](const Expr& side) { return !ir::needs_guard(program_, side); };
      if (part.builtin == ir::Builtin::checked_in_kernel && is_harmless(sides[0])) {
        part = Expr(sides[1]);
      } else if (part.op == Op::within && is_fixed_in_row(part) && !ir::uses(part, {&index_, 1}) &&
                 std::ranges::all_of(sides, is_harmless)) {
        passes = ir::both(passes, ir::apply(Op::less_equal, Type::boolean(), {sides[1], sides[0]}));
        passes = ir::both(passes, ir::apply(Op::less, Type::boolean(), {sides[0], sides[2]}));
        part = Expr(sides[0]);
      }
    });
    if (ir::needs_guard(program_, mask)) return;
    add(mask);
    for (Limit& limit : nest_.limits)  // kernel::Interval passes over so large a bound.
      limit.right = ir::select(passes, limit.right, ir::integer(std::int64_t{1} << 62));
  }

 private:
  /// Whether nothing in it changes along a row, apart from the row's index itself. Calls are ruled
  /// out, since a limit is evaluated even where the mask would not have reached it.
  bool is_fixed_in_row(const Expr& expr) const {
    return !ir::contains(expr, [&](const Expr& part) {
      return part.op == Op::call || (part.op == Op::variable && varying_.contains(part.id));
    });
  }

  /// left < right + slack
  bool add_less(const Expr& left, const Expr& right, std::int64_t slack) {
    if (left.type != Type::integer() || !is_fixed_in_row(left) || !is_fixed_in_row(right))
      return false;
    if (left.builtin == ir::Builtin::abs && ir::uses(left, {&index_, 1}))
      return std::ranges::min(
          {add_less(left.operands[0], right, slack),
           add_less(ir::apply(Op::negate, left.type, {left.operands[0]}), right, slack)});
    const auto low = ir::affine_in(left, {&index_, 1}), high = ir::affine_in(right, {&index_, 1});
    if (!low || !high || !low->factors[0].is_near() || !high->factors[0].is_near()) return false;
    nest_.limits.push_back({low->factors[0].constant - high->factors[0].constant,
                            low->offset.expr(), high->offset.expr(), slack});
    return true;
  }

  const ir::Program& program_;
  const ir::VariableId index_;
  Nest& nest_;
  std::map<std::uint32_t, const Let*> varying_;  // Locals, and their definitions if they are Lets.
};

/// The mask of everything in the nest that stores, accumulates or needs a guard, if they have one.
std::optional<Expr> common_mask(const ir::Program& program, const Nest& nest) {
  const auto* last = nest.per_index.empty() ? nullptr : nest.per_index.back().as<Accumulate>();
  if (last && last->mask) return last->mask;
  std::optional<Expr> mask;
  for (const Instruction& instruction : nest.per_index) {
    const bool matters = std::ranges::any_of(values_of(instruction), [&](const Expr* value) {
      return ir::needs_guard(program, *value);
    });
    if (instruction.result && !matters) continue;
    const auto* fold = instruction.as<Accumulate>();
    if (fold && program.reductions[fold->reduction].lanes > kernel::kLanes) return std::nullopt;
    const std::optional<Expr>& own = instruction.mask ? instruction.mask : instruction.idle_unless;
    if (!own || (mask && !ir::same(*mask, *own))) return std::nullopt;
    mask = own;
  }
  return mask;
}

}  // namespace

std::optional<Expr> narrow_rows(const ir::Program& program, const ir::Region& region, Nest& nest) {
  const auto* last = nest.per_index.empty() ? nullptr : nest.per_index.back().as<Accumulate>();
  if (last && last->checked_mask && region.axes.back().unit_stride)
    Narrower(program, region.rank(), nest).add_unless_it_fails(*last->checked_mask);
  const auto mask = common_mask(program, nest);
  if (mask && region.axes.back().unit_stride && Narrower(program, region.rank(), nest).add(*mask))
    return mask;
  return std::nullopt;
}

}  // namespace tessel::loops

#include "compiler/lower/shared_rows.h"

#include "compiler/ir/effects.h"
#include "compiler/lower/hazards.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/queries.h"

namespace tessel::lower {

Expr SharedRows::are_worth_storing(std::vector<Expr> mask, Expr value) {
  constexpr std::int64_t kFewRows = 1 << 24;
  std::optional<Expr> all;
  for_each(mask, value, [&](Expr& reduce, const Expr&) {
    const auto size_of = [&](const Space& space) {
      return times_size(builder_, integer(1), space.region);
    };
    const Expr length = size_of(lower_space(builder_, reduce.reduce[0].domain));
    const Expr most = builtin(Builtin::max, length.type, {length, as_real(integer(kFewRows))});
    all = both(all.value_or(has_indices(builder_, space_.region)),
               apply(Op::less_equal, Type::boolean(),
                     {size_of(followed_by(builder_, space_, {reduce})), most}));
    reduce = builder_.read(builder_.new_local("", reduce.type));  // Later guards will not have it.
  });
  return all.value_or(boolean(false));
}

void SharedRows::compute(std::vector<Expr>& mask, Expr& value) {
  for_each(mask, value, [&](Expr& reduce, const Expr& guard) {
    const Space rows = followed_by(builder_, space_, {reduce});
    const std::vector<Expr> others = only_in(guard, reduce);
    const Expr is_wanted =
        others.empty() ? guard : anywhere(builder_, followed_by(builder_, space_, others), guard);
    const Expr result = lower_value(builder_, select(is_wanted, reduce, zero(reduce.type)), {rows});
    reduce = builder_.at_index(builder_.materialise("an inner reduction", rows, result), rows);
  });
}

void SharedRows::for_each(std::vector<Expr>& mask, Expr& value, const Visit& visit) const {
  for (Expr& condition : mask) for_each_in(condition, boolean(true), visit);
  for_each_in(value, mask.empty() ? boolean(true) : mask[0], visit);
}

void SharedRows::for_each_in(Expr& expr, const Expr& guard, const Visit& visit) const {
  if (is_table(expr)) return;
  for (std::size_t i = 0; i < expr.operands.size(); ++i)
    for_each_in(expr.operands[i], guard_of_operand(expr, i, guard), visit);
  if (expr.op != Op::reduce || expr.reduce[0].form != tree::Reduce::Form::fold) return;
  const Expr& region = expr.reduce[0].domain.region;
  if (uses(expr, space_.indices) && follows_fewer(expr, space_.indices) &&
      reads_sparse(builder_, expr) && needs_guard(builder_.program, expr) && !names_array(region) &&
      !needs_guard(builder_.program, region) && is_quick_to_search(guard, expr))
    visit(expr, guard);
}

std::vector<Expr> SharedRows::only_in(const Expr& guard, const Expr& reduce) const {
  std::vector<Expr> indices;
  for (const VariableId& index : space_.indices)
    if (uses(guard, {&index, 1}) && !uses(reduce, {&index, 1}))
      indices.push_back(builder_.read(index));
  return indices;
}

bool SharedRows::is_quick_to_search(const Expr& guard, const Expr& reduce) const {
  if (contains(guard, [](const Expr& part) { return part.op == Op::reduce; })) return false;
  if (only_in(guard, reduce).empty()) return true;
  const auto pattern = mask_pattern(builder_, {.mask = {guard}}, space_.indices);
  return pattern && !leaves_of(*pattern).empty();
}

}  // namespace tessel::lower

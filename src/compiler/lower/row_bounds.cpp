#include "compiler/lower/row_bounds.h"

#include <algorithm>

#include "base/thresholds.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/hazards.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

Expr compare(Op op, Expr left, Expr right) { return apply(op, Type::boolean(), {left, right}); }

Expr without_checks(Expr expr) {
  rewrite(expr, [](Expr& part) {
    if (part.op == Op::within || part.op == Op::nonzero) part = Expr(part.operands[0]);
  });
  return expr;
}

/// A bool that cannot fail: whether all the checks that the expression comes to hold.
Expr passes_checks(const Expr& expr) {
  Expr all = boolean(true);
  for (std::size_t i = 0; i < expr.operands.size(); ++i)
    if (const Expr passes = passes_checks(expr.operands[i]); constant_of(passes) != 1)
      all = both(all, either(negation(guard_of_operand(expr, i, boolean(true))), passes));
  const std::vector<Expr>& x = expr.operands;
  if (expr.op == Op::nonzero) return both(all, compare(Op::not_equal, x[0], zero(x[0].type)));
  if (expr.op != Op::within) return all;
  return both(all, both(compare(Op::less_equal, x[1], x[0]), compare(Op::less, x[0], x[2])));
}

class RowBounds {
 public:
  RowBounds(Builder& builder, const Region& region)
      : builder_(builder),
        space_{{builder.program.indices.begin(), builder.program.indices.begin() + region.rank()},
               region} {}

  /// Emits what stores the bounds in the conditions of `expr`, and reads those arrays instead.
  void store_those_in(Expr& expr, bool is_guarded, bool is_condition = false) {
    if (is_table(expr)) return;
    is_condition |= expr.type == Type::boolean();
    if (expr.builtin != Builtin::checked_in_kernel)
      for (std::size_t i = 0; i < expr.operands.size(); ++i)
        store_those_in(expr.operands[i], is_guarded || (is_lazy(expr) && i > 0), is_condition);
    if (!is_condition || !is_bound(expr) || (is_guarded && fails_unchecked(expr))) return;
    const auto is_same = [&](const auto& known) { return same(known.first, expr); };
    auto known = std::ranges::find_if(stored_, is_same);
    if (known == stored_.end()) known = stored_.emplace(known, expr, stored(expr));
    expr = known->second;
  }

  /// A bool, which is false if the space is empty. Nothing if no bound was found.
  std::optional<Expr> are_worth_storing;

 private:
  static const Expr& element_of(const Expr& read) {
    return read.builtin == Builtin::checked_in_kernel ? read.operands[1] : read;
  }

  bool may_be_sparse(const Expr& element) const {
    return builder_.may_be_sparse.contains(array_of(element)) ||
           builder_.sparse_temporaries.contains(array_of(element));
  }

  bool is_bound(const Expr& read) const {
    constexpr std::size_t kMostNodes = 400;  // Its checks repeat its subscripts.
    const Expr& element = element_of(read);
    const auto is_unstored = [](const Expr& part) {
      return contains(part, is_table) || contains(part, is_computed);
    };
    return element.op == Op::element && (is_computed(element) || may_be_sparse(element)) &&
           element.type.is_scalar() && follows_fewer(element, space_.indices) &&
           node_count(read) <= kMostNodes && std::ranges::none_of(element.operands, is_unstored);
  }

  /// As a call in its subscript may. Such a bound is stored only if every index reads it.
  bool fails_unchecked(const Expr& read) const {
    return needs_guard(builder_.program, without_checks(read));
  }

  /// An int that fails where the read would in a kernel.
  Expr checks_of(const Expr& read) const {
    if (read.builtin == Builtin::checked_in_kernel) return read.operands[0];
    return is_computed(read) ? position_gathered(builder_, read) : integer(0);
  }

  Expr stored(const Expr& read) {
    Space rows = followed_by(builder_, space_, {read});
    const bool is_uniform = rows.indices.empty();
    if (is_uniform) rows = builder_.space_of_one();
    note_cost(read);
    const auto store = [&](const std::string& name, Expr value) {
      Expr element = builder_.at_index(builder_.materialise(name, rows, std::move(value)), rows);
      if (is_uniform) element.operands = {integer(0)};
      return element;
    };
    const std::string name = builder_.program.arrays[array_of(element_of(read))].info.name;
    if (fails_unchecked(read)) return store("the bounds from " + name, read);
    const Expr checks = checks_of(read);
    Expr passes = passes_checks(checks);
    if (constant_of(passes) != 1) passes = store("where " + name + " has a bound", passes);
    return after(select(passes, integer(0), checks),
                 store("the bounds from " + name, select(passes, read, zero(read.type))));
  }

  /// Rows must be long, and either few or no more than a dense array that is read has elements.
  /// This is tested before the rows' own region is declared, so it must not name that.
  void note_cost(const Expr& read) {
    const std::int64_t kFewRows = 1 << 24, kShortRow = threshold<std::int64_t>(1024, 1);
    const auto times_rows = [&](std::int64_t each) {
      Expr total = as_real(integer(each));
      for (int d = 0; d < space_.region.rank(); ++d)
        if (uses(read, {&space_.indices[d], 1}))
          total = apply(Op::multiply, total.type,
                        {total, as_real(builder_.count_of(space_.region, d))});
      return total;
    };
    Expr most = as_real(integer(kFewRows));
    walk(read, [&](const Expr& part) {
      if (part.op != Op::element || may_be_sparse(part)) return;
      const Region& whole = builder_.program.arrays[array_of(part)].region;
      most = builtin(Builtin::max, most.type, {most, times_size(builder_, integer(1), whole)});
    });
    are_worth_storing = both(are_worth_storing.value_or(boolean(true)),
                             both(compare(Op::less_equal, times_rows(1), most),
                                  compare(Op::less, times_rows(kShortRow),
                                          times_size(builder_, integer(1), space_.region))));
  }

  Builder& builder_;
  const Space space_;
  std::vector<std::pair<Expr, Expr>> stored_;  // Reads, and what takes their places.
};

/// As emit/support.h has it.
bool may_skip_indices(const Sweep& sweep) {
  const auto* append = std::get_if<Append>(&sweep.tasks[0].work);
  return append && sweep.region.rank() > 1 && (append->if_few || !append->position);
}

}  // namespace

void store_row_bounds(Builder& builder, Block& block) {
  Block before = std::move(block);
  block = builder.collect([&] {
    for (Statement& statement : before) {
      for (Block* inner : blocks_of(statement)) store_row_bounds(builder, *inner);
      const Sweep* written = statement.as<Sweep>();
      if (!written || !may_skip_indices(*written)) {
        builder.append({std::move(statement)});
        continue;
      }
      builder.span = statement.span;
      RowBounds bounds(builder, written->region);
      Block bounds_first = builder.collect([&] {
        Sweep sweep = *written;
        Task& task = sweep.tasks[0];
        for (Expr* value : values_of(task))
          bounds.store_those_in(*value, task.mask && value != &*task.mask);
        builder.emit(std::move(sweep));
      });
      if (bounds.are_worth_storing)
        builder.emit(If{builder.hold(*bounds.are_worth_storing),
                        std::move(bounds_first),
                        {std::move(statement)},
                        If::Asks::if_rows_are_long});
      else
        builder.append({std::move(statement)});
    }
  });
}

}  // namespace tessel::lower

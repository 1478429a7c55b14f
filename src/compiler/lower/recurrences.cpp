// Loop interchange for a recurrence along rows:
//
//   for t in 0..nt { [r in Traces] y[r, t] = x[r, t] + 0.9 * y[r, t - 1] }
//
// As written, that is a sweep down a column for each t. But no row depends on another, so the loop
// can move inside one sweep over [Traces, 0..nt], which then reads memory in order. No trip is
// complete before the last, so this is only for loops whose trips are not iterations.

#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/statements.h"

namespace tessel::lower {
namespace {

/// Collects a loop's statements as the tasks of one sweep, whose last index is the loop's.
class Interchange {
 public:
  Interchange(Builder& builder, const Region& rows, const Region& range) : builder_(builder) {
    std::vector<std::pair<Region, int>> dimensions;
    for (int d = 0; d < rows.rank(); ++d) dimensions.emplace_back(rows, d);
    dimensions.emplace_back(range, 0);
    space_ = {
        {builder.program.indices.begin(), builder.program.indices.begin() + dimensions.size()},
        builder.product(dimensions)};
  }

  const Space& space() const { return space_; }
  int last() const { return space_.region.rank() - 1; }

  /// An array that lives for one trip, and so only in a register.
  ArrayId new_local(const plan::Array& info, const Region& rows) {
    const ArrayId id = builder_.new_array({info, rows, integer(int(Border::none))});
    locals_.insert(id);
    const Space row{{space_.indices.begin(), space_.indices.end() - 1}, rows};
    tasks_.push_back(
        {Store{builder_.at_index(id, row), zero(info.element), false}, {}, builder_.span});
    return id;
  }

  /// The expressions use the sweep's indices. Returns false if the statement cannot be a task.
  bool add(Expr target, Expr value, std::optional<Expr> mask) {
    if (mask && is_along_rows(target)) return false;  // Its old value might lie outside the array.
    if (mask) value = select(*mask, value, target);
    for (const Expr* expr : {&target, &value})
      if (contains(*expr, [&](const Expr& part) { return !is_simple(part); })) return false;
    tasks_.push_back({Store{target, value, !is_local(target)}, {}, builder_.span});
    return true;
  }

  /// Emits the sweep, if no row reads what another stores. Gives the variable that says if it ran.
  std::optional<VariableId> finish(bool downward) {
    for (const Task& task : tasks_) {
      const Expr& target = *target_of(task);
      if (is_along_rows(target))
        stored_.emplace(array_of(target), target);
      else if (!is_at_row(target, last()))
        return std::nullopt;
    }
    std::optional<Expr> anchor;
    if (!stored_.empty()) anchor = stored_.begin()->second;
    for (const Task& task : tasks_) {
      for (const Expr* element : named_by(task)) {
        if (!stays_in_row(*element)) return std::nullopt;
        if (!anchor && is_along_rows(*element)) anchor = *element;
      }
    }
    // Without an array along it, the loop steps in time: it vectorises across rows.
    if (!anchor) return std::nullopt;
    for (Task& task : tasks_) {
      for (const Expr* element : named_by(task)) widen_ghosts(*element, *anchor);
      Store& store = std::get<Store>(task.work);
      normalise_subscripts(builder_, store.target, {space_});
      store.value = lower_value(builder_, std::move(store.value), {space_});
    }
    normalise_subscripts(builder_, *anchor, {space_});
    const VariableId done = builder_.new_variable("", Type::boolean());
    builder_.emit(Recurrence{
        {space_.region, anchor, Sharing::by_layout, {}, std::move(tasks_)}, downward, done});
    return done;
  }

 private:
  bool is_local(const Expr& element) const { return locals_.contains(array_of(element)); }
  const Array& array(const Expr& element) const {
    return builder_.program.arrays[array_of(element)];
  }
  static std::vector<const Expr*> named_by(const Task& task) {
    std::vector<const Expr*> elements = elements_read(task);
    elements.push_back(target_of(task));
    return elements;
  }

  /// Whether a sweep can evaluate the operation by itself.
  bool is_simple(const Expr& part) const {
    if (part.op != Op::element) return part.op != Op::reduce;
    return !tree::is_table(part) && !builder_.may_be_sparse.contains(array_of(part)) &&
           std::ranges::all_of(part.operands, [&](const Expr& subscript) {
             const auto affine = affine_in(subscript, space_.indices);
             return affine && std::ranges::all_of(affine->factors, &Term::is_near) &&
                    !needs_guard(builder_.program, subscript);
           });
  }

  /// Whether it has so many subscripts, the first of which are the row's, in an array over the
  /// rows.
  bool is_at_row(const Expr& element, int rank) const {
    if (std::ssize(element.operands) != rank) return false;
    for (int d = 0; d < last(); ++d)
      if (!is_variable(element.operands[d], space_.indices[d]) ||
          array(element).region.axes[d] != space_.region.axes[d])
        return false;
    return true;
  }

  /// c, if the element is a[row, t + c].
  std::optional<std::int64_t> lag_of(const Expr& element) const {
    if (!is_at_row(element, last() + 1) || !array(element).region.axes.back().unit_stride)
      return std::nullopt;
    const auto affine = affine_in(element.operands.back(), space_.indices);
    const bool is_shift = affine && affine->dimensions() == std::vector{last()} &&
                          affine->factors.back().is(1) && affine->offset.is_near();
    return is_shift ? std::optional(affine->offset.constant) : std::nullopt;
  }
  bool is_along_rows(const Expr& element) const { return lag_of(element).has_value(); }

  /// What the loop stores is read in place, so only in the same row, and beyond the row's ends only
  /// where ghosts hold a constant.
  bool stays_in_row(const Expr& element) const {
    if (std::ranges::none_of(tasks_,
                             [&](const Task& task) { return target_of(task)->id == element.id; }))
      return true;
    const auto border = constant_of(array(element).border);
    return is_at_row(element, last()) ||
           (is_along_rows(element) &&
            (border == int(Border::none) || border == int(Border::constant)));
  }

  void widen_ghosts(const Expr& element, const Expr& anchor) {
    if (!is_along_rows(element)) return;
    const auto stored = stored_.find(array_of(element));
    const std::int64_t lag =
        *lag_of(element) - *lag_of(stored == stored_.end() ? anchor : stored->second);
    plan::Array& info = builder_.program.arrays[array_of(element)].info;
    info.below.back() = std::max(info.below.back(), -lag);
    info.above.back() = std::max(info.above.back(), lag);
  }

  Builder& builder_;
  Space space_;
  std::vector<Task> tasks_;
  std::set<ArrayId> locals_;
  std::map<ArrayId, Expr> stored_;  // An element of each array that is stored along the rows.
};

bool has_only_straight_code(const tree::Loop& loop) {
  return std::ranges::all_of(loop.body, [](const tree::Stmt& stmt) {
    const auto* store = std::get_if<tree::Parallel>(&stmt.node);
    const auto* array = std::get_if<tree::DeclareArray>(&stmt.node);
    const auto* scalar = std::get_if<tree::Declare>(&stmt.node);
    return (store && !store->adds_by_key) || (array && array->border == Border::none) ||
           (scalar && scalar->value);
  });
}

}  // namespace

std::optional<VariableId> StatementLowering::lower_recurrence(const tree::Loop& loop,
                                                              const Expr& range) {
  if (!loop.counter || loop.condition || !has_only_straight_code(loop)) return std::nullopt;
  // The loop's names stand for other things here than in the version that keeps the loop.
  const Activation before = *current_;
  const Span span = builder_.span;
  const VariableId counter = builder_.new_local("", Type::integer());
  current_->variables.insert_or_assign(loop.counter->variable, builder_.read(counter));
  std::optional<Interchange> sweep;
  std::optional<Region> rows;

  const auto is_over_rows = [&](const Expr& region) {
    if (names_array(region) || !builder_.is_constant(region)) return false;
    const Region own = builder_.region(region), steps = builder_.region(range);
    if (!rows && own.rank() < kernel::kMaxRank && steps.axes[0].unit_stride)
      sweep.emplace(builder_, rows.emplace(own), steps);
    return rows && own.axes == rows->axes;
  };
  const auto take = [&](const tree::Stmt& stmt) {
    if (const auto* scalar = std::get_if<tree::Declare>(&stmt.node)) {
      const Expr value = rename(*scalar->value);
      current_->variables.insert_or_assign(scalar->variable, value);
      return !names_array(value) && !EffectAnalysis(builder_.program).of(value).can_fail;
    }
    if (const auto* local = std::get_if<tree::DeclareArray>(&stmt.node)) {
      if (!is_over_rows(rename(local->region))) return false;
      current_->arrays[local->array] =
          sweep->new_local(info_of(source_.arrays[local->array]), *rows);
      return true;
    }
    const auto& store = std::get<tree::Parallel>(stmt.node);
    if (!is_over_rows(rename(store.domain.region))) return false;
    Space space{store.domain.indices};
    space.indices.push_back(counter);
    const auto renamed = [&](Expr expr) {
      builder_.use_sweep_indices(space, expr = rename(std::move(expr)));
      return expr;
    };
    builder_.span = stmt.span;
    const Expr value = renamed(store.value);
    Expr target = element(builder_.program, array(store.array), {}, stmt.span);
    for (const Expr& subscript : store.subscripts) target.operands.push_back(renamed(subscript));
    const auto& mask = store.domain.mask;
    return !EffectAnalysis(builder_.program).of(value).calls_extern &&
           sweep->add(target, value, mask.empty() ? std::nullopt : std::optional(renamed(mask[0])));
  };
  const bool is_taken = std::ranges::all_of(loop.body, take) && sweep;
  *current_ = before;
  builder_.span = span;
  return is_taken ? sweep->finish(loop.counter->downward) : std::nullopt;
}

}  // namespace tessel::lower

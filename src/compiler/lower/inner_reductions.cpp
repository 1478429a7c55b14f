#include "compiler/lower/inner_reductions.h"

#include "compiler/ir/effects.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/loop_order.h"

namespace tessel::lower {
namespace {

bool is_reduce(const Expr& expr) { return expr.op == Op::reduce; }

std::vector<Expr> values_of(const tree::Reduce& use) {
  std::vector<Expr> values = use.domain.mask;
  values.insert(values.end(), use.inputs.begin(), use.inputs.end());
  return values;
}

class Finder {
 public:
  /// `space` has the indices that the outer reduction's sweep will have.
  Finder(Builder& builder, const Space& space, bool is_guarded)
      : builder_(builder), space_(space), is_guarded_(is_guarded) {}

  /// Puts variables in place of the reductions. Returns false if something rules that out.
  bool take_from(Expr& expr, bool is_sure) {
    if (is_reduce(expr)) return take(expr, is_sure);
    // Any other read might become a gather, whose own sweep could not see the variables.
    if (expr.op == Op::element)
      return !is_table(expr) && has_plain_subscripts(expr) &&
             dimensions_followed(expr, space_.indices);
    for (std::size_t i = 0; i < expr.operands.size(); ++i)
      if (!take_from(expr.operands[i], is_sure && (i == 0 || !is_lazy(expr)))) return false;
    return true;
  }

  InnerReductions found;

 private:
  bool take(Expr& expr, bool is_sure) {
    if (!suits(expr) || (!is_sure && has_settings_to_guard(builder_, expr.reduce[0]))) return false;
    const Space own = lower_space(builder_, expr.reduce[0].domain);
    if (found.all.empty()) found.space = own;
    if (own.region.axes != found.space.region.axes) return false;
    expr = with_indices(expr, found.space.indices);
    Space all = space_;
    all.indices.insert(all.indices.end(), found.space.indices.begin(), found.space.indices.end());
    all.region.axes.insert(all.region.axes.end(), own.region.axes.begin(), own.region.axes.end());
    // The results are then fewer than that array's elements.
    if (std::ssize(all.indices) > kernel::kMaxRank ||
        find_anchor({expr}, all.indices, all.indices.size()))
      return false;
    const bool is_guarded = needs_guard(builder_.program, expr) || may_read_outside(expr, all);
    found.all.push_back({expr.reduce[0], expr.span, builder_.new_local("", expr.type), is_guarded});
    expr = builder_.read(found.all.back().result);
    return is_sure || !is_guarded;
  }

  bool suits(const Expr& expr) const {
    const tree::Reduce& use = expr.reduce[0];
    const auto is_used = [&](const VariableId& index) { return uses(expr, {&index, 1}); };
    const auto has_reduce = [](const Expr& value) { return contains(value, is_reduce); };
    return use.form == tree::Reduce::Form::fold && std::ranges::all_of(space_.indices, is_used) &&
           std::ranges::none_of(values_of(use), has_reduce) && !names_array(use.domain.region) &&
           !written_out(builder_, expr, {space_}) && !finalize_needs_guard(builder_, use) &&
           !(is_guarded_ && states_need_guard(builder_, use));
  }

  bool may_read_outside(const Expr& expr, const Space& all) const {
    return contains(expr, [&](const Expr& part) {
      for (std::size_t d = 0; part.op == Op::element && d < part.operands.size(); ++d)
        if (!builder_.runs_over_axis(all, part, d)) return true;
      return is_table(part);
    });
  }

  Builder& builder_;
  const Space& space_;
  const bool is_guarded_;  // Some of its indices may want no inner reduction.
};

}  // namespace

std::optional<InnerReductions> find_inner_reductions(Builder& builder, const Expr& outer,
                                                     const Site& site) {
  tree::Reduce use = outer.reduce[0];
  const auto has_reduce = [](const Expr& value) { return contains(value, is_reduce); };
  if (use.form != tree::Reduce::Form::fold || names_array(use.domain.region) ||
      std::ranges::none_of(values_of(use), has_reduce))
    return std::nullopt;
  // A gather's results would lie along the inner dimensions too, which the outer loop lacks.
  if (contains(site.guard, is_computed)) return std::nullopt;
  Space space = lower_space(builder, use.domain);
  for (std::size_t d = 0; d < site.space.indices.size(); ++d) {
    if (!uses(outer, {&site.space.indices[d], 1}) && !uses(site.guard, {&site.space.indices[d], 1}))
      continue;
    space.indices.push_back(site.space.indices[d]);
    space.region.axes.push_back(site.space.region.axes[d]);
  }
  Finder finder(builder, space, site.is_guarded() || !use.domain.mask.empty());
  for (Expr& mask : use.domain.mask)
    if (!finder.take_from(mask, false)) return std::nullopt;
  const bool is_mask_known_first = finder.found.all.empty();
  for (Expr& input : use.inputs)
    if (!finder.take_from(input, is_mask_known_first)) return std::nullopt;
  finder.found.outer = std::move(use);
  return std::move(finder.found);
}

Expr outgrow_their_data(const Builder& builder, const InnerReductions& inners,
                        const Region& results) {
  constexpr int kLongestSparseLine = 256;  // A longer one is better served by its nonzeros.
  const auto at_most = [](Expr left, Expr right) {
    return apply(Op::less_equal, Type::boolean(), {std::move(left), std::move(right)});
  };
  const Expr length = times_size(builder, integer(1), inners.space.region);
  Expr all = at_most(as_real(integer(1)), length);
  for (const InnerReductions::One& inner : inners.all)
    for (const Expr& value : values_of(inner.use))
      walk(value, [&](const Expr& part) {
        if (part.op != Op::element) return;
        all = both(all, at_most(times_size(builder, integer(1),
                                           builder.program.arrays[array_of(part)].region),
                                times_size(builder, integer(2), results)));
        if (builder.may_be_sparse.contains(array_of(part)))
          all = both(all, at_most(length, as_real(integer(kLongestSparseLine))));
      });
  return all;
}

}  // namespace tessel::lower

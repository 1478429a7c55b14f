// Statements over arrays that may be sparse.
//
// Such a statement is emitted twice, under a test of how its arrays are stored at the time. The
// sparse version lists the indices at which there is anything to do, and is then the same statement
// over that list: its other operands become gathers, its stores scatters, and its reductions along
// dimensions keyed ones. The list is in row-major order, so ordered reductions stay right.

#include <algorithm>

#include "ir/effects.h"
#include "ir/steps.h"
#include "lower/divisors.h"
#include "lower/gaps.h"
#include "lower/patterns.h"
#include "lower/values.h"

namespace tessel::lower {
namespace {

using Form = tree::Reduce::Form;

/// The entries of a pattern, as a domain.
struct Listing {
  tree::Domain domain;
  std::vector<std::pair<Expr, Expr>> values, indices;  // Of the statement, and of the k-th entry.

  Expr translate(Expr expr) const {
    for (const auto* pairs : {&values, &indices})
      rewrite(expr, [&](Expr& part) {
        for (const auto& [from, to] : *pairs)
          if (same(part, from)) return void(part = to);
      });
    return expr;
  }
  std::vector<Expr> translate(std::vector<Expr> exprs) const {
    for (Expr& expr : exprs) expr = translate(std::move(expr));
    return exprs;
  }
};

void normalise(Builder& builder, Pattern& pattern, const Space& space) {
  for (Pattern& part : pattern.parts) normalise(builder, part, space);
  if (pattern.kind != Pattern::Kind::nonzero) return;
  normalise_subscripts(builder, pattern.leaf, {space});
  builder.use_sweep_indices(space, pattern.leaf);
}

void emit_query(Builder& builder, const Space& space, const Pattern& pattern,
                const std::string& remark, const std::function<void(const Listing&)>& sparse,
                const std::function<void()>& dense) {
  auto testable = [&](const Expr& divisor) { return can_test(builder, divisor, space); };
  if (!std::ranges::all_of(pattern.divisors, testable)) return dense();
  Pattern normal = pattern;
  normal.divisors.clear();
  normalise(builder, normal, space);
  for (const Expr* leaf : leaves_of(pattern))
    builder.program.arrays[array_of(*leaf)].info.is_queried = true;
  const VariableId listable = builder.new_variable("", Type::boolean());
  builder.emit(TestPattern{space.region, normal, listable});
  auto test = [&] {
    builder.assign(listable, lower_divisor_test(builder, pattern.divisors, space));
  };
  if (!pattern.divisors.empty()) builder.emit(If{listable, builder.collect(test), {}});

  auto list = [&] {
    const Space entries{{builder.new_local("", Type::integer())}, builder.unknown_region(1, true)};
    ListPattern step{space.region, normal, entries.region.variable};
    Listing listing{{entries.indices, builder.read(entries.region.variable)}};
    auto column = [&](const Expr& of, auto& pairs) {
      const ArrayId id = builder.new_array(
          {{"a list of nonzeros", of.type, 1, {1}}, entries.region, integer(int(Border::none))});
      builder.program.arrays[id].info.span = builder.span;
      pairs.emplace_back(of, builder.at_index(id, entries));
      return id;
    };
    for (VariableId index : space.indices)
      step.indices.push_back(column(builder.read(index), listing.indices));
    if (pattern.kind == Pattern::Kind::nonzero) step.values = column(pattern.leaf, listing.values);
    builder.emit(std::move(step), remark);
    sparse(listing);
  };
  builder.emit(If{listable, builder.collect(list), builder.collect(dense), If::Asks::if_listable});
}

std::optional<Pattern> mask_pattern(const Builder& builder, const tree::Domain& domain,
                                    std::span<const VariableId> indices) {
  return domain.mask.empty()
             ? std::nullopt
             : in_both(nonzero_pattern(builder, domain.mask[0], indices), std::nullopt);
}

/// A reduction over a pattern's entries.
class ReduceQuery {
 public:
  ReduceQuery(Builder& builder, const Expr& expr, const Site& outer)
      : builder_(builder),
        expr_(expr),
        reduce_(expr.reduce[0]),
        outer_(outer),
        is_sum_(is_sum(builder.program.source.reductions[reduce_.reduction])),
        sees_index_(builder.program.source.reductions[reduce_.reduction].sees_index) {
    for (int d = 0; const VariableId& index : outer.space.indices) {
      if (reduce_.form == Form::fold && uses(expr, {&index, 1}))
        indices_.push_back(index), dimensions_.emplace_back(outer.space.region, d);
      ++d;
    }
    kept_ = indices_.size();
    indices_.insert(indices_.end(), reduce_.domain.indices.begin(), reduce_.domain.indices.end());
    // The results are computed whatever the enclosing condition, which must not be hiding a
    // failure.
    const bool risky =
        kept_ > 0 && outer.is_guarded() && EffectAnalysis(builder.program).of(expr).can_fail;
    if (reduce_.form <= Form::keyed && !risky && indices_.size() <= kernel::kMaxRank)
      find_pattern();
  }

  bool has_pattern() const { return pattern_ && !leaves_of(*pattern_).empty(); }

  /// Whether it is a sum whose results are zero wherever no entry falls. `wanted` says that the
  /// statement's target is sparse; otherwise this must be a product of sparse matrices.
  bool suits_sparse_result(bool wanted) const {
    if (!is_sum_ || reduce_.form > Form::keyed || !background_.empty()) return false;
    if (reduce_.form == Form::keyed) return wanted;
    if (!has_pattern() || kept_ != outer_.space.indices.size()) return false;
    const auto leaves = leaves_of(*pattern_);
    auto is_bound = [&](const VariableId& index) {
      return std::ranges::any_of(leaves, [&](const Expr* leaf) {
        return uses(*leaf, {&index, 1});
      });
    };
    return wanted || (kept_ > 1 && leaves.size() > 1 &&
                      std::all_of(&indices_[0], &indices_[kept_], is_bound));
  }

  Expr emit(bool sparse_result) {
    own_ = lower_space(builder_, reduce_.domain).region;
    if (reduce_.form == Form::keyed)
      results_ = {indices_of(reduce_.at),
                  builder_.region(lower_value(builder_, reduce_.key_region[0]))};
    else if (kept_ > 0)
      results_ = {{&indices_[0], &indices_[kept_]}, builder_.product(dimensions_)};
    const std::string name =
        "the result of " + builder_.program.source.reductions[reduce_.reduction].name;
    result_ =
        results_.indices.empty()
            ? builder_.read(builder_.new_variable(name, expr_.type))
            : builder_.at_index(builder_.temporary(name, expr_.type, results_.region), results_);
    if (sparse_result) builder_.sparse_sums.insert(array_of(result_));

    auto store = [&](const Expr& reduce) {
      sparse_result ? add_up(reduce.reduce[0]) : store_dense(reduce);
    };
    if (!has_pattern()) return store(expr_), result_;
    std::optional<GapFilling> gaps;
    if (!background_.empty()) gaps = fill_gaps(builder_, reduce_.reduction);
    auto dimensions = dimensions_;
    for (int d = 0; d < own_.rank(); ++d) dimensions.emplace_back(own_, d);
    emit_query(
        builder_, {indices_, builder_.product(dimensions)}, *pattern_, gaps ? gaps->method : "",
        [&](const Listing& listing) { store(over(listing, gaps)); },
        [&] { reduce_.form == Form::keyed ? store(expr_) : store_dense(expr_); });
    return result_;
  }

 private:
  static std::vector<VariableId> indices_of(const std::vector<Expr>& variables) {
    std::vector<VariableId> indices;
    for (const Expr& variable : variables) indices.emplace_back(variable.id);
    return indices;
  }

  void find_pattern() {
    pattern_ = mask_pattern(builder_, reduce_.domain, indices_);
    if (is_sum_)
      pattern_ = in_both(pattern_, nonzero_pattern(builder_, reduce_.inputs[0], indices_));
    if (pattern_ || !reduce_.domain.mask.empty() || reduce_.form == Form::keyed) return;
    pattern_ = Pattern{};
    for (std::size_t i = 0; pattern_ && i < reduce_.inputs.size() - sees_index_; ++i) {
      const auto background = background_of(builder_, reduce_.inputs[i], indices_);
      pattern_ = background ? in_either(pattern_, background->pattern) : std::nullopt;
      if (background) background_.push_back(background->value);
    }
  }

  Expr over(const Listing& listing, const std::optional<GapFilling>& gaps) const {
    Expr expr = expr_;
    tree::Reduce& reduce = expr.reduce[0];
    if (gaps) {
      auto of_axis = [&](const char* name, int d, std::vector<Expr> more = {}) {
        more.insert(more.begin(), axis(builder_.program, own_, d));
        return builtin(name, Type::integer(), std::move(more));
      };
      Expr size = integer(1), position = integer(0);
      for (int d = 0; d < own_.rank(); ++d) {
        size = multiply(size, of_axis("range_count", d));
        position = add(multiply(position, of_axis("range_count", d)),
                       of_axis("range_position", d, {builder_.read(reduce.domain.indices[d])}));
      }
      const bool line = own_.rank() == 1;
      reduce.reduction = gaps->reduction;
      reduce.parameters.insert(reduce.parameters.end(), background_.begin(), background_.end());
      reduce.parameters.insert(reduce.parameters.end(),
                               {size, line ? of_axis("range_first", 0) : integer(0),
                                line ? of_axis("range_stride", 0) : integer(1)});
      reduce.inputs.resize(background_.size());
      reduce.inputs.push_back(position);
    }
    if (kept_ > 0) {
      reduce.form = Form::keyed;
      reduce.keys = reduce.at = result_.operands;
      reduce.key_region = {builder_.read(results_.region.variable)};
    }
    reduce.inputs = listing.translate(reduce.inputs);
    reduce.keys = listing.translate(reduce.keys);
    reduce.domain = {listing.domain.indices, listing.domain.region,
                     listing.translate(reduce.domain.mask)};
    return expr;
  }

  void store_dense(const Expr& reduce) {
    const Expr value = lower_dense_reduce(builder_, reduce, {results_});
    if (results_.indices.empty()) return builder_.assign(VariableId(result_.id), value);
    builder_.emit_sweep(results_, {Store{result_, value}});
  }

  /// A keyed sum, by a scatter that adds.
  void add_up(const tree::Reduce& reduce) {
    Expr target = result_;
    target.operands = reduce.keys;
    lower_scatter(builder_, reduce.domain, std::move(target), reduce.inputs[0],
                  Scattering::add_to_zeros);
  }

  Builder& builder_;
  const Expr& expr_;
  const tree::Reduce& reduce_;
  const Site& outer_;
  const bool is_sum_, sees_index_;
  std::vector<VariableId> indices_;  // The enclosing ones that it uses, then its own.
  std::size_t kept_ = 0;
  std::vector<std::pair<Region, int>> dimensions_;  // Of the enclosing ones.
  std::optional<Pattern> pattern_;
  std::vector<Expr> background_;  // The inputs outside the pattern, if they count.
  Region own_;
  Space results_;
  Expr result_;
};

/// Computes first those sums in `value` whose results are sparse, so that they can join its
/// pattern.
void lower_sparse_sums(Builder& builder, Expr& value, const Site& site, bool wanted) {
  if (value.op == Op::reduce) {
    if (ReduceQuery query(builder, value, site); query.suits_sparse_result(wanted))
      value = Expr(query.emit(true));
  } else if (value.op != Op::select && value.op != Op::logical_and && value.op != Op::logical_or) {
    for (Expr& operand : value.operands) lower_sparse_sums(builder, operand, site, wanted);
  }
}

}  // namespace

std::optional<Expr> lower_reduce_query(Builder& builder, const Expr& expr, const Site& site) {
  ReduceQuery query(builder, expr, site);
  return query.has_pattern() ? std::optional(query.emit(false)) : std::nullopt;
}

void lower_parallel(Builder& builder, tree::Domain domain, Expr target, Expr value) {
  const Space space = lower_space(builder, domain);
  domain.region = builder.read(space.region.variable);
  const ArrayId array = array_of(target);
  const Storage storage = builder.program.arrays[array].info.storage;
  const bool whole = domain.mask.empty() && same(target, builder.at_index(array, space)) &&
                     builder.program.arrays[array].region.axes == space.region.axes;
  if (domain.mask.empty() && storage != Storage::dense)
    lower_sparse_sums(builder, value, {space}, storage == Storage::sparse);

  // Zeros need be stored only over old nonzeros; and not even there, if the array can be cleared.
  auto changed = nonzero_pattern(builder, value, space.indices);
  const bool clears = whole && builder.may_be_sparse.contains(array);
  const bool at_most_once =
      whole || std::ranges::equal(target.operands, space.indices, is_variable);
  if (!clears)
    changed = at_most_once ? in_either(changed, nonzero_pattern(builder, target, space.indices))
                           : std::nullopt;
  const auto of_mask = mask_pattern(builder, domain, space.indices);
  const auto pattern = of_mask ? in_both(of_mask, changed) : changed;

  auto dense = [&] {
    // A store to few of a sparse array's elements leaves it sparse.
    if (storage == Storage::sparse && space.indices.size() < target.operands.size())
      return lower_scatter(builder, domain, target, value, Scattering::store);
    lower_dense_parallel(builder, domain, target, value);
  };
  if (!pattern || (leaves_of(*pattern).empty() && storage != Storage::sparse)) return dense();
  auto sparse = [&](const Listing& listing) {
    Expr stored = target;
    stored.operands = listing.translate(target.operands);
    lower_scatter(builder,
                  {listing.domain.indices, listing.domain.region, listing.translate(domain.mask)},
                  std::move(stored), listing.translate(value),
                  clears ? Scattering::store_in_zeros : Scattering::store);
  };
  emit_query(builder, space, *pattern, "", sparse, dense);
}

}  // namespace tessel::lower

// Reductions along the rows or columns of an operator (plan::Product). In
//
//   [i, s] y = sum[j where keep[j]](abs(A[i, j]) * x[j, s] / d[i])
//
// the vector's element is (keep[j], x[j, s]), the scale is d[i], and `s` runs in lanes.

#include <algorithm>

#include "base/rounding.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/factors.h"
#include "compiler/lower/hazards.h"
#include "compiler/lower/operator_match.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

/// A product takes up to 32 vectors side by side, whose states for two rows fit in registers. If
/// their number is not known it takes 8 at a time, which fills a cache line. That costs about as
/// much as three single products, so fewer than three go one by one.
constexpr int kMostLanes = 32, kLanesOfLine = 8, kLeastForLanes = 3;

bool has_reduction(const Expr& expr) {
  return contains(expr, [](const Expr& part) { return part.op == Op::reduce; });
}

/// One reduction on its way to being a Product.
class ProductLowering {
 public:
  ProductLowering(Builder& builder, const Expr& expr, const Site& site, Space summed,
                  OperatorMatch match)
      : builder_(builder),
        expr_(expr),
        site_(site),
        summed_(std::move(summed)),
        match_(std::move(match)) {
    for (int d = 0; const VariableId& index : site.space.indices) {
      if (uses(match_.element, {&index, 1}))
        kept_.push_back(index);
      else if (uses(expr, {&index, 1}))
        batch_.push_back(d);
      ++d;
    }
    product_ = {
        .info = {.matrix = match_.matrix, .transposed = match_.transposed, .span = expr.span}};
    product_.entry = builder.new_local("", match_.element.type);
  }

  /// One row's sum is not worth a whole product, and several vectors at once repay one only in a
  /// loop.
  bool suits() const {
    return !kept_.empty() && !may_read_border(builder_, match_, site_.space) &&
           (batch_.empty() ||
            (batch_.size() == 1 && builder_.loop_depth > 0 && !site_.is_guarded() &&
             builder_.may_be_sparse.contains(match_.matrix) &&
             std::ranges::none_of(expr_.reduce[0].inputs, has_reduction)));
  }

  /// Takes the term as `entry` times the vector, where `entry` holds the operator's element.
  bool take_plain(Expr entry, Expr vector) {
    if (uses(vector, kept_)) return false;
    if (!expr_.type.is_integer()) product_.info.inspected = expr_.type;
    is_plain_ = true;
    product_.inputs = {apply(Op::multiply, expr_.type, {std::move(entry), vector})};
    vector_ = {std::move(vector)};
    return true;
  }

  /// Takes the term as it is written, if its factors are the operator's element, the vector's and
  /// a `scalar`. One that is not finite makes the vector so too, and then its NaNs spread alike.
  bool take_scaled(const Expr& vector, const Expr& scalar) {
    if (uses(vector, kept_) || !uses(vector, summed_.indices) || uses(scalar, summed_.indices) ||
        uses(scalar, site_.space.indices) || names_array(scalar) ||
        !is_safe_anywhere(builder_, scalar))
      return false;
    const Expr size = builtin(Builtin::abs, scalar.type, {scalar});
    const Expr is_finite = builtin(Builtin::is_finite, Type::boolean(), {scalar});
    vector_ = {
        apply(Op::multiply, vector.type, {vector, select(is_finite, as_real(integer(1)), size)})};
    product_.info.inspected = expr_.type;
    product_.inputs = expr_.reduce[0].inputs;
    rewrite(product_.inputs[0], [&](Expr& part) {
      if (same(part, vector)) part = vector_[0];
    });
    return true;
  }

  /// Takes the term as it is written, with both its other factors in the vector. Their product in
  /// their place could overflow or underflow where the term does not, or the other way round.
  bool take_both(const std::vector<Expr>& factors) {
    if (uses(factors[0], kept_) || uses(factors[1], kept_)) return false;
    vector_ = factors;
    product_.info.inspected = expr_.type;
    product_.info.factors = 2;
    product_.inputs = expr_.reduce[0].inputs;
    return true;
  }

  /// Takes the inputs and the mask as they are written.
  bool take_apart() {
    const tree::Reduce& reduce = expr_.reduce[0];
    product_.inputs = reduce.inputs;
    if (!reduce.domain.mask.empty()) product_.mask = reduce.domain.mask[0];
    return (!product_.mask || find_parts(*product_.mask, false)) &&
           std::ranges::all_of(reduce.inputs, [&](const Expr& input) {
             return find_parts(input, product_.mask.has_value());
           });
  }
  bool has_vector() const { return !vector_.empty(); }

  Expr emit() {
    for (std::size_t d = 0; d < match_.result_subscripts.size(); ++d) {
      side_dimensions_.emplace_back(builder_.program.arrays[match_.matrix].region,
                                    match_.result_begin + d);
      side_.indices.push_back(builder_.new_local("", Type::integer()));
    }
    side_.region = builder_.product(side_dimensions_);
    describe_kernels();
    if (batch_.empty())
      return lower_value(builder_, result_at(emit_lanes({}), match_.result_subscripts), site_);
    const std::int64_t count = builder_.known_count(site_.space.region.axes[batch_[0]]).value_or(0);
    if (count < 1 || count > kMostLanes) return emit_in_turns(count);
    product_.info.lanes = int(count);
    return lower_value(
        builder_, lane_of(result_at(emit_lanes(integer(0)), match_.result_subscripts), integer(0)),
        site_);
  }

 private:
  VariableId batch_index() const { return site_.space.indices[batch_[0]]; }
  Expr of_batch(Builtin function, std::vector<Expr> more = {}) const {
    more.insert(more.begin(), axis(builder_.program, site_.space.region, batch_[0]));
    return builtin(function, Type::integer(), std::move(more));
  }
  Expr result_at(ArrayId result, std::vector<Expr> subscripts) const {
    return element(builder_.program, result, std::move(subscripts), expr_.span);
  }
  Expr lane_of(Expr lanes, const Expr& first) const {
    const Expr position = of_batch(Builtin::range_position, {builder_.read(batch_index())});
    return apply(Op::small_element, expr_.type,
                 {std::move(lanes), apply(Op::subtract, Type::integer(), {position, first})});
  }

  bool may_fail(const Expr& expr) const {
    return !is_safe_anywhere(builder_, expr) || may_stray(builder_, expr, summed_) ||
           may_stray(builder_, expr, site_.space) || !has_plain_subscripts(expr);
  }

  /// Finds the largest parts that follow only one side. Each is evaluated all along that side, so
  /// one that the program `guards` must be safe there.
  bool find_parts(const Expr& expr, bool guards) {
    if (same(expr, match_.element) || real_constant(expr)) return true;
    const bool of_vector = uses(expr, summed_.indices), of_scale = uses(expr, kept_);
    if (of_vector && of_scale) {
      if (expr.op == Op::element || expr.op == Op::reduce || needs_guard(builder_.program, expr))
        return false;
      for (std::size_t i = 0; i < expr.operands.size(); ++i)
        if (!find_parts(expr.operands[i], guards || (is_lazy(expr) && i > 0))) return false;
      return true;
    }
    const bool is_uniform = !of_vector && !uses(expr, site_.space.indices);
    if (is_uniform && !names_array(expr)) return true;
    if (has_reduction(expr)) return false;
    if ((guards || (of_scale && site_.is_guarded())) && may_fail(expr)) return false;
    std::vector<Expr>& parts = of_scale ? scale_ : vector_;
    if (std::ranges::none_of(parts, [&](const Expr& known) { return same(known, expr); }))
      parts.push_back(expr);
    for (std::size_t d = 0; of_scale && d < match_.result_subscripts.size(); ++d)
      if (!builder_.runs_over_axis(site_.space, match_.element, match_.result_begin + d))
        return false;
    return !of_scale || kept_.size() == match_.result_subscripts.size();
  }

  /// One value for all the parts.
  static Expr joined(const std::vector<Expr>& parts) {
    if (parts.size() <= 1) return parts.empty() ? boolean(false) : parts[0];
    std::vector<Type> types;
    for (const Expr& part : parts) types.push_back(part.type);
    return apply(Op::make_tuple, Type::tuple(std::move(types)), parts);
  }

  /// Puts the kernels' locals in place of the parts, and constants in place of what is uniform.
  void use_locals(Expr& expr) {
    if (same(expr, match_.element)) return void(expr = builder_.read(product_.entry));
    for (const auto& [parts, local] :
         {std::pair(&vector_, product_.element), std::pair(&scale_, product_.scale)})
      for (std::size_t i = 0; i < parts->size(); ++i)
        if (same(expr, (*parts)[i]))
          return void(expr = parts->size() == 1 ? builder_.read(local)
                                                : field(builder_.read(local), i));
    if (real_constant(expr)) return;
    if (!uses(expr, summed_.indices) && !uses(expr, site_.space.indices))
      return void(expr = builder_.read(builder_.hold(expr)));
    for (Expr& operand : expr.operands) use_locals(operand);
  }

  void describe_kernels() {
    const tree::Reduce& reduce = expr_.reduce[0];
    product_.element = builder_.new_local("", joined(vector_).type);
    product_.scale = builder_.new_local("", joined(scale_).type);
    if (is_plain_) {
      use_locals(product_.inputs[0].operands[0]);
      product_.inputs[0].operands[1] = builder_.read(product_.element);
    } else {
      for (Expr& input : product_.inputs) use_locals(input);
      if (product_.mask) use_locals(*product_.mask);
    }
    Reduction use{
        .form = Reduction::Form::product, .declaration = reduce.reduction, .span = expr_.span};
    for (const Expr& parameter : reduce.parameters)
      use.parameters.push_back(builder_.hold(lower_value(builder_, parameter)));
    product_.info.reduction = builder_.program.reductions.add(std::move(use));
    product_.info.repeats = builder_.loop_depth > 0;
  }

  /// The parts for each lane, if there is a `first`. Lanes past the end repeat the last.
  Expr in_lanes(const std::vector<Expr>& parts, const std::optional<Expr>& first) {
    if (!first) return joined(parts);
    std::vector<Expr> lanes;
    for (int lane = 0; lane < product_.info.lanes; ++lane) {
      const Expr position =
          builtin(Builtin::min, Type::integer(),
                  {add(*first, integer(lane)), add(of_batch(Builtin::range_count), integer(-1))});
      const Expr index = builder_.read(builder_.hold(of_batch(Builtin::range_index, {position})));
      rewrite(lanes.emplace_back(joined(parts)), [&](Expr& part) {
        if (is_variable(part, batch_index())) part = index;
      });
    }
    return apply(Op::make_small, Type::small(lanes[0].type, product_.info.lanes), lanes);
  }

  /// Emits the product, and returns an array that holds its result.
  ArrayId emit_lanes(const std::optional<Expr>& first) {
    // All rows share the vector, so it is wanted if any row is.
    const bool fails = std::ranges::any_of(vector_, [&](const Expr& e) { return may_fail(e); });
    const Expr guard = fails ? both(has_indices(builder_, site_.space.region),
                                    lower_guard_anywhere(builder_, site_))
                             : uniform_guard(builder_, site_);
    const auto lowered = [&](const std::vector<Expr>& parts, const Space& space) {
      const Expr value = lower_value(builder_, in_lanes(parts, first), {space, guard});
      return select(guard, value, zero(value.type));
    };
    const std::string name = "the product with " +
                             builder_.program.arrays[match_.matrix].info.name +
                             (match_.transposed ? "^T" : "");
    if (!scale_.empty()) {
      Space kept{{}, side_.region};
      for (const Expr& subscript : match_.result_subscripts)
        kept.indices.emplace_back(subscript.id);
      product_.info.scales =
          builder_.materialise("the scales of " + name, kept, lowered(scale_, kept));
    }
    Expr vector = lowered(vector_, summed_);
    const ProductId id(builder_.program.products.size());
    const Type type = first ? Type::small(expr_.type, product_.info.lanes) : expr_.type;
    product_.result = builder_.new_array({{name, type, side_.region.rank(), {side_.region.rank()}},
                                          side_.region,
                                          integer(int(Border::none)),
                                          {},
                                          id});
    builder_.program.products.add(product_);
    builder_.emit_sweep(summed_, {Feed{id, std::move(vector)}});
    builder_.emit(Multiply{id});
    return builder_.materialise(name, side_, builder_.at_index(product_.result, side_));
  }

  /// Any number of vectors, a few at a time, into an array that has a dimension for them.
  /// `count` is 0 if it is not known.
  Expr emit_in_turns(std::int64_t count) {
    auto dimensions = side_dimensions_;
    dimensions.emplace_back(site_.space.region, batch_[0]);
    Space all{side_.indices, builder_.product(dimensions)};
    all.indices.push_back(batch_index());
    const ArrayId results = builder_.temporary("the results of a product", expr_.type, all.region);
    const VariableId next = builder_.new_local("", Type::integer());
    builder_.declare(next, integer(0), false);
    const auto turn = [&](Label done, int least) {
      const Expr first = builder_.read(builder_.hold(builder_.read(next))),
                 end = add(first, integer(product_.info.lanes));
      const Expr has_enough = apply(Op::less_equal, Type::boolean(),
                                    {add(first, integer(least)), of_batch(Builtin::range_count)});
      builder_.emit(If{builder_.hold(has_enough), {}, {{Exit{done}, builder_.span}}});
      const Expr lanes = builder_.at_index(emit_lanes(first), side_);
      const Expr these = builtin(Builtin::range_meet, Type::region(1),
                                 {axis(builder_.program, site_.space.region, batch_[0]),
                                  apply(Op::range, Type::region(1),
                                        {of_batch(Builtin::range_index, {first}),
                                         of_batch(Builtin::range_index, {end})})});
      dimensions.back() = {builder_.region(these), 0};
      lower_dense_parallel(builder_,
                           {all.indices, builder_.read(builder_.product(dimensions).variable)},
                           builder_.at_index(results, all), lane_of(lanes, first));
      builder_.assign(next, end);
    };
    const auto take_turns = [&](int lanes, int least) {
      product_.info.lanes = lanes;
      const Label done = builder_.new_label();
      Block turns = builder_.collect([&] { turn(done, least); });
      builder_.emit(Scope{done, {{Repeat{std::move(turns)}, builder_.span}}});
    };
    if (count > 0) {
      const std::size_t turns = round_up(count, kMostLanes) / kMostLanes;
      take_turns(int(round_up(count, turns * kLanesOfLine) / turns), 1);
    } else {
      take_turns(kLanesOfLine, kLeastForLanes);
      take_turns(1, 1);
    }
    std::vector<Expr> subscripts = match_.result_subscripts;
    subscripts.push_back(builder_.read(batch_index()));
    return lower_value(builder_, result_at(results, std::move(subscripts)), site_);
  }

  Builder& builder_;
  Expr expr_;
  Site site_;
  Space summed_, side_;  // The vector's, and the result's.
  OperatorMatch match_;
  std::vector<std::pair<Region, int>> side_dimensions_;
  std::vector<VariableId> kept_;  // The site's indices that the operator's element follows.
  std::vector<int> batch_;        // The site's dimensions that only other operands follow.
  std::vector<Expr> vector_, scale_;
  bool is_plain_ = false;
  Product product_;
};

/// Finds an operator's element among the term's factors. `entry` becomes that as it is converted,
/// and `others` the factors, in the order in which the program multiplies by them.
std::optional<OperatorMatch> match_term(const Builder& builder, const Expr& term,
                                        const Space& summed, Expr& entry,
                                        std::vector<Expr>& others) {
  if (!is_product(term)) {
    entry = term;
    return match_operator(builder, term.op == Op::convert ? term.operands[0] : term, summed);
  }
  for (int side : {0, 1}) {
    const auto match = match_term(builder, term.operands[side], summed, entry, others);
    if (!match) continue;
    others.push_back(term.operands[1 - side]);
    return match;
  }
  return std::nullopt;
}

/// Whether converting an element that is not zero can give zero.
bool may_vanish(const Expr& entry) {
  const auto is_double = [](const Type& type) {
    return type.kind == Type::Kind::f64 || type.kind == Type::Kind::c128;
  };
  return entry.op == Op::convert && is_double(entry.operands[0].type) && !is_double(entry.type);
}

/// A loop cannot afford a round to test the factors of A * w * x, so there the operator inspects
/// them.
bool suits_three_factors(const Builder& builder, const OperatorMatch& match,
                         const std::vector<Expr>& others) {
  return builder.loop_depth > 0 && others.size() == 2 &&
         std::ranges::none_of(others, has_reduction) && others[0].type == Type::real() &&
         match.element.type.is_float() &&
         (builder.may_be_sparse.contains(match.matrix) || builder.inputs.contains(match.matrix));
}

}  // namespace

std::optional<Expr> lower_plain_product(Builder& builder, const Expr& expr, const Site& site) {
  const tree::Reduce& reduce = expr.reduce[0];
  if (!expr.type.is_number() || !is_plain_sum(builder, expr) || !reduce.domain.mask.empty())
    return std::nullopt;
  const Space summed = lower_space(builder, reduce.domain);
  Expr entry;
  std::vector<Expr> others;
  const auto match = match_term(builder, reduce.inputs[0], summed, entry, others);
  // An operator multiplies by the zeros of its vector as by any other number.
  const auto is_ordinary = [&](const Expr& factor) {
    return constant_of(is_sparse_factor(builder, factor)) == 0;
  };
  if (!match || !std::ranges::all_of(others, is_ordinary) ||
      (others.size() > 1 && !suits_three_factors(builder, *match, others)))
    return std::nullopt;
  // And by all its entries, though a zero of a `sparse` array wins against an infinity.
  if (may_vanish(entry) && !is_ordinary(entry)) return std::nullopt;
  // Multiplying a complex number by one would spread an infinity or a NaN to its other part.
  if (others.empty() && expr.type.is_complex()) return std::nullopt;
  // The sums of a dense matrix's lines would not repay making it an operator.
  if (others.empty() && !builder.may_be_sparse.contains(match->matrix)) return std::nullopt;
  ProductLowering product(builder, expr, site, summed, *match);
  if (!product.suits()) return std::nullopt;
  if (others.empty()) others = {apply(Op::convert, expr.type, {integer(1)})};
  const bool is_taken = others.size() == 1 ? product.take_plain(entry, others[0])
                                           : product.take_scaled(others[0], others[1]) ||
                                                 product.take_scaled(others[1], others[0]) ||
                                                 product.take_both(others);
  if (!is_taken) return std::nullopt;
  return product.emit();
}

std::function<Expr()> match_product(Builder& builder, const Expr& expr, const Expr& leaf,
                                    const Site& site) {
  const tree::Reduce& reduce = expr.reduce[0];
  const tree::Reduction& reduction = builder.program.source.reductions[reduce.reduction];
  const bool adds = is_sum(reduction);
  if (!reduction.commutative || !has_flat_state(builder.program.source, reduction) ||
      EffectAnalysis(builder.program).of(reduce.reduction).needs_guard() ||
      names_array(reduce.domain.region))
    return {};
  const Space summed = lower_space(builder, reduce.domain);
  const auto match = match_operator(builder, leaf, summed);
  if (!match) return {};
  ProductLowering product(builder, expr, site, summed, *match);
  // Only a loop repays an operator. A sum with a vector may well share one with a loop.
  if (!product.suits() || !product.take_apart() ||
      (builder.loop_depth == 0 && !(adds && product.has_vector())))
    return {};
  return [product]() mutable { return product.emit(); };
}

}  // namespace tessel::lower

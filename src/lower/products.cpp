// Sums of products over an operator:  sum[c](A[i, c] * x(c) * s(i))  is  s(i) * (A x)[i].
// The factors are sorted by the indices that they use, in whatever order they were written.

#include <algorithm>

#include "ir/steps.h"
#include "lower/sparse_zeros.h"
#include "lower/values.h"

namespace tessel::lower {
namespace {

void collect_factors(const Expr& expr, std::vector<Expr>& factors) {
  if (is_product(expr)) {
    for (int side : {0, 1}) collect_factors(expr.operands[side], factors);
  } else {
    factors.push_back(expr);
  }
}

Expr product_of(const Builder& builder, const std::vector<Expr>& factors, const Type& type) {
  if (factors.empty()) return apply(Op::convert, type, {integer(1)});
  Expr product = factors[0];
  for (std::size_t i = 1; i < factors.size(); ++i)
    product = marked_product(builder, product, factors[i]);
  return product;
}

/// An element of an operator, one of whose sides is subscripted by exactly the summed indices.
struct Match {
  ArrayId matrix;
  bool transposed = false;
  int result_begin = 0;  // The other side's first dimension.
  std::vector<Expr> result_subscripts;
};

std::optional<Match> match_operator(const Builder& builder, const Expr& factor,
                                    const Space& summed) {
  if (factor.op != Op::element) return std::nullopt;
  const Array& array = builder.program.arrays[array_of(factor)];
  if (!array.info.is_operator || builder.changing.contains(array_of(factor))) return std::nullopt;
  const int split = array.info.factors[0], rank = array.info.rank;
  for (bool transposed : {false, true}) {
    const int begin = transposed ? 0 : split, end = transposed ? split : rank;
    const auto subscripts = std::span(factor.operands).subspan(begin, end - begin);
    const auto axes = std::span(array.region.axes).subspan(begin, end - begin);
    if (!std::ranges::equal(subscripts, summed.indices, is_variable) ||
        !std::ranges::equal(axes, summed.region.axes))
      continue;
    Match found{array_of(factor), transposed, transposed ? split : 0, factor.operands};
    auto& rest = found.result_subscripts;
    rest.erase(rest.begin() + begin, rest.begin() + end);
    if (std::ranges::none_of(rest, [&](const Expr& e) { return uses(e, summed.indices); }))
      return found;
  }
  return std::nullopt;
}

/// The product's result has no rows for the matrix's border.
bool may_read_border(const Builder& builder, const Match& match, const Space& space) {
  const Array& matrix = builder.program.arrays[match.matrix];
  if (constant_of(matrix.border) == int(Border::none)) return false;
  for (int d = match.result_begin; const Expr& subscript : match.result_subscripts) {
    bool inside = false;
    for (std::size_t k = 0; k < space.indices.size(); ++k)
      inside |=
          is_variable(subscript, space.indices[k]) && space.region.axes[k] == matrix.region.axes[d];
    if (!inside) return true;
    ++d;
  }
  return false;
}

/// Emits the product, and returns an array that holds its result.
ArrayId emit_product(Builder& builder, const Match& match, const Space& summed, Expr vector,
                     Span span) {
  const Array matrix = builder.program.arrays[match.matrix];
  std::vector<std::pair<Region, int>> dimensions;
  Space side;
  for (std::size_t d = 0; d < match.result_subscripts.size(); ++d) {
    dimensions.emplace_back(matrix.region, match.result_begin + d);
    side.indices.push_back(builder.new_local("", Type::integer()));
  }
  side.region = builder.product(dimensions);

  const std::string name = "the product with " + matrix.info.name + (match.transposed ? "^T" : "");
  const ProductId id(builder.program.products.size());
  const ArrayId result =
      builder.new_array({{name, vector.type, side.region.rank(), {side.region.rank()}},
                         side.region,
                         integer(int(Border::none)),
                         {},
                         id});
  builder.program.products.add({{match.matrix, match.transposed, {}, span}, result});
  builder.emit_sweep(summed, {Feed{id, std::move(vector)}});
  builder.emit(Multiply{id});
  return builder.materialise(name, side, builder.at_index(result, side));
}

}  // namespace

std::optional<Expr> lower_product(Builder& builder, const Expr& expr, const Site& site) {
  const tree::Reduce& reduce = expr.reduce[0];
  if (reduce.form != tree::Reduce::Form::fold || !expr.type.is_float() ||
      !is_sum(builder.program.source.reductions[reduce.reduction]) ||
      names_array(reduce.domain.region))
    return std::nullopt;
  const Space summed = lower_space(builder, reduce.domain);
  auto uses_outer = [&](const Expr& e) { return uses(e, site.space.indices); };
  // A mask would become zeros in the vector, which do not keep out a NaN that the matrix stores.
  if (!reduce.domain.mask.empty()) return std::nullopt;

  std::vector<Expr> factors, inside, outside;
  collect_factors(reduce.inputs[0], factors);
  std::optional<Match> match;
  for (const Expr& factor : factors) {
    if (!match && (match = match_operator(builder, factor, summed))) continue;
    const bool varies = uses(factor, summed.indices);
    // An operator multiplies by the zeros of its vector as by any other number.
    if (varies && (uses_outer(factor) || constant_of(is_sparse_factor(builder, factor)) == 1))
      return std::nullopt;
    (varies ? inside : outside).push_back(factor);
  }
  if (!match || may_read_border(builder, *match, site.space)) return std::nullopt;

  Expr vector = lower_value(builder, product_of(builder, inside, expr.type), {summed});
  const ArrayId result = emit_product(builder, *match, summed, std::move(vector), expr.span);
  Expr sum = element(builder.program, result, match->result_subscripts, expr.span);
  if (!outside.empty()) {
    const Expr scale = product_of(builder, outside, expr.type);
    sum = marked_product(scale, sum, is_sparse_factor(builder, scale),
                         any_is_sparse(builder, {match->matrix}));
  }
  return lower_value(builder, std::move(sum), site);
}

}  // namespace tessel::lower

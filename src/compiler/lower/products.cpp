// Sums of products over an operator:  sum[c](A[i, c] * x(c) * s(i))  is  s(i) * (A x)[i].
// The factors are sorted by the indices that they use, in whatever order they were written.

#include <algorithm>

#include "compiler/lower/factors.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

/// An element of an operator, one of whose sides is subscripted by exactly the summed indices.
struct Match {
  ArrayId matrix;
  bool transposed = false;
  int result_begin = 0;  // The other side's first dimension.
  std::vector<Expr> result_subscripts;
  Expr element;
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
    Match found{array_of(factor), transposed, transposed ? split : 0, factor.operands, factor};
    auto& rest = found.result_subscripts;
    rest.erase(rest.begin() + begin, rest.begin() + end);
    if (std::ranges::none_of(rest, [&](const Expr& e) { return uses(e, summed.indices); }))
      return found;
  }
  return std::nullopt;
}

/// The product's result has no rows for the matrix's border.
bool may_read_border(const Builder& builder, const Match& match, const Space& space) {
  if (constant_of(builder.program.arrays[match.matrix].border) == int(Border::none)) return false;
  for (std::size_t d = 0; d < match.result_subscripts.size(); ++d)
    if (!builder.runs_over_axis(space, match.element, match.result_begin + d)) return true;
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

std::function<Expr()> match_product(Builder& builder, const Expr& expr, const Site& site,
                                    Factors::Quotients quotients) {
  const tree::Reduce& reduce = expr.reduce[0];
  // A mask would become zeros in the vector, which do not keep out a NaN that the matrix stores.
  if (!expr.type.is_float() || !is_plain_sum(builder, expr) || !reduce.domain.mask.empty())
    return {};
  const Space summed = lower_space(builder, reduce.domain);
  Factors outside(builder, reduce.inputs[0], quotients);
  std::optional<Match> match;
  std::erase_if(outside.factors, [&](const Expr& factor) {
    return !match && (match = match_operator(builder, factor, summed));
  });
  // One row's sum is not worth a whole product.
  if (!match || std::ranges::none_of(match->result_subscripts, [&](const Expr& subscript) {
        return uses(subscript, site.space.indices);
      }))
    return {};
  const Factors inside = outside.take_users(summed.indices);
  const Expr vector = inside.product(builder, expr.type);
  // An operator multiplies by the zeros of its vector as by any other number.
  if (may_read_border(builder, *match, site.space) || inside.use(site.space.indices) ||
      constant_of(is_sparse_factor(builder, vector)) == 1)
    return {};

  return [=, &builder] {
    const Site fed{summed, uniform_guard(site)};
    const Expr value = select(fed.guard, lower_value(builder, vector, fed), zero(vector.type));
    const ArrayId result = emit_product(builder, *match, summed, value, expr.span);
    Expr sum = element(builder.program, result, match->result_subscripts, expr.span);
    if (!outside.empty()) {
      const Expr scale = outside.product(builder, expr.type);
      sum = marked_product(scale, sum, is_sparse_factor(builder, scale),
                           any_is_sparse(builder, {match->matrix}));
    }
    return lower_value(builder, std::move(sum), site);
  };
}

}  // namespace tessel::lower

// Sums of products over an operator:  sum[c](A[i, c] * w(c) * x(c))  is  (A v)[i], where v = w * x.

#include <algorithm>

#include "compiler/lower/factors.h"
#include "compiler/lower/hazards.h"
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

/// What multiplies or divides an operator's element, in the order in which the program does.
struct Scaling {
  Expr by;
  bool divides = false;
};

std::optional<Match> match_term(const Builder& builder, const Expr& term, const Space& summed,
                                std::vector<Scaling>& scalings) {
  if (!is_product(term) && term.op != Op::divide) return match_operator(builder, term, summed);
  for (int side = 0; side < (is_product(term) ? 2 : 1); ++side) {
    const auto match = match_term(builder, term.operands[side], summed, scalings);
    if (!match) continue;
    scalings.push_back({term.operands[1 - side], term.op == Op::divide});
    return match;
  }
  return std::nullopt;
}

/// The term, with 1 in place of the operator's element.
Expr vector_of(const std::vector<Scaling>& scalings, const Type& type, const Expr& is_sparse) {
  Expr vector = apply(Op::convert, type, {integer(1)});
  for (bool first = true; const auto& [by, divides] : scalings) {
    vector = divides ? apply(Op::divide, type, {vector, by})
             : first ? by
                     : marked_product(vector, by, is_sparse, boolean(false));
    first = false;
  }
  return vector;
}

/// A loop cannot afford a round for a test, so two factors are regrouped untested, and the operator
/// stops the job if that overflows. It rarely could in f64.
bool may_regroup_untested(const Builder& builder, const Match& match,
                          const std::vector<Scaling>& scalings) {
  return builder.loop_depth > 0 && scalings.size() == 2 &&
         match.element.type.kind == Type::Kind::f64 &&
         (builder.may_be_sparse.contains(match.matrix) || builder.inputs.contains(match.matrix));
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
                     bool is_regrouped, Span span) {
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
  builder.program.products.add(
      {{match.matrix, match.transposed, {}, span, builder.loop_depth > 0, is_regrouped}, result});
  builder.emit_sweep(summed, {Feed{id, std::move(vector)}});
  builder.emit(Multiply{id});
  return builder.materialise(name, side, builder.at_index(result, side));
}

}  // namespace

std::optional<ProductLowering> match_product(Builder& builder, const Expr& expr, const Site& site,
                                             Regrouping regrouping) {
  const tree::Reduce& reduce = expr.reduce[0];
  // A mask would become zeros in the vector, which do not keep out a NaN that the matrix stores.
  if (!expr.type.is_float() || !is_plain_sum(builder, expr) || !reduce.domain.mask.empty())
    return {};
  const Space summed = lower_space(builder, reduce.domain);
  std::vector<Scaling> scalings;
  const auto match = match_term(builder, reduce.inputs[0], summed, scalings);
  // One row's sum is not worth a whole product.
  if (!match || std::ranges::none_of(match->result_subscripts, [&](const Expr& subscript) {
        return uses(subscript, site.space.indices);
      }))
    return {};
  if (may_read_border(builder, *match, site.space)) return {};
  std::vector<Expr> factors, hazards;
  for (const auto& [by, divides] : scalings) {
    // An operator multiplies by the zeros of its vector as by any other number.
    if (uses(by, site.space.indices) || constant_of(is_sparse_factor(builder, by)) != 0) return {};
    if (divides && regrouping == Regrouping::untested) return {};
    factors.push_back(divides ? apply(Op::divide, by.type, {vector_of({}, by.type, {}), by}) : by);
  }
  const bool is_regrouped = regrouping == Regrouping::untested && scalings.size() > 1;
  if (is_regrouped && !may_regroup_untested(builder, *match, scalings)) return {};
  if (regrouping == Regrouping::tested) hazards = of_regrouping(factors);
  const Expr vector = vector_of(scalings, expr.type, is_declared_sparse(builder, match->matrix));
  const auto emit = [=, &builder] {
    const Site fed{summed, uniform_guard(site)};
    const Expr value = select(fed.guard, lower_value(builder, vector, fed), zero(vector.type));
    const ArrayId result = emit_product(builder, *match, summed, value, is_regrouped, expr.span);
    return lower_value(builder,
                       element(builder.program, result, match->result_subscripts, expr.span), site);
  };
  return {{emit, hazards}};
}

}  // namespace tessel::lower

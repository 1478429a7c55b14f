// A short sum over a window, such as  sum[d in -4..5](w[d + 4] * a[i + d]),  is a stencil. Written
// out term by term it is served by ghosts and joins its neighbours' sweep; as a reduction along a
// dimension it would cost a state for every index, and a round. So would any sum of a few terms,
// such as  sum[q in 0..9](f[q, i, j]).

#include <algorithm>
#include <ranges>

#include "base/kernel/arithmetic.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/constants.h"
#include "compiler/ir/effects.h"
#include "compiler/ir/reduction_traits.h"
#include "compiler/lower/derived_reductions.h"
#include "compiler/lower/gaps.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/unrolling.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

constexpr std::size_t kMostTerms = 125, kMostLayers = 16, kMostNodes = 4000;

std::optional<std::int64_t> literal_value(const Expr& expr) {
  const auto affine = affine_in(expr, {});
  if (!affine || affine->offset.rest) return std::nullopt;
  return affine->offset.constant;
}

/// Extends each of `indices` by every index of the region, if it is small and written in numbers.
bool enumerate(const Builder& builder, const Expr& region,
               std::vector<std::vector<std::int64_t>>& indices) {
  auto extend = [&](const Expr& factor) { return enumerate(builder, factor, indices); };
  if (const Expr* definition = builder.definition_of(region)) return extend(*definition);
  if (region.op == Op::product) return std::ranges::all_of(region.operands, extend);
  if (region.op != Op::range) return false;
  const auto low = literal_value(region.operands[0]), high = literal_value(region.operands[1]);
  if (!low || !high || *high <= *low || std::uint64_t(*high) - *low > kMostTerms / indices.size())
    return false;
  for (const auto& start : std::exchange(indices, {}))
    for (std::int64_t i = *low; i < *high; ++i) indices.emplace_back(start).push_back(i);
  return true;
}

bool has_reduction(const Expr& expr) {
  return contains(expr, [](const Expr& part) { return part.op == Op::reduce; });
}

bool reads_window(const Expr& term, const tree::Domain& domain, const Site& site) {
  return contains(term, [&](const Expr& part) {
    return part.op == Op::element && std::ranges::any_of(part.operands, [&](const Expr& subscript) {
             return uses(subscript, domain.indices) && uses(subscript, site.space.indices);
           });
  });
}

/// Whether each term has a look-up of its own, as in `trace[q, int(time[q] * h)]`. No ghosts serve
/// those, and each would want its own table.
bool looks_up(const Expr& term, const tree::Domain& domain, const Site& site) {
  const auto is_computed = [&](const Expr& part) {
    return (part.op == Op::element || part.type.is_float()) && uses(part, domain.indices) &&
           uses(part, site.space.indices);
  };
  return contains(term, [&](const Expr& part) {
    return part.op == Op::element && std::ranges::any_of(part.operands, [&](const Expr& subscript) {
             return contains(subscript, is_computed);
           });
  });
}

/// Whether a state for each of the site's indices would cost more than a few terms do. If the site
/// has few indices, the terms' elements are spread over the tiles, and are best reduced there.
bool is_better_as_terms(const Builder& builder, const Expr& term, const tree::Domain& domain,
                        const Site& site) {
  constexpr std::int64_t kManyIndices = 64;
  const auto is_long = [&](int d) {
    return uses(term, {&site.space.indices[d], 1}) &&
           builder.known_count(site.space.region.axes[d]).value_or(kManyIndices) >= kManyIndices;
  };
  const auto moves = [&](const Expr& part) {
    return part.op == Op::element && uses(part, domain.indices);
  };
  return uses(term, site.space.indices) && !reads_sparse(builder, term) &&
         !looks_up(term, domain, site) &&
         (!contains(term, moves) ||
          std::ranges::any_of(std::views::iota(0, int(site.space.indices.size())), is_long));
}

/// Puts numbers in place of the indices, and drops the checks that they are then seen to pass.
Expr at(Expr term, const std::vector<VariableId>& names, const std::vector<std::int64_t>& index) {
  rewrite(term, [&](Expr& part) {
    for (std::size_t d = 0; d < names.size(); ++d)
      if (is_variable(part, names[d])) part = integer(index[d]);
    if (part.op != Op::within) return;
    const auto value = literal_value(part.operands[0]), low = literal_value(part.operands[1]),
               high = literal_value(part.operands[2]);
    if (value && low && high && *low <= *value && *value < *high) part = integer(*value);
  });
  return term;
}

/// Puts in the bounds of a named window, so that a reduction's `index` is a number too.
Expr with_bounds_of(const Builder& builder, const Expr& window, Expr input) {
  const auto axes = builder.program.regions.find(VariableId(window.id));
  if (window.op != Op::variable || axes == builder.program.regions.end()) return input;
  const Region region{axes->first, axes->second};
  rewrite(input, [&](Expr& part) {
    const bool is_count = part.builtin == Builtin::range_count;
    if ((is_count || part.builtin == Builtin::range_position) && part.operands[0].op == Op::axis &&
        same(part.operands[0].operands[0], window)) {
      const int d = int(part.operands[0].id);
      const auto first = constant_of(builder.first_of(region, d)),
                 index = constant_of(part.operands.back());
      if (is_count)
        part = builder.count_of(region, d);
      else if (first && index)
        part = integer(kernel::subtract(*index, *first));
    }
    fold_constants(part);
  });
  return input;
}

/// The window's indices, if `terms` read one and are small enough to repeat for each.
std::vector<std::vector<std::int64_t>> window_of(const Builder& builder, const Expr& terms,
                                                 const tree::Domain& domain, const Site& site) {
  std::vector<std::vector<std::int64_t>> indices(1);
  const bool is_window = reads_window(terms, domain, site);
  if (has_reduction(terms) || !enumerate(builder, domain.region, indices)) return {};
  // Whether a statement has too many indices must not depend on the sizes of its regions.
  if (!is_window && site.space.indices.size() + domain.indices.size() > kernel::kMaxRank) return {};
  const bool is_one =
      indices.size() == 1 && uses(terms, site.space.indices) && !reads_sparse(builder, terms);
  if (!(is_window || is_one ||
        (indices.size() <= kMostLayers && is_better_as_terms(builder, terms, domain, site))) ||
      indices.size() * node_count(terms) > kMostNodes ||
      (std::ssize(indices) > kMostUnrolled && looks_up(terms, domain, site) &&
       !reads_sparse(builder, terms)))
    return {};
  return indices;
}

std::optional<Expr> written_as_calls(Builder& builder, const Expr& expr, const Site& site) {
  constexpr std::size_t kLargestState = 128;  // Each call copies it.
  if (expr.reduce[0].form != tree::Reduce::Form::fold ||
      state_bytes(builder, expr.reduce[0]) > kLargestState)
    return std::nullopt;
  const Expr unmasked =
      expr.reduce[0].domain.mask.empty() ? expr : with_mask_as_input(builder, expr);
  const tree::Reduce& reduce = unmasked.reduce[0];
  Expr terms = apply(Op::make_tuple, Type::tuple({}), reduce.inputs);  // Only to be looked at.
  std::ranges::copy(reduce.parameters, std::back_inserter(terms.operands));
  std::vector<std::vector<Expr>> elements;
  for (const auto& index : window_of(builder, terms, reduce.domain, site))
    for (auto& inputs = elements.emplace_back(); const Expr& input : reduce.inputs)
      inputs.push_back(
          with_bounds_of(builder, reduce.domain.region, at(input, reduce.domain.indices, index)));
  if (elements.empty()) return std::nullopt;
  return fold_by_calls(builder, reduce, std::move(elements));
}

/// For each dimension of the space along which the terms read a sparse array at `i + 2 * d` or the
/// like, the factors of the window's indices.
std::vector<std::vector<std::int64_t>> reach_of(const Builder& builder, const tree::Reduce& reduce,
                                                const Space& space) {
  std::vector<std::vector<std::int64_t>> reach(space.indices.size());
  walk(reduce.inputs[0], [&](const Expr& part) {
    if (part.op != Op::element || !builder.may_be_sparse.contains(array_of(part))) return;
    for (const Expr& subscript : part.operands) {
      const auto outer = affine_in(subscript, space.indices);
      const auto own = affine_in(subscript, reduce.domain.indices);
      if (!outer || !own || outer->dimensions().size() != 1 || own->dimensions().empty() ||
          !std::ranges::all_of(own->factors, &Term::is_near))
        continue;
      const int d = outer->dimensions()[0];
      if (!outer->factors[d].is(1) || !reach[d].empty()) continue;
      for (const Term& factor : own->factors) reach[d].push_back(factor.constant);
    }
  });
  return reach;
}

}  // namespace

std::optional<Expr> written_out(const Builder& builder, const Expr& expr, const Site& site) {
  const tree::Reduce& reduce = expr.reduce[0];
  if (reduce.form != tree::Reduce::Form::fold || !expr.type.is_number() ||
      !is_sum(builder.program.source.reductions[reduce.reduction]))
    return std::nullopt;
  Expr term = reduce.inputs[0];
  for (const Expr& mask : reduce.domain.mask) term = select(mask, term, zero(term.type));
  const auto indices = window_of(builder, term, reduce.domain, site);
  if (term.type != expr.type || indices.empty()) return std::nullopt;

  const tree::Program& source = builder.program.source;
  const Type type = total_type(source, source.reductions[reduce.reduction]);
  Expr total = zero(type);
  for (const auto& index : indices)
    total = apply(Op::add, type,
                  {std::move(total), converted(at(term, reduce.domain.indices, index), type)});
  return converted(std::move(total), expr.type);
}

std::optional<Expr> short_fold_as_calls(Builder& builder, const Expr& expr, const Site& site) {
  const tree::Reduce& reduce = expr.reduce[0];
  std::vector<std::vector<std::int64_t>> indices(1);
  if (!enumerate(builder, reduce.domain.region, indices) || std::ssize(indices) > kMostUnrolled ||
      reads_sparse(builder, expr) || !reduce.parameters.empty() ||
      !has_flat_state(builder.program.source,
                      builder.program.source.reductions[reduce.reduction]) ||
      EffectAnalysis(builder.program).of(reduce.reduction).needs_guard())
    return std::nullopt;
  return written_as_calls(builder, expr, site);
}

void write_out_sparse_windows(Builder& builder, Expr& expr, const Site& site) {
  rewrite(expr, [&](Expr& part) {
    if (part.op != Op::reduce || !reads_sparse(builder, part)) return;
    auto terms = written_out(builder, part, site);
    if (!terms) terms = written_as_calls(builder, part, site);
    if (terms) part = std::move(*terms);
  });
}

std::optional<Expr> window_by_key(Builder& builder, const Expr& expr, const Site& site) {
  const tree::Reduce& reduce = expr.reduce[0];
  const std::vector<VariableId>& outer = site.space.indices;
  const int own = reduce.domain.indices.size(), rank = outer.size();
  if (reduce.form != tree::Reduce::Form::fold || site.space.region.rank() != rank ||
      !is_sum(builder.program.source.reductions[reduce.reduction]) ||
      own + rank > kernel::kMaxRank || has_reduction(reduce.inputs[0]) ||
      std::ranges::any_of(reduce.domain.mask, has_reduction) || written_out(builder, expr, site))
    return std::nullopt;
  const std::vector<std::vector<std::int64_t>> reach = reach_of(builder, reduce, site.space);
  if (std::ranges::all_of(reach, &std::vector<std::int64_t>::empty)) return std::nullopt;

  Expr keyed = expr;
  tree::Reduce& turned = keyed.reduce[0];
  turned.form = tree::Reduce::Form::keyed;
  turned.key_region = {builder.read(site.space.region.variable)};
  std::vector<Expr> ranges{reduce.domain.region};
  for (int d = 0; d < rank; ++d) {
    const Expr range = axis(builder.program, site.space.region, d);
    Expr key =
        builder.read(turned.domain.indices.emplace_back(builder.new_local("", Type::integer())));
    Expr low = builtin(Builtin::range_first, Type::integer(), {range});
    Expr high = builtin(Builtin::range_end, Type::integer(), {range});
    for (int k = 0; k < std::ssize(reach[d]); ++k) {
      if (reach[d][k] == 0) continue;
      Expr along = apply(Op::axis, Type::region(1), {reduce.domain.region});
      along.id = k;
      const auto times = [&](Builtin end) {
        return multiply(integer(reach[d][k]), builtin(end, Type::integer(), {along}));
      };
      low = add(low, times(reach[d][k] > 0 ? Builtin::range_first : Builtin::range_last));
      high = add(high, times(reach[d][k] > 0 ? Builtin::range_last : Builtin::range_first));
      key = add(key, multiply(integer(-reach[d][k]), builder.read(reduce.domain.indices[k])));
    }
    ranges.push_back(reach[d].empty() ? range : apply(Op::range, Type::region(1), {low, high}));
    turned.keys.push_back(std::move(key));
    turned.at.push_back(builder.read(outer[d]));
  }
  turned.domain.region = apply(Op::product, Type::region(own + rank), std::move(ranges));
  const auto turn = [&](Expr& part) {
    for (int d = 0; d < rank; ++d)
      if (is_variable(part, outer[d])) part = turned.keys[d];
    if (part.op != Op::element || is_table(part)) return;
    for (Expr& subscript : part.operands)  // In which the window's indices now cancel.
      if (const auto affine = affine_in(subscript, turned.domain.indices))
        subscript = affine->expr(builder.program, turned.domain.indices);
  };
  rewrite(turned.inputs[0], turn);
  Expr is_wanted = is_inside(builder, site.space.region, turned.keys);
  for (Expr& mask : turned.domain.mask) {
    rewrite(mask, turn);
    is_wanted = both(is_wanted, mask);
  }
  turned.domain.mask = {std::move(is_wanted)};
  return keyed;
}

}  // namespace tessel::lower

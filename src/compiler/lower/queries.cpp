#include "compiler/lower/queries.h"

#include <algorithm>

#include "compiler/lower/hazards.h"
#include "compiler/lower/patterns.h"

namespace tessel::lower {
namespace {

/// The first index of a range, or its last.
Expr end_of(const Expr& range, bool is_last) {
  const Expr last = add(builtin(Builtin::range_count, Type::integer(), {range}), integer(-1));
  return builtin(Builtin::range_index, Type::integer(), {range, is_last ? last : integer(0)});
}

bool is_formula(const Expr& subscript) {
  return !names_array(subscript) && !contains(subscript, [](const Expr& part) {
    return part.op == Op::call || part.op == Op::extern_call || part.op == Op::reduce;
  });
}

Expr at_corner(const Builder& builder, Expr expr, const Space& space, unsigned corner) {
  rewrite(expr, [&](Expr& part) {
    for (int d = 0; d < space.region.rank(); ++d)
      if (is_variable(part, space.indices[d]))
        part = end_of(axis(builder.program, space.region, d), corner >> d & 1);
  });
  return expr;
}

/// Whether they leave out some of the indices, and follow no more than a dense array in them does.
/// To evaluate them everywhere then costs a pass over that array.
bool follow_one_dense_array(const Builder& builder, const std::vector<Expr>& exprs,
                            std::span<const VariableId> indices) {
  const Expr all = apply(Op::make_tuple, {}, exprs);
  std::vector<VariableId> followed;
  std::ranges::copy_if(indices, std::back_inserter(followed), [&](const VariableId& index) {
    return uses(all, {&index, 1});
  });
  return !followed.empty() && followed.size() < indices.size() &&
         !contains(all, [](const Expr& part) { return part.op == Op::reduce; }) &&
         contains(all, [&](const Expr& part) {
           return part.op == Op::element && !builder.may_be_sparse.contains(array_of(part)) &&
                  !follows_fewer(part, followed);
         });
}

void emit_list(Builder& builder, const Query& query, const Pattern& pattern) {
  const Space entries{{builder.new_local("", Type::integer())}, builder.unknown_region(1, true)};
  ListPattern step{query.space.region, normal_form(builder, pattern, query.space),
                   entries.region.variable};
  Listing listing{{entries.indices, builder.read(entries.region.variable)}};
  auto column = [&](const Expr& of, auto& pairs) {
    const ArrayId id = builder.new_array(
        {{"a list of nonzeros", of.type, 1, {1}}, entries.region, integer(int(Border::none))});
    builder.program.arrays[id].info.span = builder.span;
    builder.program.arrays[id].is_list = true;
    pairs.emplace_back(of, builder.at_index(id, entries));
    return id;
  };
  for (VariableId index : query.space.indices)
    step.indices.push_back(column(builder.read(index), listing.indices));
  if (pattern.kind == Pattern::Kind::nonzero) step.values = column(pattern.leaf, listing.values);
  step.repeats = builder.loop_depth > 0;
  builder.program.lists[entries.region.axes[0].number] = step.indices;
  builder.emit(std::move(step), query.remark);
  query.over_list(listing);
}

void emit_choices(Builder& builder, const Query& query, std::span<const Pattern> choices) {
  if (choices.empty()) return query.otherwise();
  const Pattern& pattern = choices.front();
  auto others = [&] { emit_choices(builder, query, choices.subspan(1)); };
  std::optional<TraversalLowering> traversal;
  if (auto work = query.work(pattern))
    if (!traversal.emplace(builder, query.space, pattern, std::move(*work)).is_possible())
      traversal.reset();
  if (traversal && query.over_list && traversal->sends_large_states()) traversal.reset();
  if (!traversal && !query.over_list) return others();

  const auto by_list = [&] {
    const VariableId serves = emit_test(builder, query.space, pattern, query.condition);
    builder.emit(If{serves, builder.collect([&] { emit_list(builder, query, pattern); }),
                    builder.collect(others), If::Asks::if_listable});
  };
  if (!traversal) return by_list();
  const VariableId serves =
      emit_test(builder, query.space, pattern, both(query.condition, traversal->condition()));
  const bool tries_list = query.over_list && traversal->may_be_too_strict();
  builder.emit(If{serves, builder.collect([&] { traversal->emit(query.remark); }),
                  tries_list ? builder.collect(by_list) : builder.collect(others),
                  If::Asks::if_listable});
}

}  // namespace

Expr Listing::translate(Expr expr) const {
  for (const auto* pairs : {&values, &indices})
    rewrite(expr, [&](Expr& part) {
      for (const auto& [from, to] : *pairs) {
        if (same(part, from)) {
          part = to;
          return;
        }
      }
    });
  return expr;
}

std::vector<Expr> Listing::translate(std::vector<Expr> exprs) const {
  for (Expr& expr : exprs) expr = translate(std::move(expr));
  return exprs;
}

VariableId emit_test(Builder& builder, const Space& space, const Pattern& pattern,
                     const Expr& condition) {
  for (const Expr* leaf : leaves_of(pattern))
    builder.program.arrays[array_of(*leaf)].info.is_queried = true;
  const VariableId serves = builder.new_variable("", Type::boolean());
  builder.emit(TestPattern{space.region, normal_form(builder, pattern, space), serves});
  if (constant_of(condition) != 1)
    builder.assign(serves, both(builder.read(serves), lower_value(builder, condition)));
  auto test = [&] { builder.assign(serves, lower_hazard_test(builder, pattern.hazards, space)); };
  if (!pattern.hazards.empty()) builder.emit(If{serves, builder.collect(test), {}});
  return serves;
}

void check_at_zeros(Builder& builder, const tree::Domain& domain,
                    const std::vector<Expr>& subscripts, const Region& region,
                    const std::string& what, Span span) {
  const Space space = lower_space(builder, domain);
  for (int d = 0; d < region.rank(); ++d) {
    const auto checked = [&](const Expr& subscript, const Site& site) {
      return select(
          site.guard,
          checked_position(builder, region, d, lower_value(builder, subscript, site), what, span),
          integer(0));
    };
    std::vector<Expr> all = domain.mask;
    all.push_back(subscripts[d]);
    const Expr exists = has_indices(builder, space.region);
    if (domain.mask.empty() && is_formula(subscripts[d])) {
      for (unsigned corner = 0; corner < 1U << space.region.rank(); ++corner)
        builder.hold(checked(at_corner(builder, subscripts[d], space, corner), {{}, exists}));
    } else if (follow_one_dense_array(builder, all, domain.indices)) {
      const Space lines = followed_by(builder, space, all);
      builder.materialise("the checked subscripts", lines,
                          checked(subscripts[d], masked(builder, {lines, exists}, domain)));
    } else if (builder.loop_depth == 0 && space.region.rank() == 2 &&
               space.region.axes[0] == space.region.axes[1]) {
      const Listing diagonal{
          .indices = {{builder.read(space.indices[1]), builder.read(space.indices[0])}}};
      all = diagonal.translate(all);
      if (reads_sparse(builder, apply(Op::make_tuple, {}, all)) ||
          !follow_one_dense_array(builder, all, domain.indices))
        continue;
      const Space lines = followed_by(builder, space, all);
      const tree::Domain kept{domain.indices, domain.region, diagonal.translate(domain.mask)};
      builder.materialise("the checked subscripts", lines,
                          checked(all.back(), masked(builder, {lines, exists}, kept)));
    }
  }
}

Expr emit_room_test(Builder& builder, ArrayId array, Expr stores) {
  builder.program.arrays[array].info.is_queried = true;
  const VariableId result = builder.new_variable("", Type::boolean());
  builder.emit(TestRoom{array, builder.hold(std::move(stores)), result});
  return builder.read(result);
}

Expr is_stored_sparsely(Builder& builder, ArrayId array) {
  Space all{{}, builder.program.arrays[array].region};
  for (int d = 0; d < all.region.rank(); ++d)
    all.indices.push_back(builder.new_local("", Type::integer()));
  return builder.read(
      emit_test(builder, all, {Pattern::Kind::nonzero, builder.at_index(array, all)}));
}

void emit_query(Builder& builder, const Query& query) {
  if (!query.pattern || constant_of(query.condition) == 0) return query.otherwise();
  const std::vector<Pattern> choices = choices_of(builder, *query.pattern, query.space.indices);
  const Shortcut& shortcut = query.shortcut;
  if (!shortcut.emit) return emit_choices(builder, query, choices);
  Pattern tested = choices.front();
  tested.hazards.insert(tested.hazards.end(), shortcut.hazards.begin(), shortcut.hazards.end());
  const VariableId serves = emit_test(builder, query.space, tested, query.condition);
  auto others = [&] {
    emit_choices(builder, query, std::span(choices).subspan(shortcut.hazards.empty()));
  };
  builder.emit(
      If{serves, builder.collect(shortcut.emit), builder.collect(others), If::Asks::if_listable});
}

std::optional<Pattern> mask_pattern(const Builder& builder, const tree::Domain& domain,
                                    std::span<const VariableId> indices) {
  return domain.mask.empty()
             ? std::nullopt
             : in_both(nonzero_pattern(builder, domain.mask[0], indices), std::nullopt);
}

}  // namespace tessel::lower

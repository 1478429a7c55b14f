// After `a = f(a, b)`, the adjoint of the new `a` is the seed of f, and the old `a` has no other.
#include <algorithm>

#include "front/check/arrays.h"
#include "front/check/derive/activity.h"
#include "front/check/derive/prepare.h"
#include "front/check/derive/reverse.h"
#include "front/check/derive/transpose.h"
#include "front/check/effects.h"
#include "front/check/regions.h"
#include "front/check/stores.h"

namespace tessel::check::derive {
namespace {

using fourier::Kind;

Expr place_of(const Derivation& derivation, const Stmt& statement) {
  const Context& context = derivation.context;
  if (const auto* assign = std::get_if<tree::Assign>(&statement.node)) return assign->target;
  if (const auto* store = std::get_if<tree::Parallel>(&statement.node))
    return element_at(context, store->array, store->subscripts, derivation.place);
  return read_variable(context, std::get<tree::Declare>(statement.node).variable);
}

/// Whether the formula reads the place's name only at that place, and outside any reduction.
bool reads_only_there(const Expr& formula, const Expr& place) {
  if (!has_floats(formula.type) || reads_alike(formula, place)) return true;
  if (formula.op == Op::reduce || formula.op == Op::variable || formula.op == Op::element) {
    bool reads_it = false;
    for_each_source(formula,
                    [&](const Expr& read) { reads_it |= Name::of(read) == Name::of(place); });
    return !reads_it;
  }
  return std::ranges::all_of(formula.operands,
                             [&](const Expr& part) { return reads_only_there(part, place); });
}

/// Of the indices that store to one element, the last.
Site winners(Derivation& derivation, const Site& site, const Expr& place) {
  Context& context = derivation.context;
  const Expr position = flatten(context, site.region(), read_variables(context, site.indices));
  Expr last = declare_over(derivation, Site(context, box_of(derivation, ArrayId(place.id))),
                           Type::integer());
  last.operands = place.operands;
  emit_store(derivation, site, last, position);
  return site.where(compare(Op::equal, last, position));
}

/// What the old value's adjoint becomes, if the store read it only in place.
Expr own_share(Derivation& derivation, const Site& site, const Expr& place,
               std::vector<Term> terms) {
  Expr total = zero(adjoint_type(place.type));
  for (Term& term : terms) {
    while (!reads_alike(term.place, place)) term = one_level_up(derivation, std::move(term));
    term.site.guards.erase(term.site.guards.begin(),
                           term.site.guards.begin() + std::ssize(site.guards));
    if (!term.site.guards.empty())
      term.value = select(term.site.guard(), term.value, zero(total.type));
    total = plus(derivation.context, std::move(total), std::move(term.value));
  }
  return total;
}

/// Whether it is the place's own parts, put together again.
bool is_unchanged(const Expr& value, const Expr& place) {
  if (value.op != Op::make_tuple) return reads_alike(value, place);
  for (std::size_t i = 0; i < value.operands.size(); ++i)
    if (has_floats(value.operands[i].type) && !is_unchanged(value.operands[i], field_of(place, i)))
      return false;
  return true;
}

void reverse_assignment(Derivation& derivation, const Stmt& statement, const Expr& value) {
  Context& context = derivation.context;
  const Expr place = place_of(derivation, statement);
  if (!has_floats(place.type)) return;
  const Name name = Name::of(place);
  const Expr adjoint = adjoint_place(derivation, place);
  const Site site = site_of(statement);
  const bool collides = name.is_array && may_collide(context, {.indices = site.indices}, place);
  const auto clear = [&] {
    emit_store(derivation, site, adjoint, zero(adjoint.type));
    if (overwrites(context, statement)) derivation.zeros.insert(name);
  };
  if (!is_varied(derivation, value)) return clear();
  if (collides || !reads_only_there(value, place)) {
    const Site live = collides ? winners(derivation, site, place) : site;
    const Expr seed = computed_over(derivation, live, adjoint);
    clear();
    return emit_terms(derivation, terms_of(derivation, live, value, seed));
  }
  std::vector<Term> others = terms_of(derivation, site, value, adjoint);
  const auto own = std::ranges::stable_partition(
      others, [&](const Term& term) { return Name::of(term.place) != name; });
  const Expr share = own_share(derivation, site, place, {own.begin(), own.end()});
  others.erase(own.begin(), own.end());
  emit_terms(derivation, std::move(others));
  if (is_zero(share))
    clear();
  else if (!is_unchanged(share, adjoint))
    emit_store(derivation, site, adjoint, share);
}

/// The adjoint of a transform is the opposite one, scaled. Half a spectrum stands for all of it, so
/// there each frequency counts twice, but for the two that are real.
void reverse_transform(Derivation& derivation, const tree::Transform& transform) {
  Context& context = derivation.context;
  const auto [which, dimension, source, target] = transform;
  const Kind kind = std::get<Kind>(which);
  const Expr samples =
      volume(axis(box_of(derivation, kind == Kind::irfft ? target : source), dimension));
  const auto scaled = [&](Op op, Expr value) {
    const Type type = value.type;
    if (!type.is_complex())
      return make(op, type, {std::move(value), make(Op::convert, type, {samples})});
    const Type part = real_type(type);
    const Expr length = make(Op::convert, part, {samples});
    return builtin(Builtin::complex, type,
                   {make(op, part, {builtin(Builtin::real, part, {value}), length}),
                    make(op, part, {builtin(Builtin::imag, part, {value}), length})});
  };
  const auto weighted = [&, d = dimension](const Site& site, const Expr& value, double weight) {
    const Expr k = on_range(Builtin::range_position,
                            {site.ranges[d], read_variable(context, site.indices[d])});
    const Expr is_real = compare(Op::logical_or, compare(Op::equal, k, integer(0)),
                                 compare(Op::equal, on_integers(Op::add, k, k), samples));
    const Expr real = builtin(Builtin::real, real_type(value.type), {value});
    return select(is_real, make(Op::convert, value.type, {real}),
                  times(number(value.type, weight), value));
  };
  const auto [results, result] = whole(derivation, target);
  Expr seed = adjoint_place(derivation, result);
  if (kind == Kind::rfft) seed = computed_over(derivation, results, weighted(results, seed, 0.5));
  const auto [site, element] = whole(derivation, source);
  const Expr back = declare_over(derivation, site, element.type);
  const Kind opposite = kind == Kind::fft    ? Kind::ifft
                        : kind == Kind::ifft ? Kind::fft
                        : kind == Kind::rfft ? Kind::irfft
                                             : Kind::rfft;
  emit(context, tree::Transform{opposite, dimension, ArrayId(seed.id), ArrayId(back.id)},
       derivation.place);
  const Expr value = scaled(kind == Kind::fft || kind == Kind::rfft ? Op::multiply : Op::divide,
                            kind == Kind::irfft ? weighted(site, back, 2) : back);
  emit_terms(derivation, {{site, element, value}});
}

}  // namespace

void reverse_store(Derivation& derivation, const Stmt& statement) {
  if (const Expr* value = stored_value(statement))
    return reverse_assignment(derivation, statement, *value);
  if (const auto* transform = std::get_if<tree::Transform>(&statement.node))
    return reverse_transform(derivation, *transform);
  if (const auto* read = std::get_if<tree::Read>(&statement.node)) {
    const auto [site, element] = whole(derivation, read->array);
    emit_store(derivation, site, adjoint_place(derivation, element),
               zero(adjoint_type(element.type)));
    derivation.zeros.insert(read->array);
  }
}

}  // namespace tessel::check::derive

#include "front/check/derive/transpose.h"

#include <algorithm>

#include "front/check/derive/activity.h"
#include "front/check/effects.h"
#include "front/check/stores.h"

namespace tessel::check::derive {
namespace {

using B = Builtin;

Expr sum(Expr left, Expr right) { return on_integers(Op::add, std::move(left), std::move(right)); }
Expr difference(Expr left, Expr right) {
  return on_integers(Op::subtract, std::move(left), std::move(right));
}

bool all_alike(const std::vector<Expr>& one, const std::vector<Expr>& other) {
  return std::ranges::equal(one, other, reads_alike);
}

/// A subscript as `rest + index` or `rest - index`.
struct Isolated {
  bool is_added;
  Expr rest;
};

std::optional<Isolated> isolate(const Expr& subscript, VariableId index) {
  if (subscript.op == Op::variable && subscript.id == index.value)
    return Isolated{true, integer(0)};
  if (subscript.op != Op::add && subscript.op != Op::subtract) return std::nullopt;
  const Expr &left = subscript.operands[0], &right = subscript.operands[1];
  const bool is_left = !names(right, index);
  auto inner =
      is_left || !names(left, index) ? isolate(is_left ? left : right, index) : std::nullopt;
  if (!inner) return std::nullopt;
  if (is_left) return Isolated{inner->is_added, on_integers(subscript.op, inner->rest, right)};
  return Isolated{inner->is_added == (subscript.op == Op::add),
                  on_integers(subscript.op, left, inner->rest)};
}

/// The index of the range that a read at `subscript` gives under this border.
Expr brought_inside(Border border, const Expr& range, const Expr& subscript) {
  const Expr count = applied(B::max, {volume(range), integer(1)});
  const Expr last = difference(count, integer(1));
  Expr position = on_range(B::range_position, {range, subscript});
  if (border == Border::clamp) position = applied(B::clamp, {position, integer(0), last});
  if (border == Border::wrap) position = applied(B::remainder, {position, count});
  if (border == Border::reflect) {
    const Expr turn = applied(B::remainder, {position, sum(count, count)});
    position = applied(B::min, {turn, difference(sum(count, last), turn)});
  }
  return on_range(B::range_index, {range, position});
}

/// A term's value as a formula of one part, its `core`, whose other parts are the same everywhere.
struct Factored {
  Expr core, outside;  // The latter has a variable with the id kCore in the core's place.
};
constexpr VariableId kCore(UINT32_MAX);

Factored factored(const Site& site, const Expr& value) {
  // Outside its guards, only a literal is sure to be finite and to have no error.
  const auto is_factor = [&](const Expr& part) {
    return site.guards.empty() ? !site.varies(part) && is_harmless(part) : part.op == Op::literal;
  };
  std::optional<std::size_t> inner;
  if (value.op == Op::negate) inner = 0;
  if (value.op == Op::multiply && is_factor(value.operands[0])) inner = 1;
  if ((value.op == Op::multiply || value.op == Op::divide) && is_factor(value.operands[1]))
    inner = 0;
  if (!inner) return {value, {Op::variable, value.type, {}, {}, kCore.value}};
  Factored parts = factored(site, value.operands[*inner]);
  Expr outside = value;
  outside.operands[*inner] = std::move(parts.outside);
  return {std::move(parts.core), std::move(outside)};
}

/// The terms for one array.
class Transposer {
 public:
  Transposer(Derivation& derivation, ArrayId array)
      : derivation_(derivation),
        context_(derivation.context),
        array_(array),
        box_(box_of(derivation, array)),
        border_(context_.arrays[array].border.kind) {}

  void emit_all(const std::vector<Term>& terms) {
    std::vector<Stencil> stencils;
    for (const Term& term : terms) {
      const auto shift = shift_of(term);
      if (!shift) {
        emit_alone(term);
        continue;
      }
      const auto takes_it = [&](const Stencil& stencil) { return stencil.takes(term, *shift); };
      auto stencil = std::ranges::find_if(stencils, takes_it);
      if (stencil == stencils.end()) stencil = stencils.insert(stencil, {shift->layer});
      stencil->terms.emplace_back(&term, shift->distances);
    }
    for (const Stencil& stencil : stencils) emit_stencil(stencil);
  }

 private:
  /// A read at each of the site's indices in turn, plus a distance. `layer` has the subscripts of
  /// the array's other dimensions, and nothing for those that the indices run along.
  struct Shift {
    std::vector<std::optional<Expr>> layer;
    std::vector<Expr> distances;
  };

  struct Stencil {
    bool takes(const Term& term, const Shift& shift) const {
      const auto agree = [](const auto& one, const auto& other) {
        return one && other ? reads_alike(*one, *other) : !one && !other;
      };
      return term.site.indices == terms[0].first->site.indices &&
             std::ranges::equal(layer, shift.layer, agree);
    }

    std::vector<std::optional<Expr>> layer;
    std::vector<std::pair<const Term*, std::vector<Expr>>> terms;
  };

  bool maps_inside() const { return border_ != Border::none && border_ != Border::constant; }

  /// Whether it may be computed before the site's guards have been tested.
  static bool is_known_ahead(const Site& site, const Expr& value) {
    return !site.varies(value) && (site.guards.empty() || is_harmless(value));
  }

  static std::optional<Shift> shift_of(const Term& term) {
    const Site& site = term.site;
    Shift shift;
    for (const Expr& subscript : term.place.operands) {
      if (is_known_ahead(site, subscript)) {
        shift.layer.emplace_back(subscript);
        continue;
      }
      if (shift.distances.size() == site.indices.size()) return std::nullopt;
      const auto moved = isolate(subscript, site.indices[shift.distances.size()]);
      if (!moved || !moved->is_added || !is_known_ahead(site, moved->rest)) return std::nullopt;
      shift.layer.emplace_back();
      shift.distances.push_back(moved->rest);
    }
    if (site.indices.empty() || shift.distances.size() != site.indices.size()) return std::nullopt;
    return shift;
  }

  Expr adjoint_at(std::vector<Expr> subscripts) {
    const Type& element = context_.program.arrays[array_].element;
    return adjoint_place(derivation_,
                         make(Op::element, element, std::move(subscripts), array_.value));
  }

  /// No two indices of the site reach one element.
  void add_in_place(const Site& site, std::vector<Expr> subscripts, Expr value) {
    Expr place = adjoint_at(std::move(subscripts));
    if (derivation_.zeros.erase(array_) == 0) {
      place.update = Combine::add;
      value = plus(context_, place, std::move(value));
    }
    emit_store(derivation_, site, std::move(place), std::move(value));
  }

  void scatter(Site site, std::vector<Expr> subscripts, Expr value) {
    if (border_ == Border::constant) site = site.where(is_inside(site, subscripts));
    for (int d = 0; Expr & subscript : subscripts)
      if (const Expr range = axis(box_, d++);
          maps_inside() && !is_evidently_inside(context_, site, subscript, range))
        subscript = brought_inside(border_, range, subscript);
    if (site.indices.empty()) return add_in_place(site, std::move(subscripts), std::move(value));
    derivation_.zeros.erase(array_);
    Expr place = adjoint_at(std::move(subscripts));
    place.update = Combine::add;
    const Pushed domain(context_.domains, site.domain(context_));
    store_to(context_, *domain, std::move(place), std::move(value),
             {Operator::add, "an adjoint", derivation_.place});
  }

  Expr is_inside(const Site& site, const std::vector<Expr>& subscripts) {
    Expr all = boolean(true);
    for (int d = 0; const Expr& subscript : subscripts)
      if (const Expr range = axis(box_, d++);
          !is_evidently_inside(context_, site, subscript, range))
        all = both(std::move(all), on_range(B::range_contains, {range, subscript}));
    return all;
  }

  /// A test on scalars that fails only if all the site's reads are inside.
  Expr may_stray(const Term& term) {
    Expr is_sure = boolean(true);
    for (int d = 0; const Expr& subscript : term.place.operands) {
      const Expr range = axis(box_, d++);
      std::optional<Expr> test;
      if (is_evidently_inside(context_, term.site, subscript, range)) continue;
      if (is_known_ahead(term.site, subscript))
        test = on_range(B::range_contains, {range, subscript});
      for (const VariableId index : term.site.indices)
        if (const auto moved = isolate(subscript, index);
            moved && moved->is_added && is_known_ahead(term.site, moved->rest)) {
          const Expr read = on_range(B::range_at, {term.site.range_of(index), moved->rest});
          test = compare(Op::equal, volume(on_range(B::range_meet, {read, range})), volume(read));
        }
      if (!test) return boolean(true);
      is_sure = both(std::move(is_sure), std::move(*test));
    }
    return negation(std::move(is_sure));
  }

  /// The caller's array may have had a border, which the adjoint cannot know.
  void require_inside(const Term& term) {
    const Expr inside = is_inside(term.site, term.place.operands);
    if (!derivation_.unchecked.contains(array_) || inside.op == Op::literal) return;
    const std::string message = fmt::format(
        "{} reads outside its argument here, so the parameter's type must give the border, as in "
        "`x: [Grid] f64 border 0`",
        derivation_.subject);
    emit_if(derivation_, may_stray(term), [&] {
      emit_assertion(context_, reduce_over(derivation_, "all", term.site, inside), {{message}},
                     users_span(derivation_, term.place.span));
    });
  }

  /// The same term in other indices: those that pick the element, and those to sum over.
  struct Gather {
    Site outer, inner;
    std::vector<Expr> subscripts;
    Expr value;
  };

  /// Of `i + d`, the index to give up for one along the array. The sum is then over the other.
  std::optional<VariableId> index_to_solve(const Term& term, const Site& kept, int dimension) {
    constexpr std::int64_t kShortWindow = 256;
    const Expr& subscript = term.place.operands[dimension];
    const Site used = term.site.along([&](VariableId index) { return names(subscript, index); });
    for (const VariableId index : used.indices) {
      const auto names_it = [&](const Expr& other) { return names(other, index); };
      const auto is_short = [&](VariableId other) {
        return other == index ||
               written_count(context_, used.range_of(other)).value_or(INT64_MAX) <= kShortWindow;
      };
      if (!kept.has(index) && isolate(subscript, index) &&
          std::ranges::count_if(term.place.operands, names_it) == 1 &&
          (is_evidently_equal(context_, used.range_of(index), axis(box_, dimension)) ||
           std::ranges::all_of(used.indices, is_short)))
        return index;
    }
    return std::nullopt;
  }

  std::optional<Gather> as_gather(const Term& term) {
    const Site& site = term.site;
    Gather gather{.subscripts = term.place.operands};
    for (const Expr& subscript : gather.subscripts) {
      if (!is_harmless(subscript) && !is_known_ahead(site, subscript)) return std::nullopt;
      for (const VariableId index : site.indices)
        if (!gather.outer.has(index) &&
            !may_collide(context_, {.indices = {index}}, {.operands = {subscript}}))
          gather.outer.add(index, site.range_of(index));
    }
    const Site kept = gather.outer;
    const Site others = site.along([&](VariableId index) { return !kept.has(index); });
    Substitution solved;
    Site tests;
    for (int d = 0; d < std::ssize(gather.subscripts); ++d) {
      Expr& subscript = gather.subscripts[d];
      if (!others.varies(subscript)) continue;
      const auto index = index_to_solve(term, kept, d);
      if (!index) return std::nullopt;
      const auto [is_added, rest] = *isolate(subscript, *index);
      const Site along(context_, axis(box_, d));
      gather.outer.add(along.indices[0], along.ranges[0]);
      subscript = read_variable(context_, along.indices[0]);
      solved[*index] = is_added ? difference(subscript, rest) : difference(rest, subscript);
      tests = tests.where(on_range(B::range_contains, {site.range_of(*index), solved[*index]}));
    }
    gather.inner = others.along([&](VariableId index) { return !solved.contains(index); });
    if (border_ != Border::none || !site.guards.empty())
      gather.outer = gather.outer.where(is_inside(gather.outer, gather.subscripts));
    for (const Expr& guard : tests.where(substituted(site.guard(), solved)).guards) {
      const bool is_outer = gather.inner.guards.empty() && !gather.inner.varies(guard);
      (is_outer ? gather.outer : gather.inner).guards.push_back(guard);
    }
    gather.value = substituted(term.value, solved);
    return gather;
  }

  void emit_alone(const Term& term) {
    std::optional<Gather> gather = term.site.indices.empty() ? std::nullopt : as_gather(term);
    if (!gather) return scatter(term.site, term.place.operands, term.value);
    require_inside(term);
    if (!gather->inner.indices.empty())
      gather->value = reduce_over(derivation_, "sum", gather->inner, std::move(gather->value));
    add_in_place(gather->outer, std::move(gather->subscripts), std::move(gather->value));
    const Expr inside = is_inside(term.site, term.place.operands);
    if (maps_inside() && inside.op != Op::literal)
      emit_if(derivation_, may_stray(term),
              [&] { scatter(term.site.where(negation(inside)), term.place.operands, term.value); });
  }

  /// A core, in an array that gives zero wherever its site has no index.
  struct Source {
    const Site* site;
    Expr core, element;
  };

  std::optional<Expr> find_source(const std::vector<Source>& sources, const Site& site,
                                  const Expr& core) {
    for (const Source& source : sources)
      if (all_alike(source.site->guards, site.guards) && reads_alike(source.core, core))
        return source.element;
    if (core.op != Op::element || !site.guards.empty()) return std::nullopt;
    const ArrayId array(core.id);
    const BorderRule border = context_.arrays[array].border;
    const bool is_ready = border.value && is_zero(*border.value) &&
                          all_alike(core.operands, read_variables(context_, site.indices)) &&
                          is_evidently_equal(context_, box_of(derivation_, array), site.region());
    return is_ready ? std::optional(core) : std::nullopt;
  }

  void emit_stencil(const Stencil& stencil) {
    const auto stays = [](const std::vector<Expr>& distances) {
      return std::ranges::all_of(distances, is_zero);
    };
    std::vector<Source> sources;
    for (const auto& [term, distances] : stencil.terms)
      if (const Expr core = factored(term->site, term->value).core;
          !stays(distances) && !find_source(sources, term->site, core))
        sources.push_back({&term->site, core, computed_over(derivation_, term->site, core)});
    const bool has_shifts =
        !std::ranges::all_of(stencil.terms, stays, [](const auto& entry) { return entry.second; });

    const Site& site = stencil.terms[0].first->site;
    std::vector<std::pair<Expr, Expr>> sums;  // What is outside the cores, and their sum.
    std::vector<Expr> least, most;
    for (const auto& [term, distances] : stencil.terms) {
      const Factored parts = factored(term->site, term->value);
      const auto source = has_shifts ? find_source(sources, term->site, parts.core) : std::nullopt;
      if (!source) {
        emit_alone(*term);
        continue;
      }
      require_inside(*term);
      Substitution back;
      if (least.empty()) least = most = distances;
      for (std::size_t d = 0; d < distances.size(); ++d) {
        back[site.indices[d]] = difference(read_variable(context_, site.indices[d]), distances[d]);
        least[d] = extreme(B::min, least[d], distances[d]);
        most[d] = extreme(B::max, most[d], distances[d]);
      }
      auto same = std::ranges::find_if(
          sums, [&](const auto& entry) { return reads_alike(entry.first, parts.outside); });
      if (same == sums.end()) same = sums.emplace(same, parts.outside, zero(parts.core.type));
      same->second = plus(context_, std::move(same->second), substituted(*source, back));
    }
    if (sums.empty()) return;
    Expr value = zero(sums[0].first.type);
    for (const auto& [outside, cores] : sums)
      value = plus(context_, std::move(value), substituted(outside, {{kCore, cores}}));
    Site reach;
    for (std::size_t d = 0; d < least.size(); ++d)
      reach.add(site.indices[d], range(sum(on_range(B::range_first, {site.ranges[d]}), least[d]),
                                       sum(on_range(B::range_end, {site.ranges[d]}), most[d])));
    add_stencil(stencil, reach, value);
  }

  static Expr extreme(B function, const Expr& one, const Expr& other) {
    const auto x = integer_literal(one), y = integer_literal(other);
    if (x && y) return integer(function == B::min ? std::min(*x, *y) : std::max(*x, *y));
    return reads_alike(one, other) ? one : applied(function, {one, other});
  }

  /// `value` is what was read at each index of `reach`, whether the array has that index or not.
  void add_stencil(const Stencil& stencil, const Site& reach, const Expr& value) {
    const Site& site = stencil.terms[0].first->site;
    Site inside;
    std::vector<Expr> subscripts, own_ranges;
    Expr has_layer = boolean(true);
    for (int d = 0; const std::optional<Expr>& layer : stencil.layer) {
      const Expr own = axis(box_, d++);
      if (layer) {
        subscripts.push_back(maps_inside() ? brought_inside(border_, own, *layer) : *layer);
        has_layer =
            both(std::move(has_layer), on_range(B::range_contains, {own, subscripts.back()}));
        continue;
      }
      const std::size_t k = own_ranges.size();
      own_ranges.push_back(own);
      inside.add(site.indices[k], is_evidently_equal(context_, site.ranges[k], own)
                                      ? own
                                      : on_range(B::range_meet, {own, reach.ranges[k]}));
      subscripts.push_back(read_variable(context_, site.indices[k]));
    }
    emit_if(derivation_, has_layer, [&] {
      add_in_place(inside, subscripts, value);
      if (!maps_inside()) return;
      Site strip = reach;
      for (std::size_t k = 0; k < own_ranges.size(); ++k) {
        const Expr& own = own_ranges[k];
        const Expr is_here =
            on_range(B::range_contains, {own, read_variable(context_, site.indices[k])});
        for (const Expr& side : sides_of(reach.ranges[k], own)) {
          strip.ranges[k] = side;
          scatter(strip.where(negation(is_here)), subscripts, value);
        }
        strip.ranges[k] = inside.ranges[k];
      }
    });
  }

  /// Two parts of `reach` that between them have all its indices that `own` lacks.
  static std::vector<Expr> sides_of(const Expr& reach, const Expr& own) {
    const Expr &low = reach.operands[0], &high = reach.operands[1];
    const Expr has_gaps = compare(Op::less, integer(1), on_range(B::range_stride, {own}));
    const Expr before = applied(B::min, {on_range(B::range_first, {own}), high}),
               after = applied(B::max, {on_range(B::range_end, {own}), low});
    return {range(low, select(has_gaps, high, before)), range(select(has_gaps, high, after), high)};
  }

  Derivation& derivation_;
  Context& context_;
  const ArrayId array_;
  const Expr box_;
  const Border border_;
};

void add_to_variable(Derivation& derivation, const Term& term) {
  Site once, each = term.site;
  while (!each.guards.empty() && !each.varies(each.guards[0])) {
    once.guards.push_back(std::move(each.guards[0]));
    each.guards.erase(each.guards.begin());
  }
  Expr value = each.indices.empty() ? term.value : reduce_over(derivation, "sum", each, term.value);
  Expr place = adjoint_place(derivation, term.place);
  if (derivation.zeros.erase(Name::of(term.place)) == 0) {
    Expr* root = &place;
    while (root->op != Op::variable) root = root->operands.data();
    root->update = Combine::add;
    value = plus(derivation.context, place, std::move(value));
  }
  emit_store(derivation, once, std::move(place), std::move(value));
}

/// An array is stored a whole element at a time, and a sum goes to one part of a variable.
bool is_too_fine(const Term& term, const Expr& place) {
  if (place.op != Op::field && place.op != Op::small_element) return false;
  if (root_of(place).op == Op::element) return true;
  const bool is_fixed = place.op == Op::field || term.site.indices.empty() ||
                        integer_literal(place.operands[1]) ||
                        (term.site.guards.empty() && !term.site.varies(place.operands[1]));
  return !is_fixed || is_too_fine(term, place.operands[0]);
}

}  // namespace

void emit_terms(Derivation& derivation, std::vector<Term> terms) {
  std::map<Name, std::vector<Term>> by_name;
  for (Term& term : terms) {
    while (is_too_fine(term, term.place)) term = one_level_up(derivation, std::move(term));
    std::vector<Term>& others = by_name[Name::of(term.place)];
    const auto same = std::ranges::find_if(others, [&](const Term& other) {
      return other.site.indices == term.site.indices && reads_alike(other.place, term.place) &&
             all_alike(other.site.ranges, term.site.ranges) &&
             all_alike(other.site.guards, term.site.guards);
    });
    if (same == others.end())
      others.push_back(std::move(term));
    else
      same->value = plus(derivation.context, std::move(same->value), std::move(term.value));
  }
  for (const auto& [name, own] : by_name) {
    if (name.is_array)
      Transposer(derivation, name.array()).emit_all(own);
    else
      for (const Term& term : own) add_to_variable(derivation, term);
  }
}

}  // namespace tessel::check::derive

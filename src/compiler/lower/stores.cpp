// Parallel statements. The owner of an element computes it, wherever the subscripts allow.

#include <algorithm>

#include "base/errors.h"
#include "base/thresholds.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/effects.h"
#include "compiler/lower/patterns.h"
#include "compiler/lower/sparse_zeros.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

Expr position_stored(const Builder& builder, const Expr& target) {
  const Array& array = builder.program.arrays[array_of(target)];
  return checked_position(builder, array.region, target.operands,
                          builder.program.quoted_as_written(target), target.span);
}

/// Whether the term must leave a stored -0 as it is. By IEEE only -0 does, but where indices may
/// meet, the manual says that any zero does.
Expr adds_nothing(const Expr& term, Scattering how) {
  const Expr is_zero = apply(Op::equal, Type::boolean(), {term, zero(term.type)});
  if (how != Scattering::add_once || !term.type.is_float()) return is_zero;
  const Expr one = apply(Op::convert, term.type, {integer(1)});
  const Expr sign = builtin(Builtin::copysign, term.type, {one, term});
  return both(is_zero, apply(Op::less, Type::boolean(), {sign, zero(term.type)}));
}

void emit_scatter(Builder& builder, const Expr& target, Expr value, const Site& site,
                  Scattering how, std::optional<VariableId> if_few = {}) {
  const Array array = builder.program.arrays[array_of(target)];
  const bool adds = how != Scattering::store && how != Scattering::store_in_zeros;
  const bool replaces = how == Scattering::store_in_zeros || how == Scattering::add_to_zeros;
  TESSEL_CHECK(size_of(value.type) == size_of(array.info.element) || how == Scattering::add,
               "a scatter's values do not have its array's type");
  Expr position = position_stored(builder, target);
  const bool minds_zeros = adds && array.info.keeps_zero_signs;
  const bool may_be_sparse = builder.may_be_sparse.contains(array_of(target));
  if (minds_zeros && may_be_sparse) {
    position =
        builtin(Builtin::min, Type::integer(),
                {position, select(adds_nothing(value, how), integer(-1), integer(INT64_MAX))});
    // An element that is not stored is +0, and stays so if -0 is added to it.
    value = apply(Op::add, value.type, {zero(value.type), value});
  }
  position = select(site.guard, std::move(position), integer(-1));
  builder.program.arrays[array_of(target)].info.is_queried |= replaces;
  if (replaces || if_few || (array.starts_sparse && array.info.watch == plan::Watch::none))
    return builder.emit_sweep(
        site.space, {Append{array_of(target), select(site.guard, value, zero(value.type)), position,
                            adds, replaces, if_few}});
  const ArrayId positions =
      builder.materialise("the subscripts of " + array.info.name, site.space, position);
  const ArrayId values = builder.materialise("the values stored in " + array.info.name, site.space,
                                             std::move(value), site.guard);
  // Any array may turn out to be sparse, by being read from a file of entries.
  builder.emit(Scatter{values, positions, array_of(target), adds, minds_zeros && !may_be_sparse});
}

void emit_in_place(Builder& builder, const Expr& target, Expr value, Site site) {
  const Array& array = builder.program.arrays[array_of(target)];
  const bool whole = array.region.axes == site.space.region.axes &&
                     same(target, builder.at_index(array_of(target), site.space));
  // Under a mask the runtime cannot check the target's box, so the kernel checks each index.
  const bool checked_here = site.is_guarded() && !whole;
  // The runtime copies a slice first, which is less to copy than all the new values.
  const bool copies_slices =
      !builder.may_be_sparse.contains(array_of(target)) && !is_slice(target, site.space.indices);
  auto clashes = [&](const Expr& part) {
    return part.op == Op::element && part.id == target.id &&
           (checked_here ||
            !(same(part, target) || (copies_slices && is_slice(part, site.space.indices))));
  };

  const std::string copy = "the new values of " + array.info.name;
  if (contains(value, clashes) || contains(site.guard, clashes)) {
    if (whole) {
      const Expr all = select(site.guard, std::move(value), target);
      return builder.emit(Swap{array_of(target), builder.materialise(copy, site.space, all)});
    }
    if (contains(site.guard, clashes))
      site.guard =
          builder.at_index(builder.materialise("a mask", site.space, site.guard), site.space);
    const ArrayId values = builder.materialise(copy, site.space, std::move(value), site.guard);
    value = builder.at_index(values, site.space);
  }
  if (checked_here) {
    const Region& region = builder.program.arrays[array_of(target)].region;
    site.guard = both(site.guard, after(position_stored(builder, target),
                                        is_inside(builder, region, target.operands)));
  }
  builder.emit_sweep(site.space, {Store{target, std::move(value)}, site.guard}, target);
}

/// In the new value of an element that is added to by key.
Expr& update_in(Expr& value) {
  const bool is_rounded = value.op == Op::convert && value.type.kind == Type::Kind::f32 &&
                          value.operands[0].type == Type::real();
  return is_rounded ? value.operands[0] : value;
}

Expr& total_in(Expr& value) {
  Expr& update = update_in(value);
  Expr& total = update.op == Op::add || update.op == Op::subtract ? update.operands[1] : value;
  return total.op == Op::convert ? total.operands[0] : total;
}

/// The region that `updates` can reach: one layer in each dimension whose key is a scalar that
/// changes, as time does in a history. A checkpoint then stores only that layer.
std::optional<Expr> layers_reached(Builder& builder, const Region& target,
                                   const tree::Reduce& updates) {
  std::vector<Expr> ranges;
  bool narrows = false;
  for (int d = 0; const Expr& key : updates.keys) {
    Expr& range = ranges.emplace_back(axis(builder.program, target, d++));
    if (builder.loop_depth == 0 || constant_of(key) || uses(key, updates.domain.indices) ||
        names_array(key) || needs_guard(builder.program, key))
      continue;
    // A key that is outside is an error only if some update is made, which then names all of it.
    const Expr is_inside = builtin(Builtin::range_contains, Type::boolean(), {range, key});
    const Expr low = select(is_inside, key, builtin(Builtin::range_first, key.type, {range}));
    const Expr high =
        select(is_inside, add(key, integer(1)), builtin(Builtin::range_end, key.type, {range}));
    range = builtin(Builtin::range_meet, range.type,
                    {range, apply(Op::range, range.type, {low, high})});
    narrows = true;
  }
  if (!narrows) return std::nullopt;
  return builder.read(
      builder.region(apply(Op::product, Type::region(target.rank()), ranges)).variable);
}

}  // namespace

bool is_one_to_one(const Builder& builder, const Expr& target, const tree::Domain& domain) {
  std::set<int> seen;
  for (const Expr& subscript : target.operands) {
    const auto affine = affine_in(subscript, domain.indices);
    if (!affine || affine->dimensions().size() > 1) return false;
    for (int d : affine->dimensions())
      if (!affine->factors[d].rest) seen.insert(d);
  }
  return seen.size() == domain.indices.size() || is_single_index(builder, domain);
}

bool is_single_index(const Builder& builder, const tree::Domain& domain) {
  const Expr* named = builder.definition_of(domain.region);
  const Expr& region = named ? *named : domain.region;
  if (region.op != Op::range) return false;
  const auto low = constant_of(region.operands[0]), high = constant_of(region.operands[1]);
  return low && high && *high - *low == 1;
}

void lower_adding_by_key(Builder& builder, const tree::Domain& domain, Expr target, Expr value) {
  // Planning a scatter costs about this many elements of a pass, for each update.
  const std::int64_t kUpdateCost = threshold<std::int64_t>(16, 1);
  const Type type = update_in(value).type;  // It is wider than the target's if the terms are.
  const bool keeps_signs = !builder.may_be_sparse.contains(array_of(target)) ||
                           builder.program.arrays[array_of(target)].info.keeps_zero_signs;
  const auto by_key = [&] {
    Expr sum = value;
    tree::Domain reached = domain;
    if (Expr& total = total_in(sum);
        total.op == Op::reduce && total.reduce[0].form == tree::Reduce::Form::keyed) {
      const Region whole = builder.program.arrays[array_of(target)].region;
      if (const auto layers = layers_reached(builder, whole, total.reduce[0]))
        reached.region = total.reduce[0].key_region[0] = *layers;
    }
    Expr& update = update_in(sum);
    if (update.op == Op::add && !type.is_integer() && keeps_signs)  // So that -0 stays.
      update =
          apply(Op::subtract, type,
                {update.operands[0], apply(Op::subtract, type, {zero(type), update.operands[1]})});
    lower_parallel(builder, reached, target, as_stored(builder, array_of(target), sum));
  };
  const Expr* total = &total_in(value);
  // A deferred store (sparse/updates.h) cannot keep the sign of a zero in only one part of a
  // complex number, nor take wider terms.
  if (total->op != Op::reduce ||
      (type != target.type && builder.may_be_sparse.contains(array_of(target))) ||
      (type.is_complex() && builder.may_be_sparse.contains(array_of(target)) && keeps_signs) ||
      reads_sparse(builder, *total) || !total->reduce[0].inputs[0].type.is_number())
    return by_key();

  tree::Reduce updates = total->reduce[0];
  const Region region = lower_space(builder, updates.domain).region;
  updates.domain.region = builder.read(region.variable);
  const Expr cost = times_size(builder, integer(kUpdateCost), region);
  const Expr size =
      times_size(builder, integer(1), builder.program.arrays[array_of(target)].region);
  const auto scatter = [&] {
    Expr term = updates.inputs[0];
    if (term.type != type) term = apply(Op::convert, type, {term});
    if (update_in(value).op == Op::subtract) term = apply(Op::negate, type, {term});
    lower_scatter(builder, updates.domain,
                  element(builder.program, array_of(target), updates.keys, target.span), term,
                  Scattering::add);
  };
  builder.emit(If{builder.hold(apply(Op::less, Type::boolean(), {cost, size})),
                  builder.collect(scatter), builder.collect(by_key), If::Asks::if_updates_are_few});
}

void lower_scatter(Builder& builder, const tree::Domain& domain, Expr target, Expr value,
                   Scattering how, std::optional<VariableId> if_few) {
  const Site site = masked(builder, {lower_space(builder, domain)}, domain);
  for (Expr& subscript : target.operands)
    subscript = lower_value(builder, std::move(subscript), site);
  emit_scatter(builder, target, lower_value(builder, std::move(value), site), site, how, if_few);
}

void lower_assembly(Builder& builder, const tree::Domain& domain, ArrayId target, Expr row) {
  const Site site = masked(builder, {lower_space(builder, domain)}, domain);
  row = lower_value(builder, std::move(row), site);
  const std::string name = builder.program.arrays[target].info.name;
  builder.emit(Assemble{builder.materialise("the addresses of " + name, site.space,
                                            select(site.guard, row, integer(0))),
                        target});
}

void lower_dense_parallel(Builder& builder, const tree::Domain& domain, Expr target, Expr value) {
  const Site site = masked(builder, {lower_space(builder, domain)}, domain);
  const Expr as_written = target;
  for (Expr& subscript : target.operands) {
    // A subscript that is the same for every index is read once, and then the store is affine.
    const bool uniform = !site.is_guarded() && !uses(subscript, domain.indices);
    subscript = lower_value(builder, std::move(subscript), uniform ? Site{} : site);
  }
  const bool in_place =
      is_one_to_one(builder, target, domain) && normalise_subscripts(builder, target, site);
  // So that `a[n / 2] += 1` is seen to read just the element that it writes.
  rewrite(value, [&](Expr& part) {
    if (in_place && same(part, as_written)) part.operands = target.operands;
  });
  value = lower_value(builder, std::move(value), site);
  if (in_place)
    emit_in_place(builder, target, std::move(value), site);
  else
    emit_scatter(builder, target, std::move(value), site, Scattering::store);
}

}  // namespace tessel::lower

// Parallel statements. The owner of an element computes it, wherever the subscripts allow.

#include <algorithm>

#include "compiler/ir/affine.h"
#include "compiler/lower/values.h"

namespace tessel::lower {
namespace {

bool is_single_index(const Builder& builder, const tree::Domain& domain) {
  const Expr* named = builder.definition_of(domain.region);
  const Expr& region = named ? *named : domain.region;
  if (region.op != Op::range) return false;
  const auto low = constant_of(region.operands[0]), high = constant_of(region.operands[1]);
  return low && high && *high - *low == 1;
}

/// Whether no two indices store to one element, and each tile's indices form a box.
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

Expr position_stored(const Builder& builder, const Expr& target) {
  const Array& array = builder.program.arrays[array_of(target)];
  return checked_position(builder, array.region, target.operands, quoted(array.info), target.span);
}

void emit_scatter(Builder& builder, const Expr& target, Expr value, const Site& site,
                  Scattering how) {
  const std::string name = builder.program.arrays[array_of(target)].info.name;
  const ArrayId positions =
      builder.materialise("the subscripts of " + name, site.space,
                          select(site.guard, position_stored(builder, target), integer(-1)));
  const ArrayId values =
      builder.materialise("the values stored in " + name, site.space, std::move(value), site.guard);
  if (how != Scattering::store) builder.emit(Clear{array_of(target)});
  builder.emit(Scatter{values, positions, array_of(target), how == Scattering::add_to_zeros});
}

void emit_in_place(Builder& builder, const Expr& target, Expr value, Site site) {
  const Array& array = builder.program.arrays[array_of(target)];
  const bool whole = array.region.axes == site.space.region.axes &&
                     same(target, builder.at_index(array_of(target), site.space));
  // Under a mask the runtime cannot check the target's box, so the kernel checks each index.
  const bool checked_here = site.is_guarded() && !whole;
  auto clashes = [&](const Expr& part) {
    return part.op == Op::element && part.id == target.id && (checked_here || !same(part, target));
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

}  // namespace

void lower_scatter(Builder& builder, const tree::Domain& domain, Expr target, Expr value,
                   Scattering how) {
  const Site site = masked(builder, {lower_space(builder, domain)}, domain);
  for (Expr& subscript : target.operands)
    subscript = lower_value(builder, std::move(subscript), site);
  emit_scatter(builder, target, lower_value(builder, std::move(value), site), site, how);
}

void lower_dense_parallel(Builder& builder, const tree::Domain& domain, Expr target, Expr value) {
  const Site site = masked(builder, {lower_space(builder, domain)}, domain);
  for (Expr& subscript : target.operands) {
    // A subscript that is the same for every index is read once, and then the store is affine.
    const bool uniform = !site.is_guarded() && !uses(subscript, domain.indices);
    subscript = lower_value(builder, std::move(subscript), uniform ? Site{} : site);
  }
  const Expr as_written = target;
  const bool in_place =
      is_one_to_one(builder, target, domain) && normalise_subscripts(builder, target, site);
  // So that `a[n / 2] += 1` is seen to read just the element that it writes.
  rewrite(value, [&](Expr& part) {
    if (same(part, as_written)) part.operands = target.operands;
  });
  value = lower_value(builder, std::move(value), site);
  if (in_place)
    emit_in_place(builder, target, std::move(value), site);
  else
    emit_scatter(builder, target, std::move(value), site, Scattering::store);
}

}  // namespace tessel::lower

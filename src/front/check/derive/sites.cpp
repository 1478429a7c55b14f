#include "front/check/derive/sites.h"

#include <algorithm>

#include "base/kernel/abi.h"
#include "front/check/arrays.h"
#include "front/check/effects.h"
#include "front/check/reduction_uses.h"

namespace tessel::check::derive {
namespace {

void add_conjuncts(Expr condition, std::vector<Expr>& guards) {
  if (condition.op == Op::literal && !is_zero(condition)) return;
  if (condition.op != Op::logical_and) return guards.push_back(std::move(condition));
  for (Expr& side : condition.operands) add_conjuncts(std::move(side), guards);
}

std::string with_role(const std::string& name, std::string_view role) {
  return name.empty() ? name : name + std::string(role);
}

}  // namespace

Site::Site(Context& context, const Expr& region) {
  for (int d = 0; d < rank_of(region); ++d)
    add(new_variable(context, {"", region.span}, Type::integer(), Origin::index), axis(region, d));
}

void Site::enter(const tree::Domain& domain) {
  for (int d = 0; const VariableId index : domain.indices) add(index, axis(domain.region, d++));
  for (const Expr& mask : domain.mask) add_conjuncts(mask, guards);
}

void Site::add(VariableId index, Expr range) {
  indices.push_back(index);
  ranges.push_back(std::move(range));
}

Site Site::where(Expr condition) const {
  Site narrower = *this;
  add_conjuncts(std::move(condition), narrower.guards);
  return narrower;
}

Site Site::along(const std::function<bool(VariableId)>& wanted) const {
  Site part;
  for (const VariableId index : indices)
    if (wanted(index)) part.add(index, range_of(index));
  return part;
}

bool Site::has(VariableId index) const { return std::ranges::count(indices, index) > 0; }

const Expr& Site::range_of(VariableId index) const {
  return ranges[std::ranges::find(indices, index) - indices.begin()];
}

bool Site::varies(const Expr& expr) const {
  if (expr.op == Op::variable) return has(VariableId(expr.id));
  if (expr.op == Op::reduce) {  // The checker's own may run over these very indices.
    const std::vector<VariableId>& own = expr.reduce[0].domain.indices;
    return std::ranges::any_of(indices, [&](VariableId index) {
      return !std::ranges::count(own, index) && names(expr, index);
    });
  }
  return std::ranges::any_of(expr.operands, [&](const Expr& part) { return varies(part); });
}

Expr Site::region() const {
  for (std::uint32_t d = 0; const Expr& range : ranges)
    if (range.op != Op::axis || range.id != d++ ||
        !reads_alike(range.operands[0], ranges[0].operands[0]))
      return product(ranges);
  return axes(ranges[0].operands[0], 0, int(ranges.size()));
}

Expr Site::guard() const {
  Expr all = boolean(true);
  for (const Expr& one : guards) all = both(std::move(all), one);
  return all;
}

Domain Site::domain(Context& context) const {
  const Site shape = indices.empty() ? Site(context, range(integer(0), integer(1))) : *this;
  return {Region::whole(shape.region()), shape.indices,
          guards.empty() ? std::vector<Expr>() : list(guard())};
}

bool is_evidently_inside(Context& context, const Site& site, const Expr& subscript,
                         const Expr& range) {
  return subscript.op == Op::variable && site.has(VariableId(subscript.id)) &&
         is_evidently_equal(context, site.range_of(VariableId(subscript.id)), range);
}

Expr box_of(const Derivation& derivation, ArrayId array) {
  const Context& context = derivation.context;
  if (array >= derivation.first_array) return context.arrays[array].region.box;
  return make(Op::region_of, Type::region(context.program.arrays[array].rank), {}, array.value);
}

VariableId variable_like(Context& context, VariableId model, const Expr* value) {
  const tree::Variable declared = context.program.variables[model];
  return new_variable(context, {declared.name, declared.span}, declared.type,
                      is_constant(context, model) ? Origin::constant : Origin::variable, value);
}

ArrayId array_like(Derivation& derivation, tree::Array model, Expr box, BorderRule border) {
  Context& context = derivation.context;
  if (model.rank > kernel::kMaxRank)
    refuse(derivation, derivation.place, "this would need an array of more than 6 dimensions",
           "use fewer indices in one statement, and fewer dimensions in a loop's arrays");
  if (!is_stable(context, box)) box = define(context, {"", derivation.place}, std::move(box));
  context.arrays.add({Region::whole(box), value_numbers(context, box), std::move(border)});
  return context.program.arrays.add(std::move(model));
}

void emit_declaration(Derivation& derivation, Name name) {
  Context& context = derivation.context;
  if (!name.is_array) return emit(context, tree::Declare{name.variable()}, derivation.place);
  const ArrayFacts& facts = context.arrays[name.array()];
  emit(context,
       tree::DeclareArray{name.array(), facts.region.box, facts.border.kind, facts.border.value},
       derivation.place);
}

Expr declare_over(Derivation& derivation, const Site& site, const Type& type) {
  Context& context = derivation.context;
  const Span span = derivation.place;
  const int rank = int(site.indices.size());
  if (rank == 0) {
    const VariableId variable = new_variable(context, {"", span}, type, Origin::variable);
    emit_declaration(derivation, variable);
    return read_variable(context, variable);
  }
  const ArrayId array = array_like(derivation, {"", type, rank, {rank}, Storage::automatic, span},
                                   site.region(), {Border::constant, zero(type)});
  emit_declaration(derivation, array);
  return element_at(context, array, read_variables(context, site.indices), span);
}

Expr computed_over(Derivation& derivation, const Site& site, Expr value) {
  if (site.indices.empty() && site.guards.empty())
    return define(derivation.context, {"", derivation.place}, std::move(value));
  Expr place = declare_over(derivation, site, value.type);
  emit_store(derivation, site, place, std::move(value));
  return place;
}

Name declare_like(Derivation& derivation, Name model, std::string_view role) {
  Context& context = derivation.context;
  Name made = model;
  if (model.is_array) {
    tree::Array array = context.program.arrays[model.array()];
    array.name = with_role(array.name, role);
    array.is_block_variable = false;
    const Expr box = box_of(derivation, model.array());
    made = array_like(derivation, std::move(array), box,
                      border_of(context, model.array(), derivation.place));
  } else {
    const tree::Variable variable = context.program.variables[model.variable()];
    made = new_variable(context, {with_role(variable.name, role), variable.span}, variable.type,
                        Origin::variable);
  }
  emit_declaration(derivation, made);
  return made;
}

void emit_copy(Derivation& derivation, Name to, Name from) {
  auto [site, place] = whole(derivation, to);
  Expr value = place;
  value.id = from.id;
  emit_store(derivation, site, std::move(place), std::move(value));
}

std::pair<Site, Expr> whole(Derivation& derivation, Name name) {
  Context& context = derivation.context;
  if (!name.is_array) return {Site(), read_variable(context, name.variable())};
  const Site site(context, box_of(derivation, name.array()));
  return {site, element_at(context, name.array(), read_variables(context, site.indices),
                           derivation.place)};
}

void emit_store(Derivation& derivation, const Site& site, Expr place, Expr value) {
  Context& context = derivation.context;
  if (root_of(place).op == Op::variable)
    return emit_if(derivation, site.guard(), [&] {
      emit(context, tree::Assign{std::move(place), std::move(value)}, derivation.place);
    });
  const Domain domain = site.domain(context);
  emit(context,
       tree::Parallel{{domain.indices, domain.region->box, domain.mask},
                      ArrayId(place.id),
                      std::move(place.operands),
                      std::move(value),
                      false,
                      place.update},
       derivation.place);
}

void emit_if(Derivation& derivation, Expr condition, const std::function<void()>& then) {
  if (condition.op == Op::literal && !is_zero(condition)) return then();
  Block block = collect(derivation.context, then);
  emit(derivation.context, tree::If{std::move(condition), std::move(block)}, derivation.place);
}

Expr reduce_over(Derivation& derivation, std::string_view reduction, const Site& site, Expr input) {
  if (std::ssize(site.indices) > kernel::kMaxRank)
    refuse(derivation, derivation.place, "this has more than 6 indices at once",
           "store an inner reduction's result in an array first");
  return fold_with_library(derivation.context, reduction, site.domain(derivation.context),
                           list(std::move(input)), derivation.place);
}

}  // namespace tessel::check::derive

#include "compiler/lower/builder.h"

#include <algorithm>

#include "base/errors.h"
#include "base/kernel/ranges.h"
#include "compiler/ir/affine.h"
#include "compiler/ir/constants.h"
#include "compiler/ir/walk.h"
#include "compiler/lower/derived_reductions.h"

namespace tessel::lower {
namespace {

bool makes_stride(const Expr& expr) { return expr.builtin == Builtin::range_by; }

bool has_strides(const tree::Program& source) {
  bool found = false;
  for_each_body(source, [&](const tree::Block& body) { found |= contains(body, makes_stride); });
  return found;
}

}  // namespace

Builder::Builder(tree::Program source) {
  program.source = std::move(source);
  has_strides_ = has_strides(program.source);
  program.procedures.add({.name = "main"});
  for (std::size_t d = 0; d < program.indices.size(); ++d)
    program.indices[d] = new_local("i" + std::to_string(d), Type::integer());
  count = declare_sum(program.source, "a test that zeros stay zeros", {}, Type::integer());
}

Block Builder::collect(const std::function<void()>& build) {
  Block block;
  Block* outer = std::exchange(block_, &block);
  const Span outer_span = span;
  build();
  block_ = outer;
  span = outer_span;
  return block;
}

void Builder::use_sweep_indices(const Space& space, Expr& expr) const {
  rewrite(expr, [&](Expr& part) {
    for (std::size_t d = 0; d < space.indices.size(); ++d)
      if (is_variable(part, space.indices[d])) part.id = program.indices[d].value;
  });
}

void Builder::emit_sweep(const Space& space, Task task, std::optional<Expr> anchor, Sharing sharing,
                         std::vector<int> ordered) {
  auto rename = [&](Expr& expr) { use_sweep_indices(space, expr); };
  if (task.mask && constant_of(*task.mask) == 1) task.mask.reset();
  for (Expr* value : values_of(task)) rename(*value);
  if (auto* store = std::get_if<Store>(&task.work)) rename(store->target);
  if (anchor) rename(*anchor);
  if (anchor && is_aligned(program, *anchor, space.region)) anchor.reset();
  task.span = span;
  emit(Sweep{space.region, std::move(anchor), sharing, {}, {std::move(task)}, std::move(ordered)});
}

Space Builder::space_of_one() {
  return {{new_local("", Type::integer())},
          region(apply(Op::range, Type::region(1), {integer(0), integer(1)}))};
}

VariableId Builder::new_local(std::string name, Type type) {
  return program.source.variables.add({std::move(name), std::move(type), span});
}

VariableId Builder::new_variable(std::string name, Type type) {
  const VariableId id = new_local(std::move(name), std::move(type));
  program.procedures[procedure].variables.push_back(id);
  return id;
}

void Builder::declare(VariableId variable, std::optional<Expr> value, bool constant) {
  program.procedures[procedure].variables.push_back(variable);
  if (constant && value && value->type.kind == Type::Kind::region) {
    program.regions[variable] = axes_of(*value);
    definitions_.insert_or_assign(variable, *value);
  }
  if (constant) constants_.insert(variable);
  if (auto known = constant && value ? in_literals(program, *value) : std::nullopt)
    program.constants.emplace(variable, std::move(*known));
  emit(Scalar{{tree::Declare{variable, std::move(value)}, span}});
}

void Builder::assign(VariableId variable, Expr value) {
  emit(Scalar{{tree::Assign{read(variable), std::move(value)}, span}});
}

VariableId Builder::hold(Expr value) {
  if (value.op == Op::variable && is_constant(value)) return VariableId(value.id);
  const VariableId id = new_local("", value.type);
  declare(id, std::move(value), true);
  return id;
}

bool Builder::is_constant(const Expr& expr) const {
  return !contains(expr, [&](const Expr& part) {
    return part.op == Op::call || part.op == Op::element || part.op == Op::reduce ||
           (part.op == Op::variable && !constants_.contains(VariableId(part.id)));
  });
}

const Expr* Builder::definition_of(const Expr& region) const {
  const auto found = definitions_.find(VariableId(region.id));
  return region.op == Op::variable && found != definitions_.end() ? &found->second : nullptr;
}

/// Value numbering: equal expressions over constants give equal ranges.
Axes Builder::axes_of(const Expr& region) {
  if (region.op == Op::variable)
    if (const auto known = program.regions.find(VariableId(region.id));
        known != program.regions.end())
      return known->second;
  if (region.op == Op::axis) return {axes_of(region.operands[0])[region.id]};
  Axes axes;
  if (region.op == Op::product) {
    for (const Expr& factor : region.operands)
      for (Axis axis : axes_of(factor)) axes.push_back(axis);
    return axes;
  }

  const bool constant = is_constant(region);
  for (const auto& [value, known] : region_values_)
    if (constant && same(value, region)) return known;
  bool unit = region.op == Op::range || (region.op == Op::builtin && !makes_stride(region));
  for (const Expr& operand : region.operands)
    if (operand.type.kind == Type::Kind::region)
      unit = unit && std::ranges::all_of(axes_of(operand), &Axis::unit_stride);
  for (int d = 0; d < region.type.length; ++d)
    axes.push_back({axis_count_++, unit || !has_strides_});
  if (const auto low = region.op == Op::range ? constant_of(region.operands[0]) : std::nullopt) {
    firsts_[axes[0].number] = *low;
    if (const auto high = constant_of(region.operands[1]))
      program.counts[axes[0].number] = kernel::range_make(*low, *high).count;
  }
  if (constant) region_values_.emplace_back(region, axes);
  return axes;
}

Expr Builder::first_of(const Region& region, int dimension) const {
  const auto known = firsts_.find(region.axes[dimension].number);
  return known != firsts_.end()
             ? integer(known->second)
             : builtin(Builtin::range_first, Type::integer(), {axis(program, region, dimension)});
}

Expr Builder::count_of(const Region& region, int dimension) const {
  const auto known = known_count(region.axes[dimension]);
  return known ? integer(*known)
               : builtin(Builtin::range_count, Type::integer(), {axis(program, region, dimension)});
}

bool Builder::equates_equals(const Expr& condition) {
  const auto& sides = condition.operands;
  if (condition.op == Op::logical_and) return equates_equals(sides[0]) && equates_equals(sides[1]);
  return condition.builtin == Builtin::range_equal && axes_of(sides[0]) == axes_of(sides[1]);
}

Region Builder::region(Expr value) {
  const VariableId variable = hold(std::move(value));
  return {variable, axes_of(read(variable))};
}

Region Builder::product(const std::vector<std::pair<Region, int>>& dimensions) {
  if (dimensions.size() > kernel::kMaxRank)
    refuse(span, "too-many-indices", "this statement has more than 6 indices at once",
           "store an inner reduction's result in an array first");
  Axes axes;
  std::vector<Expr> ranges;
  for (const auto& [whole, d] : dimensions) {
    axes.push_back(whole.axes[d]);
    ranges.push_back(axis(program, whole, d));
  }
  for (const auto& [whole, d] : dimensions)
    if (whole.axes == axes) return whole;
  return region(apply(Op::product, Type::region(axes.size()), ranges));
}

Region Builder::unknown_region(int rank, bool unit_strides) {
  const VariableId variable = new_variable("", Type::region(rank));
  constants_.insert(variable);
  Axes axes = axes_of(read(variable));
  for (Axis& axis : axes) axis.unit_stride |= unit_strides;
  return {variable, program.regions[variable] = axes};
}

ArrayId Builder::new_array(Array array) {
  array.info.below = array.info.above = std::vector<std::int64_t>(array.info.rank);
  const ArrayId id = program.arrays.add(std::move(array));
  program.procedures[procedure].arrays.push_back(id);
  return id;
}

ArrayId Builder::temporary(std::string name, Type element, const Region& region) {
  const plan::Array info{std::move(name), std::move(element), region.rank(), {region.rank()}};
  const ArrayId id = new_array({info, region, integer(int(Border::none))});
  program.arrays[id].info.span = span;
  emit(Declare{id});
  return id;
}

Expr Builder::at_index(ArrayId array, const Space& space) const {
  std::vector<Expr> subscripts;
  for (VariableId index : space.indices) subscripts.push_back(read(index));
  return element(program, array, std::move(subscripts), span);
}

bool Builder::runs_over_axis(const Space& space, const Expr& element, std::size_t d) const {
  for (std::size_t k = 0; k < space.region.axes.size(); ++k)
    if (is_variable(element.operands[d], space.indices[k]))
      return space.region.axes[k] == program.arrays[array_of(element)].region.axes[d];
  return false;
}

ArrayId Builder::materialise(std::string name, const Space& space, Expr value,
                             std::optional<Expr> mask) {
  const ArrayId array = temporary(std::move(name), value.type, space.region);
  emit_sweep(space, {Store{at_index(array, space), std::move(value)}, std::move(mask)});
  return array;
}

void Builder::refuse(Span at, std::string code, std::string message, std::string help) const {
  throw UserError(render(program.source.sources,
                         {std::move(code), std::move(message), {{at, ""}}, {}, std::move(help)}));
}

}  // namespace tessel::lower

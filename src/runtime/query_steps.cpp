#include "runtime/query_steps.h"

#include <algorithm>

#include "runtime/operand.h"
#include "sparse/indirect.h"
#include "sparse/patterns.h"

namespace tessel::runtime {
namespace {

bool can_list(Worker& worker, const plan::Access& leaf, const arrays::Region& region) {
  // An entry of a list costs about as much as this many elements of a sweep. Beyond a size, though,
  // the dense copy that a sweep needs would be the greater cost.
  constexpr double kElementsPerEntry = 16, kLargeCopy = 1e9;
  const Instance& instance = worker.instances[leaf.array];
  if (!instance.is_sparse()) return false;
  const double size = instance.sparse->shape().size();
  if (worker.plan.arrays[leaf.array].storage != Storage::sparse && size < kLargeCopy &&
      kElementsPerEntry * instance.sparse->nonzeros() > size)
    return false;
  const arrays::Format& format = instance.format;
  const bool zero_outside =
      format.border == Border::constant && format.border_value == Bytes(format.element_bytes);
  return zero_outside ||
         !first_stray(indices_of(leaf, region, worker.frame), region.box(), instance.region);
}

sparse::Relation relation_of(Worker& worker, const plan::Pattern& pattern,
                             const sparse::Shape& shape, bool with_values) {
  using Kind = plan::Pattern::Kind;
  if (pattern.kind == Kind::nonzero)
    return sparse::select(worker.team, shape,
                          worker.instances[pattern.leaf.array].sparse->sorted(worker.team),
                          indices_of(pattern.leaf, shape.region, worker.frame), with_values);
  std::optional<sparse::Relation> result;
  for (const plan::Pattern& part : pattern.parts) {
    sparse::Relation next = relation_of(worker, part, shape, false);
    result = !result                      ? std::move(next)
             : pattern.kind == Kind::both ? join(worker.team, std::move(*result), std::move(next))
                                          : unite(std::move(*result), std::move(next));
  }
  return result ? std::move(*result) : sparse::Relation{shape, {}, sparse::EntryList(1)};
}

}  // namespace

void run_step(Worker& worker, const plan::TestPattern& test) {
  const arrays::Region region = worker.frame.region(test.region, test.rank);
  bool all = !region.box().empty() && sparse::shape_for(region);
  test.pattern.for_each_leaf(
      [&](const plan::Access& leaf) { all = all && can_list(worker, leaf, region); });
  worker.frame.set(test.result, all);
}

void run_step(Worker& worker, const plan::ListPattern& list) {
  const sparse::Shape shape =
      sparse::shape_for(worker.frame.region(list.region, list.rank)).value();
  const sparse::Sorted entries =
      enumerate(worker.team, relation_of(worker, list.pattern, shape, list.values.has_value()));
  const arrays::Region region = arrays::Region::of({entries.count});
  worker.frame.set(list.entries, region.ranges[0]);
  auto declare = [&](plan::ArrayId id) {
    worker.instances.name(id) = worker.instances.declare(id, region, Border::none, {});
    return &worker.instances.for_writing(id);
  };
  std::vector<arrays::Array*> indices;
  for (plan::ArrayId id : list.indices) indices.push_back(declare(id));
  tabulate(worker.team, entries, indices, list.values ? declare(*list.values) : nullptr);
}

void run_step(Worker& worker, const plan::Clear& clear) {
  Instance& instance = worker.instances[clear.array];
  const plan::Array& array = worker.plan.arrays[clear.array];
  const sparse::EntryList none(size_of(array.element));
  worker.instances.make_sparse(
      instance, {.shape = {instance.region, row_rank_of(worker.plan.arrays[instance.declared_as])},
                 .element = array.element,
                 .tiles = std::vector(worker.team.own_tiles().size(), none)});
}

void run_step(Worker& worker, const plan::AskSparse& ask) {
  worker.frame.set(ask.result, worker.instances[ask.array].counts_as_sparse);
}

void run_step(Worker& worker, const plan::MarkSparse& mark) {
  Instance& instance = worker.instances[mark.array];
  if (worker.plan.arrays[instance.declared_as].storage == Storage::automatic)
    instance.counts_as_sparse |= worker.frame.get<bool>(mark.condition);
  if (instance.is_sparse() && !instance.counts_as_sparse) worker.instances.for_writing(instance);
}

void gather_sparse(Worker& worker, const plan::Gather& gather) {
  Instances& instances = worker.instances;
  sparse::gather(worker.team, instances[gather.source].sparse->sorted(worker.team),
                 instances.for_reading(gather.positions), instances.for_writing(gather.target));
}

void scatter_sparse(Worker& worker, const plan::Scatter& scatter) {
  Instances& instances = worker.instances;
  Instance& target = instances[scatter.target];
  const arrays::Array& values = instances.for_reading(scatter.values);
  const arrays::Array& positions = instances.for_reading(scatter.positions);
  instances.make_sparse(
      target,
      sparse::scatter(worker.team, target.sparse->sorted(worker.team), values, positions,
                      scatter.adds ? sparse::Collisions::add : sparse::Collisions::last_wins));
}

}  // namespace tessel::runtime

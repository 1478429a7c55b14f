#include "runtime/query_steps.h"

#include <cstring>

#include "base/kernel/ranges.h"
#include "base/kernel/rows.h"
#include "comm/collectives/setup.h"
#include "data/sparse/convert.h"
#include "data/sparse/queries/look_up.h"
#include "data/sparse/queries/matrix_product.h"
#include "runtime/operand.h"
#include "runtime/patterns.h"
#include "runtime/survey.h"

namespace tessel::runtime {

void run_step(Worker& worker, const plan::TestPattern& test) {
  const dense::Region region = worker.frame.region(test.region, test.rank);
  // A vast array that is read before its first store could not be dense.
  test.pattern.for_each_leaf([&](const plan::Access& leaf) {
    constexpr std::int64_t kMostDense = std::int64_t{1} << 36;
    const Instance& instance = worker.instances[leaf.array];
    if (!instance.is_sparse() && instance.region.size() > kMostDense &&
        worker.plan.arrays[instance.declared_as].storage == Storage::automatic)
      run_step(worker, plan::Clear{leaf.array, true});
  });
  const bool serves =
      !region.box().empty() && sparse::shape_for(region) && can_list(worker, test.pattern, region);
  worker.frame.set(test.result, serves);
  if (worker.job.survey)
    note_method(
        worker,
        serves ? "" : "visits every index, since " + why_not_listed(worker, test.pattern, region));
}

void KeptList::run(Worker& worker, const plan::ListPattern& list) {
  const dense::Region region = worker.frame.region(list.region, list.rank);
  std::vector<plan::ArrayId> names = list.indices;
  if (list.values) names.push_back(*list.values);
  std::vector<Leaf> leaves;
  list.pattern.for_each_leaf([&](const plan::Access& leaf) {
    leaves.push_back(
        {worker.instances[leaf.array].version(), indices_of(leaf, region, worker.frame)});
  });
  const bool is_unchanged = region == region_ && leaves == leaves_;
  region_ = region;
  leaves_ = std::move(leaves);

  if (!is_unchanged || arrays_.empty()) {
    arrays_.clear();
    const sparse::Sorted entries = list_entries(
        worker, list.pattern, sparse::shape_for(region).value(), list.values.has_value());
    note_method(worker, "lists " + std::to_string(entries.count) + " entries");
    std::vector<dense::Array*> columns;
    for (plan::ArrayId id : names) {
      arrays_.push_back(
          worker.instances.declare(id, dense::Region::of({entries.count}), Border::none, {}));
      columns.push_back(&worker.instances.for_writing(*arrays_.back()));
    }
    tabulate(worker.team, entries, std::span(columns).first(list.indices.size()),
             list.values ? columns.back() : nullptr);
  } else {
    for (const SharedInstance& kept : arrays_) worker.seals.seal_now(*kept);
  }
  worker.frame.set(list.entries, arrays_.front()->region.ranges[0]);
  for (std::size_t i = 0; i < names.size(); ++i) worker.instances.name(names[i]) = arrays_[i];
  if (!list.repeats) arrays_.clear();
}

void run_step(Worker& worker, const plan::MultiplyMatrices& multiply) {
  const auto stored_sparsely = [&](plan::ArrayId id) {
    Instance& instance = worker.instances[id];
    const plan::Array& array = worker.plan.arrays[id];
    if (instance.is_sparse()) return instance.sparse;
    return std::make_shared<sparse::Array>(
        sparse::entries_of(worker.team, worker.instances.dense(instance), row_rank_of(array),
                           array.element, sparse::Zeros::drop));
  };
  const auto left = stored_sparsely(multiply.left), right = stored_sparsely(multiply.right);
  Instance& result = worker.instances[multiply.result];
  const sparse::Shape shape{result.region, left->shape().row_rank};
  const Instance* wanted = multiply.wanted ? &worker.instances[*multiply.wanted] : nullptr;
  const bool restricts = wanted && wanted->is_sparse() && wanted->sparse->shape() == shape;
  worker.instances.make_sparse(result,
                               sparse::multiply(worker.team, *left, *right, shape,
                                                restricts ? wanted->sparse.get() : nullptr));
}

void run_step(Worker& worker, const plan::Assemble& assemble) {
  const dense::Array& rows = worker.instances.for_reading(assemble.rows);
  const Type& element = worker.plan.arrays[assemble.target].element;
  const dense::Box all = rows.region().box();
  const bool is_spare_copy = rows.layout().is_replicated() && worker.team.rank() > 0;
  sparse::EntryList entries(size_of(element));
  for (const dense::Tile& tile : rows.tiles())
    for_each_row(tile.box, [&](dense::Point at) {
      for (const int last = all.rank - 1; at[last] < tile.box.high[last]; ++at[last]) {
        auto* row = *reinterpret_cast<kernel::Row* const*>(tile.patch.at(at));
        if (row && row->count > 0 && !is_spare_copy)
          entries.append(all.offset_of(at), {row->positions(), std::size_t(row->count)},
                         row->values());
        std::free(row);
      }
    });
  Instance& target = worker.instances[assemble.target];
  worker.instances.make_sparse(target,
                               sparse::sort_entries(worker.team, {target.region, all.rank}, element,
                                                    std::move(entries), sparse::adding(element)));
}

void run_step(Worker& worker, const plan::Clear& clear) {
  Instance& instance = worker.instances[clear.array];
  if (clear.only_if_unwritten && instance.version() != 0) return;
  const plan::Array& array = worker.plan.arrays[clear.array];
  const sparse::EntryList none(size_of(array.element));
  worker.instances.make_sparse(
      instance, {.shape = {instance.region, row_rank_of(worker.plan.arrays[instance.declared_as])},
                 .element = array.element,
                 .tiles = std::vector(worker.team.own_tiles().size(), none)});
}

void check_listed_sweep(Worker& worker, const plan::Listed& listed) {
  Trap trap = worker.traps.first_anywhere();
  if (!trap) return;
  const dense::Region& swept = trap.region;
  if (trap.moment != worker.progress.moment || swept.rank == 0) worker.traps.report(trap);

  std::vector<std::int64_t> index;
  for (int d = 0; d < swept.rank; ++d) {
    const dense::Point at{trap.details.position[d]};
    if (d != listed.dimension) {
      index.push_back(kernel::range_index(swept.ranges[d], at[0]));
      continue;
    }
    for (plan::ArrayId id : listed.indices) {
      const dense::Array& indices = worker.instances.for_reading(id);
      const TileId owner = indices.layout().owner(at);
      std::int64_t own = 0;
      if (indices.owned().contains(owner))
        std::memcpy(&own, indices.tile(owner).patch.at(at), sizeof own);
      index.push_back(collectives::sum_of_all(worker.team, own));
    }
  }
  // The region that starts at that index.
  trap.region = {!listed.indices.empty() && index.size() <= dense::kMaxRank ? int(index.size())
                                                                            : 0};
  for (int d = 0; d < trap.region.rank; ++d) {
    trap.region.ranges[d] = {index[d], 2, 1};
    trap.details.position[d] = 0;
  }
  worker.traps.report(trap);
}

}  // namespace tessel::runtime

#include "runtime/traverser.h"

#include <atomic>
#include <bit>

#include "arrays/transfer.h"
#include "collectives/setup.h"
#include "runtime/operand.h"
#include "runtime/survey.h"
#include "sparse/queries/indirect.h"

namespace tessel::runtime {
namespace {

using arrays::Point;
using Lookup = plan::Traversal::Lookup;

void combine(const reductions::Operation& operation, char* totals, const sparse::Places& places,
             const char* states, arrays::Buffer& scratch) {
  if (places.stretches().empty()) {
    scratch.reserve(places.count() * operation.state_bytes());
    places.pack(totals, scratch.data(), operation.state_bytes());
    operation.combine(scratch.data(), states, places.count());
    places.unpack(scratch.data(), totals, operation.state_bytes());
  }
  for (const auto [first, count] : places.stretches()) {
    operation.combine(totals + first * operation.state_bytes(), states, count);
    states += count * operation.state_bytes();
  }
}

sparse::Sorted keys_of(const sparse::Sorted& entries) {
  sparse::Sorted keys{entries.shape, entries.element, entries.count, {}, entries.before};
  for (const sparse::EntryList& list : entries.tiles) keys.tiles.push_back(list.keys());
  return keys;
}

}  // namespace

Traverser::Traverser(Worker& worker, const plan::Traversal& step)
    : worker_(worker), step_(step), kernel_(worker.kernels.traversal_kernel(step.kernel)) {}

void Traverser::run() {
  const arrays::Region region = worker_.frame.region(step_.region, step_.rank);
  std::optional<int> row_rank;
  if (!step_.reduction)
    row_rank =
        row_rank_of(worker_.plan.arrays[worker_.instances[step_.result.access->array].declared_as]);
  array_ = pattern_.find(worker_, step_.pattern, region.factor(0, step_.bound), row_rank);
  entries_ = &array_->sorted(worker_.team);
  if (array_->skeleton() != skeleton_ || region != region_) {
    skeleton_ = array_->skeleton();
    region_ = region;
    tables_ = std::vector<KeptTable>(step_.tables.size());
    result_ = {};
  }
  if (worker_.job.survey)
    note_method(worker_, "visits " + std::to_string(entries_->count) + " entries where they lie");
  for (std::size_t t = 0; t < tables_.size(); ++t) fill(step_.tables[t], tables_[t]);

  if (!step_.reduction)
    store();
  else if (step_.result.access)
    reduce_along(*step_.reduction);
  else
    reduce_whole(*step_.reduction);
  array_.reset();
}

const std::vector<sparse::Skeleton::Slots>* Traverser::slots_of(const Table& table) const {
  const sparse::Dimensions own = table.dimensions & step_.bound_dimensions();
  if (step_.lookup_for(table) == Lookup::by_line) return &skeleton_->lines(*entries_, own);
  if (step_.lookup_for(table) == Lookup::by_number) return &skeleton_->slots(*entries_, own);
  return nullptr;
}

std::int64_t Traverser::size_of_table(const Table& table, int tile) const {
  std::int64_t size = entries_->tiles[tile].size();
  if (const auto* slots = slots_of(table)) size = (*slots)[tile].positions.size();
  if (step_.lookup_for(table) == Lookup::only_slot) size = size > 0;
  for (int d = step_.bound; d < step_.rank; ++d)
    if (table.dimensions >> d & 1) size *= region_.ranges[d].count;
  return size;
}

/// Visits the region's position for each element of the table, with 0 in the other dimensions.
void Traverser::for_each_position(const Table& table, int tile, auto visit) const {
  const auto visit_slot = [&](Point position) {
    for (int d = step_.rank; d >= step_.bound;) {
      visit(position);
      for (d = step_.rank - 1; d >= step_.bound; position[d--] = 0)
        if ((table.dimensions >> d & 1) && ++position[d] < region_.ranges[d].count) break;
    }
  };
  if (size_of_table(table, tile) == 0) return;
  if (step_.lookup_for(table) == Lookup::only_slot) return visit_slot({});
  if (const auto* slots = slots_of(table)) {
    const arrays::Box box = sparse::box_along(entries_->shape, table.dimensions);
    for (std::int64_t position : (*slots)[tile].positions) visit_slot(box.position_at(position));
    return;
  }
  const sparse::Coordinates coordinates(entries_->shape);
  entries_->tiles[tile].for_each(
      [&](sparse::Key key, const std::byte*) { visit_slot(coordinates.position_of(key)); });
}

/// Forgets the table if its subscripts have changed.
void Traverser::aim(const Table& table, KeptTable& kept, const Instance& array) const {
  const arrays::Affine positions =
      to_positions(indices_of(*table.access, region_, worker_.frame), array.region).value();
  if (positions != kept.positions) kept = {positions};
}

sparse::Route& Traverser::route_for(const Table& table, KeptTable& kept, const arrays::Array& array,
                                    sparse::Route::Way way, std::size_t bytes) const {
  if (kept.layout != array.shared_layout()) {
    kept.layout = array.shared_layout();
    kept.route.emplace(worker_.team, *kept.layout, bytes, way, [&](int tile, const auto& add) {
      for_each_position(table, tile, [&](const Point& position) { add(kept.positions(position)); });
    });
  }
  return *kept.route;
}

void Traverser::fill(const Table& table, KeptTable& kept) {
  if (!table.access) return fill_indices(table, kept);
  Instance& source = worker_.instances[table.access->array];
  aim(table, kept, source);
  if (source.is_sparse() && table.dimensions == step_.bound_dimensions() &&
      is_whole(worker_, *table.access, region_.factor(0, step_.bound)) &&
      source.sparse->has_keys_of(worker_.team, *array_)) {
    kept.addresses.clear();
    kept.version.reset();
    for (const sparse::EntryList& list : source.sparse->sorted(worker_.team).tiles)
      kept.addresses.push_back(reinterpret_cast<const char*>(list.value(0)));
    return;
  }
  if (source.version() != 0 && kept.version == source.version()) return;
  if (source.is_sparse()) {
    fill_from_sparse(table, kept, *source.sparse);
  } else {
    const arrays::Array& dense = worker_.instances.dense(source);
    const auto tables =
        route_for(table, kept, dense, sparse::Route::Way::to_tables, dense.element_bytes())
            .fetch(dense);
    kept.addresses.assign(tables.begin(), tables.end());
  }
  kept.version = source.version();
}

void Traverser::fill_indices(const Table& table, KeptTable& kept) const {
  const int d = std::countr_zero(table.dimensions);
  for (int tile = kept.buffers.size(); tile < tiles(); ++tile) {
    kept.buffers.emplace_back().reserve(size_of_table(table, tile) * sizeof(std::int64_t));
    kept.addresses.push_back(kept.buffers.back().data());
    auto* index = reinterpret_cast<std::int64_t*>(kept.buffers.back().data());
    for_each_position(table, tile, [&](const Point& at) { *index++ = region_.index_at(at)[d]; });
  }
}

void Traverser::fill_from_sparse(const Table& table, KeptTable& kept, sparse::Array& source) const {
  const std::size_t bytes = size_of(source.element());
  const sparse::Coordinates coordinates(source.shape());
  kept.buffers.resize(tiles());
  kept.addresses.clear();
  sparse::look_up(worker_.team, source.sorted(worker_.team), [&](const auto& want) {
    for (int tile = 0; tile < tiles(); ++tile) {
      kept.buffers[tile].reserve(size_of_table(table, tile) * bytes);
      char* place = kept.buffers[tile].data();
      kept.addresses.push_back(place);
      for_each_position(table, tile, [&](const Point& position) {
        want(coordinates.key_of(kept.positions(position)), std::exchange(place, place + bytes));
      });
    }
  });
}

std::int64_t Traverser::run_kernel(
    const std::function<char*(const kernel::Context&, int)>& result) {
  std::vector<const std::vector<sparse::Skeleton::Slots>*> slots;
  for (const Table& table : step_.tables) slots.push_back(slots_of(table));
  slots.push_back(slots_of(step_.result));
  const auto* lines = step_.lines() ? &skeleton_->lines(*entries_, *step_.lines()) : nullptr;

  std::atomic<std::int64_t> zeros = 0;
  const auto run_tile = [&](int thread, std::int64_t tile) {
    const kernel::Context& context = worker_.workspaces[thread].context;
    std::vector<const char*> tables;
    for (const KeptTable& kept : tables_) tables.push_back(kept.addresses[tile]);
    tables.push_back(result(context, tile));
    std::vector<const std::uint32_t*> numbers;
    for (const auto* known : slots)
      numbers.push_back(known ? (*known)[tile].numbers.data() : nullptr);
    kernel::Entries entries{std::ssize(entries_->tiles[tile]),
                            lines ? (*lines)[tile].numbers.data() : nullptr, numbers.data(),
                            tables.data()};
    kernel_(&context, &entries);
    zeros += entries.zeros;
  };
  if (tiles() == 1) {
    run_tile(0, 0);
  } else {
    worker_.threads.run(tiles(), run_tile);
  }
  for (Workspace& workspace : worker_.workspaces) worker_.note_trap(workspace);
  return zeros;
}

void Traverser::reduce_whole(plan::ReductionId id) {
  reductions::Whole& whole = worker_.whole(id);
  whole.begin();
  run_kernel([&](const kernel::Context&, int tile) {
    return whole.state(worker_.team.own_tiles().begin + tile);
  });
  whole.end();
  whole.finish();
}

void Traverser::reduce_along(plan::ReductionId id) {
  const reductions::Operation operation = worker_.operation(id);
  const std::size_t bytes = operation.state_bytes();
  Instance& instance = worker_.instances[step_.result.access->array];
  arrays::Array& target = worker_.instances.for_writing(instance);
  aim(step_.result, result_, instance);
  sparse::Route& route =
      route_for(step_.result, result_, target, sparse::Route::Way::to_owners, bytes);
  result_.buffers.resize(tiles());
  totals_.resize(tiles());
  for (int tile = 0; tile < tiles(); ++tile)
    result_.buffers[tile].reserve(size_of_table(step_.result, tile) * bytes);
  run_kernel([&](const kernel::Context& context, int tile) {
    char* const states = result_.buffers[tile].data();
    operation.reducer->identity(&context, states, size_of_table(step_.result, tile));
    return states;
  });

  for (int t = 0; const arrays::Tile& tile : target.tiles()) {
    totals_[t].reserve(tile.box.size() * bytes);
    operation.identity(totals_[t++].data(), tile.box.size());
  }
  route.deliver(result_.buffers, [&](int tile, const sparse::Places& places, const char* states) {
    combine(operation, totals_[tile].data(), places, states, scratch_);
  });
  for (int t = 0; const arrays::Tile& tile : target.tiles()) {
    arrays::Buffer packed;
    if (target.format().has_ghosts()) packed.reserve(tile.box.size() * target.element_bytes());
    char* const results = packed.data() ? packed.data() : tile.patch.at(tile.box.low);
    operation.finalize(totals_[t++].data(), results, tile.box.size());
    if (packed.data()) arrays::unpack(results, tile.patch, tile.box);
  }
  target.mark_written();
  arrays::replicate(worker_.team, target);
  worker_.team.count_round();
}

void Traverser::store() {
  Instance& target = worker_.instances[step_.result.access->array];
  const Type& element = worker_.plan.arrays[step_.result.access->array].element;
  values_.resize(tiles());
  const std::int64_t zeros = run_kernel([&](const kernel::Context&, int tile) {
    values_[tile].resize(entries_->tiles[tile].size() * size_of(element));
    return reinterpret_cast<char*>(values_[tile].data());
  });

  // The old and the new values take turns in two buffers, if the keys can stay.
  const bool keys_stay = target.is_sparse() && target.sparse->skeleton() == array_->skeleton();
  sparse::Sorted stored =
      keys_stay ? std::move(*target.sparse).take_sorted(worker_.team) : keys_of(*entries_);
  stored.element = element;
  for (int tile = 0; tile < tiles(); ++tile)
    stored.tiles[tile].swap_values(values_[tile], size_of(element));
  if (collectives::max_of_all(worker_.team, zeros) > 0)
    return worker_.instances.make_sparse(target, without_zeros(worker_.team, std::move(stored)));
  worker_.instances.make_sparse(target, std::move(stored));
  target.sparse->share(array_->skeleton());
}

}  // namespace tessel::runtime

#include "runtime/traverser.h"

#include <algorithm>
#include <atomic>
#include <bit>

#include "comm/collectives/setup.h"
#include "data/dense/transfer.h"
#include "data/sparse/queries/look_up.h"
#include "runtime/operand.h"
#include "runtime/survey.h"

namespace tessel::runtime {
namespace {

using dense::Point;
using Lookup = plan::Traversal::Lookup;

/// An array with the same keys, whose values are not yet set.
sparse::Sorted with_keys_of(const sparse::Sorted& entries, const Type& element) {
  sparse::Sorted keys{entries.shape, element, entries.count, {}, entries.before};
  for (const sparse::EntryList& list : entries.tiles)
    keys.tiles.push_back(list.keys(size_of(element)));
  return keys;
}

}  // namespace

Traverser::Traverser(Worker& worker, const plan::Traversal& step)
    : worker_(worker), step_(step), kernel_(worker.kernels.traversal_kernel(step.kernel)) {}

void Traverser::run() {
  const dense::Region region = worker_.frame.region(step_.region, step_.rank);
  std::optional<int> row_rank;
  if (!step_.reduction)
    row_rank =
        row_rank_of(worker_.plan.arrays[worker_.instances[step_.result.access->array].declared_as]);
  array_ = pattern_.find(worker_, step_.pattern, region.factor(0, step_.bound), row_rank);
  entries_ = &array_->sorted(worker_.team);
  if (array_->sparsity() != sparsity_ || region != region_) {
    sparsity_ = array_->sparsity();
    region_ = region;
    tables_ = std::vector<KeptTable>(step_.tables.size());
    result_ = {};
    seal_of_chunks_.open();
    chunks_.clear();
    for (int tile = 0; tile < tiles(); ++tile)
      chunks_.push_back(cut_into_chunks(entries_->tiles[tile].size(), lines_of(tile),
                                        step_.reduction.has_value()));
  }
  if (worker_.job.survey)
    note_method(worker_, "visits " + std::to_string(entries_->count) + " entries where they lie" +
                             (pattern_.operands_merged() > 1 ? ", after one merge" : ""));
  for (std::size_t t = 0; t < tables_.size(); ++t) fill(step_.tables[t], tables_[t]);
  pattern_.drop_values();

  if (!step_.reduction)
    store();
  else if (step_.result.access)
    reduce_along(*step_.reduction);
  else
    reduce_whole(*step_.reduction);
  array_.reset();
  note_uses();
}

void Traverser::note_uses() {
  seal_of_chunks_.use("a list of a sparse array's rows", [this](Flat& flat) { flat(chunks_); });
  for (KeptTable& kept : tables_)
    kept.seal.use("a copy of what a sparse statement reads", [&](Flat& flat) {
      for (const Buffer& buffer : kept.buffers) add_buffer(flat, buffer);
      if (kept.route) add_buffer(flat, kept.route->memory());
    });
}

const std::vector<sparse::SparsityPattern::Slots>* Traverser::slots_of(const Table& table) const {
  const sparse::Dimensions own = table.dimensions & step_.bound_dimensions();
  if (step_.lookup_for(table) == Lookup::by_line) return &sparsity_->lines(*entries_, own);
  if (step_.lookup_for(table) == Lookup::by_number) return &sparsity_->slots(*entries_, own);
  return nullptr;
}

const sparse::SparsityPattern::Slots* Traverser::lines_of(int tile) const {
  return step_.lines() ? &sparsity_->lines(*entries_, *step_.lines())[tile] : nullptr;
}

std::int64_t Traverser::size_of_table(const Table& table, int tile) const {
  std::int64_t size = entries_->tiles[tile].size();
  if (const auto* slots = slots_of(table)) size = (*slots)[tile].positions.size();
  if (step_.lookup_for(table) == Lookup::only_slot) size = size > 0;
  return size * width_of(table);
}

/// The elements in each slot.
std::int64_t Traverser::width_of(const Table& table) const {
  std::int64_t width = 1;
  for (int d = step_.bound; d < step_.rank; ++d)
    if (table.dimensions >> d & 1) width *= region_.ranges[d].count;
  return width;
}

std::size_t Traverser::element_bytes(const Table& table) const {
  if (&table == &step_.result && step_.reduction)
    return worker_.operation(*step_.reduction).state_bytes();
  return table.access ? size_of(worker_.plan.arrays[table.access->array].element)
                      : sizeof(std::int64_t);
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
    const dense::Box box = sparse::box_along(entries_->shape, table.dimensions);
    for (std::int64_t position : (*slots)[tile].positions) visit_slot(box.position_at(position));
    return;
  }
  const sparse::Coordinates coordinates(entries_->shape);
  entries_->tiles[tile].for_each(
      [&](sparse::Key key, const std::byte*) { visit_slot(coordinates.position_of(key)); });
}

/// Forgets the table if its subscripts have changed.
void Traverser::aim(const Table& table, auto& kept, const Instance& array) const {
  const dense::Affine positions =
      to_positions(indices_of(*table.access, region_, worker_.frame), array.region).value();
  if (positions == kept.positions) return;
  start_afresh(kept);
  kept.positions = positions;
}

sparse::TableContents Traverser::contents_of(const Table& table,
                                             const dense::Affine& positions) const {
  return [&, this](int tile, const auto& add) {
    for_each_position(table, tile, [&](const Point& position) { add(positions(position)); });
  };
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
  kept.seal.open();
  if (source.is_sparse()) {
    fill_from_sparse(table, kept, *source.sparse, source.format.border);
  } else {
    start_fetching(table, kept, worker_.instances.dense(source));
  }
  kept.version = source.version();
}

void Traverser::start_fetching(const Table& table, KeptTable& kept, const dense::Array& source) {
  if (!kept.route || !kept.route->serves(source)) {
    kept.route = std::make_unique<sparse::RouteToTables>(worker_.team, source,
                                                         contents_of(table, kept.positions));
    kept.waits.clear();
    const auto* slots = slots_of(table);
    for (int tile = 0; tile < tiles(); ++tile)
      kept.waits.push_back(chunks_that_read(chunks_[tile], kept.route->remote(tile),
                                            step_.lookup_for(table),
                                            slots ? &(*slots)[tile] : nullptr));
  }
  kept.addresses = kept.route->start(source);
  travelling_.push_back(&kept);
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

void Traverser::fill_from_sparse(const Table& table, KeptTable& kept, sparse::Array& source,
                                 Border border) {
  const std::size_t bytes = size_of(source.element());
  const sparse::Coordinates coordinates(source.shape());
  const dense::Box inside = source.shape().region.box();
  const bool is_by_entry = table.dimensions == step_.bound_dimensions() &&
                           source.shape() == entries_->shape && !dense::echoes(border);
  const auto shift =
      is_by_entry ? sparse::KeyShift::of(source.shape(), kept.positions, 1) : std::nullopt;
  constexpr sparse::Key kOutside{-1, 0};  // Which reads as zero, as a constant border must.
  kept.addresses.clear();
  if (shift) {
    std::vector<Buffer> merged =
        pattern_.take_values({&source.sorted(worker_.team), shift->back()});
    for (const Buffer& values : merged) kept.addresses.push_back(values.data());
    if (!merged.empty()) return kept.buffers.swap(merged);
  }
  kept.buffers.resize(tiles());
  sparse::look_up(worker_.team, source.sorted(worker_.team), [&](const auto& want) {
    for (int tile = 0; tile < tiles(); ++tile) {
      kept.buffers[tile].reserve(size_of_table(table, tile) * bytes);
      char* place = kept.buffers[tile].data();
      kept.addresses.push_back(place);
      sparse::Key keys[256];
      std::size_t count = 0;
      const auto send = [&] {
        want({keys, count}, std::exchange(place, place + count * bytes));
        count = 0;
      };
      const auto take = [&](sparse::Key key) {
        if (count == std::size(keys)) send();
        keys[count++] = key;
      };
      if (shift)
        entries_->tiles[tile].for_each(
            [&](sparse::Key key, auto) { take(shift->move(key) ? key : kOutside); });
      else
        for_each_position(table, tile, [&](const Point& position) {
          const Point at = dense::source_of(kept.positions(position), inside, border);
          take(inside.contains(at) ? coordinates.key_of(at) : kOutside);
        });
      send();
    }
  });
}

void Traverser::for_each_tile(const std::function<void(int, std::int64_t)>& work) {
  if (tiles() == 1) return work(0, 0);
  worker_.threads.run(tiles(), work);
}

/// Each tile's chunks that can run before any message has come, in order.
std::vector<std::vector<std::size_t>> Traverser::chunks_at_hand() const {
  std::vector<std::vector<std::size_t>> at_hand(tiles());
  for (int tile = 0; tile < tiles(); ++tile) {
    bool is_at_hand = true;
    for (std::size_t p = 0; p < chunks_[tile].size(); ++p) {
      is_at_hand = (is_at_hand || !chunks_[tile][p].follows) &&
                   std::ranges::none_of(travelling_, [&](const KeptTable* kept) -> bool {
                     return kept->waits[tile][p];
                   });
      if (is_at_hand) at_hand[tile].push_back(p);
    }
  }
  return at_hand;
}

/// Works ahead only for as long as some message has not come.
void Traverser::run_chunks(const ChunkRunner& run_chunk) {
  const auto have_all_arrived = [&] {
    bool all = true;
    for (KeptTable* kept : travelling_) all &= kept->route->has_arrived();
    return all;
  };
  std::vector<std::vector<std::size_t>> ahead(tiles());
  if (!have_all_arrived()) ahead = chunks_at_hand();
  const std::size_t most = std::ranges::max_element(ahead, {}, std::ranges::size)->size();
  std::size_t done = 0;
  for (; done < most && !have_all_arrived(); ++done)
    for_each_tile([&](int thread, int tile) {
      if (done < ahead[tile].size()) run_chunk(thread, tile, chunks_[tile][ahead[tile][done]]);
    });

  for (KeptTable* kept : std::exchange(travelling_, {})) kept->route->finish();
  for_each_tile([&](int thread, int tile) {
    const std::span skipped(ahead[tile].data(), std::min(done, ahead[tile].size()));
    for (std::size_t p = 0; p < chunks_[tile].size(); ++p)
      if (!std::ranges::binary_search(skipped, p)) run_chunk(thread, tile, chunks_[tile][p]);
  });
}

std::int64_t Traverser::run_kernel(
    const std::function<const char*(const kernel::Context&, int)>& result) {
  struct View {
    Lookup lookup;
    std::size_t slot_bytes;
    const std::vector<sparse::SparsityPattern::Slots>* slots;
    const std::vector<const char*>& addresses;
  };
  std::vector<const char*> results(tiles());
  for_each_tile([&](int thread, int tile) {
    results[tile] = result(worker_.workspaces[thread].context, tile);
  });
  std::vector<View> views;
  for (std::size_t t = 0; t <= tables_.size(); ++t) {
    const bool is_result = t == tables_.size();
    const Table& table = is_result ? step_.result : step_.tables[t];
    views.push_back({step_.lookup_for(table), width_of(table) * element_bytes(table),
                     slots_of(table), is_result ? results : tables_[t].addresses});
  }

  std::atomic<std::int64_t> zeros = 0;
  run_chunks([&](int thread, int tile, const Chunk& chunk) {
    std::vector<const char*> tables(views.size());
    std::vector<const std::uint32_t*> numbers(views.size());
    for (std::size_t t = 0; const auto& [lookup, slot_bytes, slots, addresses] : views) {
      if (lookup == Lookup::by_number) numbers[t] = &(*slots)[tile].numbers[chunk.begin];
      tables[t++] = addresses[tile] + first_slot(chunk, lookup) * slot_bytes;
    }
    kernel::Entries entries{chunk.end - chunk.begin, chunk.line_ends.data(), numbers.data(),
                            tables.data()};
    kernel_(&worker_.workspaces[thread].context, &entries);
    if (entries.zeros > 0) zeros += entries.zeros;
  });
  for (Workspace& workspace : worker_.workspaces) worker_.note_trap(workspace);
  return zeros;
}

void Traverser::reduce_whole(plan::ReductionId id) {
  reductions::WholeReduction& whole = worker_.whole(id);
  whole.begin();
  run_kernel([&](const kernel::Context&, int tile) {
    return whole.state(worker_.team.own_tiles().begin + tile);
  });
  whole.end();
}

void Traverser::reduce_along(plan::ReductionId id) {
  const reductions::Operation operation = worker_.operation(id);
  const std::size_t bytes = operation.state_bytes();
  Instance& instance = worker_.instances[step_.result.access->array];
  dense::Array& target = worker_.instances.for_writing(instance);
  aim(step_.result, result_, instance);
  if (result_.layout != target.shared_layout()) {
    result_.layout = target.shared_layout();
    result_.route = std::make_unique<scatter::Reduce>(
        sparse::plan_to_owners(worker_.team, *result_.layout, bytes,
                               contents_of(step_.result, result_.positions)),
        operation.combiner());
  }
  result_.route->begin();
  run_kernel([&](const kernel::Context& context, int tile) {
    char* const states = result_.route->leaves(tile);
    operation.reducer->identity(&context, states, size_of_table(step_.result, tile));
    return states;
  });
  result_.route->start();
}

void Traverser::deliver() {
  const reductions::Operation operation = worker_.operation(*step_.reduction);
  const std::size_t bytes = operation.state_bytes();
  dense::Array& target = worker_.instances.for_writing(step_.result.access->array);
  result_.route->finish();
  Buffer states;
  for (int t = 0; const dense::Tile& tile : target.tiles()) {
    Buffer packed;
    if (target.format().has_ghosts()) packed.reserve(tile.box.size() * target.element_bytes());
    char* const results = packed.data() ? packed.data() : tile.patch.at(tile.box.low);
    states.reserve(std::min<std::int64_t>(scatter::kBlock, tile.box.size()) * bytes);
    for (std::int64_t done = 0; done < tile.box.size(); done += scatter::kBlock) {
      const auto count = std::min<std::int64_t>(scatter::kBlock, tile.box.size() - done);
      result_.route->totals(t, done / scatter::kBlock, count, states.data());
      operation.finalize(states.data(), results + done * target.element_bytes(), count);
    }
    if (packed.data()) dense::unpack(results, tile.patch, tile.box);
    ++t;
  }
  target.mark_written();
  dense::replicate(worker_.team, target);
}

void Traverser::store() {
  Instance& target = worker_.instances[step_.result.access->array];
  const Type& element = worker_.plan.arrays[step_.result.access->array].element;
  worker_.instances.before_change(target);
  // An entry's new value needs no other entry's old one, except through a copy. So if the keys can
  // stay, the values are overwritten where they lie.
  const bool keys_stay = target.is_sparse() && target.sparse->sparsity() == array_->sparsity();
  sparse::Sorted stored = keys_stay ? sparse::Sorted() : with_keys_of(*entries_, element);
  const sparse::Sorted& written = keys_stay ? target.sparse->sorted(worker_.team) : stored;
  const std::int64_t zeros = run_kernel([&](const kernel::Context&, int tile) {
    return reinterpret_cast<const char*>(written.tiles[tile].value(0));
  });
  if (keys_stay) stored = std::move(*target.sparse).take_sorted(worker_.team);
  if (collectives::max_of_all(worker_.team, zeros) > 0)
    return worker_.instances.make_sparse(
        target, without_zeros(worker_.team, std::move(stored),
                              unstored_zeros(worker_.plan.arrays[target.declared_as])));
  worker_.instances.make_sparse(target, std::move(stored));
  target.sparse->share(array_->sparsity());
}

}  // namespace tessel::runtime

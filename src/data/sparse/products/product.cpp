#include "data/sparse/products/product.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/errors.h"
#include "base/thresholds.h"

namespace tessel::sparse {
namespace {

/// Whether a line that was prefetched as non-temporal stays in the second cache, where the
/// transposed product finds it, and skips only the third. That is up to the processor,
/// so add a family only once it has been timed (journal/streaming-the-matrix.md).
bool streams_through_second_cache() {
#ifdef __x86_64__
  return __builtin_cpu_is("amdfam19h") != 0;
#else
  return false;
#endif
}

/// Whether this machine's part of the matrix is larger than all of its caches. A few workers leave
/// the memory time to spare, and showed no gain.
bool should_stream(const Operator& matrix, int workers) {
  if (has_low_thresholds()) return true;
  // A virtual machine does not tell the truth about its caches. Such a processor has 2 MB for each
  // hardware thread, and one thread may fill 32.
  constexpr std::int64_t kBytesPerThread = 3 << 20, kLeastBytes = 64 << 20;
  static const std::int64_t threads = sysconf(_SC_NPROCESSORS_ONLN);
  const std::int64_t bytes = std::int64_t(matrix.counts().formats.bytes) / workers *
                             std::min<std::int64_t>(workers, threads);
  return streams_through_second_cache() && 2 * std::int64_t{workers} > threads &&
         bytes > std::max(kLeastBytes, kBytesPerThread * threads);
}

}  // namespace

void SideOperand::update(const SidePlan& link, const dense::Array& array, bool by_slot,
                         bool by_block) {
  if (version_ != array.version()) copy(link, array, by_slot, by_block);
  seal_.use("a copy of a product's operand", [this](Flat& flat) {
    if (fetch_) add_buffer(flat, fetch_->memory());
    for (const Buffer& blocks : blocks_)
      if (block_bytes_ > 0) add_buffer(flat, blocks);
  });
}

void SideOperand::copy(const SidePlan& link, const dense::Array& array, bool by_slot,
                       bool by_block) {
  seal_.open();
  TESSEL_CHECK(array.layout() == *link.layout,
               "an operand is not laid out like its product's side");
  version_ = array.version();
  if (by_slot && !fetch_) fetch_.emplace(link.plan, array.element_bytes());
  if (by_slot) fetch_->begin();
  for (const SidePlan::Owner& owner : link.owners)
    if (by_block)
      block_bytes_ = std::max(block_bytes_, owner.blocks.most_elements() * array.element_bytes());
  blocks_.resize(link.owners.size());
  for (int tile = 0; const SidePlan::Owner& owner : link.owners) {
    blocks_[tile].reserve(owner.blocks.count() * block_bytes_ +
                          owner.blocks.most_elements() * array.element_bytes());
    for (std::int64_t block = 0; block < owner.blocks.count(); ++block) {
      char* const column = blocks_[tile].data() + block * block_bytes_;
      dense::pack(array.tiles()[tile].patch, owner.blocks[block], column);
      if (by_slot) link.put(*fetch_, tile, block, column);
    }
    ++tile;
  }
  if (!by_slot) return;
  fetch_->start();
  fetch_->finish();
  slots_.clear();
  for (int tile = 0; tile < std::ssize(link.owners); ++tile) slots_.push_back(fetch_->take(tile));
}

Product::Product(std::shared_ptr<const Operator> matrix, bool transposed, Arithmetic arithmetic)
    : matrix_(std::move(matrix)),
      arithmetic_(std::move(arithmetic)),
      from_(transposed ? Side::rows : Side::columns),
      to_(transposed ? Side::columns : Side::rows),
      feeds_home_(matrix_->home() == from_),
      emits_home_(matrix_->home() == to_),
      is_streamed_(should_stream(*matrix_, fed_side().plan->team().size())) {
  const bool has_displaced = matrix_->counts().displaced > 0;
  if (!feeds_home_ || has_displaced) fetch_.emplace(fed_side().plan, arithmetic_.vector_bytes);
  if (!emits_home_ || has_displaced) reduce_.emplace(result_side().plan, arithmetic_.states);
  for (const Shard& shard : matrix_->shards())
    tiles_.push_back(
        {.shard = shard, .prunings = std::vector<Pruning>(emits_home_ ? shard.home.blocks() : 0)});
  if (!emits_home_) return;
  // A recorded total moves about as many bytes as a replay spares.
  const auto kBlocksForEachRecorded = threshold<std::int64_t>(4, 1);
  std::int64_t blocks = 0, recorded = 0;
  for (int tile = 0; tile < std::ssize(tiles_); ++tile)
    for (std::size_t block = 0; block < result_side().owners[tile].sizes.size(); ++block, ++blocks)
      recorded += takes_totals(tile, std::int64_t(block));
  can_record_ = recorded * kBlocksForEachRecorded <= blocks;
}

void Product::run(kernel::ProductKernel kernel, std::span<const Panel> panels, const char* vector,
                  char* states, const char* scales) const {
  const kernel::ProductCall call{.panels = panels.data(),
                                 .count = panels.size(),
                                 .vector = vector,
                                 .states = states,
                                 .operands = &scales,
                                 .is_streamed = is_streamed_};
  kernel(arithmetic_.context, &call);
}

void Product::clear_slots(int tile) {
  arithmetic_.states.identity(reduce_->leaves(tile), result_side().slots(tile));
}

void Product::begin_feed(Last last, const dense::Array* scales) {
  has_scales_ = scales != nullptr;
  if (scales) scales_.update(result_side(), *scales, reduce_.has_value(), emits_home_);
  if (fetches()) fetch_->begin(last);
  if (!feeds_home_) return;
  reduce_->begin(last);
  for (int tile = 0; tile < std::ssize(tiles_); ++tile) {
    clear_slots(tile);
    tiles_[tile].next_block = 0;
  }
}

void Product::feed_home(int tile, std::int64_t block, const char* column) {
  run(arithmetic_.across, tiles_[tile].shard.home.of_block(block), column, reduce_->leaves(tile),
      scales_in_slots(tile));
}

void Product::feed(int tile, std::int64_t block, const char* column) {
  if (fetches()) fed_side().put(*fetch_, tile, block, column);
  Tile& own = tiles_[tile];
  if (!feeds_home_ || own.shard.home.blocks() == 0) return;
  const auto is_interior = [&](std::int64_t which) {
    return std::ranges::binary_search(own.shard.interior, which);
  };
  if (block != own.next_block || is_interior(block))
    own.waiting[block].assign(
        column, column + fed_side().owners[tile].sizes[block] * arithmetic_.vector_bytes);
  else
    feed_home(tile, own.next_block++, column);
  for (auto next = own.waiting.find(own.next_block);
       next != own.waiting.end() && next->first == own.next_block; ++own.next_block) {
    if (!is_interior(next->first)) feed_home(tile, next->first, next->second.data());
    next = is_interior(next->first) ? std::next(next) : own.waiting.erase(next);
  }
}

bool Product::feed_in_place(int tile, std::int64_t block, const kernel::VectorInPlace& vector) {
  Tile& own = tiles_[tile];
  if (!arithmetic_.across_in_place || !feeds_home_) return false;
  if (fetches() && fetch_->wants(tile, block)) return false;
  if (own.shard.home.blocks() == 0) return true;
  const std::span<const Panel> panels = own.shard.home.of_block(block);
  if (block != own.next_block || std::ranges::binary_search(own.shard.interior, block) ||
      own.waiting.contains(block + 1) || std::ranges::any_of(panels, &Panel::bands))
    return false;
  run(arithmetic_.across_in_place, panels, reinterpret_cast<const char*>(&vector),
      reduce_->leaves(tile), scales_in_slots(tile));
  ++own.next_block;
  return true;
}

void Product::multiply(const ForEachTile& for_each_tile, const Fusion& fusion) {
  emitted_again_ |= std::exchange(emissions_, 0) > 1;
  for (int tile = 0; Tile & own : tiles_) {
    TESSEL_CHECK(!feeds_home_ || own.next_block == own.shard.home.blocks(),
                 "a product was not fed every block of its vector");
    own.is_kept.assign(result_side().owners[tile++].sizes.size(), false);
  }
  if (whole_rows_done_ && !has_cut_rows()) return void(whole_rows_done_ = false);
  is_fetching_ = fetches();
  if (is_fetching_) fetch_->start();
  if (is_fetching_ && matrix_->all_lodge()) {
    if (emits_home_) multiply_lodgers_early(for_each_tile);
  } else if (matrix_->counts().displaced > 0 || (reduce_ && !feeds_home_)) {
    if (fusion.back) {
      fusion.back->reduce_->begin();
      fusion.back->whole_rows_done_ = true;
      fused_operands_.resize(fusion.operands.size());
      for (std::size_t i = 0; i < fusion.operands.size(); ++i)
        fused_operands_[i].update(result_side(), *fusion.operands[i], true, false);
    }
    reduce_->begin();
    for_each_tile(int(tiles_.size()), [&](int tile) {  // While the fetch is on its way.
      if (!feeds_home_ && !whole_rows_done_) clear_slots(tile);
      if (fusion.back) fusion.back->clear_slots(tile);
    });
    if (is_fetching_) fetch_->finish();
    for_each_tile(int(tiles_.size()), [&](int tile) {
      if (is_fetching_) tiles_[tile].slots = fetch_->take(tile);
      if (fusion.back) multiply_fused(tile, fusion);
      multiply_displaced(tile, !fusion.back && !whole_rows_done_);
    });
    is_fetching_ = false;
  }
  whole_rows_done_ = false;
  if (!reduce_) return;
  result_side().plan->team().endpoint().send_together([&] {
    reduce_->start();
    // Its sums are complete and still in cache, and can travel while the workers meet in between.
    if (fusion.back && !has_cut_rows()) fusion.back->reduce_->start();
  });
  if (std::ranges::all_of(tiles_, [](const Tile& own) { return own.waiting.empty(); })) return;
  for_each_tile(int(tiles_.size()), [&](int tile) {
    for (const auto& [block, column] : std::exchange(tiles_[tile].waiting, {}))
      feed_home(tile, block, column.data());
  });
}

/// Their elements of the vector are this worker's own, so their sums travel beside the fetch.
void Product::multiply_lodgers_early(const ForEachTile& for_each_tile) {
  reduce_->begin();
  for_each_tile(int(tiles_.size()), [&](int tile) {
    clear_slots(tile);
    tiles_[tile].slots = fetch_->take_own(tile);
    multiply_displaced(tile, false);
  });
}

void Product::finish_fetch(const ForEachTile& for_each_tile) {
  if (!std::exchange(is_fetching_, false)) return;
  if (!reduce_) work_ahead();
  fetch_->finish();
  for_each_tile(int(tiles_.size()), [&](int tile) {
    tiles_[tile].slots = fetch_->take(tile);
    // These are lodgers. Their sums are this worker's own, so the others have left without them.
    if (feeds_home_) multiply_displaced(tile, false);
  });
}

void Product::multiply_displaced(int tile, bool with_whole_rows) {
  const Shard& shard = tiles_[tile].shard;
  const kernel::ProductKernel kernel = from_ == Side::rows ? arithmetic_.across : arithmetic_.along;
  for (const Panels* displaced : {&shard.whole_rows, &shard.cut_rows})
    if (with_whole_rows || displaced != &shard.whole_rows)
      run(kernel, displaced->all(), tiles_[tile].slots, reduce_->leaves(tile),
          scales_in_slots(tile));
}

void Product::multiply_fused(int tile, const Fusion& fusion) {
  Tile& own = tiles_[tile];
  Product& back = *fusion.back;
  own.scratch.reserve(result_side().slots(tile) * back.arithmetic_.vector_bytes);
  std::vector<const char*> operands{scales_in_slots(tile)};
  for (const SideOperand& operand : fused_operands_) operands.push_back(operand.slots(tile));
  const std::span<const Panel> panels = own.shard.whole_rows.all();
  const kernel::ProductCall call{.panels = panels.data(),
                                 .count = panels.size(),
                                 .vector = own.slots,
                                 .states = reduce_->leaves(tile),
                                 .operands = operands.data(),
                                 .back_vector = own.scratch.data(),
                                 .back_states = back.reduce_->leaves(tile),
                                 .is_streamed = is_streamed_};
  fusion.kernel(arithmetic_.context, &call);
}

void Product::begin_emit(const ForEachTile& for_each_tile) {
  ++emissions_;
  finish_fetch(for_each_tile);
  if (reduce_) reduce_->finish();
  for (int tile = 0; tile < std::ssize(tiles_); ++tile)
    if (keeps(tile)) kept(tile, 0);  // Gets the memory before threads can race for it.
}

/// Keeping an element moves about as many bytes as two of its terms do.
bool Product::keeps(int tile) const {
  if (!emitted_again_) return false;
  const std::int64_t terms = (emits_home_ ? tiles_[tile].shard.home.counts().nonzeros() : 0) +
                             (reduce_ ? reduce_->terms(tile) : 0);
  return terms > 2 * result_side().owners[tile].blocks.box().size();
}

/// Multiplies interior blocks while the fetch is on the network, and stops when it has arrived.
/// Inside one machine messages take no time, and this measured slower than waiting.
void Product::work_ahead() {
  if (!fed_side().plan->reaches_another_machine()) return;
  for (int tile = 0; tile < std::ssize(tiles_); ++tile) {
    for (bool first = true; const std::int64_t block : tiles_[tile].shard.interior) {
      if (fetch_->has_arrived()) return;
      if (std::exchange(first, false)) tiles_[tile].slots = fetch_->take_own(tile);
      compute(tile, block, kept(tile, block));
      tiles_[tile].is_kept[block] = true;
    }
  }
}

char* Product::kept(int tile, std::int64_t block) {
  const dense::Blocks& blocks = result_side().owners[tile].blocks;
  const std::size_t block_bytes = blocks.most_elements() * arithmetic_.result_bytes;
  tiles_[tile].kept.reserve(blocks.count() * block_bytes);
  return tiles_[tile].kept.data() + block * block_bytes;
}

char* Product::states_for(char* column, std::size_t count) const {
  if (!arithmetic_.finalize) return column;
  thread_local Buffer scratch;
  scratch.reserve(count * arithmetic_.states.element_bytes);
  return scratch.data();
}

void Product::compute(int tile, std::int64_t block, char* column, const bool* wanted, Holds holds) {
  const std::size_t count = result_side().owners[tile].sizes[block];
  char* const states = states_for(column, count);
  if (takes_totals(tile, block))
    reduce_->totals(tile, block, count, states);
  else if (holds != Holds::zeros || states != column || arithmetic_.states.real_bytes == 0)
    arithmetic_.states.identity(states, count);
  add_home(tiles_[tile].slots, tile, block, states, column, wanted);
}

void Product::add_home(const char* slots, int tile, std::int64_t block, char* states, char* column,
                       const bool* wanted) {
  Tile& own = tiles_[tile];
  const std::size_t count = result_side().owners[tile].sizes[block];
  if (emits_home_ && own.shard.home.blocks() > 0) {
    std::span<const Panel> panels = own.shard.home.of_block(block);
    if (wanted)
      panels =
          own.prunings[block].panels_for(panels, own.shard.home.element_bytes(), {wanted, count});
    run(arithmetic_.along, panels, slots, states,
        has_scales_ ? scales_.block(tile, block) : nullptr);
  }
  if (arithmetic_.finalize) arithmetic_.finalize(states, column, count);
}

void Product::emit(int tile, std::int64_t block, char* column, const bool* wanted, Holds holds) {
  Tile& own = tiles_[tile];
  const std::size_t bytes = result_side().owners[tile].sizes[block] * arithmetic_.result_bytes;
  if (own.is_kept[block]) return void(std::memcpy(column, kept(tile, block), bytes));
  own.is_kept[block] = keeps(tile);
  compute(tile, block, column, own.is_kept[block] ? nullptr : wanted, holds);
  if (own.is_kept[block]) std::memcpy(kept(tile, block), column, bytes);
}

void Product::record(int tile, Record& record) const {
  const char* const slots = tiles_[tile].slots;
  record.slots.assign(slots, slots + fed_side().slots(tile) * arithmetic_.vector_bytes);
  record.totals.clear();
  const std::vector<std::uint16_t>& sizes = result_side().owners[tile].sizes;
  for (std::int64_t block = 0; reduce_ && block < std::ssize(sizes); ++block) {
    if (!takes_totals(tile, block)) continue;
    std::vector<char>& totals = record.totals[block];
    totals.resize(sizes[block] * arithmetic_.states.element_bytes);
    reduce_->totals(tile, block, sizes[block], totals.data());
  }
}

void Product::emit_from(const Record& record, int tile, std::int64_t block, char* column) {
  const std::size_t count = result_side().owners[tile].sizes[block];
  char* const states = states_for(column, count);
  if (const auto totals = record.totals.find(block); totals != record.totals.end())
    std::ranges::copy(totals->second, states);
  else
    arithmetic_.states.identity(states, count);
  add_home(record.slots.data(), tile, block, states, column, nullptr);
}

void Product::settle() {
  if (fetch_) fetch_->finish();
  if (reduce_) reduce_->finish();
}

}  // namespace tessel::sparse

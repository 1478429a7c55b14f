#include "sparse/product.h"

#include <algorithm>
#include <cstring>

#include "base/errors.h"

namespace tessel::sparse {
namespace {

constexpr std::size_t kBlock = arrays::Blocks::kMostElements;

}  // namespace

Product::Product(collectives::Team& team, std::shared_ptr<const Operator> matrix, bool transposed)
    : team_(team),
      matrix_(std::move(matrix)),
      kernels_(kernels_for(matrix_->element_bytes())),
      from_(transposed ? Side::rows : Side::columns),
      to_(transposed ? Side::columns : Side::rows),
      tiles_(team.own_tiles().size()),
      feeds_home_(matrix_->home() == from_),
      emits_home_(matrix_->home() == to_),
      work_(tiles_) {
  const bool has_guests = matrix_->counts().guests > 0;
  if (!feeds_home_ || has_guests)
    spread_.emplace(team, matrix_->link(from_), matrix_->element_bytes());
  if (!emits_home_ || has_guests)
    collect_.emplace(team, matrix_->link(to_), matrix_->element_bytes());
  for (int tile = 0; const Shard& shard : matrix_->shards()) {
    Work& work = work_[tile++];
    work.by_factor = arrays::Buffer(shard.factor_count() * matrix_->element_bytes(),
                                    arrays::Buffer::Start::zeros);
    work.interior.reserve(shard.interior.size() * kBlock * matrix_->element_bytes());
  }
}

char* Product::interior_column(int tile, std::size_t i) const {
  return work_[tile].interior.data() + i * kBlock * matrix_->element_bytes();
}

void Product::begin_feed(Last last) {
  if (spreads()) spread_->begin(last);
  if (!feeds_home_) return;
  collect_->begin(last);
  for (int tile = 0; tile < tiles_; ++tile) {
    collect_->clear(tile);
    work_[tile].next = 0, work_[tile].set_aside = 0;
  }
}

void Product::feed(int tile, std::int64_t block, const char* column) {
  if (spreads()) spread_->pack(tile, block, column);
  if (feeds_home_ && !matrix_->shards()[tile].home.empty()) feed_home(tile, block, column);
}

void Product::feed_home(int tile, std::int64_t block, const char* column) {
  Work& work = work_[tile];
  if (block != work.next) {
    const std::int64_t count = matrix_->link(from_).owners[tile].sizes[block];
    work.early[block].assign(column, column + count * matrix_->element_bytes());
    return;
  }
  feed_in_turn(tile, column);
  for (auto first = work.early.begin(); first != work.early.end() && first->first == work.next;
       first = work.early.erase(first))
    feed_in_turn(tile, first->second.data());
  if (work.next == matrix_->shards()[tile].home.blocks()) contract(tile);
}

void Product::feed_in_turn(int tile, const char* column) {
  const Shard& shard = matrix_->shards()[tile];
  Work& work = work_[tile];
  const std::int64_t block = work.next++;
  if (work.by_factor.data()) {  // Setting blocks aside would take a second pass over the factors.
    update_from(shard.home.of_block(block), column, work.by_factor.data());
  } else if (work.set_aside < shard.interior.size() && shard.interior[work.set_aside] == block) {
    std::memcpy(interior_column(tile, work.set_aside++), column,
                matrix_->link(from_).owners[tile].sizes[block] * matrix_->element_bytes());
  } else {
    update_from(shard.home.of_block(block), column, collect_->slots(tile));
  }
}

void Product::update_from(std::span<const Panel> panels, const char* column, char* sums) const {
  for (const Panel& panel : panels) kernels_.update(panel, column, sums);
}

void Product::feed_interior(int tile) {
  const Shard& shard = matrix_->shards()[tile];
  for (std::size_t i = 0; i < work_[tile].set_aside; ++i)
    update_from(shard.home.of_block(shard.interior[i]), interior_column(tile, i), collect_->slots(tile));
}

/// Takes the sums for a tile's factors to its slots, and leaves zeros for the next time.
void Product::contract(int tile) {
  const arrays::Buffer& sums = work_[tile].by_factor;
  if (sums.size() == 0) return;
  for (const Panel& panel : matrix_->shards()[tile].factors)
    kernels_.update(panel, sums.data(), collect_->slots(tile));
  std::memset(sums.data(), 0, sums.size());
}

/// Multiplies a tile's slots by its factors.
void Product::expand(int tile) {
  const arrays::Buffer& terms = work_[tile].by_factor;
  if (!emits_home_ || terms.size() == 0) return;
  std::memset(terms.data(), 0, terms.size());
  for (const Panel& panel : matrix_->shards()[tile].factors)
    kernels_.dot(panel, spread_->slots(tile), terms.data(), false);
}

void Product::multiply(const ForEachTile& for_each_tile, RoundTrip round_trip) {
  if (std::exchange(emissions_, 0) > 1) keep_costly_results();
  for (Work& work : work_) std::ranges::fill(work.in_result, false);
  for (int tile = 0; feeds_home_ && tile < tiles_; ++tile)
    TESSEL_CHECK(work_[tile].next == matrix_->shards()[tile].home.blocks(),
                 "a product was not fed every block of its vector");
  const bool spreading = spreads();
  if (spreading) spread_->send();
  unpacked_ = !spreading;

  if (matrix_->counts().guests > 0 || (collect_ && !feeds_home_)) {
    if (!can_round_trip()) round_trip = {};
    if (round_trip.back) round_trip.back->collect_->begin(Last::still_wanted);
    if (round_trip.weights) fetch_weights(*round_trip.weights);
    collect_->begin();
    if (spreading) spread_->wait();
    for_each_tile(tiles_, [&](int tile) {
      if (spreading) spread_->unpack(tile);
      expand(tile);
      if (!feeds_home_ && !whole_rows_done_) collect_->clear(tile);
      apply_guests(tile, round_trip);
    });
    unpacked_ = true;
    if (round_trip.back) round_trip.back->whole_rows_done_ = true;
  }
  whole_rows_done_ = false;
  collected_ = !collect_;
  if (!collect_) return;
  collect_->send();
  if (std::ranges::any_of(work_, &Work::set_aside))
    for_each_tile(tiles_, [&](int tile) { feed_interior(tile); });
  collect_->send_own();
}

void Product::apply_guests(int tile, RoundTrip round_trip) {
  const Shard& shard = matrix_->shards()[tile];
  const char* vector = spread_->slots(tile);
  char* result = collect_->slots(tile);
  const auto apply = [&](const Panels& panels) {
    for (const Panel& panel : panels) {
      if (from_ == Side::rows)
        kernels_.update(panel, vector, result);
      else
        kernels_.dot(panel, vector, result, feeds_home_);
    }
  };
  if (round_trip.back) {
    Collect& back = *round_trip.back->collect_;
    back.clear(tile);
    const char* weights = round_trip.weights ? weights_->slots(tile) : nullptr;
    for (const Panel& panel : shard.whole_rows)
      kernels_.round_trip(panel, vector, weights, result, back.slots(tile));
  } else if (!whole_rows_done_) {
    apply(shard.whole_rows);
  }
  apply(shard.cut_rows);
}

void Product::fetch_weights(const arrays::Array& weights) {
  if (weights_ && weights_version_ == weights.version()) return;
  const Link& link = matrix_->link(Side::rows);
  TESSEL_CHECK(weights.layout() == *link.layout, "weights are not laid out like the rows");
  if (!weights_) weights_.emplace(team_, link, matrix_->element_bytes());
  weights_version_ = weights.version();

  std::vector<double> column(arrays::Blocks::kMostElements);
  weights_->begin();
  for (int tile = 0; tile < tiles_; ++tile)
    for (std::int64_t block = 0; block < link.owners[tile].blocks.count(); ++block) {
      arrays::pack(weights.tiles()[tile].patch, link.owners[tile].blocks[block], column.data());
      weights_->pack(tile, block, reinterpret_cast<const char*>(column.data()));
    }
  weights_->send();
  weights_->wait();
  for (int tile = 0; tile < tiles_; ++tile) weights_->unpack(tile);
}

/// Keeping an element moves about as many bytes as two nonzeros do.
void Product::keep_costly_results() {
  for (int tile = 0; emits_home_ && tile < tiles_; ++tile) {
    const arrays::Blocks& blocks = matrix_->link(to_).owners[tile].blocks;
    Work& work = work_[tile];
    const std::int64_t nonzeros = matrix_->shards()[tile].home.counts().nonzeros();
    if (!work.in_result.empty() || nonzeros <= 2 * blocks.box().size()) continue;
    work.result = arrays::Buffer(blocks.count() * blocks.most_elements() * matrix_->element_bytes(),
                                 arrays::Buffer::Start::zeros);
    work.in_result.resize(blocks.count());
  }
}

void Product::begin_emit(const ForEachTile& for_each_tile) {
  ++emissions_;
  if (!std::exchange(unpacked_, true)) {
    work_ahead();
    spread_->wait();
    for_each_tile(tiles_, [&](int tile) { spread_->unpack(tile), expand(tile); });
  }
  if (!std::exchange(collected_, true)) collect_->wait();
}

/// Goes on only until the messages are there. Inside a machine they take no time, and this measured
/// slower than waiting.
void Product::work_ahead() {
  for (Work& work : work_) work.set_aside = 0;
  if (!matrix_->link(from_).reaches_another_machine) return;
  for (int tile = 0; tile < tiles_; ++tile)
    for (const std::int64_t block : matrix_->shards()[tile].interior) {
      if (spread_->has_arrived()) return;
      Work& work = work_[tile];
      if (work.set_aside == 0) spread_->unpack_own(tile), expand(tile);
      emit(tile, block, interior_column(tile, work.set_aside));
      ++work.set_aside;
    }
}

void Product::emit(int tile, std::int64_t block, char* column) {
  const Link::Owner& owner = matrix_->link(to_).owners[tile];
  const std::size_t bytes = owner.sizes[block] * matrix_->element_bytes();
  if (work_[tile].result.size() == 0) return compute(tile, block, column, bytes);
  char* const kept =
      work_[tile].result.data() + block * owner.blocks.most_elements() * matrix_->element_bytes();
  if (std::exchange(work_[tile].in_result[block], true)) return void(std::memcpy(column, kept, bytes));
  compute(tile, block, column, bytes);
  std::memcpy(kept, column, bytes);
}

void Product::compute(int tile, std::int64_t block, char* column, std::size_t bytes) const {
  for (std::size_t i = 0; emits_home_ && i < work_[tile].set_aside; ++i)
    if (matrix_->shards()[tile].interior[i] == block)
      return void(std::memcpy(column, interior_column(tile, i), bytes));
  if (collect_)
    collect_->sum_into(tile, block, column);
  else
    std::memset(column, 0, bytes);
  if (!emits_home_ || matrix_->shards()[tile].home.empty()) return;
  const char* by_factor = work_[tile].by_factor.data();
  const char* vector = by_factor ? by_factor : spread_->slots(tile);
  for (bool adds = collect_.has_value(); const Panel& panel : matrix_->shards()[tile].home.of_block(block))
    kernels_.dot(panel, vector, column, std::exchange(adds, true));
}

void Product::settle() {
  if (!unpacked_) spread_->wait();
  if (collect_) collect_->begin();
}

}  // namespace tessel::sparse

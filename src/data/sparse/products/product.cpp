#include "data/sparse/products/product.h"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <cstring>

#include "base/errors.h"

namespace tessel::sparse {

Product::Product(collectives::Team& team, std::shared_ptr<const Operator> matrix, bool transposed)
    : matrix_(std::move(matrix)),
      kernels_(kernels_for(matrix_->element_bytes())),
      from_(transposed ? Side::rows : Side::columns),
      to_(transposed ? Side::columns : Side::rows),
      tiles_(team.own_tiles().size()),
      feeds_home_(matrix_->home() == from_),
      emits_home_(matrix_->home() == to_),
      non_finite_(tiles_),
      has_tiny_(tiles_) {
  const bool has_guests = matrix_->counts().guests > 0;
  if (!feeds_home_ || has_guests)
    spread_.emplace(matrix_->link(from_).plan, matrix_->element_bytes());
  if (!emits_home_ || has_guests)
    collect_.emplace(matrix_->link(to_).plan,
                     scatter::Combiner::sum(matrix_->element_bytes(), matrix_->element_bytes()));
  for (int tile = 0; tile < tiles_; ++tile) {
    const Shard& shard = matrix_->shards()[tile];
    if (feeds_home_)
      feeders_.emplace_back(shard, matrix_->link(from_).owners[tile], matrix_->element_bytes());
    if (emits_home_)
      emitters_.emplace_back(shard, matrix_->link(to_).owners[tile], matrix_->element_bytes());
  }
}

void Product::begin_feed(Last last) {
  non_finite_.forget();
  std::ranges::fill(has_tiny_, false);
  if (spreads()) spread_->begin(last);
  if (!feeds_home_) return;
  collect_->begin(last);
  for (int tile = 0; tile < tiles_; ++tile) {
    clear_slots(tile);
    feeders_[tile].begin(collect_->leaves(tile));
  }
}

void Product::inspect(int tile, std::int64_t block, const char* column) {
  // Below this, an underflow in the vector changes a term by less than the smallest normal number.
  constexpr double kHuge = 0x1p52;
  const std::size_t count = fed_side().owners[tile].sizes[block], bytes = matrix_->element_bytes();
  if (!kernels_.all_finite(column, count)) non_finite_.note(tile, block, column, count, bytes);
  if (matrix_->counts().largest > kHuge && bytes == sizeof(double))
    has_tiny_[tile] |=
        !std::ranges::all_of(std::span(reinterpret_cast<const double*>(column), count),
                             [](double x) { return !(std::abs(x) < DBL_MIN); });
}

void Product::feed(int tile, std::int64_t block, const char* column) {
  inspect(tile, block, column);
  if (spreads()) matrix_->link(from_).put(*spread_, tile, block, column);
  if (feeds_home_) feeders_[tile].feed(block, column);
}

void Product::multiply(const ForEachTile& for_each_tile, RoundTrip round_trip) {
  TESSEL_CHECK(std::ranges::all_of(feeders_, &HomeFeeder::has_every_block),
               "a product was not fed every block of its vector");
  emitted_again_ |= std::exchange(emissions_, 0) > 1;
  for (HomeEmitter& emitter : emitters_) {
    emitter.forget();
    if (emitted_again_ && emitter.is_worth_keeping()) emitter.make_room_to_keep();
  }
  const bool spreading = spreads();
  if (spreading) spread_->start();
  unpacked_ = !spreading;

  if (matrix_->counts().guests > 0 || (collect_ && !feeds_home_)) {
    if (!can_round_trip()) round_trip = {};
    if (round_trip.back) round_trip.back->collect_->begin(Last::still_wanted);
    if (round_trip.weights) fetch_weights(*round_trip.weights);
    collect_->begin();
    if (spreading) spread_->finish();
    for_each_tile(tiles_, [&](int tile) {
      const char* const vector = spreading ? spread_->take(tile) : nullptr;
      if (emits_home_) emitters_[tile].take_slots(vector);
      if (!feeds_home_ && !whole_rows_done_) clear_slots(tile);
      apply_guests(tile, vector, round_trip);
    });
    unpacked_ = true;
    if (round_trip.back) round_trip.back->whole_rows_done_ = true;
  }
  whole_rows_done_ = false;
  if (!collect_) return;
  collect_->start();
  if (std::ranges::any_of(feeders_, &HomeFeeder::has_set_aside))
    for_each_tile(tiles_, [&](int tile) { feeders_[tile].feed_set_aside(); });
}

void Product::clear_slots(int tile) {
  std::fill_n(collect_->leaves(tile), matrix_->link(to_).slots(tile) * matrix_->element_bytes(), 0);
}

void Product::apply_guests(int tile, const char* vector, RoundTrip round_trip) {
  const Shard& shard = matrix_->shards()[tile];
  char* result = collect_->leaves(tile);
  const auto apply = [&](const Panels& panels) {
    for (const Panel& panel : panels) {
      if (from_ == Side::rows)
        kernels_.update(panel, vector, result);
      else
        kernels_.dot(panel, vector, result, feeds_home_);
    }
  };
  if (round_trip.back) {
    round_trip.back->clear_slots(tile);
    char* const back = round_trip.back->collect_->leaves(tile);
    const char* weights = round_trip.weights ? weights_in_slots_[tile] : nullptr;
    for (const Panel& panel : shard.whole_rows)
      kernels_.round_trip(panel, vector, weights, result, back);
  } else if (!whole_rows_done_) {
    apply(shard.whole_rows);
  }
  apply(shard.cut_rows);
}

void Product::fetch_weights(const dense::Array& weights) {
  if (weights_ && weights_version_ == weights.version()) return;
  const Link& link = matrix_->link(Side::rows);
  TESSEL_CHECK(weights.layout() == *link.layout, "weights are not laid out like the rows");
  if (!weights_) weights_.emplace(link.plan, matrix_->element_bytes());
  weights_version_ = weights.version();

  std::vector<double> column(dense::Blocks::kMostElements);
  weights_->begin();
  for (int tile = 0; tile < tiles_; ++tile)
    for (std::int64_t block = 0; block < link.owners[tile].blocks.count(); ++block) {
      dense::pack(weights.tiles()[tile].patch, link.owners[tile].blocks[block], column.data());
      link.put(*weights_, tile, block, column.data());
    }
  weights_->start();
  weights_->finish();
  weights_in_slots_.clear();
  for (int tile = 0; tile < tiles_; ++tile) weights_in_slots_.push_back(weights_->take(tile));
}

void Product::begin_emit(const ForEachTile& for_each_tile) {
  ++emissions_;
  if (!std::exchange(unpacked_, true)) {
    work_ahead();
    spread_->finish();
    for_each_tile(tiles_, [&](int tile) { emitters_[tile].take_slots(spread_->take(tile)); });
  }
  if (collect_) collect_->finish();
}

/// Goes on only until the messages are there. Inside a machine they take no time, and this measured
/// slower than waiting.
void Product::work_ahead() {
  if (!matrix_->link(from_).plan->reaches_another_machine()) return;
  for (int tile = 0; tile < tiles_; ++tile) {
    HomeEmitter& emitter = emitters_[tile];
    for (bool first = true; const std::int64_t block : matrix_->shards()[tile].interior) {
      if (spread_->has_arrived()) return;
      if (std::exchange(first, false)) {
        emitter.take_slots(spread_->take_own(tile));
        emitter.make_room_to_keep();
      }
      alignas(64) char column[dense::Blocks::kMostElements * sizeof(double)] = {};
      emitter.emit(block, column, false);
      emitter.keep(block, column);
    }
  }
}

void Product::emit(int tile, std::int64_t block, char* column) {
  emit_sums(tile, block, column);
  non_finite_.spread(tile, block, column, matrix_->link(to_).owners[tile].sizes[block],
                     matrix_->element_bytes());
}

void Product::emit_sums(int tile, std::int64_t block, char* column) {
  if (emits_home_ && emitters_[tile].recall(block, column)) return;
  const std::size_t count = matrix_->link(to_).owners[tile].sizes[block];
  if (collect_)
    collect_->totals(tile, block, count, column);
  else
    std::memset(column, 0, count * matrix_->element_bytes());
  if (!emits_home_) return;
  HomeEmitter& emitter = emitters_[tile];
  emitter.emit(block, column, collect_.has_value());
  if (emitted_again_ && emitter.is_worth_keeping()) emitter.keep(block, column);
}

void Product::settle() {
  if (spread_) spread_->finish();
  if (collect_) collect_->finish();
}

}  // namespace tessel::sparse

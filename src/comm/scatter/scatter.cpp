#include "comm/scatter/scatter.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/rounding.h"

namespace tessel::scatter {

/// Fetches of elements up to this size share one schedule.
constexpr std::size_t kShortElement = 16;

LeafStore::LeafStore(const Plan& plan, std::size_t element_bytes)
    : offsets_(1), tiles_(plan.tiles()) {
  for (int tile = 0; tile < plan.tiles(); ++tile)
    offsets_.push_back(offsets_.back() +
                       round_up(plan.leaves(tile).count * element_bytes, std::size_t{64}));
}

const std::vector<char*>& LeafStore::next(Last last) {
  if (last == Last::still_wanted) std::swap(memory_, spare_);
  if (memory_.size() < offsets_.back()) memory_ = Buffer(offsets_.back(), Contents::zeros);
  for (std::size_t tile = 0; tile < tiles_.size(); ++tile)
    tiles_[tile] = memory_.data() + offsets_[tile];
  return tiles_;
}

Fetch::Fetch(SharedPlan plan, std::size_t element_bytes)
    : plan_(std::move(plan)), element_bytes_(element_bytes), store_(*plan_, element_bytes) {
  if (plan_->is_replicated()) return;
  schedule_ =
      &plan_->schedule({.most_bytes = std::bit_ceil(std::max(element_bytes, kShortElement))});
  carrier_ = std::make_unique<Carrier>(plan_->team(), *schedule_, Combiner{element_bytes});
}

void Fetch::begin(Last last) {
  leaves_ = store_.next(last);
  if (!carrier_) return;
  carrier_->finish();
  for (int tile = 0; tile < plan_->tiles(); ++tile)
    carrier_->set_row(schedule_->leaves_row(tile), leaves_[tile]);
  carrier_->open();
}

bool Fetch::wants(int tile, std::size_t block) const {
  return !carrier_ || !schedule_->tiles[tile].of_roots.is_empty(block);
}

void Fetch::put(int tile, std::size_t block, const char* roots, std::size_t count) {
  if (carrier_) return carrier_->run(schedule_->tiles[tile].of_roots, block, roots);
  std::memcpy(leaves_[0] + block * kBlock * element_bytes_, roots, count * element_bytes_);
}

void Fetch::put(int tile, const char* roots) {
  const Moves& moves = schedule_->tiles[tile].of_roots;
  for (std::size_t block = 0; block < moves.groups(); ++block)
    if (!moves.is_empty(block))
      carrier_->run(moves, block, roots + block * kBlock * element_bytes_);
}

void Fetch::start() {
  if (carrier_) carrier_->send();
}

void Fetch::finish() {
  if (carrier_) carrier_->finish();
}

const char* Fetch::take_own(int tile) {
  if (!carrier_) return leaves_[0];
  const Schedule::Tile& planned = schedule_->tiles[tile];
  carrier_->run(schedule_->board_elements > 0 ? planned.of_own_leaves : planned.of_repeats, 0);
  return leaves_[tile];
}

const char* Fetch::take(int tile) {
  if (!carrier_) return leaves_[0];
  carrier_->run(schedule_->tiles[tile].of_leaves, 0);
  return schedule_->board_elements > 0 ? leaves_[tile] : take_own(tile);
}

Reduce::Reduce(SharedPlan plan, Combiner combiner, Totals totals)
    : plan_(std::move(plan)),
      combiner_(std::move(combiner)),
      store_(*plan_, combiner_.element_bytes) {
  if (plan_->is_replicated()) {
    replicated_totals_.reserve(plan_->leaves(0).count * combiner_.element_bytes);
    return;
  }
  schedule_ = &plan_->schedule({combiner_.real_bytes > 0 ? Gaps::zeros : Gaps::skipped, totals});
  carrier_ = std::make_unique<Carrier>(plan_->team(), *schedule_, combiner_);
}

void Reduce::begin(Last last) {
  if (std::exchange(has_begun_, true)) return;
  finish();
  leaves_ = store_.next(last);
}

void Reduce::start() {
  has_begun_ = false;
  if (!carrier_) return join_round();
  carrier_->open();
  for (int tile = 0; const Schedule::Tile& planned : schedule_->tiles) {
    carrier_->set_row(schedule_->leaves_row(tile), leaves_[tile]);
    carrier_->run(planned.of_repeats, 0);
    carrier_->run(planned.of_leaves, 0);
    ++tile;
  }
  carrier_->send();
}

void Reduce::join_round() {
  const auto append = [this](std::byte* left, const std::byte* right, std::size_t count) {
    combiner_.append(reinterpret_cast<char*>(left), reinterpret_cast<const char*>(right), count);
  };
  ticket_ = plan_->team().enqueue(
      {.parts = plan_->leaves(0).count,
       .part_bytes = combiner_.element_bytes,
       .states = reinterpret_cast<const std::byte*>(leaves_[0]),
       .stride = std::size_t(leaves_.size() > 1 ? leaves_[1] - leaves_[0] : 0),
       .result = reinterpret_cast<std::byte*>(replicated_totals_.data()),
       .combine = append});
}

void Reduce::finish() {
  if (carrier_) return carrier_->finish();
  if (!plan_->team().has_result(ticket_)) plan_->team().await(ticket_);
}

void Reduce::totals(int tile, std::size_t block, std::size_t count, char* totals) const {
  if (!carrier_) {
    const std::size_t bytes = combiner_.element_bytes;
    std::copy_n(replicated_totals_.data() + block * kBlock * bytes, count * bytes, totals);
    return;
  }
  const Schedule::Tile& planned = schedule_->tiles[tile];
  const bool is_full =
      block < planned.reached_in_block.size() && planned.reached_in_block[block] == count;
  if (!is_full || combiner_.real_bytes > 0) combiner_.identity(totals, count);
  carrier_->run(planned.of_roots, block, totals);
}

void Reduce::totals(int tile, std::size_t count, char* totals) const {
  for (std::size_t first = 0; first < count; first += kBlock)
    this->totals(tile, first / kBlock, std::min<std::size_t>(kBlock, count - first),
                 totals + first * combiner_.element_bytes);
}

}  // namespace tessel::scatter

#include "runtime/wavefront.h"

#include <algorithm>
#include <set>

#include "base/thresholds.h"

namespace tessel::runtime {

using dense::Box;
using dense::Point;

Wavefront::Wavefront(Worker& worker, std::vector<plan::ArrayId> stored, const Box& window,
                     const Course& course)
    : worker_(worker),
      layout_(worker.instances.for_reading(stored.front()).shared_layout()),
      window_(window),
      course_(course),
      patches_(stored.size()) {
  for (const plan::ArrayId array : stored) stored_.emplace_back().array = array;
  find_depths();
  choose_batches();
  plan_seams();
}

Box Wavefront::with_reach(const Box& trips) const {
  return intersection(grown(trips, course_.below, course_.above), layout_->region().box());
}

Box Wavefront::with_reach_behind(const Box& trips) const {
  Box box = with_reach(trips);
  for (int d = 0; d < box.rank; ++d) {
    if (course_.ways[d] > 0) box.high[d] = trips.high[d];
    if (course_.ways[d] < 0) box.low[d] = trips.low[d];
  }
  return box;
}

/// Each cut of the layout has trips before it and trips after it, so taking the earlier side first
/// meets a tile after all that it waits for.
void Wavefront::find_depths() {
  depths_.resize(layout_->tiles());
  const auto visit = [&](const auto& self, const dense::Layout::Node& node) -> void {
    const Box part = intersection(node.box(), window_);
    if (part.empty()) return;
    if (node.tiles() > 1) {
      const bool rises = course_.ways[node.cut().dimension] >= 0;
      self(self, node.child(rises));
      self(self, node.child(!rises));
      return;
    }
    int& depth = depths_[node.first() - TileId(0)];
    if (course_.takes_turns) {
      depth = int(in_turn_.size());
      in_turn_.push_back(node.first());
      return;
    }
    layout_->for_each_overlap(intersection(with_reach_behind(part), window_),
                              [&](TileId before, const Box&) {
                                if (before != node.first())
                                  depth = std::max(depth, depths_[before - TileId(0)] + 1);
                              });
  };
  visit(visit, dense::Layout::Node(*layout_));
}

/// With eight batches for each tile in a chain, the tiles stand idle for a ninth of the time.
void Wavefront::choose_batches() {
  constexpr int kBatchesPerTile = 8, kMostBatches = 1024;
  const auto kLeastElements = threshold<std::int64_t>(4096, 1);  // That are worth a message.
  std::int64_t longest = 1, fullest = 0;
  for (int t = 0; t < layout_->tiles(); ++t) {
    const Box part = part_of(TileId(t));
    fullest = std::max(fullest, part.size());
    for (int d = 0; d < part.rank && !part.empty(); ++d) {
      if (course_.is_whole[d] || part.extent(d) <= longest) continue;
      longest = part.extent(d);
      batched_ = d;
    }
  }
  const int deepest = std::ranges::max(depths_);
  const std::int64_t wanted = std::min<std::int64_t>(
      {std::int64_t{kBatchesPerTile} * (deepest + 1), kMostBatches, fullest / kLeastElements});
  if (deepest == 0 || longest == 1 || wanted <= 1 || course_.takes_turns) return;
  // Independent trips along the last dimension run in vectors, so those must be long.
  const bool is_free = course_.ways[batched_] == 0;
  const auto unit =
      threshold<std::int64_t>(is_free && batched_ + 1 == window_.rank ? 128 : kernel::kLanes, 1);
  batch_length_ = unit * dense::divide_up(longest, unit * wanted);
  batches_ = int(dense::divide_up(is_free ? longest : window_.extent(batched_), batch_length_));
}

std::vector<Box> Wavefront::batch_of(TileId tile, int phase) const {
  const int batch = phase - depths_[tile - TileId(0)], d = batched_;
  const Box part = part_of(tile);
  if (batch < 0 || batch >= batches_ || part.empty()) return {};
  if (batches_ == 1) return {part};
  std::vector<Box> boxes;
  const std::int64_t first = course_.ways[d] < 0 ? batches_ - 1 - batch : batch;
  const std::int64_t period = batches_ * batch_length_;
  for (std::int64_t low = window_.low[d] + first * batch_length_; low < part.high[d];
       low += period) {
    Box box = part;
    box.low[d] = std::max(part.low[d], low);
    box.high[d] = std::min(part.high[d], low + batch_length_);
    if (!box.empty()) boxes.push_back(box);
  }
  return boxes;
}

/// Parts the trips that reach beyond the tile from the others, and keeps the order of the course.
std::vector<Box> Wavefront::cut_at_seams(TileId tile, std::vector<Box> boxes) const {
  const Box own = layout_->box(tile), all = layout_->region().box();
  const auto cut = [&](int d, std::int64_t at) {
    for (const Box& box : std::exchange(boxes, {})) {
      Box low = box, high = box;
      low.high[d] = high.low[d] = std::clamp(at, box.low[d], box.high[d]);
      if (course_.ways[d] < 0) std::swap(low, high);
      for (const Box& half : {low, high})
        if (!half.empty()) boxes.push_back(half);
    }
  };
  for (int d = 0; d < own.rank; ++d) {
    if (own.low[d] > 0) cut(d, own.low[d] + course_.below[d]);
    if (own.high[d] < all.high[d]) cut(d, own.high[d] - course_.above[d]);
  }
  return boxes;
}

/// This worker's, and those that may read from them.
std::vector<TileId> Wavefront::tiles_nearby() const {
  std::set<TileId> tiles;
  const TileRun own = worker_.team.own_tiles();
  for (TileId tile = own.begin; tile < own.end; ++tile)
    if (const Box box = layout_->box(tile); !box.empty())
      layout_->for_each_overlap(intersection(grown(box, course_.above, course_.below), window_),
                                [&](TileId near, const Box&) { tiles.insert(near); });
  return {tiles.begin(), tiles.end()};
}

/// Old values all come before the first trip, so no tile waits for those after it.
void Wavefront::plan_seams() {
  using Requests = std::vector<dense::Transfer::Request>;
  const std::vector<TileId> nearby = tiles_nearby();
  pieces_.resize(std::ranges::max(depths_) + batches_);
  std::vector<Requests> of_new(pieces_.size());
  Requests of_old;
  std::vector<Box> seams;
  for (int phase = 0; phase < std::ssize(pieces_); ++phase)
    for (const TileId tile : nearby) {
      const Box own = layout_->box(tile);
      const bool is_here = worker_.team.own_tiles().contains(tile);
      for (const Box& trips : cut_at_seams(tile, batch_of(tile, phase))) {
        const Box reach = with_reach(trips), behind = with_reach_behind(trips);
        const int seam = int(seams.size());
        if (!own.contains(behind)) of_new[phase].push_back({tile, behind, seam});
        if (!own.contains(reach) && reach != behind) of_old.push_back({tile, reach, seam});
        if (!is_here) continue;
        pieces_[phase].push_back({tile, trips});
        if (own.contains(reach)) continue;
        pieces_[phase].back().seam = seam;
        seams.push_back(reach);
      }
    }

  for (Stored& stored : stored_) {
    const dense::Array& array = worker_.instances.for_reading(stored.array);
    stored.buffers.resize(seams.size());
    for (std::size_t i = 0; i < seams.size(); ++i) {
      stored.buffers[i].reserve(seams[i].size() * array.element_bytes());
      stored.seams.push_back(
          dense::Patch::packed(stored.buffers[i].data(), seams[i], array.element_bytes()));
    }
    stored.old_values.emplace(worker_.team, *layout_, array.format(), of_old);
    for (const Requests& requests : of_new)
      stored.new_values.emplace_back(worker_.team, *layout_, array.format(), requests);
  }
}

void Wavefront::run(const Run& run_trips, const std::function<void(TileId)>& after_tile) {
  const auto fill_seams = [&](const auto& transfer_of) {
    for (Stored& one : stored_)
      transfer_of(one).start(worker_.instances.for_reading(one.array), one.seams);
    for (Stored& one : stored_) transfer_of(one).finish(one.seams);
  };
  fill_seams([](Stored& one) -> dense::Transfer& { return *one.old_values; });
  for (std::size_t phase = 0; phase < pieces_.size(); ++phase) {
    fill_seams([&](Stored& one) -> dense::Transfer& { return one.new_values[phase]; });
    for (const Piece& piece : pieces_[phase]) run_piece(piece, run_trips);
    if (phase < in_turn_.size()) after_tile(in_turn_[phase]);
  }
}

void Wavefront::run_piece(const Piece& piece, const Run& run_trips) {
  const auto home_of = [&](const Stored& one) -> const dense::Tile& {
    return worker_.instances.for_reading(one.array).tile(piece.tile);
  };
  for (std::size_t i = 0; i < stored_.size(); ++i) {
    const dense::Tile& home = home_of(stored_[i]);
    patches_[i] = piece.seam ? stored_[i].seams[*piece.seam] : home.patch;
    if (piece.seam) copy(home.patch, patches_[i], intersection(with_reach(piece.trips), home.box));
  }
  run_trips(piece.tile, piece.trips, patches_);
  for (std::size_t i = 0; piece.seam && i < stored_.size(); ++i)
    copy(patches_[i], home_of(stored_[i]).patch, piece.trips);
}

}  // namespace tessel::runtime

#include "runtime/wavefront.h"

#include <algorithm>

#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

using dense::Box;
using Dimension = plan::Rows::Dimension;

int walked_dimension(const plan::Rows& rows) {
  return int(std::ranges::find_if(rows.dimensions, &Dimension::is_walked) -
             rows.dimensions.begin());
}

std::array<std::int64_t, 2> reach_in(const plan::PrivateLoop& step) {
  std::int64_t below = 0, above = 0;
  for (const plan::Rows& rows : step.operands) {
    if (!rows.writes) continue;
    below = std::max(below, -rows.dimensions[walked_dimension(rows)].least_shift);
    above = std::max(above, rows.dimensions[walked_dimension(rows)].most_shift);
  }
  return {below, above};
}

}  // namespace

bool Wavefront::suits(const plan::PrivateLoop& step, std::span<const dense::SharedLayout> layouts) {
  const auto first = std::ranges::find_if(step.operands, &plan::Rows::writes);
  const dense::SharedLayout& layout = layouts[first - step.operands.begin()];
  const auto role = [](const Dimension& one) { return std::pair(one.follows, one.is_walked); };
  for (std::size_t i = 0; i < layouts.size(); ++i)
    if (step.operands[i].writes &&
        (layouts[i] != layout ||
         !std::ranges::equal(step.operands[i].dimensions, first->dimensions, {}, role, role)))
      return false;
  if (!layout || layout->is_replicated()) return false;
  for (int a = 0; a < layout->region().rank; ++a)
    if (layout->cuts(a) && !first->dimensions[a].is_own() && !first->dimensions[a].is_walked)
      return false;
  const auto [below, above] = reach_in(step);
  for (int t = 0; t < layout->tiles(); ++t)
    if (const Box box = layout->box(TileId(t));
        !box.empty() && box.extent(walked_dimension(*first)) < below + above)
      return false;
  return true;
}

Wavefront::Wavefront(Worker& worker, const plan::PrivateLoop& step, const dense::Region& region,
                     const Box& window)
    : worker_(worker),
      step_(step),
      rows_(*std::ranges::find_if(step.operands, &plan::Rows::writes)),
      region_(region),
      window_(window),
      layout_(worker.instances.for_reading(rows_.array).shared_layout()),
      walked_(walked_dimension(rows_)),
      reach_(reach_in(step)) {
  for (const Side side : {kLow, kHigh}) find_depths(side);
  choose_batches();
  for (std::size_t i = 0; i < step.operands.size(); ++i) {
    if (!step.operands[i].writes) continue;
    Stored& stored = stored_.emplace_back();
    stored.operand = i;
    for (const Side side : {kLow, kHigh}) plan_seams(stored, side);
  }
}

const dense::Array& Wavefront::array_of(const Stored& stored) const {
  return worker_.instances.for_reading(step_.operands[stored.operand].array);
}

/// All the tile's layers, if it has any of the window; and of each, what is in the window.
Box Wavefront::part_of(TileId tile) const {
  const Box own = layout_->box(tile), part = intersection(own, window_);
  return part.empty() ? Box{own.rank} : with_layers(part, own.low[walked_], own.high[walked_]);
}

Box Wavefront::with_layers(Box box, std::int64_t low, std::int64_t high) const {
  if (box.empty()) return box;
  const std::int64_t count = layout_->region().ranges[walked_].count;
  box.low[walked_] = std::clamp<std::int64_t>(low, 0, count);
  box.high[walked_] = std::clamp(high, box.low[walked_], count);
  return box;
}

Box Wavefront::beyond(const Box& part, Side side) const {
  const std::int64_t low = side == kLow ? part.low[walked_] - reach_[side] : part.high[walked_];
  return with_layers(part, low, low + reach_[side]);
}

/// Those that reach beyond the part.
Box Wavefront::trips_at(const Box& part, Side side) const {
  const std::int64_t low = side == kLow ? part.low[walked_] : part.high[walked_] - reach_[side];
  return with_layers(part, low, low + reach_[side]);
}

Box Wavefront::reach_of(const Box& trips) const {
  return with_layers(trips, trips.low[walked_] - reach_[kLow], trips.high[walked_] + reach_[kHigh]);
}

Box Wavefront::indices_in(const Box& box) const {
  if (box.empty()) return {region_.rank};
  Box indices = region_.box();
  for (int a = 0; a < box.rank; ++a) {
    const int d = rows_.dimensions[a].follows;
    if (d < 0) continue;
    const std::int64_t offset = layout_->region().ranges[a].first - region_.ranges[d].first;
    indices.low[d] = box.low[a] + offset;
    indices.high[d] = box.high[a] + offset;
  }
  return indices;
}

Box Wavefront::indices_of(TileId tile) const { return indices_in(part_of(tile)); }

std::pair<std::int64_t, std::int64_t> Wavefront::layers_of(TileId tile) const {
  const std::int64_t first = layout_->region().ranges[walked_].first;
  return {first + part_of(tile).low[walked_], first + part_of(tile).high[walked_]};
}

/// The tiles of a serial loop take turns even if they pass on no layers, but only scalars.
void Wavefront::find_depths(Side entry) {
  std::vector<TileId> tiles;
  for (int t = 0; t < layout_->tiles(); ++t)
    if (!part_of(TileId(t)).empty()) tiles.emplace_back(t);
  std::ranges::sort(tiles, {}, [&](TileId tile) {
    return entry == kLow ? layout_->box(tile).low[walked_] : -layout_->box(tile).high[walked_];
  });
  std::vector<int>& depths = depths_[entry];
  depths.resize(layout_->tiles());
  for (int turn = 0; const TileId tile : tiles) {
    int& depth = depths[tile - TileId(0)];
    if (rows_.count_followed() == 0) depth = turn++;
    if (const Box edge = beyond(part_of(tile), entry); !edge.empty())
      layout_->for_each_overlap(edge, [&](TileId before, const Box&) {
        if (!part_of(before).empty()) depth = std::max(depth, depths[before - TileId(0)] + 1);
      });
  }
}

/// With four batches for each tile in a chain, the tiles stand idle for a fifth of the time.
void Wavefront::choose_batches() {
  constexpr int kBatchesPerTile = 4;
  const auto kLeastElements = threshold<std::int64_t>(4096, 1);  // That are worth a message.
  std::int64_t longest = 1;
  for (int t = 0; t < layout_->tiles(); ++t) {
    const Box part = part_of(TileId(t));
    for (int a = 0; a < part.rank; ++a) {
      if (!rows_.dimensions[a].is_own() || part.extent(a) <= longest) continue;
      longest = part.extent(a);
      batched_ = a;
    }
  }
  const std::int64_t unit =
      threshold<std::int64_t>(batched_ + 1 == window_.rank ? 128 : kernel::kLanes, 1);
  const int deepest = std::max(std::ranges::max(depths_[kLow]), std::ranges::max(depths_[kHigh]));
  const std::int64_t wanted = std::min<std::int64_t>(
      deepest == 0 ? 1 : kBatchesPerTile * (deepest + 1), layout_->fullest() / kLeastElements);
  batch_length_ = unit * dense::divide_up(longest, unit * std::max<std::int64_t>(wanted, 1));
  batches_ = int(dense::divide_up(longest, batch_length_));
}

int Wavefront::count_phases(Side entry) const {
  return std::ranges::max(depths_[entry]) + batches_;
}

/// At most two boxes of the tile's part.
std::vector<Box> Wavefront::batch_of(TileId tile, Side entry, int phase) const {
  const int batch = phase - depths_[entry][tile - TileId(0)];
  if (batch < 0 || batch >= batches_) return {};
  const Box part = part_of(tile);
  if (part.empty()) return {};
  if (batches_ == 1) return {part};
  std::vector<Box> boxes;
  for (std::int64_t n = part.low[batched_] / batch_length_; n * batch_length_ < part.high[batched_];
       ++n) {
    if (n % batches_ != batch) continue;
    Box& box = boxes.emplace_back(part);
    box.low[batched_] = std::max(part.low[batched_], n * batch_length_);
    box.high[batched_] = std::min(part.high[batched_], (n + 1) * batch_length_);
  }
  return boxes;
}

void Wavefront::plan_seams(Stored& stored, Side side) {
  if (reach_[side] == 0) return;
  const dense::Array& array = array_of(stored);
  const TileRun own = worker_.team.own_tiles();
  Seams& seams = stored.sides[side];
  for (TileId tile = own.begin; tile < own.end; ++tile) {
    const Box box = reach_of(trips_at(part_of(tile), side));
    seams.buffers.emplace_back().reserve(box.size() * array.element_bytes());
    seams.patches.push_back(
        dense::Patch::packed(seams.buffers.back().data(), box, array.element_bytes()));
  }
  const auto edges_of = [&](const auto& boxes_of) {
    std::vector<dense::Transfer::Request> requests;
    for (int t = 0; t < layout_->tiles(); ++t)
      for (const Box& box : boxes_of(TileId(t)))
        if (const Box edge = beyond(box, side); !edge.empty())
          requests.push_back({TileId(t), edge, TileId(t) - own.begin});
    return requests;
  };
  const auto enters = [&](const auto& leg) { return leg.downward == (side == kHigh); };
  if (!std::ranges::all_of(step_.legs, enters))
    seams.at_once.emplace(worker_.team, *layout_, array.format(),
                          edges_of([&](TileId tile) { return std::vector{part_of(tile)}; }));
  const int phases = std::ranges::any_of(step_.legs, enters) ? count_phases(side) : 0;
  for (int phase = 0; phase < phases; ++phase)
    seams.by_phase.emplace_back(worker_.team, *layout_, array.format(),
                                edges_of([&](TileId tile) { return batch_of(tile, side, phase); }));
}

void Wavefront::run(const Run& run_kernel, const std::function<void(TileId)>& after_tile) {
  Frame& frame = worker_.frame;
  const std::int64_t origin = layout_->region().ranges[walked_].first;
  std::vector<std::pair<std::int64_t, std::int64_t>> ranges;
  for (const auto& leg : step_.legs) {
    ranges.emplace_back(frame.get<std::int64_t>(leg.first), frame.get<std::int64_t>(leg.end));
    frame.set(leg.end, ranges.back().first);
  }
  for (std::size_t i = 0; i < ranges.size(); ++i)
    run_leg(step_.legs[i],
            with_layers(window_, ranges[i].first - origin, ranges[i].second - origin), run_kernel,
            after_tile);
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    frame.set(step_.legs[i].first, ranges[i].first);
    frame.set(step_.legs[i].end, ranges[i].second);
  }
}

void Wavefront::run_leg(const plan::LegOf<plan::Slot>& leg, const Box& trips, const Run& run_kernel,
                        const std::function<void(TileId)>& after_tile) {
  const Side entry = leg.downward ? kHigh : kLow, exit = leg.downward ? kLow : kHigh;
  const std::int64_t origin = layout_->region().ranges[walked_].first;
  const auto fill_seams = [&](Side side, const auto& transfer_of) {
    if (reach_[side] == 0) return;
    for (Stored& one : stored_)
      transfer_of(one.sides[side])->start(array_of(one), one.sides[side].patches);
    for (Stored& one : stored_) transfer_of(one.sides[side])->finish(one.sides[side].patches);
  };
  const auto run_some = [&](TileId tile, const Box& layers, std::optional<Side> side) {
    const Box piece = intersection(layers, trips);
    if (piece.empty()) return;
    worker_.frame.set(leg.first, origin + piece.low[walked_]);
    worker_.frame.set(leg.end, origin + piece.high[walked_]);
    run_piece(tile, piece, side, run_kernel);
    worker_.frame.set(leg.end, origin + piece.low[walked_]);
  };

  fill_seams(exit, [](Seams& seams) { return &*seams.at_once; });
  const TileRun own = worker_.team.own_tiles();
  for (int phase = 0, phases = count_phases(entry); phase < phases; ++phase) {
    fill_seams(entry, [&](Seams& seams) { return &seams.by_phase[phase]; });
    for (TileId tile = own.begin; tile < own.end; ++tile)
      for (const Box& box : batch_of(tile, entry, phase)) {
        run_some(tile, trips_at(box, entry), entry);
        run_some(
            tile,
            with_layers(box, box.low[walked_] + reach_[kLow], box.high[walked_] - reach_[kHigh]),
            std::nullopt);
        run_some(tile, trips_at(box, exit), exit);
      }
    for (int t = 0; rows_.count_followed() == 0 && t < layout_->tiles(); ++t)
      if (!batch_of(TileId(t), entry, phase).empty()) after_tile(TileId(t));
  }
}

void Wavefront::run_piece(TileId tile, const Box& trips, std::optional<Side> side,
                          const Run& run_kernel) {
  std::vector<dense::Patch> patches(step_.operands.size());
  for (const Stored& one : stored_) {
    const dense::Patch& own = array_of(one).tile(tile).patch;
    patches[one.operand] =
        side ? one.sides[*side].patches[tile - worker_.team.own_tiles().begin] : own;
    if (side) copy(own, patches[one.operand], intersection(reach_of(trips), part_of(tile)));
  }
  run_kernel(tile, indices_in(trips), patches);
  if (!side) return;
  for (const Stored& one : stored_)
    copy(patches[one.operand], array_of(one).tile(tile).patch, trips);
}

}  // namespace tessel::runtime

#include "runtime/cores.h"

namespace tessel::runtime {
namespace {

/// Makes `margins` at least the sum of the other two.
void widen(Margins& margins, const Margins& least, const Margins& more = {}) {
  for (int d = 0; d < dense::kMaxRank; ++d) {
    margins.below[d] = std::max(margins.below[d], least.below[d] + more.below[d]);
    margins.above[d] = std::max(margins.above[d], least.above[d] + more.above[d]);
  }
}

Margins mirrored(const Margins& margins) { return {margins.above, margins.below}; }

}  // namespace

Strip::Strip(const dense::Blocks& blocks, std::int64_t first)
    : box(blocks[first]), first(first), blocks_in_layer(1), thickness(box.extent(0)) {
  layers = dense::divide_up(blocks.box().extent(0), thickness);
  for (; first + blocks_in_layer < blocks.count(); ++blocks_in_layer) {
    const dense::Box next = blocks[first + blocks_in_layer];
    if (next.low[0] != box.low[0]) break;
    box = hull(box, next);
  }
  box.high[0] = blocks.box().high[0];
}

Home::Home(const dense::Array& array, TileId tile, const dense::Region& swept)
    : box(array.tile(tile).box), region(array.region().box()), patch(array.tile(tile).patch) {
  dense::Point start{};
  for (int d = 0; d < box.rank; ++d) {
    start[d] = swept.ranges[d].first - array.region().ranges[d].first;
    for (dense::Box* moved : {&box, &region}) {
      moved->low[d] -= start[d];
      moved->high[d] -= start[d];
    }
  }
  patch.origin = std::uintptr_t(patch.at(start));
}

Cores::Cores(const plan::Sweep& sweep, std::span<const plan::ArrayId> arrays,
             const dense::Point& ghosts, bool echoes)
    : sweep_(sweep), arrays_(arrays.begin(), arrays.end()), echoes_(echoes) {
  Margins seen_from_tiles{ghosts, ghosts};
  for (const plan::Operand& operand : sweep.operands) {
    if (!producer_of(operand)) continue;
    const plan::Skew& skew = sweep.stages[operand.stage].skew;
    Margins swept = skew.on_ghosts ? Margins{ghosts, ghosts} : Margins{};
    Margins ahead{.above = skew.ahead};
    std::ranges::transform(skew.ahead, ahead.below.begin(), std::negate{});
    widen(swept, ahead);
    widen(reach_, swept, shifts_of(operand));
    echoes_ |= skew.at_edges;  // Another array's border may have put seams there.
    if (skew.has_seam())
      widen(seen_from_tiles, {skew.seam_below, skew.seam_above}, mirrored(shifts_of(operand)));
  }
  const std::size_t stages = sweep.stages.size();
  at_tiles_ = {ByStage(stages, seen_from_tiles), nested_in(ByStage(stages), seen_from_tiles)};
  at_strips_ = {ByStage(stages, mirrored(reach_))};
  while (std::ssize(at_tiles_) <= kMostNesting) at_tiles_.push_back(nested_in(at_tiles_.back()));
  while (std::ssize(at_strips_) <= kMostNesting) at_strips_.push_back(nested_in(at_strips_.back()));
}

Margins Cores::shifts_of(const plan::Operand& operand) const {
  Margins shifts;
  for (int d = 0; d < sweep_.rank; ++d) {
    const std::int64_t shift = operand.access.subscripts[d].offset.constant;
    const bool is_last = d + 1 == sweep_.rank;
    shifts.below[d] = std::max<std::int64_t>(0, (is_last ? operand.before : 0) - shift);
    shifts.above[d] = std::max<std::int64_t>(0, (is_last ? operand.after : 0) + shift);
  }
  return shifts;
}

std::optional<std::uint32_t> Cores::producer_of(const plan::Operand& operand) const {
  if (std::ranges::count(arrays_, operand.access.array) == 0) return std::nullopt;
  return std::ranges::find_if(sweep_.operands,
                              [&](const plan::Operand& other) {
                                return other.writes && other.access.array == operand.access.array;
                              })
      ->stage;
}

/// A stage that is replayed must find the new values of an earlier stage where the next trip has
/// not overwritten them, and the old values of a later stage where that has not.
Cores::ByStage Cores::nested_in(const ByStage& next_trip, const Margins& least) const {
  ByStage margins = next_trip;
  for (std::size_t stage = margins.size(); stage-- > 0;) {
    widen(margins[stage], least);
    for (const plan::Operand& operand : sweep_.operands)
      if (const auto producer = operand.stage == stage ? producer_of(operand) : std::nullopt;
          producer && producer != stage)
        widen(margins[stage], (*producer < stage ? next_trip : margins)[*producer],
              shifts_of(operand));
  }
  return margins;
}

dense::Box Cores::of(std::uint32_t stage, int nesting, const dense::Box& strip,
                     const dense::Box& share, const Home& home) const {
  const dense::Box &tile = home.box, &region = home.region;
  const Margins &at_tiles = at_tiles_[nesting][stage], &at_strips = at_strips_[nesting][stage];
  dense::Box core = strip;
  for (int d = 0; d < core.rank; ++d) {
    if (strip.low[d] > share.low[d]) core.low[d] += at_strips.below[d];
    if (strip.high[d] < share.high[d]) core.high[d] -= at_strips.above[d];
    if (echoes_ || tile.low[d] > region.low[d])
      core.low[d] = std::max(core.low[d], tile.low[d] + at_tiles.below[d]);
    if (echoes_ || tile.high[d] < region.high[d])
      core.high[d] = std::min(core.high[d], tile.high[d] - at_tiles.above[d]);
  }
  return core;
}

}  // namespace tessel::runtime

// A sweep may run a band of its tile as soon as the sweeps before it have, if all that it wants of
// their results lies in that tile. Each worker tests that for its own tiles, and one round finds
// what holds for all. That is done again only when a region, a layout or a subscript changes.
#include "runtime/band_plan.h"

#include <algorithm>
#include <bit>
#include <map>

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "runtime/table_reach.h"

namespace tessel::runtime {
namespace {

using dense::Box;

/// A tile with fewer positions is in the cache anyway.
const std::int64_t kLeastPositions = threshold<std::int64_t>(4096, 1);
/// Of a reduction whose states every band updates.
constexpr std::int64_t kMostStateBytes = 256 << 10;

bool names(const BandSweep& member, plan::ArrayId array) {
  return std::ranges::any_of(
      member.uses, [&](const BandSweep::Use& use) { return use.operand.access.array == array; });
}

/// The reductions along lines of the loop's sweeps before `first`, with their targets.
std::map<plan::ReductionId, plan::ArrayId> earlier_lines(const plan::Plan& plan, plan::StepId first,
                                                         std::uint32_t last) {
  std::map<plan::ReductionId, plan::ArrayId> targets;
  for (plan::StepId step = first; step.value-- > 0;) {
    const auto* sweep = std::get_if<plan::Sweep>(&plan.steps[step].action);
    if (sweep == nullptr) continue;
    if (!sweep->band || step.value + sweep->band->steps_left != last) break;
    for (const plan::Lines* lines : members_of(*sweep))
      targets.emplace(lines->reduction, lines->target);
  }
  return targets;
}

}  // namespace

Box BandSweep::share_of(TileId tile) const {
  return dense::Partition(place.region.box(), *place.layout, place.anchor).share(tile);
}

Box BandSweep::reach_of(std::size_t use, const Box& box) const {
  const plan::Operand& operand = uses[use].operand;
  const BandSweep::Place::Reach& reach = place.reaches[use];
  dense::Point below{}, above{};
  const dense::Region& region = reach.layout->region();
  below[region.rank - 1] = operand.before;
  above[region.rank - 1] = operand.after;
  for (const int a : operand.anywhere) above[a] = region.ranges[a].count - 1;
  return grown(reach.positions.value().image(box), below, above);
}

bool BandSweep::is_ordered() const {
  if (lines != nullptr) return std::ranges::count(lines->kept, dimension()) == 0;
  const plan::Stage& stage = sweep->stages[0];
  return !stage.in_lanes.empty() || !std::ranges::all_of(stage.actions, [](const auto& action) {
    return std::holds_alternative<plan::Compute>(action);
  });
}

BandPlan::BandPlan(Worker& worker, plan::StepId first) : worker_(worker) {
  const auto& steps = worker.plan.steps;
  const std::uint32_t last =
      first.value + std::get<plan::Sweep>(steps[first].action).band->steps_left;
  // An earlier sweep may have run by itself, and then its results exist only after their Deliver.
  const auto earlier = earlier_lines(worker.plan, first, last);
  std::vector<plan::ArrayId> undelivered;
  for (plan::StepId step = first; step.value <= last; ++step.value) {
    if (const auto* deliver = std::get_if<plan::Deliver>(&steps[step].action))
      for (const plan::ReductionId reduction : deliver->reductions)
        if (earlier.contains(reduction)) undelivered.push_back(earlier.at(reduction));
    const auto* sweep = std::get_if<plan::Sweep>(&steps[step].action);
    if (sweep == nullptr) continue;
    const auto* lines = std::get_if<plan::Lines>(sweep->stages[0].actions.data());
    BandSweep& member = sweeps_.emplace_back(BandSweep{step, sweep, lines});
    for (const plan::Operand& operand : sweep->operands) member.uses.push_back({operand});
    placers_.push_back(lines ? std::make_unique<LineSweeper>(worker, *sweep, *lines) : nullptr);
    for (const plan::Lines* one : members_of(*sweep))
      if (!one->scan)
        member.uses.push_back({{.access = results_of(*one, sweep->rank), .writes = true}, true});
    if (most_ + 1 == sweeps_.size() &&
        std::ranges::none_of(undelivered, [&](plan::ArrayId id) { return names(member, id); }))
      ++most_;
  }
  const std::set<plan::ArrayId> shared = arrays_of(sweeps_.size()).shared;
  for (BandSweep& member : sweeps_)
    for (BandSweep::Use& use : member.uses)
      use.may_be_shared |= shared.contains(use.operand.access.array);

  const auto watch = [&](const plan::Access& access, bool with_subscripts) {
    names_.insert(access.array);
    for (const plan::Subscript& subscript : access.subscripts) {
      if (with_subscripts && subscript.offset.slot) slots_.insert(*subscript.offset.slot);
      for (const plan::Integer& factor : subscript.factors)
        if (factor.slot) slots_.insert(*factor.slot);
    }
  };
  for (const BandSweep& member : sweeps_) {
    for (std::size_t at = 0; at < member.sweep->rank * sizeof(kernel::Range);
         at += sizeof(std::int64_t))
      slots_.emplace(member.sweep->region.value + at);
    for (const BandSweep::Use& use : member.uses) watch(use.operand.access, use.may_be_shared);
    if (member.sweep->anchor) watch(*member.sweep->anchor, true);
  }
}

bool BandPlan::may_have_moved() {
  std::swap(signs_, old_signs_);
  signs_.clear();
  for (const plan::Slot slot : slots_) signs_.push_back(worker_.frame.get<std::int64_t>(slot));
  for (const plan::ArrayId name : names_) {
    const Instance& array = worker_.instances.declared(name);
    signs_.insert(signs_.end(), {std::intptr_t(array.layout.get()),
                                 array.sparse ? -1 : int(array.format.border)});
    for (const kernel::Range& range : std::span(array.region.ranges).first(array.region.rank))
      signs_.insert(signs_.end(), {range.first, range.count, range.stride});
  }
  for (BandSweep& member : sweeps_)
    for (BandSweep::Use& use : member.uses)
      use.array = &worker_.instances.declared(use.operand.access.array);
  return signs_ != old_signs_ || !worker_.stack.empty();
}

BandPlan::Arrays BandPlan::arrays_of(std::size_t count) const {
  const auto members = std::span(sweeps_).first(count), rest = std::span(sweeps_).subspan(count);
  Arrays arrays;
  for (const BandSweep& member : members)
    for (const BandSweep::Use& use : member.uses) {
      const plan::ArrayId array = use.operand.access.array;
      const auto names_it = [&](const BandSweep& other) { return names(other, array); };
      if (!use.operand.writes || std::ranges::count_if(members, names_it) < 2) continue;
      arrays.shared.insert(array);
      if (std::ranges::count(member.sweep->band->shrunk, array) > 0 &&
          std::ranges::none_of(rest, names_it))
        arrays.shrunk.insert(array);
    }
  return arrays;
}

bool BandPlan::find_place(std::size_t number, BandSweep::Place& place) {
  BandSweep& member = sweeps_[number];
  Instances& instances = worker_.instances;
  const auto layout_of = [&](const Instance& array) {
    return array.layout ? array.layout : instances.registry().layout_of(array.region);
  };
  place.region = worker_.frame.region(member.sweep->region, member.sweep->rank);
  if (dense::checked_size(place.region).value_or(0) == 0 ||
      (member.is_ordered() && worker_.threads.count() > 1))
    return false;
  place.reaches.assign(member.uses.size(), {});
  for (std::size_t i = 0; const BandSweep::Use& use : member.uses) {
    const Instance& array = *use.array;
    if (array.sparse || !dense::checked_size(array.region)) return false;
    if (use.may_be_shared) {
      const dense::Affine indices = indices_of(use.operand.access, place.region, worker_.frame);
      place.reaches[i] = {layout_of(array), to_positions(indices, array.region),
                          array.format.border};
    }
    ++i;
  }
  if (may_search(worker_, *member.sweep)) return false;
  place.is_with_results =
      member.lines && !member.lines->scan && placers_[number]->prefers_results();
  const plan::Access* const anchor = place.is_with_results  ? &member.uses.back().operand.access
                                     : member.sweep->anchor ? &*member.sweep->anchor
                                                            : nullptr;
  place.layout = anchor ? layout_of(instances.declared(anchor->array))
                        : instances.registry().layout_of(place.region);
  place.anchor = anchor ? indices_of(*anchor, place.region, worker_.frame)
                        : dense::Affine::indices_of(place.region);
  return !place.layout->is_replicated() &&
         !(member.lines && member.lines->scan && cuts_any(*place.layout, member.lines->reduced));
}

/// A call can give one array two names, of which the compiler knew nothing.
bool BandPlan::has_aliases(std::size_t count) const {
  if (worker_.stack.empty()) return false;
  std::map<const Instance*, plan::ArrayId> known;
  for (const BandSweep& member : std::span(sweeps_).first(count))
    for (const BandSweep::Use& use : member.uses)
      if (const plan::ArrayId name = use.operand.access.array;
          known.emplace(use.array, name).first->second != name)
        return true;
  return false;
}

bool BandPlan::update() {
  if (!may_have_moved()) return false;
  BandSweep::Place latest;
  std::size_t placed = 0;
  std::int64_t most_positions = 0;
  bool has_changed = false;
  for (; placed < most_ && find_place(placed, latest); ++placed) {
    most_positions = std::max(most_positions, latest.region.size());
    if (latest == sweeps_[placed].place) continue;
    sweeps_[placed].place = latest;
    has_changed = true;
  }
  if (most_positions / worker_.team.tiles() < kLeastPositions || has_aliases(placed)) placed = 0;
  if (std::exchange(placed_, placed) == placed && !has_changed) return false;

  std::uint64_t counts = 0;  // A bit for each that would do.
  for (std::size_t count = 2; count <= placed; ++count)
    counts |= std::uint64_t{suits_own_tiles(count)} << count;
  if (placed >= 2) counts = collectives::combine_all(worker_.team, counts, std::bit_and());
  count_ = std::bit_width(counts >> 1U);
  return true;
}

bool BandPlan::suits_own_tiles(std::size_t count) const {
  const Arrays arrays = arrays_of(count);
  const TileRun own = worker_.team.own_tiles();
  for (const BandSweep& member : std::span(sweeps_).first(count))
    for (TileId tile = own.begin; tile < own.end; ++tile)
      if (!suits(member, arrays, tile)) return false;
  return true;
}

bool BandPlan::suits(const BandSweep& member, const Arrays& arrays, TileId tile) const {
  const auto is_shared = [&](std::size_t use) {
    return arrays.shared.contains(member.uses[use].operand.access.array);
  };
  const Box share = member.share_of(tile);
  std::int64_t state_bytes = 1;
  for (const plan::Lines* lines : members_of(*member.sweep))
    state_bytes += std::int64_t(worker_.plan.reductions[lines->reduction].state_bytes);
  if (member.lines && member.is_ordered() && !share.empty() &&
      projection(share, member.lines->kept).size() > kMostStateBytes / state_bytes)
    return false;
  for (std::size_t i = 0; i < member.uses.size(); ++i) {
    const plan::Operand& operand = member.uses[i].operand;
    const BandSweep::Place::Reach& reach = member.place.reaches[i];
    // The rows of a table are chosen, and a snapshot is made, before the first band.
    if (std::ranges::any_of(operand.picked_by, is_shared)) return false;
    if (!is_shared(i)) continue;
    const bool is_target = i >= member.sweep->operands.size();
    if (!operand.picked_by.empty() || operand.is_snapshot || operand.packed || !reach.positions ||
        reach.layout->is_replicated() || (is_target && !member.place.is_with_results))
      return false;
    if (share.empty()) continue;
    const Box held = reach.layout->box(tile), named = member.reach_of(i, share);
    if (reach.positions->is_cut_off(share) || named.empty()) return false;
    if (held.contains(named)) continue;
    // A shrunk array can be given a margin, if that holds nothing but a constant border.
    if (operand.writes || !arrays.shrunk.contains(operand.access.array) || held.empty() ||
        dense::echoes(reach.border) ||
        !held.contains(intersection(named, reach.layout->region().box())))
      return false;
    for (int a = 0; a < held.rank; ++a)
      if (const std::int64_t widest = held.extent(a) + 16;
          named.low[a] < held.low[a] - widest || named.high[a] > held.high[a] + widest)
        return false;
  }
  return true;
}

}  // namespace tessel::runtime

#include "runtime/bands.h"

#include <algorithm>
#include <numeric>

#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

using dense::Box;

/// Half of a small L2 cache. Narrower bands would fit the L1 cache, but pay more for their calls.
const std::int64_t kBandBytes = threshold<std::int64_t>(256 << 10, 256);
constexpr std::size_t kMostKeptBytes = 4 << 20;

Box narrowed(Box box, int d, std::int64_t low, std::int64_t high) {
  box.low[d] = std::max(box.low[d], low);
  box.high[d] = std::min(box.high[d], high);
  return box;
}

/// The dimension of the operand's array that follows this one of the sweep, or -1.
int following(const plan::Operand& operand, int d) {
  const std::vector<plan::Subscript>& all = operand.access.subscripts;
  const auto found = std::ranges::find_if(
      all, [&](const plan::Subscript& one) { return one.factors[d] != plan::Integer{}; });
  return found == all.end() ? -1 : int(found - all.begin());
}

const Binding::Share* find_share(const Binding& binding, TileId tile) {
  const auto found = std::ranges::lower_bound(binding.shares(), tile, {}, &Binding::Share::tile);
  return found != binding.shares().end() && found->tile == tile ? &*found : nullptr;
}

}  // namespace

BandLoop::Member::Member(Worker& worker, const BandSweep& planned, const BandPlan::Arrays& arrays)
    : planned(planned), sweep(*planned.sweep), workspaces(worker.workspaces.size()) {
  for (std::size_t i = 0; i < planned.uses.size(); ++i) {
    const bool is_target = i >= sweep.operands.size();
    if (is_target ? !planned.place.is_with_results
                  : !arrays.shared.contains(sweep.operands[i].access.array))
      continue;
    served.emplace_back(i, std::nullopt);
    if (!is_target) sweep.operands[i].reads = sweep.operands[i].writes = false;
  }
  if (planned.lines != nullptr)
    line_sweeper.emplace(worker, sweep, *planned.lines);
  else
    sweeper.emplace(worker, sweep);
  for (std::size_t thread = 0; Workspace & own : workspaces) {
    own.context = worker.workspaces[thread++].context;
    own.context.trap = &own.trap;
    own.context.memo = &own.memo;
  }
}

std::optional<plan::StepId> BandLoop::run() {
  if (plan_.update()) enlist();
  if (members_.empty()) return std::nullopt;
  open_from(0);
  return members_.back().planned.step;
}

void BandLoop::enlist() {
  members_.clear();
  places_.clear();
  shrunk_.clear();
  cuttings_.reset();
  const BandPlan::Arrays arrays = plan_.arrays_of(plan_.sweeps().size());
  std::set<plan::ArrayId> touched = arrays.shrunk;
  for (const BandSweep& planned : plan_.sweeps()) {
    Member& member = members_.emplace_back(worker_, planned, arrays);
    for (auto& [use, place] : member.served) {
      const plan::Operand& operand = planned.uses[use].operand;
      if (!arrays.shrunk.contains(operand.access.array)) continue;
      place = places_.emplace(operand.access.array, shrunk_.size()).first->second;
      if (place == shrunk_.size())
        shrunk_.push_back({nullptr, following(operand, planned.dimension()),
                           std::vector<Buffer>(worker_.workspaces.size())});
    }
    for (const plan::Operand& operand : planned.sweep->operands)
      if (operand.access.subscripts.size() > 1 && following(operand, planned.dimension()) >= 0)
        member.is_cached &= !touched.insert(operand.access.array).second;
  }
}

void BandLoop::open_from(std::size_t number) {
  if (number == members_.size()) return run_bands();
  Member& member = members_[number];
  const auto go_on = [&](const Binding& binding) {
    member.binding = &binding;
    open_from(number + 1);
  };
  if (member.line_sweeper)
    return member.line_sweeper->open_for_bands(member.planned.place.is_with_results, go_on);
  member.sweeper->run_instead([&](const Binding& binding) {
    member.sweeper->stages().begin_bands(binding, member.workspaces);
    go_on(binding);
    member.sweeper->stages().end_bands(binding);
  });
}

void BandLoop::run_bands() {
  for (Member& member : members_) {
    for (Workspace& workspace : member.workspaces) workspace.memo.forget();
    for (const auto& [use, place] : member.served) {
      Instance& array = *member.planned.uses[use].array;
      if (place)
        shrunk_[*place].array = &array;
      else if (member.planned.uses[use].operand.writes)
        worker_.instances.for_writing(array);
    }
  }
  if (!cuttings_) {
    cuttings_.emplace();
    const TileRun own = worker_.team.own_tiles();
    for (TileId tile = own.begin; tile < own.end; ++tile)
      if (Cutting cutting = cutting_for(tile); cutting.low < cutting.high)
        cuttings_->push_back(std::move(cutting));
  }
  std::int64_t count = 0;
  for (Cutting& cutting : *cuttings_) {
    cutting.first = std::exchange(count, count + cutting.count());
    for (std::size_t m = 0; m < members_.size(); ++m)
      cutting.shares[m] = find_share(*members_[m].binding, cutting.tile);
  }

  const auto run_one = [&](int thread, std::int64_t number) {
    const Cutting& cutting = std::ranges::upper_bound(*cuttings_, number, {}, &Cutting::first)[-1];
    run_band(thread, cutting, cutting.low + (number - cutting.first) * cutting.width);
  };
  if (count > 1 && worker_.threads.count() > 1)
    worker_.threads.run(count, run_one);
  else
    for (std::int64_t number = 0; number < count; ++number) run_one(0, number);

  mark_written();
  // A trap takes the moment that its sweep would have had by itself.
  for (Member& member : members_)
    for (Workspace& workspace : member.workspaces) {
      Trap trap = std::exchange(workspace.first_trap, {});
      if (!trap && workspace.trap.check == 0) continue;
      if (!trap) trap.details = std::exchange(workspace.trap, {});
      trap.moment =
          worker_.progress.moment + member.planned.step.value - members_[0].planned.step.value;
      worker_.traps.note(trap);
    }
  for (Shrunk& array : shrunk_)
    for (Buffer& memory : array.memory)
      if (memory.size() > kMostKeptBytes) memory = {};
}

BandLoop::Cutting BandLoop::cutting_for(TileId tile) {
  Cutting cutting{tile, INT64_MAX, 0};
  cutting.held.resize(shrunk_.size());
  cutting.named.resize(shrunk_.size());
  for (const Member& member : members_) {
    const Binding::Share* const share =
        cutting.shares.emplace_back(find_share(*member.binding, tile));
    if (share == nullptr) continue;
    const Box& box = share->blocks.box();
    cutting.low = std::min(cutting.low, box.low[member.planned.dimension()]);
    cutting.high = std::max(cutting.high, box.high[member.planned.dimension()]);
    for (const auto& [use, place] : member.served) {
      if (!place) continue;
      Box &held = cutting.held[*place], &named = cutting.named[*place];
      if (held.rank == 0) named = held = member.planned.place.reaches[use].layout->box(tile);
      named = hull(named, member.planned.reach_of(use, box));
    }
  }
  if (cutting.low < cutting.high) cutting.width = width_for(cutting);
  return cutting;
}

std::int64_t BandLoop::width_for(const Cutting& cutting) {
  const std::int64_t all = cutting.high - cutting.low;
  std::int64_t exact = 1, liked = 1;
  bool cuts_rows = false;
  std::map<plan::ArrayId, double> bytes;  // For one position of the axis.
  for (std::size_t m = 0; Member & member : members_) {
    const Binding::Share* const share = cutting.shares[m++];
    if (share == nullptr) continue;
    const Box& box = share->blocks.box();
    const int d = member.planned.dimension();
    const std::int64_t grain = member.sweeper ? member.sweeper->stages().grain_of_bands(*share) : 1;
    if (grain > 1 && box.low[d] != cutting.low) return all;
    exact = std::lcm(exact, grain);
    if (exact >= all) return all;
    cuts_rows |= d == box.rank - 1 && d > 0;
    if (cuts_rows) liked = std::max<std::int64_t>(liked, kernel::kStrip);
    if (member.line_sweeper) liked = std::max(liked, member.line_sweeper->least_band(d));
    for (const BandSweep::Use& use : member.planned.uses) {
      if (following(use.operand, d) < 0) continue;
      double own = double(use.array->format.element_bytes);
      for (int other = 0; other < box.rank; ++other)
        own *= other != d && following(use.operand, other) >= 0 ? double(box.extent(other)) : 1;
      for (const int a : use.operand.anywhere) own *= double(use.array->region.ranges[a].count);
      bytes[use.operand.access.array] = std::max(bytes[use.operand.access.array], own);
    }
  }
  double total = 1;
  for (const auto& [array, own] : bytes) total += own;
  liked = threshold<std::int64_t>(liked, 1);
  // A narrow band of many rows would still miss the cache, and be read in short pieces too.
  if (cuts_rows && !has_low_thresholds() && total * double(liked) > 4 * double(kBandBytes))
    return all;
  std::int64_t width = std::max(liked, std::int64_t(double(kBandBytes) / total));
  // Lines go side by side in sixteens.
  if (const std::int64_t group = std::max<std::int64_t>(liked, 2 * kernel::kLanes); width > group)
    width -= width % group;
  else
    width -= width % liked;
  return std::min(all, dense::divide_up(width, exact) * exact);
}

void BandLoop::run_band(int thread, const Cutting& cutting, std::int64_t low) {
  const std::int64_t high = low + cutting.width;
  thread_local std::vector<dense::Patch> patches;
  patches.resize(shrunk_.size());
  for (std::size_t i = 0; i < shrunk_.size(); ++i) {
    if (cutting.held[i].rank == 0) continue;
    const dense::Format& format = shrunk_[i].array->format;
    const Box box = narrowed(cutting.named[i], shrunk_[i].dimension, low, high);
    Buffer& memory = shrunk_[i].memory[thread];
    memory.reserve(box.size() * format.element_bytes);
    patches[i] = dense::Patch::packed(memory.data(), box, format.element_bytes);
    if (format.border == Border::constant && cutting.named[i] != cutting.held[i] && !box.empty())
      for_each_outside(box, cutting.held[i], [&](const Box& margin) {
        fill(patches[i], margin, format.border_value.data());
      });
  }
  for (std::size_t m = 0; Member & member : members_) {
    const Binding::Share* const own = cutting.shares[m++];
    if (own == nullptr) continue;
    const Box part = narrowed(own->blocks.box(), member.planned.dimension(), low, high);
    if (part.empty()) continue;
    Workspace& workspace = member.workspaces[thread];
    workspace.views.assign(own->views, own->views + member.sweep.operands.size());
    LineSweeper::ByMember<const dense::Patch*> results{};
    for (const auto& [use, place] : member.served) {
      const dense::Patch& elements =
          place ? patches[*place] : member.planned.uses[use].array->dense->tile(cutting.tile).patch;
      if (use < workspace.views.size())
        workspace.views[use] = view_of(elements, *member.planned.place.reaches[use].positions);
      else
        results[use - workspace.views.size()] = &elements;
    }
    Binding::Share share = *own;
    share.views = workspace.views.data();
    if (member.line_sweeper)
      member.line_sweeper->run_band(workspace, *member.binding, share, part, results,
                                    member.is_cached);
    else
      member.sweeper->stages().run_band(workspace, *member.binding, share, part, member.is_cached);
  }
}

void BandLoop::mark_written() const {
  for (const Member& member : members_)
    for (const auto& [use, place] : member.served) {
      if (place || !member.planned.uses[use].operand.writes) continue;
      dense::Array& array = *member.planned.uses[use].array->dense;
      array.mark_partly_written();
      for (const Binding::Share& share : member.binding->shares())
        array.mark_box_written(share.tile, member.planned.reach_of(use, share.blocks.box()));
    }
}

}  // namespace tessel::runtime

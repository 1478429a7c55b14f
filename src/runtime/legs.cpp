#include "runtime/legs.h"

#include <algorithm>

namespace tessel::runtime {
namespace {

using dense::Box;
using Dimension = plan::Rows::Dimension;

int walked_dimension(const plan::Rows& rows) {
  return int(std::ranges::find_if(rows.dimensions, &Dimension::is_walked) -
             rows.dimensions.begin());
}

}  // namespace

bool Legs::suit(const plan::PrivateLoop& step, std::span<const dense::SharedLayout> layouts) {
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
  return true;
}

Legs::Legs(Worker& worker, const plan::PrivateLoop& step, const dense::Region& region,
           const Box& window)
    : worker_(worker),
      step_(step),
      rows_(*std::ranges::find_if(step.operands, &plan::Rows::writes)),
      region_(region),
      window_(window),
      layout_(worker.instances.for_reading(rows_.array).shared_layout()),
      walked_(walked_dimension(rows_)) {
  Wavefront::Course course{.takes_turns = rows_.count_followed() == 0};
  for (int a = 0; a < window.rank; ++a) course.is_whole[a] = !rows_.dimensions[a].is_own();
  std::vector<plan::ArrayId> stored;
  for (const plan::Rows& rows : step.operands) {
    if (!rows.writes) continue;
    stored.push_back(rows.array);
    course.below[walked_] = std::max(course.below[walked_], -rows.dimensions[walked_].least_shift);
    course.above[walked_] = std::max(course.above[walked_], rows.dimensions[walked_].most_shift);
  }
  for (const auto& leg : step.legs) {
    std::optional<Wavefront>& wavefront = leg.downward ? downward_ : upward_;
    course.ways[walked_] = leg.downward ? -1 : 1;
    if (!wavefront) wavefront.emplace(worker, stored, window, course);
  }
}

Box Legs::indices_in(const Box& box) const {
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

std::pair<std::int64_t, std::int64_t> Legs::layers_of(TileId tile) const {
  const std::int64_t first = layout_->region().ranges[walked_].first;
  return {first + part_of(tile).low[walked_], first + part_of(tile).high[walked_]};
}

void Legs::run(const Wavefront::Run& run_kernel, const std::function<void(TileId)>& after_tile) {
  Frame& frame = worker_.frame;
  const std::int64_t origin = layout_->region().ranges[walked_].first;
  std::vector<std::pair<std::int64_t, std::int64_t>> ranges;
  for (const auto& leg : step_.legs) {
    ranges.emplace_back(frame.get<std::int64_t>(leg.first), frame.get<std::int64_t>(leg.end));
    frame.set(leg.end, ranges.back().first);
  }
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    const plan::LegOf<plan::Slot>& leg = step_.legs[i];
    const auto run_trips = [&](TileId tile, const Box& box, std::span<const dense::Patch> stored) {
      const std::int64_t first = std::max(ranges[i].first, origin + box.low[walked_]);
      const std::int64_t end = std::min(ranges[i].second, origin + box.high[walked_]);
      if (first >= end) return;
      frame.set(leg.first, first);
      frame.set(leg.end, end);
      run_kernel(tile, indices_in(box), stored);
      frame.set(leg.end, first);
    };
    (leg.downward ? downward_ : upward_).value().run(run_trips, after_tile);
  }
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    frame.set(step_.legs[i].first, ranges[i].first);
    frame.set(step_.legs[i].end, ranges[i].second);
  }
}

}  // namespace tessel::runtime

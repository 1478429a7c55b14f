#include "runtime/private_loop.h"

#include <algorithm>
#include <utility>

#include "base/kernel/ranges.h"
#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "runtime/private_operands.h"
#include "runtime/sparse_row.h"

namespace tessel::runtime {

using dense::Box;
using dense::Layout;

PrivateLoopStep::PrivateLoopStep(Worker& worker, const plan::PrivateLoop& step)
    : worker_(worker),
      step_(step),
      kernel_(worker.kernels.block_kernel(step.kernel)),
      meets_(meeting_dimensions()) {}

std::vector<bool> PrivateLoopStep::meeting_dimensions() const {
  std::vector<bool> meets(step_.rank);
  for (const plan::Rows& rows : step_.operands)
    for (int d = 0; d < step_.rank && rows.writes && rows.count_followed() > 0; ++d)
      meets[d] = std::ranges::count(rows.dimensions, d, &plan::Rows::Dimension::follows) == 0;
  return meets;
}

bool PrivateLoopStep::run() {
  std::optional<Shapes> shapes = find_shapes();
  if (!shapes) return false;
  if (*shapes != shapes_) {
    shapes_ = std::move(*shapes);
    indices_ = share_out_indices();
    picks_ = {};
    wavefront_.reset();
    place();
    choose_wavefront();
  }
  Tour tour;
  if (Picks picks = find_picks(tour); picks != picks_) {
    picks_ = std::move(picks);
    place();
  }
  if (!copies_fit_ || !repays_moving() || is_too_long()) return false;

  for (std::size_t i = 0; i < moves_.size(); ++i) {
    if (!moves_[i]) continue;
    if (!copies_[i].excerpt) copies_[i].excerpt = plan_excerpt(i);
    const dense::Array& array = worker_.instances.for_reading(step_.operands[i].array);
    if (step_.operands[i].writes)
      copies_[i].excerpt->bring(array);
    else
      copies_[i].excerpt->bring_for_reading(array);
  }
  for (const plan::Rows& rows : step_.operands)
    if (rows.writes && !is_built(rows)) worker_.instances.for_writing(rows.array);
  if (picks_.are_dealt)
    run_errands(tour);
  else
    run_tiles();
  for (std::size_t i = 0; i < moves_.size(); ++i)
    if (step_.operands[i].writes) finish_writing(i);
  built_.clear();
  if (step_.can_fail) worker_.traps.suspect();
  if (!wavefront_ && !step_.results.empty()) share_results(indices_->owner({}));
  return true;
}

/// Whether it is a sparse array whose rows the indices build.
bool PrivateLoopStep::is_built(const plan::Rows& rows) const {
  return rows.writes && worker_.plan.arrays[rows.array].storage == Storage::sparse;
}

std::optional<PrivateLoopStep::Shapes> PrivateLoopStep::find_shapes() {
  Shapes shapes{worker_.frame.region(step_.region, step_.rank)};
  if (shapes.region.box().empty()) return std::nullopt;
  for (const plan::Rows& rows : step_.operands) {
    Instance& array = worker_.instances[rows.array];
    const std::optional<Box> window = window_of(rows, shapes.region);
    if (!window || is_alias_of_stored(worker_, step_, rows)) return std::nullopt;
    const bool suits = is_built(rows)
                           ? array.is_sparse() && array.sparse->nonzeros(worker_.team) == 0
                           : can_be_dense(worker_, rows);
    if (!suits) return std::nullopt;
    shapes.layouts.push_back(is_built(rows) ? nullptr
                                            : worker_.instances.dense(array).shared_layout());
    shapes.windows.push_back(*window);
  }
  shapes.stays_inside = !step_.legs.empty() && stays_inside();
  return shapes;
}

/// Whether each trip has a layer to store in. Unless the loop is serial, no other subscript may
/// fail.
bool PrivateLoopStep::stays_inside() const {
  const auto number = [&](plan::Slot slot) { return worker_.frame.get<std::int64_t>(slot); };
  const bool is_serial = std::ranges::none_of(step_.operands, &plan::Rows::count_followed);
  for (const plan::Rows& rows : step_.operands) {
    const Instance& array = worker_.instances[rows.array];
    for (int a = 0; const plan::Rows::Dimension& dimension : rows.dimensions) {
      const kernel::Range& all = array.region.ranges[a++];
      const auto has = [&](__int128 first, __int128 last) {
        return all.first <= first && first <= last && last - all.first < all.count;
      };
      const auto has_leg = [&](const auto& leg) {
        return has(number(leg.first), __int128{number(leg.end)} - 1);
      };
      const auto has_bounds = [&](const auto& pair) {
        return has(number(pair.first), number(pair.second));
      };
      if (rows.writes && dimension.is_walked && !std::ranges::all_of(step_.legs, has_leg))
        return false;
      const bool may_stray = array.format.border != Border::none && all.count > 0 &&
                             (!rows.writes || dimension.is_walked);
      if (!is_serial && !dimension.is_own() && !may_stray &&
          (dimension.bounds.empty() || !std::ranges::all_of(dimension.bounds, has_bounds)))
        return false;
    }
  }
  return true;
}

void PrivateLoopStep::choose_wavefront() {
  bool would_move = false;
  Box window;
  for (std::size_t i = 0, count = 0; i < moves_.size(); ++i) {
    if (!step_.operands[i].writes) continue;
    if (shapes_.windows[i].empty()) return;
    would_move |= moves_[i];
    window = count++ == 0 ? shapes_.windows[i] : hull(window, shapes_.windows[i]);
  }
  if (!would_move || !shapes_.stays_inside || !Legs::suit(step_, shapes_.layouts)) return;
  // Small arrays move in one exchange, sooner than a wave would pass through the tiles in turn.
  const double kBytesLikeOneHop = threshold<double>(8 << 10, 0);
  if (shapes_.region.size() >= kernel::kLanes * worker_.team.tiles() &&
      moved_bytes_ <=
          kBytesLikeOneHop * double(step_.legs.size()) * std::min(worker_.team.tiles(), 16))
    return;
  wavefront_.emplace(worker_, step_, shapes_.region, window);
  place();
}

/// Nothing if one of the region's indices is outside the array.
std::optional<Box> PrivateLoopStep::window_of(const plan::Rows& rows, const dense::Region& region) {
  using Wide = __int128;
  const Instance& array = worker_.instances[rows.array];
  Box window = array.region.box();
  for (int a = 0; a < window.rank; ++a) {
    const plan::Rows::Dimension& dimension = rows.dimensions[a];
    const kernel::Range& all = array.region.ranges[a];
    Wide first = INT64_MAX, last = INT64_MIN;
    bool is_known = dimension.follows >= 0 || !dimension.bounds.empty();
    if (dimension.follows >= 0) {
      const kernel::Range& indices = region.ranges[dimension.follows];
      first = Wide{indices.first} + dimension.least_shift;
      last = Wide{indices.first} + indices.count - 1 + dimension.most_shift;
      if (first < INT64_MIN || last > INT64_MAX) return std::nullopt;
    }
    for (const auto& [from, to] : dimension.bounds) {
      const auto low = worker_.frame.get<std::int64_t>(from);
      const auto high = worker_.frame.get<std::int64_t>(to);
      is_known &= low <= high;  // Otherwise a sum may have wrapped.
      first = std::min<Wide>(first, low);
      last = std::max<Wide>(last, high);
    }
    const bool strays = first < all.first || last - all.first >= all.count;
    if (strays && dimension.is_own()) return std::nullopt;
    // One copy of whole rows serves a window that moves along them.
    const bool is_kept_whole = rows.lasts && dimension.follows < 0 && rows.count_followed() > 0;
    if (!is_known || is_kept_whole || (strays && dense::echoes(array.format.border))) continue;
    window.low[a] = std::int64_t(std::clamp<Wide>(first - all.first, 0, all.count));
    window.high[a] = std::int64_t(std::clamp<Wide>(last + 1 - all.first, 0, all.count));
  }
  return window;
}

/// Where the largest array lies that has a whole row for each index, if there is one.
Layout PrivateLoopStep::share_out_indices() const {
  const bool indices_meet = std::ranges::count(meets_, true) > 0;
  std::optional<std::size_t> largest;
  for (std::size_t i = 0; i < step_.operands.size(); ++i) {
    const auto own =
        std::ranges::count_if(step_.operands[i].dimensions, &plan::Rows::Dimension::is_own);
    const bool has_rows =
        indices_meet ? step_.operands[i].writes : own == step_.rank || shapes_.region.size() == 1;
    if (shapes_.layouts[i] && has_rows &&
        (!largest || shapes_.windows[i].size() > shapes_.windows[*largest].size()))
      largest = i;
  }
  if (largest && !shapes_.windows[*largest].empty()) {
    const Layout& layout = *shapes_.layouts[*largest];
    std::vector<int> followed;
    bool has_whole_rows = !layout.is_replicated();
    for (const plan::Rows::Dimension& dimension : step_.operands[*largest].dimensions) {
      has_whole_rows &= dimension.is_own() || !layout.cuts(int(followed.size()));
      followed.push_back(dimension.follows);
    }
    if (has_whole_rows) return cut_alike(layout, shapes_.region, followed);
  }
  dense::Region apart = shapes_.region;
  std::vector<int> dimensions;
  for (int d = 0; d < step_.rank; ++d) {
    if (meets_[d]) apart.ranges[d].count = 1;
    dimensions.push_back(meets_[d] ? -1 : d);
  }
  const Layout in_order = Layout::in_order(apart, worker_.team.tiles());
  return indices_meet ? cut_alike(in_order, shapes_.region, dimensions) : in_order;
}

Box PrivateLoopStep::needed_by(TileId tile, std::size_t operand) const {
  const Box own = wavefront_ ? wavefront_->indices_of(tile) : indices_->box(tile);
  Box box = shapes_.windows[operand];
  const bool is_visited = picks_.are_dealt && step_.operands[operand].count_followed() == 0;
  if ((own.empty() && !is_visited) || box.empty()) return {box.rank};
  for (int a = 0; a < box.rank; ++a) {
    const plan::Rows::Dimension& dimension = step_.operands[operand].dimensions[a];
    const int d = dimension.follows;
    if (const auto picked = picks_.intervals.find({operand, a}); picked != picks_.intervals.end()) {
      const auto [low, high] = picked->second[tile - TileId(0)];
      if (low >= high) return {box.rank};
      box.low[a] = low;
      box.high[a] = high;
    }
    if (wavefront_ && dimension.is_walked) {
      // A clamped read may need the last layer, however far away that is.
      const kernel::Range& all = shapes_.layouts[operand]->region().ranges[a];
      const auto position = [&](__int128 index) {
        return std::int64_t(std::clamp<__int128>(index - all.first, 0, all.count - 1));
      };
      const auto [first, end] = wavefront_->layers_of(tile);
      box.low[a] = std::max(box.low[a], position(__int128{first} + dimension.least_shift));
      box.high[a] = std::min(box.high[a], position(__int128{end} - 1 + dimension.most_shift) + 1);
      if (box.low[a] >= box.high[a]) return {box.rank};
    }
    if (d < 0) continue;
    const std::int64_t offset =
        shapes_.region.ranges[d].first - shapes_.layouts[operand]->region().ranges[a].first;
    box.low[a] = std::max(box.low[a], own.low[d] + offset + dimension.least_shift);
    box.high[a] = std::min(box.high[a], own.high[d] + offset + dimension.most_shift);
  }
  return box;
}

/// Only those that spare more than the round which finds them, and half of the copying.
PrivateLoopStep::Picks PrivateLoopStep::find_picks(Tour& tour) {
  const auto kLeastElements = threshold<std::int64_t>(1 << 17, 1);
  Picks picks;
  std::optional<std::pair<std::size_t, kernel::Range>> dealt_by;
  std::vector<Interval> dealt;
  for (std::size_t i = 0; i < moves_.size(); ++i) {
    if (worker_.team.tiles() == 1 || shapes_.windows[i].size() < kLeastElements) continue;
    for (int a = 0; a < shapes_.windows[i].rank; ++a) {
      const std::optional<plan::ArrayId>& picked_by = step_.operands[i].dimensions[a].picked_by;
      if (!picked_by) continue;
      const std::size_t picker = std::ranges::find(step_.operands, *picked_by, &plan::Rows::array) -
                                 step_.operands.begin();
      if (moves_[picker]) continue;
      const kernel::Range& axis = shapes_.layouts[i]->region().ranges[a];
      if (dealt_by) {
        if (dealt_by == std::pair(picker, axis)) picks.intervals[{i, a}] = dealt;
        continue;
      }
      std::vector<Interval> intervals = intervals_picked(picker, axis);
      double copied = 0;
      for (const auto& [low, high] : intervals) copied += low < high ? double(high - low - 1) : 0;
      const double row_bytes =
          double(shapes_.windows[i].size()) / double(axis.count) *
          double(size_of(worker_.plan.arrays[step_.operands[i].array].element));
      if (2 * copied <= double(axis.count) * worker_.team.tiles()) {
        picks.intervals[{i, a}] = std::move(intervals);
      } else if (auto by_key = picks.intervals.empty() && step_.operands[i].count_followed() == 0
                                   ? deal_by_picks(picker, axis, row_bytes, tour)
                                   : std::nullopt) {
        picks.intervals[{i, a}] = dealt = std::move(*by_key);
        picks.are_dealt = true;
        dealt_by = {picker, axis};
      }
    }
  }
  return picks;
}

/// A pick that is outside the axis has the key -1.
void PrivateLoopStep::for_each_pick(
    std::size_t picker, const kernel::Range& axis,
    const std::function<void(TileId, std::int64_t, std::int64_t)>& visit) const {
  const TileRun own = worker_.team.own_tiles();
  for (TileId tile = own.begin; tile < own.end; ++tile) {
    const Box box = needed_by(tile, picker);
    if (box.empty()) continue;
    const dense::Patch& patch = patch_of(tile, picker);
    std::int64_t position = box.low[0] - shapes_.windows[picker].low[0];
    dense::for_each_row(box, [&](const dense::Point& first) {
      const auto* const row = reinterpret_cast<const std::int64_t*>(patch.at(first));
      for (const std::int64_t index : std::span(row, box.extent(box.rank - 1)))
        visit(tile, position++, kernel::range_contains(axis, index) ? index - axis.first : -1);
    });
  }
}

std::vector<PrivateLoopStep::Interval> PrivateLoopStep::intervals_picked(
    std::size_t picker, const kernel::Range& axis) {
  const auto join = [](Interval one, Interval other) {
    return Interval{std::min(one.low, other.low), std::max(one.high, other.high)};
  };
  std::vector<Interval> intervals(worker_.team.tiles());
  for_each_pick(picker, axis, [&](TileId tile, std::int64_t, std::int64_t key) {
    Interval& interval = intervals[tile - TileId(0)];
    if (key >= 0) interval = join(interval, {key, key + 1});
  });
  collectives::combine_each(worker_.team, std::span(intervals), join);
  return intervals;
}

/// Returns whether each index can carry all that is its own.
bool PrivateLoopStep::find_loads(Tour& tour) const {
  tour = {};
  if (step_.rank != 1 || wavefront_ || meets_[0]) return false;
  for (std::size_t i = 0; i < step_.operands.size(); ++i) {
    const plan::Rows& rows = step_.operands[i];
    if (is_built(rows) || rows.count_followed() == 0) continue;
    const auto own = std::ranges::find_if(rows.dimensions, &plan::Rows::Dimension::is_own);
    if (own == rows.dimensions.end() || shapes_.windows[i].empty() ||
        std::ranges::any_of(rows.dimensions,
                            [](const auto& one) { return one.picked_by.has_value(); }))
      return false;
    Errands::Load load{shapes_.windows[i], int(own - rows.dimensions.begin()),
                       size_of(worker_.plan.arrays[rows.array].element), rows.writes};
    load.first_row.high[load.dimension] = load.first_row.low[load.dimension] + 1;
    tour.loads.push_back(load);
    tour.operands.push_back(i);
  }
  return true;
}

/// Nothing if moving the indices would cost more than copies of all the rows.
std::optional<std::vector<PrivateLoopStep::Interval>> PrivateLoopStep::deal_by_picks(
    std::size_t picker, const kernel::Range& axis, double row_bytes, Tour& tour) {
  const double kCostOfErrand =
      threshold(8.0, 0.0);  // For each of its bytes, beside one that is copied.
  constexpr std::int64_t kMostKeys = 1 << 20;
  if (axis.count > kMostKeys || !find_loads(tour) ||
      kCostOfErrand * double(Errands::bytes_of_each(tour.loads)) * double(indices_->fullest()) >
          row_bytes * double(axis.count))
    return std::nullopt;
  std::vector<std::int64_t> counts(axis.count);
  for_each_pick(picker, axis, [&](TileId tile, std::int64_t position, std::int64_t key) {
    ++counts[tour.errands
                 .emplace_back(Errands::Errand{std::max<std::int64_t>(key, 0), position, tile})
                 .key];
  });
  collectives::combine_each(worker_.team, std::span(counts), std::plus());
  const Deal deal(counts, worker_.team.tiles());
  for (Errands::Errand& errand : tour.errands)
    errand.tile = deal.tile_of(errand.key, errand.position);
  std::vector<Interval> intervals;
  for (int t = 0; t < worker_.team.tiles(); ++t) {
    const auto [first, end] = deal.keys_of(TileId(t));
    intervals.push_back({first, end});
  }
  return intervals;
}

void PrivateLoopStep::place() {
  // A tile may get copies of twice its share of the arrays, and so many bytes more.
  const double kSpareBytes = shapes_.region.size() == 1 ? 1 << 30 : 1 << 28;
  const std::size_t count = step_.operands.size();
  moves_.assign(count, false);
  copies_.resize(count);
  moved_bytes_ = 0;
  double held_bytes = 0, kept_bytes = 0;
  for (std::size_t i = 0; i < count; ++i) {
    if (!shapes_.layouts[i]) continue;
    const Layout& layout = *shapes_.layouts[i];
    const auto element = double(size_of(worker_.plan.arrays[step_.operands[i].array].element));
    std::int64_t most = 0;
    Copies::Key key{shapes_.layouts[i], shapes_.windows[i]};
    for (int t = 0; t < worker_.team.tiles(); ++t) {
      const Box& needed = key.needed.emplace_back(needed_by(TileId(t), i));
      most = std::max(most, needed.size());
      if (!layout.box(TileId(t)).contains(needed)) moves_[i] = true;
    }
    if (layout.is_replicated()) moves_[i] = step_.operands[i].writes && most > 0;
    if (wavefront_ && step_.operands[i].writes) moves_[i] = false;
    if (!moves_[i] || key != copies_[i].key) copies_[i] = {std::move(key)};
    const bool is_kept = step_.operands[i].lasts && step_.operands[i].count_followed() > 0;
    if (moves_[i]) (is_kept ? kept_bytes : moved_bytes_) += double(most) * element;
    held_bytes += double(layout.fullest()) * element;
  }
  copies_fit_ = copies_fit(moved_bytes_ + kept_bytes, held_bytes, kSpareBytes);
}

/// The other way is to take each trip as steps of its own.
bool PrivateLoopStep::repays_moving() const {
  // So many bytes move in the time that a trip's steps take to start, and to visit one element.
  const double kBytesPerTrip = threshold<double>(4096, 64), kBytesPerElement = 32;
  // Indices that make their own trips need a round for each, and masks; and the trips are a guess.
  const double kDivergence = threshold<double>(64, 2);
  if (std::ranges::count(meets_, true) > 0) {
    // A sum by key shares out even a few rows, and sends only what it has added up.
    const double even_share = double(shapes_.region.size()) / worker_.team.tiles();
    return double(indices_->fullest()) <= 2 * even_share + kBytesPerTrip &&
           moved_bytes_ <= even_share + kBytesPerTrip;
  }
  const double elements = double(indices_->fullest()) * double(step_.operands.size());
  const bool diverges =
      worker_.frame.get<double>(step_.outer_trips) == double(plan::PrivateLoop::kEachItsOwn);
  // Either way takes one step, so a lone statement is spared none.
  const double trips = worker_.frame.get<double>(step_.trips);
  return moved_bytes_ / (diverges ? kDivergence : 1) <=
         std::max(0.0, trips - 1) * kBytesPerTrip + trips * kBytesPerElement * elements;
}

/// Nothing can be saved while the kernel runs. So a loop that goes over its arrays many times takes
/// its outermost trips as steps, unless those are so short that the steps would slow it greatly.
bool PrivateLoopStep::is_too_long() const {
  const double kMostVisits = threshold(0x1p32, 300.0), kShortTrip = threshold(0x1p10, 4.0),
               kLongTrip = threshold(0x1p16, 16.0), kLongRecurrence = threshold(0x1p13, 4.0);
  constexpr double kMostPasses = 4;
  const auto indices = double(indices_->fullest());
  const double visits = worker_.frame.get<double>(step_.trips) * indices;
  double elements = 0;  // That a tile may store.
  for (std::size_t i = 0; i < step_.operands.size(); ++i)
    if (step_.operands[i].writes)
      elements = std::max(
          elements, double(shapes_.windows[i].size()) * indices / double(shapes_.region.size()));
  const auto outer_trips = worker_.frame.get<double>(step_.outer_trips);
  const bool is_open = outer_trips == plan::PrivateLoop::kOpenEnded;
  if (step_.holds_recurrence &&
      visits > kLongRecurrence * (is_open ? plan::PrivateLoop::kGuessedTrips : outer_trips))
    return true;
  if (is_open)
    return visits / plan::PrivateLoop::kGuessedTrips > std::max(kLongTrip, elements / kMostPasses);
  return visits > std::max({kMostVisits, kMostPasses * elements, kShortTrip * outer_trips});
}

std::unique_ptr<dense::Excerpt> PrivateLoopStep::plan_excerpt(std::size_t operand) {
  const plan::Rows& rows = step_.operands[operand];
  const dense::Array& array = worker_.instances.for_reading(rows.array);
  const Box& window = shapes_.windows[operand];
  const bool is_picked = std::ranges::any_of(
      picks_.intervals, [&](const auto& pick) { return pick.first.first == operand; });
  if (!rows.writes && !is_picked && !wavefront_ && rows.count_followed() == 0 &&
      shapes_.region.size() > 1)
    return std::make_unique<dense::Excerpt>(worker_.team, array, window);
  if (!rows.writes)
    return std::make_unique<dense::Excerpt>(worker_.team, array,
                                            [&](TileId tile) { return needed_by(tile, operand); });
  dense::Region part = array.region();
  std::vector<int> followers(step_.rank, -1);
  for (int a = 0; a < part.rank; ++a) {
    part.ranges[a] = {part.ranges[a].first + window.low[a], window.extent(a), 1};
    if (rows.dimensions[a].is_own()) followers[rows.dimensions[a].follows] = a;
  }
  return std::make_unique<dense::Excerpt>(worker_.team, array, window,
                                          cut_alike(*indices_, part, followers));
}

const dense::Patch& PrivateLoopStep::patch_of(TileId tile, std::size_t operand) const {
  return moves_[operand] ? copies_[operand].excerpt->patch(tile)
                         : patch_at_home(worker_, step_.operands[operand], tile);
}

void PrivateLoopStep::run_tiles() {
  const TileRun own = worker_.team.own_tiles();
  for (TileId tile = own.begin; !wavefront_ && tile < own.end; ++tile)
    run_tile(tile, indices_->box(tile));
  if (!wavefront_) return;
  wavefront_->run(std::bind_front(&PrivateLoopStep::run_tile, this), [this](TileId tile) {
    if (step_.can_fail) worker_.traps.check_now();
    if (!step_.results.empty()) share_results(tile);
  });
}

std::vector<kernel::View> PrivateLoopStep::views_of(TileId tile,
                                                    std::span<const dense::Patch> stored) const {
  std::vector<kernel::View> views;
  for (std::size_t i = 0, next = 0; i < step_.operands.size(); ++i) {
    const plan::Rows& rows = step_.operands[i];
    views.push_back(
        view_of(is_built(rows)
                    ? dense::Patch::packed(nullptr, worker_.instances[rows.array].region.box(), 1)
                : wavefront_ && rows.writes ? stored[next++]
                                            : patch_of(tile, i)));
  }
  return views;
}

void PrivateLoopStep::run_tile(TileId tile, const Box& box, std::span<const dense::Patch> stored) {
  if (box.empty()) return;
  const std::vector<kernel::View> views = views_of(tile, stored);
  int d = 0;
  while (d + 1 < box.rank && (box.extent(d) == 1 || meets_[d])) ++d;
  run_parts(tile, meets_[d] ? 1 : box.extent(d), [&](std::int64_t first, std::int64_t end) {
    Box part = box;
    part.low[d] += first;
    if (!meets_[d]) part.high[d] = box.low[d] + end;
    return [part, own = views](const auto& visit) mutable { visit(part, own); };
  });
}

void PrivateLoopStep::run_errands(const Tour& tour) {
  Errands errands(worker_.team, tour.loads,
                  [&](TileId tile, std::size_t load) -> const dense::Patch& {
                    return patch_of(tile, tour.operands[load]);
                  });
  errands.set_out(tour.errands);
  const TileRun own = worker_.team.own_tiles();
  for (TileId tile = own.begin; tile < own.end; ++tile) {
    const std::vector<kernel::View> views = views_of(tile, {});
    const std::span here = errands.at(tile);
    run_parts(tile, std::ssize(here), [&](std::int64_t first, std::int64_t end) {
      return [&, some = here.subspan(first, end - first),
              own_views = views](const auto& visit) mutable {
        for (Errands::Errand* errand : some) {
          for (std::size_t load = 0; load < tour.loads.size(); ++load)
            own_views[tour.operands[load]] = view_of(errands.patch_of(*errand, load));
          visit(Box{1, {errand->position}, {errand->position + 1}}, own_views);
        }
      };
    });
  }
  errands.come_back();
}

/// Shares `count` things among the threads.
void PrivateLoopStep::run_parts(
    TileId tile, std::int64_t count,
    const std::function<Visits(std::int64_t, std::int64_t)>& visits_of) {
  constexpr std::int64_t kPartsPerThread = 4;  // Indices may differ in their work.
  if (count == 0) return;
  const int threads = worker_.threads.count();
  const std::int64_t parts = threads == 1 ? 1 : std::min(count, kPartsPerThread * threads);
  std::vector<Entries>& entries = built_[tile];
  entries.resize(parts);
  worker_.threads.run(parts, [&](int thread, std::int64_t part) {
    run_part(worker_.workspaces[thread],
             visits_of(count * part / parts, count * (part + 1) / parts), entries[part]);
  });
  for (Workspace& workspace : worker_.workspaces)
    if (workspace.first_trap) worker_.traps.note(std::exchange(workspace.first_trap, {}));
}

void PrivateLoopStep::run_part(Workspace& workspace, const Visits& visits, Entries& entries) const {
  std::map<std::size_t, SparseRow> rows;
  for (std::size_t i = 0; i < step_.operands.size(); ++i) {
    if (!is_built(step_.operands[i])) continue;
    rows.try_emplace(i, size_of(worker_.plan.arrays[step_.operands[i].array].element));
    entries.resize(step_.operands.size());
  }
  visits([&](const Box& box, std::span<kernel::View> views) {
    const auto run_on = [&](const Box& some) {
      kernel::Block block{.operands = views.data()};
      std::ranges::copy(some.low, block.low);
      std::ranges::copy(some.high, block.high);
      kernel_(&workspace.context, &block);
    };
    for (auto& [i, row] : rows)
      views[i].origin = reinterpret_cast<char*>(static_cast<kernel::Fetcher*>(&row));
    if (rows.empty()) run_on(box);
    for (std::int64_t n = 0; !rows.empty() && n < box.size() && workspace.trap.check == 0; ++n) {
      Box one{box.rank, box.position_at(n)};
      for (int d = 0; d < box.rank; ++d) one.high[d] = one.low[d] + 1;
      run_on(one);
      for (auto& [i, row] : rows) row.move_to(entries[i]);
    }
    if (workspace.trap.check != 0)
      workspace.first_trap.keep_first(take_trap(worker_, step_, workspace));
  });
}

/// No two of the stores meet, so their turns need only differ.
void PrivateLoopStep::finish_building(std::size_t operand) {
  const plan::ArrayId array = step_.operands[operand].array;
  const TileRun own = worker_.team.own_tiles();
  sparse::Updates updates{.tiles = std::vector<sparse::UpdateList>(own.size())};
  std::int64_t most = 0;
  for (auto& [tile, parts] : built_) {
    sparse::UpdateList& list = updates.tiles[tile - own.begin];
    list = std::move(parts[0][operand]);
    for (const Entries& part : std::span(parts).subspan(1)) {
      const auto& [positions, values, runs] = part[operand];
      list.positions.insert(list.positions.end(), positions.begin(), positions.end());
      list.values.insert(list.values.end(), values.begin(), values.end());
    }
    most = std::max(most, std::ssize(list.positions));
  }
  most = collectives::max_of_all(worker_.team, most);
  updates.turns = most * worker_.team.tiles();
  for (int t = 0; t < own.size(); ++t) {
    sparse::UpdateList& list = updates.tiles[t];
    const std::int64_t first = most * ((own.begin + t) - TileId(0));
    if (!list.positions.empty())
      list.runs.push_back({first, first + std::ssize(list.positions), list.positions.size()});
  }
  worker_.instances.update_sparse(worker_.instances[array], std::move(updates));
}

void PrivateLoopStep::finish_writing(std::size_t operand) {
  if (is_built(step_.operands[operand])) return finish_building(operand);
  dense::Array& array = worker_.instances.for_writing(step_.operands[operand].array);
  mark_stored(array, shapes_.windows[operand]);
  if (moves_[operand]) copies_[operand].excerpt->take_back(array);
}

void PrivateLoopStep::share_results(TileId tile) {
  worker_.traps.settle();  // The frame must never hold the values that stand in after a trap.
  Bytes values;
  for (const auto& [slot, bytes] : step_.results)
    values.insert(values.end(), worker_.frame.at(slot), worker_.frame.at(slot) + bytes);
  values = collectives::broadcast(worker_.team, worker_.team.owner_of(tile), values);
  for (const std::byte* next = values.data(); const auto& [slot, bytes] : step_.results) {
    std::copy_n(next, bytes, worker_.frame.at(slot));
    next += bytes;
  }
}

}  // namespace tessel::runtime

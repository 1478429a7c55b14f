#include "runtime/operand.h"

#include "base/thresholds.h"
#include "comm/collectives/setup.h"

#include "base/errors.h"
#include "base/kernel/ranges.h"
#include "data/dense/indirect.h"

namespace tessel::runtime {

using dense::Affine;
using dense::Array;
using dense::Box;
using kernel::add;
using kernel::multiply;

namespace {

/// What the worker that owns `tile` has of the array without asking.
Box held_by(TileId tile, const Array& array) {
  return array.layout().box(array.layout().is_replicated() ? TileId(0) : tile);
}

std::int64_t round_down(std::int64_t index, const kernel::Range& range) {
  return kernel::range_index(range, kernel::range_position(range, index));
}

/// Gives each of the `cells` between the indices of `region` the value of the index before it.
void fill_between_indices(const dense::Patch& patch, const Box& cells,
                          const dense::Region& region) {
  const int last = cells.rank - 1;
  for_each_row(cells, [&](dense::Point to) {
    dense::Point from{};
    for (int a = 0; a < last; ++a) from[a] = round_down(to[a], region.ranges[a]);
    for (; to[last] < cells.high[last]; ++to[last]) {
      from[last] = round_down(to[last], region.ranges[last]);
      std::memmove(patch.at(to), patch.at(from), patch.element_bytes);
    }
  });
}

/// Whether the distance from the array's first index does not fit in an int.
bool is_too_far(const Affine& indices, const dense::Region& region) {
  std::int64_t distance;
  for (int a = 0; a < region.rank; ++a)
    if (__builtin_sub_overflow(indices.base[a], region.ranges[a].first, &distance)) return true;
  return false;
}

bool ghosts_cover(const Box& held, const Box& needed, const dense::Format& format) {
  int faces = 0;
  for (int d = 0; d < held.rank; ++d)
    faces += needed.low[d] < held.low[d] || needed.high[d] > held.high[d];
  return (faces < 2 || format.corners) && grown(held, format.below, format.above).contains(needed);
}

}  // namespace

void BoundOperand::aim(const Setting& setting, const plan::Operand& operand, const Affine& indices,
                       const Array& array, bool is_produced) {
  region_ = array.region();
  border_ = array.format().border;
  below_ = above_ = {};
  below_[region_.rank - 1] = operand.before;
  above_[region_.rank - 1] = operand.after;
  for (int a : operand.anywhere) above_[a] = region_.ranges[a].count - 1;
  if (name_of_copy_.empty()) name_of_copy_ = "a copy of " + operand.name;
  writes_ = operand.writes;
  skips_outside_ = operand.writes && operand.guarded && !operand.reads;
  is_table_ = !operand.anywhere.empty();
  is_packed_ = operand.packed;
  is_snapshot_ = operand.is_snapshot;
  // A kernel goes on after a failed check, and reads the table's first element.
  stand_in_.resize(is_table_ && region_.box().empty() ? array.element_bytes() : 0);
  lender_ = nullptr;
  const std::optional<Affine> positions = to_positions(indices, array.region());
  cells_ = positions.value_or(indices);
  for (int a = 0; a < region_.rank; ++a) {
    const std::int64_t first = std::exchange(region_.ranges[a].first, 0);
    if (!positions) cells_.base[a] = kernel::subtract(cells_.base[a], first);
  }
  spread_ = !positions;

  holds_all_ = !is_produced && !is_snapshot_ && is_worth_holding_whole(setting, array);
  is_flood_ = 2 * double(region_.size()) <= double(setting.partition.whole().size());
  meets_spectrum_ = setting.partition.layout().region() == array.region() &&
                    setting.partition.layout().recipe().rule.kind == dense::CutRule::Kind::pencils;

  if (holds_all_) {
    reach_ = array.layout().tiles() == 1 ? Reach::own : Reach::anywhere;
  } else if (is_produced || setting.partition.whole().empty() || !stand_in_.empty()) {
    reach_ = Reach::own;
  } else if (!is_table_ && !writes_ &&
             (is_too_far(indices, array.region()) || is_scattered(setting, array))) {
    reach_ = Reach::scattered;
    picked_ = PickedCells(operand, indices, array.region());
  } else if (spread_ || is_packed_ || is_snapshot_ || setting.partition.overlaps() ||
             (setting.partition.layout().is_replicated() && !array.layout().is_replicated())) {
    reach_ = Reach::anywhere;
  } else if (const std::optional<Reach> reach = reach_by_shift(setting, indices, array)) {
    reach_ = *reach;
  } else {
    reach_ = array.format().has_ghosts() ? reach_by_tiles(setting, array) : Reach::anywhere;
  }
}

bool BoundOperand::stays_inside(const Affine& cells, const Setting& setting) const {
  const Box reached = grown(cells.image(setting.partition.whole()), below_, above_);
  return !reached.empty() && region_.box().contains(reached);
}

/// Every worker decides alike, since versions change on all at once.
bool BoundOperand::is_worth_holding_whole(const Setting& setting, const Array& array) {
  constexpr double kMostBytes = 4 << 20, kBytesLikeOneMove = 4096;
  moves_ = std::exchange(version_, array.version()) == array.version() && !setting.shares_moved
               ? moves_ + 1
               : 0;
  if (!setting.passing || writes_ || is_table_ || spread_ || !stays_inside(cells_, setting))
    return false;
  const double bytes = double(region_.size()) * array.element_bytes();
  const int tiles = array.layout().tiles();
  return tiles == 1 || (version_ != 0 && moves_ > 1 + bytes / kBytesLikeOneMove &&
                        bytes * dense::divide_up(tiles, setting.team.size()) <= kMostBytes);
}

bool BoundOperand::slide(const Setting& setting, const Affine& indices, const Array& array) {
  if (!holds_all_ || (reach_ != Reach::own && array.version() != version_)) return false;
  const std::optional<Affine> cells = to_positions(indices, array.region());
  if (!cells || cells->slope != cells_.slope || !stays_inside(*cells, setting)) return false;
  cells_.base = cells->base;
  for (TileView& share : shares_) share.offset = std::uintptr_t(share.storage.at(cells_.base));
  return true;
}

/// Whether the box around some share's cells would dwarf both the share and a tile of the array, as
/// for `flat[j * n + i]`, or lie too far out to be a box. All workers judge by the whole sweep, and
/// by its first share.
bool BoundOperand::is_scattered(const Setting& setting, const Array& array) const {
  const double kMostWaste = threshold<double>(16, 1), kFewCells = threshold<double>(4096, 4);
  const auto dwarfs = [&](const Box& share, int tiles) {
    const Box cells = cells_.image(share);
    double volume = 1;
    for (int a = 0; a < cells.rank; ++a) volume *= double(cells.high[a]) - double(cells.low[a]);
    return volume > kFewCells &&
           volume > kMostWaste * (double(share.size()) + double(region_.size()) / tiles);
  };
  const Box whole = setting.partition.whole();
  if (cells_.is_cut_off(whole) || dwarfs(whole, 1)) return true;
  if (array.layout().is_replicated()) return false;
  std::optional<Box> first;
  setting.partition.search([&](const Box&) { return !first; },
                           [&](TileId, const Box& share) { first = share; });
  return dwarfs(*first, array.layout().tiles());
}

bool BoundOperand::share_copies_with(BoundOperand& other) {
  constexpr std::int64_t kFurthest = 8;
  const auto copies = [](const BoundOperand& one) {
    return one.reach_ == Reach::anywhere && !one.writes_ && !one.lender_ && !one.is_packed_ &&
           !one.holds_all_;
  };
  if (!copies(*this) || !copies(other) || spread_ != other.spread_ ||
      cells_.slope != other.cells_.slope)
    return false;
  dense::Point shift{};
  for (int a = 0; a < region_.rank; ++a) {
    const std::int64_t furthest = cells_.slope[a] == dense::Point{} ? 0 : kFurthest;
    if (__builtin_sub_overflow(other.cells_.base[a], cells_.base[a], &shift[a]) ||
        shift[a] < -furthest || shift[a] > furthest)
      return false;
  }
  for (int a = 0; a < region_.rank; ++a) {
    below_[a] = std::max(below_[a], other.below_[a] - shift[a]);
    above_[a] = std::max(above_[a], other.above_[a] + shift[a]);
  }
  other.lender_ = this;
  return true;
}

void BoundOperand::bind(const Setting& setting, const Array& array) {
  if (fetched_.version != 0) seal_.open();
  shares_.resize(setting.shares.size());
  transfer_.reset();
  broadcast_.reset();
  fetched_ = {};
  if (reach_ == Reach::scattered) return bind_scattered(setting, array);
  for (std::size_t i = 0; i < shares_.size(); ++i) {
    shares_[i].copied = false;
    if (setting.shares[i].empty()) continue;
    if (writes_)
      shares_[i].written = intersection(needed_for(setting.shares[i]), array.tiles()[i].box);
    if (!lender_) find_storage(shares_[i], setting.shares[i], array.owned().begin + int(i), array);
    find_view(shares_[i], (lender_ ? lender_ : this)->shares_[i].storage);
  }
  if (reach_ == Reach::anywhere && !lender_) plan_fetch(setting, array);
}

void BoundOperand::bind_scattered(const Setting& setting, const Array& array) {
  for (std::size_t i = 0; i < shares_.size(); ++i) {
    TileView& share = shares_[i];
    share.cells = picked_.cells_for(setting.shares[i]);
    share.copied = !share.cells.empty();
    share.copy_bytes = share.cells.size() * array.element_bytes();
    share.in_copy = dense::Patch::packed(nullptr, share.cells, array.element_bytes());
    share.offset = share.in_copy.origin;
    share.step = share.in_copy.step;
    for (int d = 0; d < share.cells.rank; ++d) share.step[d] *= picked_.moves_along(d);
    share.step[share.cells.rank - 1] = picked_.step();
  }
  targets_.resize(shares_.size());
}

Box BoundOperand::cells_for(const Box& share) const {
  if (holds_all_ && !share.empty()) return region_.box();
  Box cells = grown(cells_.image(share), below_, above_);
  if (skips_outside_)
    cells = intersection(
        cells, spread_ ? Affine::indices_of(region_).image(region_.box()) : region_.box());
  for (int a = 0; spread_ && dense::echoes(border_) && a < cells.rank; ++a)
    cells.low[a] = round_down(cells.low[a], region_.ranges[a]);
  return cells;
}

Box BoundOperand::needed_for(const Box& share) const {
  Box box = cells_for(share);
  for (int a = 0; spread_ && a < box.rank; ++a) {
    const kernel::Range& range = region_.ranges[a];
    box.low[a] = dense::divide_up(box.low[a], range.stride);
    box.high[a] = dense::divide_up(box.high[a], range.stride);
  }
  return box;
}

/// Answers in constant time for an operand that is the anchor, or near it, in the anchor's layout.
std::optional<BoundOperand::Reach> BoundOperand::reach_by_shift(const Setting& setting,
                                                                const Affine& indices,
                                                                const Array& array) const {
  const dense::Partition& partition = setting.partition;
  if (&array.layout() != &partition.layout() || indices.slope != partition.anchor().slope)
    return std::nullopt;
  const std::optional<Affine> anchor = to_positions(partition.anchor(), array.region());
  if (!anchor || !region_.box().contains(anchor->image(partition.whole()))) return std::nullopt;

  const Box first{partition.whole().rank, {}, {1, 1, 1, 1, 1, 1}};
  const Box held = anchor->image(first), needed = cells_for(first);
  if (held == needed) return Reach::own;
  // A closer look may find that a thin sweep, such as one along an edge, needs no exchange at all.
  if (!setting.passing) return std::nullopt;
  return ghosts_cover(held, needed, array.format()) ? Reach::ghosts : Reach::anywhere;
}

/// Few tiles are quicker to look at than to ask. Of many, each worker looks at its own.
BoundOperand::Reach BoundOperand::reach_by_tiles(const Setting& setting, const Array& array) const {
  if (setting.passing) return Reach::anywhere;
  Reach reach = Reach::own;
  const auto look = [&](TileId tile, const Box& share) {
    const Box held = held_by(tile, array), needed = needed_for(share);
    if (share.empty() || held.contains(needed)) return;
    const bool is_near = ghosts_cover(held, needed, array.format());
    reach = std::max(reach, is_near ? Reach::ghosts : Reach::anywhere);
  };
  if (setting.team.tiles() <= dense::Layout::kGroups) {
    setting.partition.search([&](const Box&) { return reach != Reach::anywhere; }, look);
    return reach;
  }
  const TileRun own = setting.team.own_tiles();
  for (TileId tile = own.begin; tile < own.end; ++tile) look(tile, setting.partition.share(tile));
  return collectives::combine_all(setting.team, reach, std::ranges::max);
}

bool BoundOperand::must_copy(TileId tile, const Box& needed, const Array& array) const {
  return spread_ || is_packed_ || is_snapshot_ || !held_by(tile, array).contains(needed);
}

void BoundOperand::find_storage(TileView& share, const Box& box, TileId tile,
                                const Array& array) const {
  share.home = array.layout().is_replicated() ? 0 : tile - array.owned().begin;
  share.storage = array.tiles()[share.home].patch;
  share.storage.origin = 0;
  if (reach_ != Reach::anywhere) return;
  share.needed = needed_for(box);
  share.copied = must_copy(tile, share.needed, array);
  if (!share.copied) return;

  share.cells = cells_for(box);
  share.copy_bytes = array.element_bytes();
  for (int a = 0; a < region_.rank; ++a)
    if (__builtin_mul_overflow(share.copy_bytes, share.cells.extent(a), &share.copy_bytes))
      throw std::bad_alloc();
  share.in_copy = share.storage = dense::Patch::packed(nullptr, share.cells, array.element_bytes());
  if (!spread_) return;
  share.in_copy.origin = std::uintptr_t(share.storage.at(region_.index_at({})));
  for (int a = 0; a < region_.rank; ++a) share.in_copy.step[a] *= region_.ranges[a].stride;
}

void BoundOperand::find_view(TileView& share, const dense::Patch& storage) const {
  share.offset = std::uintptr_t(storage.at(cells_.base));
  share.step = {};
  share.array_step = storage.step;
  for (int a = 0; a < cells_.array_rank; ++a)
    for (int d = 0; d < cells_.sweep_rank; ++d)
      share.step[d] = add(share.step[d], multiply(cells_.slope[a][d], storage.step[a]));
}

/// Whether many workers all need the same box, and it is so small that its pieces would cost less
/// than their messages.
bool BoundOperand::is_worth_broadcasting(const Setting& setting, const Array& array) const {
  const double kFewWorkers = threshold<double>(64, 1), kBytesLikeOneMessage = 1024;
  if (setting.team.size() <= kFewWorkers || writes_ || array.layout().is_replicated()) return false;
  const bool is_one_box = holds_all_ || setting.partition.layout().is_replicated() ||
                          cells_.slope == decltype(cells_.slope){};
  const Box box = needed_for(setting.partition.whole());
  double bytes = array.element_bytes();
  for (int a = 0; a < box.rank; ++a) bytes *= double(box.high[a]) - double(box.low[a]);
  return is_one_box && !box.empty() && bytes <= kBytesLikeOneMessage * setting.team.size();
}

void BoundOperand::plan_fetch(const Setting& setting, const Array& array) {
  targets_.resize(shares_.size());
  if (is_worth_broadcasting(setting, array)) {
    broadcast_.emplace(setting.team, array.layout(), array.format(),
                       needed_for(setting.partition.whole()), census_);
    return;
  }
  const TileRun owned = array.owned();
  std::vector<dense::Transfer::Request> requests;
  for (int i = 0; i < owned.size(); ++i)
    if (shares_[i].copied) requests.push_back({owned.begin + i, shares_[i].needed, i});

  Box held{region_.rank};
  if (!array.layout().is_replicated())
    for (const dense::Tile& tile : array.tiles()) held = hull(held, tile.box);
  const auto concerns_this_worker = [&](const Box& share) {
    return overlap(held, source_hull(needed_for(share), region_.box(), border_));
  };
  const auto serve = [&](TileId tile, const Box& share) {
    const Box needed = needed_for(share);
    if (!owned.contains(tile) && must_copy(tile, needed, array)) requests.push_back({tile, needed});
  };
  if (!setting.partition.layout().is_replicated()) {
    setting.partition.search(concerns_this_worker, serve);
  } else if (concerns_this_worker(setting.partition.whole())) {
    for (Rank rank; rank < setting.team.size(); ++rank)
      serve(setting.team.ownership().tiles_of(rank).begin, setting.partition.whole());
  }
  transfer_.emplace(setting.team, array.layout(), array.format(), requests, &census_);
}

BoundOperand::Values BoundOperand::values_to_keep(const Array& array) const {
  const double most_kept = is_table_ ? 64 << 20 : 256 << 10;
  // Every worker must decide alike, so this goes by the size of the array and not of its copies.
  // A flood, such as one model for many shots, would otherwise be sent to each of them on each
  // trip.
  const bool keeps = !writes_ && array.version() != 0 &&
                     (holds_all_ || is_flood_ || meets_spectrum_ ||
                      double(region_.size()) * array.element_bytes() <= most_kept);
  return {keeps ? array.version() : 0, array.format().border_value};
}

void BoundOperand::start_fetch(collectives::Team& team, const Array& array) {
  const Values values = values_to_keep(array);
  is_fetching_ = values.version == 0 || values != fetched_;
  fetched_ = values;
  if (!is_fetching_) return;
  seal_.open();
  for (std::size_t i = 0; i < shares_.size(); ++i) {
    TileView& share = shares_[i];
    if (!share.copied) continue;
    share.copy.reserve(share.copy_bytes);
    targets_[i] = share.in_copy;
    targets_[i].origin += std::uintptr_t(share.copy.data());
    if (spread_ && border_ == Border::constant)
      fill(dense::Patch::packed(share.copy.data(), share.cells, array.element_bytes()), share.cells,
           array.format().border_value.data());
  }
  if (transfer_) return transfer_->start(array, targets_);
  if (broadcast_) {
    const Bytes packed = broadcast_->run(team, array);
    for (std::size_t i = 0; i < shares_.size(); ++i)
      if (shares_[i].copied) unpack(packed.data(), targets_[i], shares_[i].needed);
    return;
  }
  std::vector<Box> boxes;
  for (const TileView& share : shares_) boxes.push_back(share.cells);
  pick(team, array, std::bind_front(&PickedCells::index_of, picked_), boxes, targets_);
}

void BoundOperand::finish_fetch() {
  if (reach_ != Reach::scattered && is_fetching_) complete_copies();
  if (fetched_.version == 0) return;
  seal_.use(name_of_copy_, [this](Flat& flat) {
    for (const TileView& share : shares_)
      if (share.copied) flat.borrow(std::as_bytes(std::span(share.copy.data(), share.copy_bytes)));
  });
}

void BoundOperand::complete_copies() {
  if (transfer_) transfer_->finish(targets_);
  if (!spread_ || !dense::echoes(border_)) return;
  for (const TileView& share : shares_)
    if (share.copied)
      fill_between_indices(
          dense::Patch::packed(share.copy.data(), share.cells, share.in_copy.element_bytes),
          share.cells, region_);
}

void BoundOperand::put_back(const Array& array) const {
  for (std::size_t i = 0; i < shares_.size(); ++i) {
    const dense::Tile& home = array.tiles()[shares_[i].home];
    if (shares_[i].copied) copy(targets_[i], home.patch, intersection(shares_[i].needed, home.box));
  }
}

void BoundOperand::drop_copies() {
  const std::size_t kKeptBytes = threshold<std::size_t>(16 << 10, 16);
  if (fetched_.version != 0) return;
  for (TileView& share : shares_)
    if (share.copy.size() > kKeptBytes) share.copy = {};
}

void BoundOperand::set_steps(std::size_t i, kernel::View& view) const {
  const bool moves = stand_in_.empty();
  std::ranges::copy(moves ? shares_[i].step : dense::Point{}, view.step);
  std::ranges::copy(moves ? shares_[i].array_step : dense::Point{}, view.array_step);
}

}  // namespace tessel::runtime

#include "runtime/members/outer_array.h"

#include "base/thresholds.h"
#include "comm/collectives/setup.h"
#include "data/sparse/convert.h"
#include "runtime/members/changes.h"

namespace tessel::runtime::members {
namespace {

/// A total travels without the chunks of so many elements that the member has left alone.
constexpr std::int64_t kChunk = 32;

}  // namespace

OuterArray::OuterArray(Worker& worker, const Terms& terms, std::size_t number)
    : worker_(worker), terms_(terms), number_(number), array_(terms.arrays[number]) {
  if (!worker.instances.name(array_.id)) declare();
  Instance& own = instance();
  own.is_copy = array_.is_copied() && !array_.use.is_stored;
  own.is_row = array_.goes_by_rows();
  own.is_mostly_untouched = own.is_row && array_.use.own_dimension == 0 && !own.format.has_ghosts();
  if (own.is_row && array_.use.own_dimension == 0 && array_.region.rank > 1 &&
      worker.team.tiles() > 1)
    worker.instances.registry().settle_in_layers(array_.region, array_.region.rank - 1);
  if (array_.whole && *array_.whole) {
    take(**array_.whole);
    if (worker.team.tiles() == 1) array_.whole->reset();
  }
  if (array_.use.combine == Combine::none || array_.is_sparse()) return;
  const std::string identity = text_of(identity_of(array_.use.combine, array_.element));
  for (std::int64_t i = 0; i < std::min(kChunk, array_.region.size()); ++i) identities_ += identity;
}

void OuterArray::declare() {
  worker_.instances.name(array_.id) = worker_.instances.declare(
      array_.id, array_.region, array_.format.border, array_.format.border_value);
}

/// Whoever asks is taken to write.
dense::Array& OuterArray::elements() {
  dense::Array& array = worker_.instances.for_writing(instance());
  array.mark_written();
  return array;
}

/// Leaves out the copies of a replicated array, so that the team visits each position once.
void OuterArray::for_each_overlap(const dense::Box& box, const auto& visit) const {
  const dense::Array& own = instance().dense.value();
  for (const dense::Tile& tile : own.tiles())
    if (const dense::Box part = intersection(own.layout().box(tile.number), box); !part.empty())
      array_.layout->for_each_overlap(part, [&](TileId outer, const dense::Box& shared) {
        visit(Overlap{tile.number, outer, shared});
      });
}

void OuterArray::take(const Values& values) {
  if (!values.is_sparse)
    return unpack(values.bytes.data(), elements().tiles().front().patch, array_.region.box());
  if (array_.use.is_stored) {
    TeamOfOne alone;
    all_rows_ = entries_in(alone.team, values, array_.region, array_.element);
    return;
  }
  const Values none{true, values.row_rank};
  worker_.instances.make_sparse(
      instance(), entries_in(worker_.team, worker_.team.rank() == 0 ? values : none, array_.region,
                             array_.element));
}

Values OuterArray::whole() {
  if (!all_rows_) return values_of(worker_, instance());
  return {true, all_rows_->shape.row_rank, text_of(all_rows_->tiles.front().image())};
}

/// Only the leader has any.
void OuterArray::set_entries(sparse::EntryList entries) {
  const sparse::Shape shape =
      all_rows_ ? all_rows_->shape
                : sparse::Shape{array_.region, row_rank_of(worker_.plan.arrays[array_.id])};
  if (worker_.team.tiles() > 1)
    return worker_.instances.make_sparse(
        instance(), sort_entries(worker_.team, shape, array_.element, std::move(entries),
                                 sparse::adding(array_.element), sparse::Zeros::keep));
  sparse::Sorted sorted{shape, array_.element, std::ssize(entries)};
  sorted.tiles.push_back(std::move(entries));
  worker_.instances.make_sparse(instance(), std::move(sorted));
}

sparse::EntryList OuterArray::old_row() const {
  sparse::EntryList row(array_.format.element_bytes);
  if (worker_.team.rank() != 0) return row;
  const sparse::Coordinates coordinates(all_rows_->shape);
  all_rows_->for_each_around(row_, [&](sparse::Key key, const std::byte* value) {
    if (row_.contains(coordinates.position_of(key))) row.append(key, value);
  });
  return row;
}

void OuterArray::start_total() {
  if (array_.use.combine == Combine::none) return;
  if (array_.is_sparse()) return set_entries(sparse::EntryList(array_.format.element_bytes));
  for (const dense::Tile& tile : elements().tiles())
    if (!tile.box.empty()) fill(tile.patch, tile.box, identities_.data());
}

/// What the member is given as it begins. It is empty if that is nothing.
dense::Box OuterArray::part_for(std::int64_t member) const {
  if (array_.use.own_dimension) return terms_.rows_of(array_, {member, member + 1});
  return array_.goes_by_tiles() ? array_.region.box() : dense::Box{array_.region.rank};
}

void OuterArray::list_needs(std::int64_t member, std::vector<Rows>& needs) {
  const dense::Box part = part_for(member);
  if (array_.is_sparse() || part.empty()) return;
  for (const dense::Tile& tile : worker_.instances.dense(instance()).tiles())
    if (overlap(tile.box, part)) needs.push_back({number_, intersection(tile.box, part)});
}

void OuterArray::begin_member(std::int64_t member, std::span<const Rows> rows) {
  if (!array_.use.own_dimension && !array_.goes_by_tiles()) return;
  row_ = part_for(member);
  if (array_.is_sparse()) return set_entries(old_row());
  for (const dense::Tile& tile : elements().tiles()) {
    const dense::Box wanted = intersection(tile.box, row_);
    for (const Rows& part : rows)
      if (part.array == number_ && overlap(part.box, wanted))
        copy(dense::Patch::packed(part.bytes.data(), part.box, tile.patch.element_bytes),
             tile.patch, intersection(part.box, wanted));
  }
}

bool OuterArray::has_row_to_save() const {
  return array_.use.is_stored && !array_.is_sparse() && !instance().is_sparse();
}

dense::Box OuterArray::saved_box(TileId tile) const {
  return intersection(instance().dense.value().layout().box(tile), row_);
}

std::size_t OuterArray::saved_bytes(TileId tile) const {
  return has_row_to_save() ? saved_box(tile).size() * array_.format.element_bytes : 0;
}

std::vector<OuterArray::Extent> OuterArray::extents_to_save(TileId tile) const {
  if (saved_bytes(tile) == 0) return {};
  const dense::Box row = saved_box(tile);
  std::vector<Extent> extents;
  for (const auto& [box, version] : instance().dense.value().seal_changes(tile))
    if (overlap(box, row)) extents.push_back({intersection(box, row), version});
  // An array that has been stored sparsely meanwhile has forgotten what was written before.
  if (std::ranges::count(extents, row, &Extent::box) == 0) return {{row, instance().version()}};
  return extents;
}

/// The box, and then its elements.
std::string OuterArray::copy_of(TileId tile, const dense::Box& extent) const {
  std::string bytes(sizeof extent + extent.size() * array_.format.element_bytes, '\0');
  std::memcpy(bytes.data(), &extent, sizeof extent);
  pack(instance().dense.value().tile(tile).patch, extent, bytes.data() + sizeof extent);
  return bytes;
}

void OuterArray::resume_member(std::int64_t member, std::span<const Rows> rows,
                               const std::multimap<int, std::string_view>& copies) {
  row_ = part_for(member);
  if (array_.is_sparse() || instance().is_sparse()) return;  // The snapshot has had it.
  begin_member(member, rows);
  if (!has_row_to_save()) return;
  dense::Array& own = elements();
  for (const auto& [tile, bytes] : copies) {
    dense::Box extent;
    std::memcpy(&extent, bytes.data(), sizeof extent);
    unpack(bytes.data() + sizeof extent, own.tile(TileId(tile)).patch, extent);
  }
  dense::replicate(worker_.team, own);
}

void OuterArray::end_member(Contribution& contribution, TileId own_tile) {
  if (array_.is_sparse() && array_.use.changes())
    give_entries(contribution, own_tile);
  else if (array_.goes_by_rows())
    give_row(contribution);
  else if (array_.use.combine != Combine::none)
    give_total(contribution);
}

/// A row replaces the old one: zeros are stored where that had entries, and then its own.
void OuterArray::give_entries(Contribution& contribution, TileId own_tile) {
  std::vector<std::int64_t> positions;
  std::string values;
  const std::size_t bytes = array_.format.element_bytes;
  const auto add = [&](const sparse::EntryList& entries, const sparse::Shape& shape) {
    const std::int64_t columns = shape.column_region().size();
    entries.for_each([&](sparse::Key key, const std::byte* value) {
      positions.push_back(key.row * columns + key.column);
      values.append(reinterpret_cast<const char*>(value), bytes);
    });
  };
  if (all_rows_) add(old_row(), all_rows_->shape);
  std::ranges::fill(values, '\0');
  const auto add_all = [&](const sparse::Sorted& own) {
    for (const sparse::EntryList& tile : own.tiles) add(tile, own.shape);
  };
  const plan::Array& declared = worker_.plan.arrays[array_.id];
  if (instance().is_sparse())
    add_all(instance().sparse->sorted(worker_.team));
  else
    add_all(sparse::entries_of(worker_.team, *instance().dense, row_rank_of(declared),
                               array_.element, unstored_zeros(declared)));
  std::int64_t& entries = contribution.report.entries;
  const std::int64_t count = std::ssize(positions);
  const std::int64_t turn =
      entries + collectives::combine_earlier(worker_.team, count, std::plus());
  if (count > 0)
    add_sparse_change(contribution.parcels[own_tile].changes, number_, turn, positions, values);
  entries += collectives::sum_of_all(worker_.team, count);
  start_total();
}

void OuterArray::give_row(Contribution& contribution) {
  if (row_.empty()) return;
  const dense::Array& own = elements();
  const auto bytes = std::int64_t(own.element_bytes());
  const auto give = [&](const Overlap& part) {
    const dense::Box whole = array_.layout->box(part.outer);
    const std::int64_t length = part.box.extent(part.box.rank - 1);
    std::string& changes = contribution.parcels[part.outer].changes;
    for_each_row(part.box, [&](const dense::Point& start) {
      add_dense_change(changes, number_, whole.offset_of(start), length,
                       {own.tile(part.own).patch.at(start), std::size_t(length * bytes)});
    });
  };
  if (array_.use.is_stored) for_each_overlap(row_, give);
  if (worker_.team.tiles() > 1) return;  // No other member will use the array.

  for_each_row(row_, [&](const dense::Point& start) {
    std::memset(own.tiles().front().patch.at(start), 0, row_.extent(row_.rank - 1) * bytes);
  });
  touched_bytes_ += row_.size() * bytes;
  if (!instance().is_mostly_untouched || touched_bytes_ < threshold<std::int64_t>(1 << 20, 1))
    return;
  constexpr std::size_t kKeptBytes = 32 << 20;
  if (const Buffer& memory = instance().dense->tiles().front().memory; memory.size() > kKeptBytes)
    discard_huge_pages(memory.data(), memory.size());
  touched_bytes_ = 0;
}

void OuterArray::give_total(Contribution& contribution) {
  const dense::Array& total = elements();
  const auto bytes = std::int64_t(total.element_bytes());
  if (overlaps_.empty())
    for_each_overlap(array_.region.box(), [&](const Overlap& part) { overlaps_.push_back(part); });
  for (const Overlap& part : overlaps_) {
    const dense::Patch& own = total.tile(part.own).patch;
    const dense::Box box = part.box, whole = array_.layout->box(part.outer);
    const std::int64_t length = box.extent(box.rank - 1);
    for_each_row(box, [&](const dense::Point& start) {
      char* const row = own.at(start);
      const auto chunk_bytes = [&](std::int64_t at) {
        return std::min(kChunk, length - at) * bytes;
      };
      for (std::int64_t first = 0, end = 0; first < length; first = end += kChunk) {
        while (end < length &&
               std::memcmp(row + end * bytes, identities_.data(), chunk_bytes(end)) != 0)
          end = std::min(end + kChunk, length);
        if (end == first) continue;
        add_dense_change(contribution.parcels[part.outer].changes, number_,
                         whole.offset_of(start) + first, end - first,
                         {row + first * bytes, row + end * bytes});
        for (std::int64_t at = first; at < end; at += kChunk)
          std::memcpy(row + at * bytes, identities_.data(), chunk_bytes(at));
      }
    });
  }
}

}  // namespace tessel::runtime::members

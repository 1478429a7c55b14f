#include "runtime/members/outer_array.h"

#include "base/thresholds.h"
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
  if (array_.whole && *array_.whole) take(*std::exchange(*array_.whole, {}));
  if (array_.use.combine == Combine::none || array_.is_sparse()) return;
  array_.layout->for_each_overlap(array_.region.box(), [&](TileId tile, const dense::Box& box) {
    tiles_.emplace_back(tile, box);
  });
  const std::string identity = text_of(identity_of(array_.use.combine, array_.element));
  for (std::int64_t i = 0; i < std::min(kChunk, array_.region.size()); ++i) identities_ += identity;
}

void OuterArray::declare() {
  worker_.instances.name(array_.id) = worker_.instances.declare(
      array_.id, array_.region, array_.format.border, array_.format.border_value);
}

/// Whoever asks is taken to write.
const dense::Patch& OuterArray::patch() const {
  dense::Array& array = worker_.instances.for_writing(instance());
  array.mark_written();
  return array.tiles().front().patch;
}

void OuterArray::take(Values values) {
  if (!values.is_sparse) return unpack(values.bytes.data(), patch(), array_.region.box());
  sparse::Sorted entries = entries_in(worker_.team, values, array_.region, array_.element);
  if (array_.use.is_stored)
    all_rows_ = std::move(entries);
  else
    worker_.instances.make_sparse(instance(), std::move(entries));
}

Values OuterArray::whole() {
  if (!all_rows_) return values_of(worker_, instance());
  return {true, all_rows_->shape.row_rank, text_of(all_rows_->tiles.front().image())};
}

void OuterArray::set_entries(sparse::EntryList entries) {
  const sparse::Shape shape =
      all_rows_ ? all_rows_->shape
                : sparse::Shape{array_.region, row_rank_of(worker_.plan.arrays[array_.id])};
  sparse::Sorted sorted{shape, array_.element, std::ssize(entries)};
  sorted.tiles.push_back(std::move(entries));
  worker_.instances.make_sparse(instance(), std::move(sorted));
}

sparse::EntryList OuterArray::old_row() const {
  sparse::EntryList row(array_.format.element_bytes);
  const sparse::Coordinates coordinates(all_rows_->shape);
  all_rows_->for_each_around(row_, [&](sparse::Key key, const std::byte* value) {
    if (row_.contains(coordinates.position_of(key))) row.append(key, value);
  });
  return row;
}

void OuterArray::start_total() {
  if (array_.use.combine == Combine::none) return;
  if (array_.is_sparse()) return set_entries(sparse::EntryList(array_.format.element_bytes));
  fill(patch(), array_.region.box(), identities_.data());
}

void OuterArray::begin_member(std::int64_t member, std::span<const Rows> rows) {
  if (!array_.use.own_dimension) return;
  row_ = terms_.rows_of(array_, {member, member + 1});
  if (array_.is_sparse()) return set_entries(old_row());
  const dense::Patch& own = patch();
  for (const Rows& part : rows)
    if (part.array == number_ && overlap(part.box, row_))
      copy(dense::Patch::packed(part.bytes.data(), part.box, own.element_bytes), own,
           intersection(part.box, row_));
}

std::size_t OuterArray::saved_bytes() const {
  const bool is_dense_row = array_.use.is_stored && !array_.is_sparse() && !instance().is_sparse();
  return is_dense_row ? row_.size() * array_.format.element_bytes : 0;
}

std::string OuterArray::saved_row() {
  std::string bytes(saved_bytes(), '\0');
  if (bytes.empty()) return bytes;
  pack(worker_.instances.dense(instance()).tiles().front().patch, row_, bytes.data());
  return bytes;
}

void OuterArray::resume_member(std::int64_t member, std::span<const Rows> rows,
                               const std::string& saved_row) {
  if (!array_.use.own_dimension) return;
  row_ = terms_.rows_of(array_, {member, member + 1});
  if (array_.is_sparse() || instance().is_sparse()) return;  // The snapshot has had it.
  begin_member(member, rows);
  if (!saved_row.empty()) unpack(saved_row.data(), patch(), row_);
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
  const auto add_all = [&](const sparse::Sorted& own) { add(own.tiles.front(), own.shape); };
  const plan::Array& declared = worker_.plan.arrays[array_.id];
  if (instance().is_sparse())
    add_all(instance().sparse->sorted(worker_.team));
  else
    add_all(sparse::entries_of(worker_.team, *instance().dense, row_rank_of(declared),
                               array_.element, unstored_zeros(declared)));
  std::int64_t& entries = contribution.report.entries;
  if (!positions.empty())
    add_sparse_change(contribution.parcels[own_tile].changes, number_, entries, positions, values);
  entries += std::ssize(positions);
  start_total();
}

void OuterArray::give_row(Contribution& contribution) {
  if (row_.empty()) return;
  const dense::Patch& own = patch();
  const auto give = [&](TileId tile, const dense::Box& part) {
    const dense::Box whole = array_.layout->box(tile);
    const std::int64_t length = part.extent(part.rank - 1);
    std::string& changes = contribution.parcels[tile].changes;
    for_each_row(part, [&](const dense::Point& start) {
      add_dense_change(changes, number_, whole.offset_of(start), length,
                       {own.at(start), std::size_t(length * own.element_bytes)});
    });
  };
  if (array_.use.is_stored) array_.layout->for_each_overlap(row_, give);
  for_each_row(row_, [&](const dense::Point& start) {
    std::memset(own.at(start), 0, row_.extent(row_.rank - 1) * own.element_bytes);
  });
  touched_bytes_ += row_.size() * own.element_bytes;
  if (!instance().is_mostly_untouched || touched_bytes_ < threshold<std::int64_t>(1 << 20, 1))
    return;
  constexpr std::size_t kKeptBytes = 32 << 20;
  if (const Buffer& memory = instance().dense->tiles().front().memory; memory.size() > kKeptBytes)
    discard_huge_pages(memory.data(), memory.size());
  touched_bytes_ = 0;
}

void OuterArray::give_total(Contribution& contribution) {
  const dense::Patch& own = patch();
  const std::int64_t bytes = own.element_bytes;
  for (const auto& tile : tiles_) {
    const dense::Box& box = tile.second;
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
        add_dense_change(contribution.parcels[tile.first].changes, number_,
                         box.offset_of(start) + first, end - first,
                         {row + first * bytes, row + end * bytes});
        for (std::int64_t at = first; at < end; at += kChunk)
          std::memcpy(row + at * bytes, identities_.data(), chunk_bytes(at));
      }
    });
  }
}

}  // namespace tessel::runtime::members

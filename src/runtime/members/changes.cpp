#include "runtime/members/changes.h"

#include "base/types/values.h"

namespace tessel::runtime::members {
namespace {

struct Record {
  std::size_t array;
  std::int64_t start, count;
};

void add_record(std::string& changes, const Record& record) {
  changes.append(reinterpret_cast<const char*>(&record), sizeof record);
}

/// Applies one tile's records.
class TileChanges {
 public:
  TileChanges(Worker& worker, const Terms& terms, TileId tile, std::string_view changes)
      : worker_(worker), terms_(terms), tile_(tile), rest_(bytes_of(changes)) {}

  /// Those of sparse arrays go to `updates`.
  void apply(std::map<std::size_t, sparse::Updates>& updates) {
    while (!rest_.empty()) {
      const auto record = from_bytes<Record>(take(sizeof(Record)).data());
      if (terms_.arrays.at(record.array).is_sparse())
        list(record, updates.at(record.array));
      else
        store(record);
    }
    for (const auto& [id, box] : changed_)
      worker_.instances.for_writing(id).mark_box_written(tile_, box);
  }

 private:
  std::span<const std::byte> take(std::size_t bytes) {
    TESSEL_CHECK(bytes <= rest_.size(), "a member's changes end too soon");
    return std::exchange(rest_, rest_.subspan(bytes)).first(bytes);
  }

  void store(const Record& record) {
    const Terms::Array& array = terms_.arrays[record.array];
    const dense::Tile& tile = worker_.instances.name(array.id)->dense->tile(tile_);
    dense::Box box{tile.box.rank, tile.box.position_at(record.start)};
    for (int d = 0; d < box.rank; ++d)
      box.high[d] = box.low[d] + (d + 1 == box.rank ? record.count : 1);
    const auto elements = take(record.count * array.format.element_bytes);
    auto* const target = reinterpret_cast<std::byte*>(tile.patch.at(box.low));
    if (array.use.is_stored)
      std::memcpy(target, elements.data(), elements.size());
    else
      apply_totals(array.use.combine, array.element, target, elements.data(), record.count);
    dense::Box& changed = changed_.try_emplace(array.id, box).first->second;
    changed = hull(changed, box);
  }

  void list(const Record& record, sparse::Updates& updates) {
    auto& [positions, values, runs] = updates.tiles[tile_ - worker_.team.own_tiles().begin];
    for (std::int64_t i = 0; i < record.count; ++i)
      positions.push_back(from_bytes<std::int64_t>(take(sizeof(std::int64_t)).data()));
    const auto more = take(record.count * terms_.arrays[record.array].format.element_bytes);
    values.insert(values.end(), more.begin(), more.end());
    runs.push_back({record.start, record.start + record.count, positions.size(),
                    updates.adds ? record.start : sparse::UpdateList::Run::kStores});
  }

  Worker& worker_;
  const Terms& terms_;
  TileId tile_;
  std::span<const std::byte> rest_;
  std::map<plan::ArrayId, dense::Box> changed_;
};

}  // namespace

void add_dense_change(std::string& changes, std::size_t array, std::int64_t offset,
                      std::int64_t count, std::string_view elements) {
  add_record(changes, {array, offset, count});
  changes += elements;
}

void add_sparse_change(std::string& changes, std::size_t array, std::int64_t turn,
                       std::span<const std::int64_t> positions, std::string_view values) {
  add_record(changes, {array, turn, std::ssize(positions)});
  changes += text_of(std::as_bytes(positions));
  changes += values;
}

void apply_changes(Worker& worker, const Terms& terms, const Contribution& contribution) {
  std::map<std::size_t, sparse::Updates> updates;
  for (std::size_t i = 0; i < terms.arrays.size(); ++i) {
    const Terms::Array& array = terms.arrays[i];
    if (!array.use.changes()) continue;
    if (array.is_sparse())
      updates[i] = {!array.use.is_stored, contribution.report.entries,
                    std::vector<sparse::UpdateList>(worker.team.own_tiles().size())};
    else
      worker.instances.for_writing(array.id).mark_partly_written();
  }
  for (const auto& [tile, parcel] : contribution.parcels)
    TileChanges(worker, terms, TileId(tile), parcel.changes).apply(updates);
  if (contribution.report.entries == 0) return;
  for (auto& [i, stores] : updates)
    worker.instances.update_sparse(worker.instances[terms.arrays[i].id], std::move(stores));
}

}  // namespace tessel::runtime::members

#include "runtime/members/changes.h"

#include "base/types/values.h"

namespace tessel::runtime::members {
namespace {

struct Record {
  std::size_t array;  // The slices are numbered after the arrays.
  std::int64_t start, count;
};

struct Run {
  std::uint32_t skipped_bytes, bytes;  // No value takes more than a gigabyte.
};

std::span<const std::byte> take_from(std::span<const std::byte>& rest, std::size_t bytes) {
  TESSEL_CHECK(bytes <= rest.size(), "a member's changes end too soon");
  return std::exchange(rest, rest.subspan(bytes)).first(bytes);
}

void add_record(std::string& changes, const Record& record) {
  changes.append(reinterpret_cast<const char*>(&record), sizeof record);
}

/// Applies one tile's records.
class TileChanges {
 public:
  TileChanges(Worker& worker, const Terms& terms, TileId tile, std::string_view changes)
      : worker_(worker), terms_(terms), tile_(tile), rest_(bytes_of(changes)) {}

  /// Those of sparse arrays go to `updates`.
  void apply(std::map<std::size_t, sparse::Updates>& updates, SliceTotals& totals) {
    while (!rest_.empty()) {
      const auto record = from_bytes<Record>(take(sizeof(Record)).data());
      if (record.array >= terms_.arrays.size())
        add_to_slice(record.array - terms_.arrays.size(), totals);
      else if (terms_.arrays[record.array].is_sparse())
        list(record, updates.at(record.array));
      else
        store(record);
    }
    for (const auto& [id, box] : changed_)
      worker_.instances.for_writing(id).mark_box_written(tile_, box);
  }

 private:
  std::span<const std::byte> take(std::size_t bytes) { return take_from(rest_, bytes); }

  void add_to_slice(std::size_t number, SliceTotals& totals) {
    const Slice& slice = terms_.slices.at(number);
    apply_totals(slice.combine, slice.type, totals.at(number).data(),
                 take_total(rest_, terms_.identity_of(slice)).data());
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

void add_total(std::string& totals, const std::byte* value, std::span<const std::byte> identity) {
  const auto end_of_words = [&](std::size_t at, bool are_changed) {
    while (at < identity.size()) {
      const std::size_t end = std::min(at + sizeof(Run), identity.size());
      if (std::equal(value + at, value + end, identity.data() + at) == are_changed) break;
      at = end;
    }
    return at;
  };
  for (std::size_t at = 0; at < identity.size();) {
    const std::size_t start = end_of_words(at, /*are_changed=*/false);
    const std::size_t end = end_of_words(start, /*are_changed=*/true);
    const Run run{std::uint32_t(start - at), std::uint32_t(end - start)};
    totals.append(reinterpret_cast<const char*>(&run), sizeof run);
    totals.append(reinterpret_cast<const char*>(value + start), run.bytes);
    at = end;
  }
}

Bytes take_total(std::span<const std::byte>& totals, std::span<const std::byte> identity) {
  Bytes value(identity.begin(), identity.end());
  for (std::size_t at = 0; at < value.size();) {
    const auto run = from_bytes<Run>(take_from(totals, sizeof(Run)).data());
    at += run.skipped_bytes;
    TESSEL_CHECK(at + run.bytes <= value.size(), "a member's total is too long");
    std::ranges::copy(take_from(totals, run.bytes), value.data() + at);
    at += run.bytes;
  }
  return value;
}

void add_slice(Parcels& parcels, const Terms& terms, std::size_t slice, const std::byte* total) {
  std::string& changes = parcels[terms.slices[slice].tile].changes;
  add_record(changes, {terms.arrays.size() + slice, 0, 0});
  add_total(changes, total, terms.identity_of(terms.slices[slice]));
}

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

void apply_changes(Worker& worker, const Terms& terms, const Contribution& contribution,
                   SliceTotals& totals) {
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
    TileChanges(worker, terms, TileId(tile), parcel.changes).apply(updates, totals);
  if (contribution.report.entries == 0) return;
  for (auto& [i, stores] : updates)
    worker.instances.update_sparse(worker.instances[terms.arrays[i].id], std::move(stores));
}

}  // namespace tessel::runtime::members

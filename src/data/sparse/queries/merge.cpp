// Each worker gets a range of keys, chosen from a sample, and merges the operands' slices in that
// range. The ends of its result then move to even out the tiles.
#include "data/sparse/queries/merge.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/rounding.h"
#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"

namespace tessel::sparse {
namespace {

using collectives::Team;
using Run = EntryList::Run;

/// A key, with its row in the high bits and its column in the low ones.
using Word = std::uint64_t;
constexpr Word kEnd = UINT64_MAX;

constexpr std::size_t kMostOperands = 32;
/// One worker sorts the whole sample.
constexpr int kMostWorkers = 4096;
constexpr std::int64_t kSamplesPerWorker = 128;

int bits_for(const dense::Region& side) { return std::bit_width(Word(side.size() - 1)); }

/// Entries in order, stored by columns. The first column has the keys, and room for two more.
struct Table {
  Table(std::size_t entries, std::vector<std::size_t> column_widths)
      : size(entries), widths(std::move(column_widths)) {
    for (const std::size_t width : widths)
      columns.emplace_back(size * width + 2 * sizeof(Word), Contents::anything);
  }
  Word* keys() const { return reinterpret_cast<Word*>(columns[0].data()); }
  /// The place of the first key that is not below this one.
  std::size_t place_of(Word key) const {
    return std::lower_bound(keys(), keys() + size, key) - keys();
  }

  std::size_t size;
  std::vector<std::size_t> widths;  // In bytes.
  std::vector<Buffer> columns;
};

/// This worker's entries that the shift leaves inside the shape.
Table moved(const MergeOperand& operand, int column_bits, std::size_t value_bytes) {
  Table table(operand.array->held(), {sizeof(Word), value_bytes});
  with_size(value_bytes, [&](auto bytes) {
    Word* key = table.keys();
    char* values = table.columns[1].data();
    for (const EntryList& list : operand.array->tiles)
      list.for_each([&](Key at, const std::byte* value) {
        if (!operand.shift.move(at)) return;
        *key++ = Word(at.row) << column_bits | Word(at.column);
        std::memcpy(std::exchange(values, values + bytes), value, bytes);
      });
    table.size = key - table.keys();
  });
  return table;
}

/// Where each worker's range of keys ends.
std::vector<Word> choose_ranges(Team& team, std::span<const Table> tables, std::int64_t count) {
  const std::size_t stride = count / (kSamplesPerWorker * team.size()) + 1;
  std::vector<Word> sample;
  for (std::size_t next = stride / 2; const Table& table : tables) {
    for (; next < table.size; next += stride) sample.push_back(table.keys()[next]);
    next -= table.size;
  }
  sample = collectives::gather(team, sample);
  std::ranges::sort(sample);
  std::vector<Word> ends(team.size(), kEnd);
  for (std::size_t rank = 1; rank < ends.size() && !sample.empty(); ++rank)
    ends[rank - 1] = sample[rank * sample.size() / ends.size()];
  collectives::broadcast_in_place(team, Rank(0), std::as_writable_bytes(std::span(ends)));
  return ends;
}

/// Consecutive entries, on their way to one of some worker's new tables.
struct Slice {
  Rank peer;  // Its receiver, and once it has arrived, its sender.
  std::size_t destination = 0, size = 0;
  std::span<const std::size_t> widths;
  std::vector<const char*> columns;
};

Slice slice_of(const Table& table, std::size_t begin, std::size_t end, Rank receiver,
               std::size_t destination) {
  Slice slice{receiver, destination, end - begin, table.widths};
  for (std::size_t c = 0; c < table.widths.size(); ++c)
    slice.columns.push_back(table.columns[c].data() + begin * table.widths[c]);
  return slice;
}

std::size_t padded(std::size_t bytes) { return round_up(bytes, sizeof(Word)); }

/// Its destination and its size, and then each column, padded to whole words.
Buffer packed(const Slice& slice) {
  const std::span widths = slice.widths;
  const std::array head{slice.destination, slice.size};
  std::size_t bytes = sizeof head;
  for (const std::size_t width : widths) bytes += padded(slice.size * width);
  Buffer parcel(bytes, Contents::anything);
  std::memcpy(parcel.data(), head.data(), sizeof head);
  char* next = parcel.data() + sizeof head;
  for (std::size_t c = 0; c < widths.size(); ++c) {
    const std::size_t used = slice.size * widths[c];
    next = std::fill_n(std::copy_n(slice.columns[c], used, next), padded(used) - used, 0);
  }
  return parcel;
}

using Widths = std::vector<std::vector<std::size_t>>;  // By destination.

Slice unpacked(Rank sender, const Buffer& parcel, const Widths& widths) {
  transport::MessageReader reader(std::as_bytes(std::span(parcel.data(), parcel.size())),
                                  "a slice of a sparse array");
  Slice slice{sender, reader.take<std::size_t>(), reader.take<std::size_t>()};
  reader.expect(slice.destination < widths.size() && slice.size <= parcel.size());
  slice.widths = widths[slice.destination];
  for (const std::size_t width : slice.widths)
    slice.columns.push_back(
        reinterpret_cast<const char*>(reader.take_bytes(padded(slice.size * width)).data()));
  return slice;
}

/// Returns this worker's new tables. Each has its slices in the order of their senders.
std::vector<Table> exchange(Team& team, const std::vector<Slice>& slices, const Widths& widths) {
  std::vector<std::vector<Slice>> arrived(widths.size());
  std::vector<Buffer> parcels;
  std::vector<collectives::ParcelView> leaving;
  for (const Slice& slice : slices) {
    if (slice.peer == team.rank()) {
      arrived[slice.destination].push_back(slice);
    } else {
      const Buffer& parcel = parcels.emplace_back(packed(slice));
      leaving.push_back({slice.peer, std::as_bytes(std::span(parcel.data(), parcel.size()))});
    }
  }
  collectives::all_to_all(team, leaving, [&](const collectives::ParcelView& view) {
    const Buffer& parcel = parcels.emplace_back(view.bytes.size(), Contents::anything);
    std::memcpy(parcel.data(), view.bytes.data(), view.bytes.size());
    Slice slice = unpacked(view.rank, parcel, widths);
    arrived[slice.destination].push_back(std::move(slice));
  });

  std::vector<Table> tables;
  for (std::vector<Slice>& parts : arrived) {
    std::ranges::sort(parts, {}, &Slice::peer);
    std::size_t size = 0;
    for (const Slice& part : parts) size += part.size;
    const Table& table = tables.emplace_back(size, widths[tables.size()]);
    for (std::size_t c = 0; c < table.widths.size(); ++c)
      for (char* next = table.columns[c].data(); const Slice& part : parts)
        next = std::copy_n(part.columns[c], part.size * table.widths[c], next);
  }
  return tables;
}

/// Gives each worker all the operands' entries in one range of keys. There are at most `count`.
std::vector<Table> in_ranges(Team& team, std::vector<Table> operands, std::int64_t count) {
  if (team.size() == 1) return operands;
  const std::vector<Word> ends = choose_ranges(team, operands, count);
  std::vector<Slice> slices;
  Widths widths;
  for (const Table& table : operands) {
    for (std::size_t begin = 0; begin < table.size; begin += slices.back().size) {
      const auto range = std::ranges::upper_bound(ends, table.keys()[begin]);
      slices.push_back(slice_of(table, begin, table.place_of(*range), Rank(range - ends.begin()),
                                widths.size()));
    }
    widths.push_back(table.widths);
  }
  return exchange(team, slices, widths);
}

/// Writes each key once, and returns how many there are. Each operand's keys are replaced by their
/// places among those. Nothing here branches on a key, since no such branch could be predicted.
std::size_t merge_keys(std::span<const Table> operands, auto how_many, Word* merged) {
  const std::size_t count = how_many;
  std::array<Word*, kMostOperands> heads{};
  std::array<Word, kMostOperands> keys{};
#pragma GCC unroll 5
  for (std::size_t k = 0; k < count; ++k) {
    heads[k] = operands[k].keys();
    std::fill_n(heads[k] + operands[k].size, 2, kEnd);
    keys[k] = *heads[k];
  }
  for (std::size_t size = 0;; ++size) {
    Word least = kEnd;
#pragma GCC unroll 5
    for (std::size_t k = 0; k < count; ++k) least = std::min(least, keys[k]);
    if (least == kEnd) return size;
    merged[size] = least;
#pragma GCC unroll 5
    for (std::size_t k = 0; k < count; ++k) {
      const Word is_taken = keys[k] == least;
      keys[k] += (heads[k][1] - keys[k]) & -is_taken;
      *heads[k] = size;
      heads[k] += is_taken;
    }
  }
}

/// With a column for each operand.
Table merged(std::span<const Table> operands) {
  std::size_t most = 0;
  for (const Table& operand : operands) most += operand.size;
  Table all(most, {sizeof(Word)});
  const auto unrolled = [&]<std::size_t kCount>() {
    return merge_keys(operands, std::integral_constant<std::size_t, kCount>(), all.keys());
  };
  all.size = operands.size() == 2   ? unrolled.operator()<2>()
             : operands.size() == 3 ? unrolled.operator()<3>()
             : operands.size() == 4 ? unrolled.operator()<4>()
             : operands.size() == 5 ? unrolled.operator()<5>()
                                    : merge_keys(operands, operands.size(), all.keys());
  for (const Table& operand : operands) {
    const std::size_t width = all.widths.emplace_back(operand.widths[1]);
    char* const values = all.columns.emplace_back(all.size * width, Contents::anything).data();
    std::fill_n(values, all.size * width, 0);
    if (width > 0)
      copy_to_places(values, operand.columns[1].data(), operand.keys(), operand.size, width);
  }
  return all;
}

/// Returns a table for each of this worker's tiles, and sets the count of `sorted`.
std::vector<Table> in_tiles(Team& team, Table all, int column_bits, Sorted& sorted) {
  const std::vector<Stretch> stretches = deal_out(team, sorted, all.size, [&](std::size_t place) {
    const Word row = all.keys()[place] >> column_bits;
    return Run{std::int64_t(row), all.place_of(row << column_bits),
               all.place_of((row + 1) << column_bits)};
  });
  std::vector<Table> tiles;
  if (team.tiles() == 1) {
    tiles.push_back(std::move(all));
    return tiles;
  }
  std::vector<Slice> slices;
  for (const auto& [begin, end, tile] : stretches) {
    const Rank owner = team.owner_of(tile);
    slices.push_back(
        slice_of(all, begin, end, owner, tile - team.ownership().tiles_of(owner).begin));
  }
  return exchange(team, slices, Widths(team.own_tiles().size(), all.widths));
}

EntryList keys_of(const Table& table, int column_bits) {
  const std::span keys(table.keys(), table.size);
  std::size_t rows = keys.empty() ? 0 : 1;
  for (std::size_t i = 1; i < keys.size(); ++i) rows += (keys[i] ^ keys[i - 1]) >> column_bits != 0;
  LargeVector<Run> runs;
  runs.reserve(rows);
  LargeVector<std::int64_t> columns(keys.size());
  for (std::size_t i = 0; i < keys.size();) {
    const std::size_t begin = i;
    const Word row = keys[i] >> column_bits;
    for (; i < keys.size() && keys[i] >> column_bits == row; ++i)
      columns[i] = std::int64_t(keys[i] - (row << column_bits));
    runs.push_back({std::int64_t(row), begin, i});
  }
  return {1, std::move(runs), std::move(columns), LargeVector<std::byte>(keys.size())};
}

}  // namespace

bool can_merge(const Team& team, const Shape& shape, std::size_t operands) {
  return operands <= kMostOperands && team.size() <= kMostWorkers &&
         bits_for(shape.row_region()) + bits_for(shape.column_region()) < 64;
}

Union merge(Team& team, const Shape& shape, std::span<const MergeOperand> operands, Carry carry) {
  const int column_bits = bits_for(shape.column_region());
  std::vector<Table> tables;
  std::int64_t count = 0;
  for (const MergeOperand& operand : operands) {
    tables.push_back(
        moved(operand, column_bits, carry == Carry::keys ? 0 : size_of(operand.array->element)));
    count += operand.array->count;
  }
  Table all = merged(in_ranges(team, std::move(tables), count));

  Union result{{shape, Type::small(Type::boolean(), 1)},
               std::vector<std::vector<Buffer>>(operands.size())};
  for (Table& tile : in_tiles(team, std::move(all), column_bits, result.keys)) {
    result.keys.tiles.push_back(keys_of(tile, column_bits));
    for (std::size_t k = 0; k < operands.size(); ++k)
      result.values[k].push_back(std::move(tile.columns[k + 1]));
  }
  result.keys.count_those_before(team);
  return result;
}

}  // namespace tessel::sparse

// How `ship` lays entries in parcels, and the end that takes them out. A parcel that does not fit
// its length, or the notice that announced it, is refused with a WorldError.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "base/ids.h"
#include "comm/collectives/all_to_all.h"
#include "comm/transport/message_reader.h"
#include "data/sparse/entries.h"

namespace tessel::sparse::shipment {

/// A parcel of entries is this, then its runs, its columns and its values.
struct Header {
  std::size_t bin = 0, runs = 0, entries = 0;
};
struct PackedRun {
  std::int64_t row;
  std::size_t size;
};

/// Where a sender writes the parts of a parcel, after its header.
struct Packed {
  Packed() = default;
  explicit Packed(std::byte* bytes)
      : header(reinterpret_cast<Header*>(bytes)),
        runs(reinterpret_cast<PackedRun*>(header + 1)),
        columns(reinterpret_cast<std::int64_t*>(runs + header->runs)),
        values(reinterpret_cast<std::byte*>(columns + header->entries)) {}

  static std::size_t bytes_for(const Header& header, std::size_t element_bytes) {
    return sizeof header + header.runs * sizeof(PackedRun) + header.entries * sizeof(std::int64_t) +
           (header.entries * element_bytes + 7) / 8 * 8;
  }

  Header* header = nullptr;
  PackedRun* runs = nullptr;
  std::int64_t* columns = nullptr;
  std::byte* values = nullptr;
};

/// Knows beforehand how much each sender has for each bin, so it stores entries in their places.
class Receiver {
 public:
  Receiver(collectives::TileRun own_tiles, std::size_t element_bytes, int bins_per_tile,
           const std::vector<collectives::Parcel>& notices)
      : element_bytes_(element_bytes),
        first_bin_(std::size_t(own_tiles.begin) * bins_per_tile),
        bins_(std::size_t(own_tiles.size()) * bins_per_tile) {
    std::vector<Place> totals(bins_.size());
    for (const collectives::Parcel& notice : notices) {
      const auto header = transport::MessageReader(notice.bytes, kWhat).take<Header>();
      Bin& bin = own_bin(header.bin);
      Place& total = totals[header.bin - first_bin_];
      const Place first{total.runs, total.entries, header.runs, header.entries};
      expect(bin.next.try_emplace(notice.rank, first).second);
      expect(header.runs <= header.entries && header.entries <= kMostEntries - total.entries);
      total.runs += header.runs;
      total.entries += header.entries;
    }
    for (std::size_t i = 0; i < bins_.size(); ++i) {
      bins_[i].runs.resize(totals[i].runs);
      bins_[i].columns.resize(totals[i].entries);
      bins_[i].values.resize(totals[i].entries * element_bytes);
    }
  }

  void store(const collectives::ParcelView& parcel) {
    transport::MessageReader reader(parcel.bytes, kWhat);
    const auto header = reader.take<Header>();
    const auto runs = reader.take<PackedRun>(header.runs);
    const auto columns = reader.take<std::int64_t>(header.entries);
    const auto values = reader.take_padded(header.entries, element_bytes_);
    expect(reader.is_done());
    store(header.bin, parcel.rank, runs, columns, values.data());
  }

  void store(std::size_t which, int sender, std::span<const PackedRun> runs,
             std::span<const std::int64_t> columns, const std::byte* values) {
    Bin& bin = own_bin(which);
    Place& next = bin.next[sender];
    expect(columns.size() <= next.entries_left);
    next.entries_left -= columns.size();
    const std::size_t end = next.entries + columns.size();
    std::ranges::copy(columns, bin.columns.data() + next.entries);
    std::copy_n(values, columns.size() * element_bytes_,
                bin.values.data() + next.entries * element_bytes_);
    for (const PackedRun& run : runs) {
      // A wave may end inside a run.
      if (!std::exchange(next.begun, true) || bin.runs[next.runs - 1].row != run.row) {
        expect(next.runs_left-- > 0);
        bin.runs[next.runs++] = {run.row, next.entries};
      }
      expect(run.size <= end - next.entries);
      bin.runs[next.runs - 1].end = next.entries += run.size;
    }
    expect(next.entries == end);
  }

  /// Once all are stored: how many of a bin's entries came from lower ranks.
  std::size_t entries_before(std::size_t which, int rank) const {
    const Bin& bin = bins_[which - first_bin_];
    const auto later = bin.next.lower_bound(rank);
    return later == bin.next.begin() ? 0 : std::prev(later)->second.entries;
  }

  std::vector<EntryList> lists() && {
    std::vector<EntryList> lists;
    for (Bin& bin : bins_) {
      for (const auto& [sender, next] : bin.next)
        expect(next.runs_left == 0 && next.entries_left == 0);
      lists.emplace_back(element_bytes_, std::move(bin.runs), std::move(bin.columns),
                         std::move(bin.values));
    }
    return lists;
  }

 private:
  static constexpr const char* kWhat = "a parcel of sparse entries";
  static constexpr std::size_t kMostEntries = std::size_t{1} << 40;  // In a bin. No sum overflows.

  struct Place {
    std::size_t runs = 0, entries = 0;
    std::size_t runs_left = 0, entries_left = 0;  // Of those announced.
    bool begun = false;
  };
  struct Bin {
    LargeVector<EntryList::Run> runs;
    LargeVector<std::int64_t> columns;
    LargeVector<std::byte> values;
    std::map<int, Place> next;  // By sender.
  };

  static void expect(bool condition) { transport::expect_framed(condition, kWhat); }
  Bin& own_bin(std::size_t which) {
    expect(which - first_bin_ < bins_.size());
    return bins_[which - first_bin_];
  }

  std::size_t element_bytes_, first_bin_;
  std::vector<Bin> bins_;
};

}  // namespace tessel::sparse::shipment

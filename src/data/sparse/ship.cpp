#include "data/sparse/ship.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <optional>

#include "comm/collectives/all_to_all.h"
#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"
#include "data/sparse/by_tile.h"
#include "data/sparse/shipment.h"

namespace tessel::sparse {
namespace {

using collectives::Parcel;
using collectives::ParcelView;
using collectives::Team;
using shipment::Header, shipment::Packed, shipment::PackedRun, shipment::Receiver;
using Run = EntryList::Run;

/// Entries travel in waves, so that the copies on the way stay in cache and touch few fresh pages.
/// These are how many a worker sends in one, and how many waves are worth their latency.
constexpr std::int64_t kSmallWave = 1 << 13, kLargeWave = 1 << 16, kFewWaves = 64;

class Sender {
 public:
  Sender(const Team& team, std::size_t element_bytes, std::vector<EntryList> lists, Bins bins,
         int bins_per_tile)
      : team_(team),
        element_bytes_(element_bytes),
        lists_(std::move(lists)),
        bins_(std::move(bins)),
        bins_per_tile_(bins_per_tile) {
    ByTile<std::uint32_t> places;  // From 1.
    for (std::uint32_t& bin : bins_) {
      std::uint32_t& place = places[int(bin)];
      if (place == 0) {
        used_bins_.push_back(bin);
        place = used_bins_.size();
      }
      bin = place - 1;
    }
  }

  /// A header for each bin that will get entries.
  std::vector<Parcel> notices() const {
    std::vector<Parcel> parcels;
    for (const Header& header : count(0, bins_.size()))
      if (header.entries > 0) parcels.push_back(Parcel::of(rank_of(header), std::vector{header}));
    return parcels;
  }

  /// Returns the parcels for other workers, which last until the next call. This worker's entries
  /// go straight to its receiver.
  std::vector<ParcelView> pack(std::size_t begin, std::size_t end, Receiver& own) {
    const std::vector<Header> headers = count(begin, end);
    const auto leaves = [&](const Header& header) {
      return header.entries > 0 && rank_of(header) != team_.rank();
    };
    std::size_t bytes = 0;
    for (const Header& header : headers)
      if (leaves(header)) bytes += Packed::bytes_for(header, element_bytes_);
    if (bytes > wave_.size()) wave_.resize(bytes);

    std::vector<ParcelView> parcels;
    std::vector<Packed> cursors(used_bins_.size());
    for (std::byte* next = wave_.data(); const Header& header : headers) {
      if (!leaves(header)) continue;
      std::memcpy(next, &header, sizeof header);
      cursors[&header - headers.data()] = Packed(next);
      parcels.push_back({rank_of(header), {next, Packed::bytes_for(header, element_bytes_)}});
      next += parcels.back().bytes.size();
    }
    std::vector<std::int64_t> last_row(used_bins_.size(), -1);
    for_each_piece(begin, end, [&](std::uint32_t bin, const EntryList& list, const Run& piece) {
      Packed& cursor = cursors[bin];
      if (!cursor.header) {
        const PackedRun run{piece.row, piece.size()};
        return own.store(used_bins_[bin], team_.rank(), {&run, 1}, list.columns(piece),
                         list.value(piece.begin));
      }
      if (std::exchange(last_row[bin], piece.row) != piece.row) *cursor.runs++ = {piece.row, 0};
      cursor.runs[-1].size += piece.size();
      cursor.columns = std::ranges::copy(list.columns(piece), cursor.columns).out;
      cursor.values = std::copy(list.value(piece.begin), list.value(piece.end), cursor.values);
    });
    return parcels;
  }

 private:
  int rank_of(const Header& header) const {
    return team_.owner_of(int(header.bin / bins_per_tile_));
  }

  /// Calls `visit(bin, list, piece)` for each longest piece of a run that goes to one bin, among
  /// the entries from `first` up to `last`.
  void for_each_piece(std::size_t first, std::size_t last, auto visit) const {
    for (std::size_t before = 0; const EntryList& list : lists_) {
      const std::uint32_t* bins = bins_.data() + before;
      std::size_t begin = std::max(first, before) - before;
      const std::size_t stop = std::clamp(last, before, before + list.size()) - before;
      for (auto run = std::ranges::upper_bound(list.runs(), begin, {}, &Run::end); begin < stop;) {
        std::size_t end = begin + 1;
        for (const std::size_t most = std::min(stop, run->end);
             end < most && bins[end] == bins[begin];)
          ++end;
        visit(bins[begin], list, Run{run->row, begin, end});
        run += (begin = end) == run->end;
      }
      before += list.size();
    }
  }

  std::vector<Header> count(std::size_t begin, std::size_t end) const {
    std::vector<Header> headers(used_bins_.size());
    std::vector<std::int64_t> last_row(used_bins_.size(), -1);
    for_each_piece(begin, end, [&](std::uint32_t bin, const EntryList&, const Run& piece) {
      headers[bin].bin = used_bins_[bin];
      headers[bin].runs += std::exchange(last_row[bin], piece.row) != piece.row;
      headers[bin].entries += piece.size();
    });
    return headers;
  }

  const Team& team_;
  std::size_t element_bytes_;
  std::vector<EntryList> lists_;
  Bins bins_;  // As places in `used_bins_`.
  int bins_per_tile_;
  std::vector<std::uint32_t> used_bins_;
  Bytes wave_;
};

/// Entries that need not be copied: most of a worker's only list, which are all that it has for one
/// of its own bins, and lie together.
struct Bulk {
  std::size_t begin = 0, end = 0;
  std::uint32_t bin = 0;
};

std::optional<Bulk> find_bulk(const Team& team, const Bins& bins, int bins_per_tile) {
  if (bins.empty()) return std::nullopt;
  const auto middle = bins.begin() + bins.size() / 2;
  if (!team.own_tiles().contains(int(*middle / bins_per_tile))) return std::nullopt;
  const auto begin = std::find(bins.begin(), middle, *middle);
  const auto end = std::find_if(begin, bins.end(), [&](auto bin) { return bin != *middle; });
  if (2 * (end - begin) < std::ssize(bins) || std::find(end, bins.end(), *middle) != bins.end())
    return std::nullopt;
  return Bulk{std::size_t(begin - bins.begin()), std::size_t(end - bins.begin()), *middle};
}

/// Returns the list, and leaves in its place a copy of all but the bulk.
EntryList set_aside(const Bulk& bulk, EntryList& list, Bins& bins) {
  EntryList whole = std::exchange(list, EntryList(list.element_bytes()));
  const auto copy = [&](const Run& run) { list.append(whole, run); };
  list.reserve(whole.size() - (bulk.end - bulk.begin));
  whole.for_each_run(0, bulk.begin, copy);
  whole.for_each_run(bulk.end, whole.size(), copy);
  bins.erase(bins.begin() + bulk.begin, bins.begin() + bulk.end);
  return whole;
}

Receiver send_in_waves(Team& team, std::size_t element_bytes, std::vector<EntryList> lists,
                       Bins bins, int bins_per_tile) {
  const std::int64_t most = collectives::max_of_all(team, std::ssize(bins));
  const std::int64_t wave = std::clamp(most / kFewWaves, kSmallWave, kLargeWave);
  Sender sender(team, element_bytes, std::move(lists), std::move(bins), bins_per_tile);
  Receiver receiver(team.own_tiles(), element_bytes, bins_per_tile,
                    collectives::all_to_all(team, sender.notices()));
  for (std::int64_t first = 0; first < most; first += wave)
    collectives::all_to_all(team, sender.pack(first, first + wave, receiver),
                            [&](const ParcelView& parcel) { receiver.store(parcel); });
  return receiver;
}

}  // namespace

std::vector<EntryList> ship(Team& team, std::size_t element_bytes, std::vector<EntryList> lists,
                            Bins bins, int bins_per_tile) {
  const auto bulk = lists.size() == 1 ? find_bulk(team, bins, bins_per_tile) : std::nullopt;
  EntryList whole = bulk ? set_aside(*bulk, lists[0], bins) : EntryList();
  Receiver receiver =
      send_in_waves(team, element_bytes, std::move(lists), std::move(bins), bins_per_tile);
  const std::size_t earlier = bulk ? receiver.entries_before(bulk->bin, team.rank()) : 0;
  std::vector<EntryList> own = std::move(receiver).lists();
  if (bulk) {
    EntryList& list = own[bulk->bin - team.own_tiles().begin * bins_per_tile];
    whole.surround(bulk->begin, bulk->end, list, earlier);
    list = std::move(whole);
  }
  return own;
}

}  // namespace tessel::sparse

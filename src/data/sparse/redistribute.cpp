#include "data/sparse/redistribute.h"

#include <algorithm>

#include "comm/collectives/all_to_all.h"
#include "comm/collectives/setup.h"
#include "comm/scatter/piece.h"
#include "comm/transport/message_reader.h"
#include "data/sparse/by_tile.h"

namespace tessel::sparse {
namespace {

using collectives::ParcelView;
using collectives::Team;
using Run = EntryList::Run;

/// Entries travel in waves, so that the copies on the way stay in cache and touch few fresh pages.
/// These are how many a worker sends in one, and how many waves are worth their latency.
constexpr std::int64_t kSmallWave = 1 << 13, kLargeWave = 1 << 16, kFewWaves = 64;
/// A wave waits for the network, which outweighs the cache. So it grows with the machines, to this.
constexpr std::int64_t kLargestWave = 1 << 19;

/// Calls `visit(bin, list, piece)` for each longest piece of a run that goes to one bin, among the
/// entries from `first` up to `last`.
void for_each_piece(std::span<const EntryList> lists, const std::uint32_t* bins, std::size_t first,
                    std::size_t last, auto visit) {
  for (std::size_t before = 0; const EntryList& list : lists) {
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
    bins += list.size();
  }
}

/// Keeps what comes for this worker's bins. A parcel is a bin's number and an EntryList's image.
class Inbox {
 public:
  Inbox(std::size_t first_bin, std::size_t bins) : first_bin_(first_bin), images_(bins) {}

  void keep(const ParcelView& parcel) {
    transport::MessageReader reader(parcel.bytes, "a parcel of sparse entries");
    const std::size_t bin = reader.take<std::size_t>() - first_bin_;
    reader.expect(bin < images_.size());
    const auto image = reader.take_bytes(reader.bytes_left());
    std::byte* const copy = arena_.make<std::byte>(image.size());
    images_[bin].push_back({parcel.rank, {copy, std::copy(image.begin(), image.end(), copy)}});
  }

  /// By sender.
  EntryList unpack(std::size_t bin, std::size_t element_bytes) {
    std::ranges::stable_sort(images_[bin], {}, &ParcelView::rank);
    std::vector<std::span<const std::byte>> images;
    for (const ParcelView& image : images_[bin]) images.push_back(image.bytes);
    return EntryList::from_images(images, element_bytes);
  }

 private:
  std::size_t first_bin_;
  std::vector<std::vector<ParcelView>> images_;
  scatter::Arena arena_;
};

void send_in_waves(Team& team, std::span<const EntryList> lists, const Bins& bins,
                   int bins_per_tile, Inbox& inbox) {
  const std::int64_t most = collectives::max_of_all(team, std::ssize(bins));
  const int other_machines = team.endpoint().placement().machines() - 1;
  const std::int64_t wave = std::max(std::clamp(most / kFewWaves, kSmallWave, kLargeWave),
                                     std::min(other_machines * kSmallWave, kLargestWave));
  struct Outbox {
    EntryList entries;
    Bytes parcel;
  };
  ByTile<Outbox> by_bin;
  for (std::int64_t first = 0; first < most; first += wave) {
    std::vector<std::size_t> used;
    for_each_piece(lists, bins.data(), first, first + wave,
                   [&](std::uint32_t bin, const EntryList& list, const Run& piece) {
                     EntryList& entries = by_bin[TileId(bin)].entries;
                     if (entries.empty()) {
                       entries.clear(list.element_bytes());
                       used.push_back(bin);
                     }
                     entries.append(list, piece);
                   });
    std::vector<ParcelView> parcels;
    for (const std::size_t& bin : used) {
      auto& [entries, bytes] = by_bin[TileId(bin)];
      const auto write = [&bytes = bytes](auto part) {
        bytes.insert(bytes.end(), part.begin(), part.end());
      };
      bytes.clear();
      write(std::as_bytes(std::span(&bin, 1)));
      entries.write_image(write);
      entries.clear(0);
      const ParcelView parcel{team.owner_of(TileId(bin / bins_per_tile)), bytes};
      if (parcel.rank == team.rank())
        inbox.keep(parcel);
      else
        parcels.push_back(parcel);
    }
    collectives::all_to_all(team, parcels, [&](const ParcelView& parcel) { inbox.keep(parcel); });
  }
}

}  // namespace

std::vector<EntryList> redistribute(Team& team, std::vector<EntryList> lists, Bins bins,
                                    int bins_per_tile) {
  const std::size_t element_bytes = lists.front().element_bytes();
  std::vector own(team.own_tiles().size() * bins_per_tile, EntryList(element_bytes));
  const std::size_t first_bin = std::size_t(team.own_tiles().begin) * bins_per_tile;
  const bool stays =
      lists.size() == 1 && std::ranges::all_of(bins, [&](auto bin) { return bin == first_bin; });
  if (!collectives::max_of_all(team, !stays)) {
    own.front() = std::move(lists.front());
    return own;
  }
  Inbox inbox(first_bin, own.size());
  send_in_waves(team, std::exchange(lists, {}), std::exchange(bins, {}), bins_per_tile, inbox);
  for (std::size_t bin = 0; bin < own.size(); ++bin) own[bin] = inbox.unpack(bin, element_bytes);
  return own;
}

std::vector<EntryList> redistribute(Team& team, EntryList list, Bins tiles) {
  std::vector<EntryList> lists;
  lists.push_back(std::move(list));
  return redistribute(team, std::move(lists), std::move(tiles));
}

}  // namespace tessel::sparse

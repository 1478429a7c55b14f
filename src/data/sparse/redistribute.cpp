// Every bin is first told what it will get from whom. So an entry is unpacked straight into its
// place, and the memory that it has left goes back to the system meanwhile.
#include "data/sparse/redistribute.h"

#include <algorithm>

#include "comm/collectives/all_to_all.h"
#include "comm/collectives/forwarding.h"
#include "comm/collectives/framing.h"
#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"
#include "data/sparse/by_tile.h"
#include "data/sparse/packed_entries.h"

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
/// A worker with no more keeps their memory, since to use it again is quicker than to get more.
constexpr std::int64_t kFewEntries = 1 << 21;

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

/// What one worker has for one bin.
struct Notice {
  std::uint32_t bin;
  Rank sender;
  std::size_t entries, runs;
};

/// For one bin.
struct Outbox {
  std::size_t entries = 0, runs = 0;  // Entries that are still to be packed; runs in all.
  std::int64_t last_row = 0;
  EntryUnpacker* own = nullptr;  // If the bin is this worker's.
  EntryPacker packer;
};

/// Returns those for this worker's bins, by bin and then by sender.
std::vector<Notice> give_notice(Team& team, std::span<const EntryList> lists, const Bins& bins,
                                int bins_per_tile, ByTile<Outbox>& outboxes) {
  for_each_piece(lists, bins.data(), 0, bins.size(),
                 [&](std::uint32_t bin, const EntryList&, const Run& piece) {
                   Outbox& outbox = outboxes[TileId(bin)];
                   outbox.runs += std::exchange(outbox.last_row, piece.row) != piece.row ||
                                  outbox.entries == 0;
                   outbox.entries += piece.size();
                 });
  std::vector<Notice> notices;
  for (const auto& [bin, outbox] : outboxes.all())
    notices.push_back({std::uint32_t(bin), team.rank(), outbox.entries, outbox.runs});
  notices = deliver_each(team, std::move(notices), [&](const Notice& notice) {
    return team.owner_of(TileId(notice.bin / bins_per_tile));
  });
  std::ranges::stable_sort(notices, {}, &Notice::bin);
  return notices;
}

/// This worker's bins, while they are being filled.
class Inbox {
 public:
  Inbox(std::span<const Notice> notices, std::size_t first_bin, std::size_t bins,
        std::size_t element_bytes)
      : element_bytes_(element_bytes), bins_(bins) {
    for (std::size_t number = first_bin; Bin & bin : bins_) {
      const auto own = std::ranges::equal_range(notices, number++, {}, &Notice::bin);
      std::size_t entries = 0, runs = 0;
      for (const Notice& notice : own) {
        entries += notice.entries;
        runs += notice.runs;
      }
      bin = {LargeVector<Run>(runs), LargeVector<std::int64_t>(entries),
             LargeVector<std::byte>(entries * element_bytes)};
      entries = runs = 0;
      for (const Notice& notice : own) {
        sources_.emplace_back(notice.bin, notice.sender);
        unpackers_.emplace_back(std::span(bin.runs).subspan(runs, notice.runs), entries,
                                std::span(bin.columns).subspan(entries, notice.entries),
                                bin.values.data() + entries * element_bytes, element_bytes);
        entries += notice.entries;
        runs += notice.runs;
      }
    }
  }

  EntryUnpacker& unpacker(std::uint64_t bin, Rank sender) {
    const auto found = std::ranges::lower_bound(sources_, std::pair(bin, sender));
    transport::expect_framed(found != sources_.end() && *found == std::pair(bin, sender),
                             kParcelOfEntries);
    return unpackers_[found - sources_.begin()];
  }

  std::vector<EntryList> finish() && {
    transport::expect_framed(std::ranges::all_of(unpackers_, &EntryUnpacker::is_full),
                             kParcelOfEntries);
    std::vector<EntryList> lists;
    for (auto& [runs, columns, values] : bins_) {
      std::size_t kept = 0;  // One sender's last row may be the next one's first.
      for (const Run& run : runs) {
        if (kept > 0 && runs[kept - 1].row == run.row)
          runs[kept - 1].end = run.end;
        else
          runs[kept++] = run;
      }
      runs.resize(kept);
      lists.emplace_back(element_bytes_, std::move(runs), std::move(columns), std::move(values));
    }
    return lists;
  }

 private:
  struct Bin {
    LargeVector<Run> runs;
    LargeVector<std::int64_t> columns;
    LargeVector<std::byte> values;
  };

  std::size_t element_bytes_;
  std::vector<Bin> bins_;
  std::vector<std::pair<std::uint64_t, Rank>> sources_;  // The bin and the sender of each unpacker.
  std::vector<EntryUnpacker> unpackers_;
};

/// Gives back the memory of the entries from `first` up to `last`, and of all before.
void discard_sent(std::span<EntryList> lists, Bins& bins, std::size_t first, std::size_t last) {
  discard_front(bins, first, std::min(last, bins.size()));
  for (std::size_t before = 0; EntryList & list : lists) {
    const auto within = [&](std::size_t i) {
      return std::clamp(i, before, before + list.size()) - before;
    };
    list.discard_front(within(first), within(last));
    before += list.size();
  }
}

/// A short parcel would be passed on several times. So one waits until it is long, and also if all
/// that is to follow it would be short.
bool is_ready(const Outbox& outbox, std::size_t element_bytes) {
  constexpr std::size_t kLong = collectives::RoutedParcel::kDirectBytes;
  return outbox.entries == 0 ||
         std::min(outbox.packer.bytes(),
                  outbox.entries * (sizeof(std::uint32_t) + element_bytes)) >= kLong;
}

void send_in_waves(Team& team, std::vector<EntryList> lists, Bins bins, int bins_per_tile,
                   ByTile<Outbox>& outboxes, Inbox& inbox) {
  const std::int64_t most = collectives::max_of_all(team, std::ssize(bins));
  const int other_machines = team.endpoint().placement().machines() - 1;
  const std::int64_t wave = std::max(std::clamp(most / kFewWaves, kSmallWave, kLargeWave),
                                     std::min(other_machines * kSmallWave, kLargestWave));
  const auto owner_of = [&](std::uint32_t bin) {
    return team.owner_of(TileId(bin / bins_per_tile));
  };
  for (auto& [bin, outbox] : outboxes.all())
    if (owner_of(bin) == team.rank()) outbox.own = &inbox.unpacker(bin, team.rank());
  std::vector<std::uint32_t> waiting;  // The bins whose packers have something.
  for (std::int64_t first = 0; first < most; first += wave) {
    for_each_piece(lists, bins.data(), first, first + wave,
                   [&](std::uint32_t bin, const EntryList& list, const Run& piece) {
                     Outbox& outbox = outboxes[TileId(bin)];
                     if (outbox.own) return outbox.own->add(list, piece);
                     if (outbox.packer.bytes() == 0) waiting.push_back(bin);
                     outbox.packer.add(list, piece);
                     outbox.entries -= piece.size();
                   });
    if (std::ssize(bins) > kFewEntries) discard_sent(lists, bins, first, first + wave);

    const auto leaving = std::ranges::partition(waiting, [&](std::uint32_t bin) {
      return !is_ready(outboxes[TileId(bin)], lists.front().element_bytes());
    });
    std::vector<ParcelView> parcels;
    for (const std::uint32_t bin : leaving)
      parcels.push_back({owner_of(bin), outboxes[TileId(bin)].packer.finish(bin)});
    collectives::all_to_all(team, parcels, [&](const ParcelView& parcel) {
      transport::MessageReader reader(parcel.bytes, kParcelOfEntries);
      EntryUnpacker& unpacker = inbox.unpacker(reader.take<std::uint64_t>(), parcel.rank);
      unpacker.add(reader.take_bytes(reader.bytes_left()));
    });
    for (const std::uint32_t bin : leaving) outboxes[TileId(bin)].packer.clear();
    waiting.erase(leaving.begin(), leaving.end());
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
  ByTile<Outbox> outboxes;
  Inbox inbox(give_notice(team, lists, bins, bins_per_tile, outboxes), first_bin, own.size(),
              element_bytes);
  const bool discards = std::ssize(bins) > kFewEntries;
  send_in_waves(team, std::move(lists), std::move(bins), bins_per_tile, outboxes, inbox);
  if (discards) release_free_memory();  // Or it would be used before free memory that has pages.
  return std::move(inbox).finish();
}

std::vector<EntryList> redistribute(Team& team, EntryList list, Bins tiles) {
  std::vector<EntryList> lists;
  lists.push_back(std::move(list));
  return redistribute(team, std::move(lists), std::move(tiles));
}

}  // namespace tessel::sparse

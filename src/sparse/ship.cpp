#include "sparse/ship.h"

#include <cstring>

#include "collectives/all_to_all.h"
#include "collectives/setup.h"

namespace tessel::sparse {
namespace {

using collectives::Parcel;
using Run = EntryList::Run;

/// A parcel of entries is this, then its runs, its columns and its values.
struct Header {
  std::size_t bin = 0, runs = 0, entries = 0;
};
struct PackedRun {
  std::int64_t row;
  std::size_t size;
};

struct Packed {
  Packed() = default;
  explicit Packed(Bytes& bytes)
      : header(reinterpret_cast<Header*>(bytes.data())),
        runs(reinterpret_cast<PackedRun*>(header + 1)),
        columns(reinterpret_cast<std::int64_t*>(runs + header->runs)),
        values(reinterpret_cast<std::byte*>(columns + header->entries)) {}

  Header* header = nullptr;
  PackedRun* runs = nullptr;
  std::int64_t* columns = nullptr;
  std::byte* values = nullptr;
};

/// Calls `visit(bin, list, piece)` for each longest piece of a run that goes to one bin.
void for_each_piece(const std::vector<EntryList>& lists, const std::uint32_t* bins, auto visit) {
  for (const EntryList& list : lists) {
    for (const Run& run : list.runs())
      for (std::size_t begin = run.begin, end = begin; begin < run.end; begin = end) {
        while (end < run.end && bins[end] == bins[begin]) ++end;
        visit(bins[begin], list, Run{run.row, begin, end});
      }
    bins += list.size();
  }
}

std::vector<Parcel> pack(const collectives::Team& team, std::size_t element_bytes,
                         const std::vector<EntryList>& lists,
                         const std::vector<std::uint32_t>& bins, int bins_per_tile) {
  std::vector<Header> headers(std::size_t(team.tiles()) * bins_per_tile);
  std::vector<std::int64_t> last_row(headers.size(), -1);
  for_each_piece(lists, bins.data(), [&](std::uint32_t bin, const EntryList&, const Run& piece) {
    headers[bin].runs += std::exchange(last_row[bin], piece.row) != piece.row;
    headers[bin].entries += piece.size();
  });

  std::vector<Parcel> parcels;
  std::vector<Packed> cursors(headers.size());
  for (std::size_t bin = 0; bin < headers.size(); ++bin) {
    Header& header = headers[bin];
    if (header.entries == 0) continue;
    header.bin = bin;
    Bytes bytes(sizeof header + header.runs * sizeof(PackedRun) +
                header.entries * (sizeof(std::int64_t) + element_bytes));
    std::memcpy(bytes.data(), &header, sizeof header);
    cursors[bin] = Packed(bytes);
    parcels.push_back({team.owner_of(int(bin / bins_per_tile)), std::move(bytes)});
    last_row[bin] = -1;
  }

  for_each_piece(lists, bins.data(), [&](std::uint32_t bin, const EntryList& list, Run piece) {
    Packed& cursor = cursors[bin];
    if (std::exchange(last_row[bin], piece.row) != piece.row) *cursor.runs++ = {piece.row, 0};
    cursor.runs[-1].size += piece.size();
    cursor.columns = std::ranges::copy(list.columns(piece), cursor.columns).out;
    cursor.values = std::copy(list.value(piece.begin), list.value(piece.end), cursor.values);
  });
  return parcels;
}

void unpack(Packed packed, EntryList& list) {
  for (const PackedRun& run : std::span(packed.runs, packed.header->runs)) {
    list.append(run.row, {packed.columns, run.size}, packed.values);
    packed.columns += run.size;
    packed.values += run.size * list.element_bytes();
  }
}

}  // namespace

std::vector<EntryList> ship(collectives::Team& team, std::size_t element_bytes,
                            std::vector<EntryList> lists, std::vector<std::uint32_t> bins,
                            int bins_per_tile) {
  std::vector<Parcel> parcels = pack(team, element_bytes, lists, bins, bins_per_tile);
  lists.clear();
  bins = std::vector<std::uint32_t>();
  parcels = collectives::all_to_all(team, std::move(parcels));

  const std::size_t first_bin = std::size_t(team.own_tiles().begin) * bins_per_tile;
  std::vector<Header> totals(std::size_t(team.own_tiles().size()) * bins_per_tile);
  for (Parcel& parcel : parcels) {
    const Header& header = *Packed(parcel.bytes).header;
    totals[header.bin - first_bin].runs += header.runs;
    totals[header.bin - first_bin].entries += header.entries;
  }
  for (const Header& total : totals)
    lists.emplace_back(element_bytes).reserve(total.entries, total.runs);
  for (Parcel& parcel : parcels) {
    Bytes bytes = std::move(parcel.bytes);
    const Packed packed(bytes);
    unpack(packed, lists[packed.header->bin - first_bin]);
  }
  return lists;
}

std::vector<Letter> deliver(collectives::Team& team, std::vector<Letter> letters) {
  int address[2];
  std::vector<Parcel> parcels;
  for (Letter& letter : letters) {
    address[0] = letter.from, address[1] = letter.to;
    const auto trailer = std::as_bytes(std::span(address));
    letter.bytes.insert(letter.bytes.end(), trailer.begin(), trailer.end());
    parcels.push_back({team.owner_of(letter.to), std::move(letter.bytes)});
  }
  letters.clear();
  for (Parcel& parcel : collectives::all_to_all(team, std::move(parcels))) {
    const std::size_t size = parcel.bytes.size() - sizeof address;
    std::memcpy(address, parcel.bytes.data() + size, sizeof address);
    parcel.bytes.resize(size);
    letters.push_back({address[0], address[1], std::move(parcel.bytes)});
  }
  return letters;
}

}  // namespace tessel::sparse

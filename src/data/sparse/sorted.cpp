#include "data/sparse/sorted.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "base/radix_sort.h"
#include "base/types/scalars.h"
#include "comm/collectives/setup.h"
#include "data/sparse/key_ranges.h"
#include "data/sparse/redistribute.h"

namespace tessel::sparse {
namespace {

using collectives::Team;
using Run = EntryList::Run;

/// What others need to know of the lists of some consecutive workers.
struct Summary {
  std::int64_t count = 0, in_last_row = 0;
  Key front, back;
  std::int64_t sorted = true;  // If their lists are.
};

Summary summary_of(const EntryList& list) {
  if (list.empty()) return {};
  return {std::int64_t(list.size()), std::int64_t(list.runs().back().size()), list.front(),
          list.back()};
}

Summary followed_by(const Summary& a, const Summary& b) {
  if (a.count == 0 || b.count == 0) return a.count == 0 ? b : a;
  return {a.count + b.count, b.in_last_row + (a.back.row == b.back.row ? a.in_last_row : 0),
          a.front, b.back, a.sorted && b.sorted && a.back < b.front};
}

/// Sorts the runs by row, and then each row by itself. Both keep the order of equal keys.
EntryList sort_and_merge(const EntryList& list, const Merge& merge) {
  LargeVector<std::int64_t> rows(list.runs().size()), runs(rows.size()), columns, places;
  std::ranges::transform(list.runs(), rows.begin(), &Run::row);
  std::iota(runs.begin(), runs.end(), 0);
  radix_sort(rows, runs.data(), sizeof runs[0]);
  EntryList sorted(list.element_bytes());
  sorted.reserve(list.size(), rows.size());
  for (std::size_t r = 0; r < rows.size();) {
    const std::int64_t row = rows[r];
    columns.clear();
    places.clear();
    for (; r < rows.size() && rows[r] == row; ++r)
      for (std::size_t i = list.runs()[runs[r]].begin; i < list.runs()[runs[r]].end; ++i) {
        columns.push_back(list.columns()[i]);
        places.push_back(i);
      }
    radix_sort(columns, places.data(), sizeof places[0]);
    for (std::size_t i = 0; i < columns.size(); ++i) {
      if (i > 0 && columns[i] == columns[i - 1])
        merge(sorted.value(sorted.size() - 1), list.value(places[i]));
      else
        sorted.append({row, columns[i]}, list.value(places[i]));
    }
  }
  return sorted;
}

/// Rows are cut into pieces of the longest whole length. A piece goes where its first entry would
/// if all were dealt out evenly. Calls `visit(piece, tile)`.
void for_each_piece(const EntryList& list, const Summary& earlier, std::int64_t count,
                    std::int64_t length, int tiles, auto visit) {
  for (const Run& run : list.runs()) {
    const std::int64_t begin = run.begin, end = run.end;
    const std::int64_t skipped =
        begin == 0 && earlier.back.row == run.row ? earlier.in_last_row % length : 0;
    for (std::int64_t first = begin - skipped; first < end; first += length)
      visit(Run{run.row, std::size_t(std::max(first, begin)),
                std::size_t(std::min(first + length, end))},
            TileId((earlier.count + first) * tiles / count));
  }
}

/// A list that was read from its share of a file has nearly the right entries for its worker, if
/// that has one tile. Those stay in their memory, and only the list's ends travel.
void deal(Team& team, EntryList list, Sorted& sorted) {
  const Summary earlier = collectives::combine_earlier(team, summary_of(list), followed_by);
  sorted.count = collectives::sum_of_all(team, std::ssize(list));
  const auto for_each = [&](auto visit) {
    for_each_piece(list, earlier, sorted.count, sorted.longest_whole_row(team.tiles()),
                   team.tiles(), visit);
  };
  const TileId first = team.own_tiles().begin;
  Run kept;
  for_each([&](const Run& piece, TileId tile) {
    if (tile == first) kept = kept.size() == 0 ? piece : Run{kept.row, kept.begin, piece.end};
  });
  const bool stays = 8 * (list.size() - kept.size()) < list.size();

  EntryList ends(list.element_bytes());
  Bins bins;
  bins.reserve(list.size() - (stays ? kept.size() : 0));
  for_each([&](const Run& piece, TileId tile) {
    if (stays && tile == first) return;
    if (stays) ends.append(list, piece);
    bins.insert(bins.end(), piece.size(), tile);
  });
  sorted.tiles = redistribute(team, std::move(stays ? ends : list), std::move(bins));
  if (stays) {
    const Key front{kept.row, list.columns()[kept.begin]};
    std::size_t before = 0;
    sorted.tiles.front().for_each([&](Key key, const std::byte*) { before += key < front; });
    list.splice(kept.begin, kept.end, sorted.tiles.front(), before);
    sorted.tiles.front() = std::move(list);
  }

  const std::int64_t held = sorted.held();
  sorted.before = collectives::exclusive_sums(team, {&held, 1}).front();
}

}  // namespace

std::int64_t Sorted::held() const {
  std::int64_t held = 0;
  for (const EntryList& tile : tiles) held += tile.size();
  return held;
}

std::int64_t Sorted::longest_whole_row(int tiles) const {
  return tiles == 1 ? count + 1 : std::max<std::int64_t>(8, count / (8 * std::int64_t{tiles}));
}

Merge adding(const Type& element, bool* has_wrapped) {
  if (element.is_scalar())
    return [add = Adder(element), has_wrapped, last = static_cast<std::byte*>(nullptr)](
               std::byte* earlier, const std::byte* later) mutable {
      if (std::exchange(last, earlier) != earlier) add.finish();
      add(earlier, later);
      if (has_wrapped) *has_wrapped = add.has_wrapped();
    };
  return [bytes = size_of(element)](std::byte* earlier, const std::byte* later) {
    std::memcpy(earlier, later, bytes);
  };
}

Sorted sort_entries(Team& team, const Shape& shape, const Type& element, EntryList entries,
                    const Merge& merge, Zeros zeros) {
  Summary own = summary_of(entries);
  own.sorted = entries.is_sorted();
  if (const Summary all = collectives::combine_all(team, own, followed_by); !all.sorted) {
    entries = split_by_key(team, std::move(entries), all.count);
    entries = sort_and_merge(entries, merge);
  }
  entries.drop_zeros(element, zeros);
  Sorted sorted{shape, element};
  deal(team, std::move(entries), sorted);
  return sorted;
}

Sorted without_zeros(Team& team, Sorted sorted, Zeros zeros) {
  EntryList all = std::move(sorted.tiles.front());
  for (const EntryList& tile : std::span(sorted.tiles).subspan(1)) all.append(tile);
  all.drop_zeros(sorted.element, zeros);
  deal(team, std::move(all), sorted);
  return sorted;
}

}  // namespace tessel::sparse

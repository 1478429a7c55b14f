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

/// The first of the runs that end after this place.
auto run_around(const EntryList& list, std::size_t place) {
  return std::ranges::upper_bound(list.runs(), place, {}, &Run::end);
}

/// A list that was read from its share of a file has nearly the right entries for its worker, if
/// that has one tile. Those stay in their memory, and only the list's ends travel.
void deal(Team& team, EntryList list, Sorted& sorted) {
  const std::vector<Stretch> stretches = deal_out(
      team, sorted, list.size(), [&](std::size_t place) { return *run_around(list, place); });
  if (team.tiles() == 1) {
    sorted.tiles.resize(1);
    sorted.tiles.front() = std::move(list);
    return;
  }
  const auto kept = std::ranges::find(stretches, team.own_tiles().begin, &Stretch::tile);
  const bool stays =
      kept != stretches.end() && 8 * (list.size() - (kept->end - kept->begin)) < list.size();

  EntryList ends(list.element_bytes());
  Bins bins;
  bins.reserve(list.size() - (stays ? kept->end - kept->begin : 0));
  for (const auto& [begin, end, tile] : stretches) {
    if (stays && tile == kept->tile) continue;
    for (auto run = run_around(list, begin); stays && run != list.runs().end() && run->begin < end;
         ++run)
      ends.append(list, {run->row, std::max(run->begin, begin), std::min(run->end, end)});
    bins.insert(bins.end(), end - begin, tile);
  }
  sorted.tiles = redistribute(team, std::move(stays ? ends : list), std::move(bins));
  if (stays) {
    const Key front{run_around(list, kept->begin)->row, list.columns()[kept->begin]};
    std::size_t before = 0;
    sorted.tiles.front().for_each([&](Key key, const std::byte*) { before += key < front; });
    list.splice(kept->begin, kept->end, sorted.tiles.front(), before);
    sorted.tiles.front() = std::move(list);
  }
  sorted.count_those_before(team);
}

}  // namespace

std::int64_t Sorted::held() const {
  std::int64_t held = 0;
  for (const EntryList& tile : tiles) held += tile.size();
  return held;
}

void Sorted::count_those_before(Team& team) {
  const std::int64_t own = held();
  before = collectives::exclusive_sums(team, {&own, 1}).front();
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

/// Rows are cut into pieces of the longest whole length. A piece goes where its first entry would
/// if all were dealt out evenly.
std::vector<Stretch> deal_out(Team& team, Sorted& sorted, std::size_t size,
                              const std::function<Run(std::size_t)>& run_at) {
  const Run last = size == 0 ? Run() : run_at(size - 1);
  const Summary own{std::int64_t(size), std::int64_t(last.size()), {}, {last.row, 0}};
  const Summary earlier = collectives::combine_earlier(team, own, followed_by);
  const std::int64_t count = sorted.count = collectives::sum_of_all(team, own.count);
  const std::int64_t tiles = team.tiles(), length = sorted.longest_whole_row(team.tiles());
  // It may begin on an earlier worker, at a negative place.
  const auto piece_around = [&](std::int64_t place) {
    const Run run = run_at(place);
    const bool goes_on = run.begin == 0 && earlier.back.row == run.row;
    const std::int64_t in_row =
        place - std::int64_t(run.begin) + (goes_on ? earlier.in_last_row : 0);
    const std::int64_t first = place - in_row % length;
    return std::pair(first, std::min(first + length, std::int64_t(run.end)));
  };
  std::vector<Stretch> stretches;
  for (std::int64_t begin = 0, end = 0; begin < own.count; begin = end) {
    const std::int64_t tile = (earlier.count + piece_around(begin).first) * tiles / count;
    const std::int64_t even_end = dense::divide_up((tile + 1) * count, tiles) - earlier.count;
    end = piece_around(std::clamp(even_end - 1, begin, own.count - 1)).second;
    stretches.push_back({std::size_t(begin), std::size_t(end), TileId(tile)});
  }
  return stretches;
}

Sorted without_zeros(Team& team, Sorted sorted, Zeros zeros) {
  EntryList all = std::move(sorted.tiles.front());
  for (const EntryList& tile : std::span(sorted.tiles).subspan(1)) all.append(tile);
  all.drop_zeros(sorted.element, zeros);
  deal(team, std::move(all), sorted);
  return sorted;
}

}  // namespace tessel::sparse

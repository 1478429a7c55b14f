#include "data/sparse/updates.h"

#include <algorithm>
#include <complex>
#include <cstring>

#include "base/copying.h"
#include "base/errors.h"
#include "base/radix_sort.h"
#include "base/types/values.h"
#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"
#include "data/sparse/key_ranges.h"

namespace tessel::sparse {
namespace {

using Turn = std::int64_t;
using Values = LargeVector<std::byte>;

/// The vector's own growth would move its elements one by one.
template <class Value>
void extend(LargeVector<Value>& vector, std::span<const Value> more) {
  const std::size_t size = vector.size();
  if (size + more.size() > vector.capacity()) {
    LargeVector<Value> larger(4 * size + more.size());
    if (size > 0) std::memcpy(larger.data(), vector.data(), size * sizeof(Value));
    vector.swap(larger);
  }
  vector.resize(size + more.size());
  if (!more.empty()) std::memcpy(vector.data() + size, more.data(), more.size_bytes());
}

/// Orders the updates of one element. It is odd for a term of a sum, and all its terms have the
/// same.
using Stamp = std::int64_t;

Stamp stamp_of(const UpdateList::Run& run) {
  return run.sum == UpdateList::Run::kStores ? 2 * run.first_turn : 2 * run.sum + 1;
}

/// The entries as stores that come before all others.
UpdateList as_stores(EntryList entries, std::int64_t columns) {
  UpdateList list{LargeVector<std::int64_t>(entries.size()), {}, {{-1, -1, entries.size()}}};
  auto position = list.positions.begin();
  entries.for_each([&](Key at, const std::byte*) { *position++ = at.row * columns + at.column; });
  list.values = entries.take_values();
  return list;
}

/// All the lists as one, in the program's order. With `stamp_bytes`, each value follows its stamp.
UpdateList joined(std::vector<UpdateList> lists, std::size_t bytes, std::size_t stamp_bytes) {
  struct Part {
    Stamp stamp;
    const UpdateList* list;
    std::size_t begin, end;
  };
  std::vector<Part> parts;
  std::size_t count = 0;
  for (const UpdateList& list : lists) {
    for (std::size_t begin = 0; const UpdateList::Run& run : list.runs)
      parts.push_back({stamp_of(run), &list, std::exchange(begin, run.end), run.end});
    count += list.positions.size();
  }
  const bool is_in_order = std::ranges::is_sorted(parts, {}, &Part::stamp);
  if (is_in_order && lists.size() == 1 && stamp_bytes == 0) return std::move(lists.front());
  if (!is_in_order) std::ranges::stable_sort(parts, {}, &Part::stamp);
  UpdateList all{{}, Values(count * (stamp_bytes + bytes))};
  all.positions.reserve(count);
  std::byte* next = all.values.data();
  for (const Part& part : parts) {
    extend(all.positions,
           std::span(part.list->positions).subspan(part.begin, part.end - part.begin));
    with_size(bytes, [&, part, from = part.list->values.data()](auto size) {
      for (std::size_t i = part.begin; i < part.end; ++i, next += stamp_bytes + size) {
        if (stamp_bytes > 0) std::memcpy(next, &part.stamp, sizeof(Stamp));
        std::memcpy(next + stamp_bytes, from + i * size, size);
      }
    });
  }
  return all;
}

/// This worker's updates and old entries, a list for each tile of each.
std::vector<UpdateList> with_old_entries(Sorted& old, Updates updates) {
  for (EntryList& tile : old.tiles)
    if (!tile.empty())
      updates.tiles.push_back(as_stores(std::move(tile), old.shape.column_region().size()));
  return std::move(updates.tiles);
}

/// All the lists as one, by position, and then in the program's order.
UpdateList by_position(std::vector<UpdateList> lists, std::size_t bytes, std::size_t stamp_bytes) {
  UpdateList list = joined(std::move(lists), bytes, stamp_bytes);
  radix_sort(list.positions, list.values.data(), stamp_bytes + bytes);
  return list;
}

/// The list becomes the entries, in its own memory. Equal positions are merged if there is a
/// `merge`.
EntryList as_entries(UpdateList list, std::int64_t columns, auto bytes, const Merge* merge) {
  LargeVector<EntryList::Run> runs;
  std::size_t kept = 0;
  std::int64_t* const positions = list.positions.data();
  std::byte* const values = list.values.data();
  for (std::size_t i = 0, count = list.positions.size(); i < count; runs.back().end = kept) {
    const std::int64_t row = positions[i] / columns, start = row * columns;
    runs.push_back({row, kept});
    for (std::int64_t last = -1; i < count && positions[i] - start < columns; ++i) {
      const std::int64_t column = positions[i] - start;
      if (std::exchange(last, column) == column && merge) {
        (*merge)(values + (kept - 1) * bytes, values + i * bytes);
        continue;
      }
      if (kept < i) std::memcpy(values + kept * bytes, values + i * bytes, bytes);
      positions[kept++] = column;
    }
  }
  list.positions.resize(kept);
  list.values.resize(kept * bytes);
  return {bytes, std::move(runs), std::move(list.positions), std::move(list.values)};
}

/// Of two values that each follow `stamp_bytes` of their stamp, keeps the later.
Merge keeping_last(std::size_t stamp_bytes, std::size_t bytes) {
  return [=](std::byte* earlier, const std::byte* later) {
    Stamp first = 0, second = 0;
    std::memcpy(&first, earlier, stamp_bytes);
    std::memcpy(&second, later, stamp_bytes);
    if (second >= first) std::memcpy(earlier, later, stamp_bytes + bytes);
  };
}

/// Whether each worker's positions come after those of all lower ranks, as when each has built some
/// rows. Then no element has stores on two workers.
bool lie_apart(collectives::Team& team, std::span<const UpdateList> lists) {
  if (team.size() == 1) return true;
  struct Extent {
    std::int64_t low = INT64_MAX, high = -1, apart = true;
  } own;
  for (const UpdateList& list : lists)
    for (const std::int64_t position : list.positions)
      own = {std::min(own.low, position), std::max(own.high, position)};
  const auto followed_by = [](const Extent& a, const Extent& b) {
    return Extent{std::min(a.low, b.low), std::max(a.high, b.high),
                  a.apart && b.apart && a.high < b.low};
  };
  return collectives::combine_all(team, own, followed_by).apart;
}

/// Where nothing adds, only an element's last store matters, so only a worker's last one travels.
Sorted apply_stores(collectives::Team& team, Sorted old, Updates updates, Zeros zeros) {
  const Type element = old.element;
  std::vector<UpdateList> lists = with_old_entries(old, std::move(updates));
  const std::size_t bytes = size_of(element),
                    stamp_bytes = lie_apart(team, lists) ? 0 : sizeof(Stamp);
  const Merge merge = keeping_last(stamp_bytes, bytes);
  UpdateList list = by_position(std::move(lists), bytes, stamp_bytes);
  EntryList entries = with_size(stamp_bytes + bytes, [&](auto size) {
    return as_entries(std::move(list), old.shape.column_region().size(), size, &merge);
  });
  if (stamp_bytes == 0)
    return sort_entries(team, old.shape, element, std::move(entries), merge, zeros);
  Sorted sorted = sort_entries(team, old.shape, Type::small(Type::boolean(), stamp_bytes + bytes),
                               std::move(entries), merge, Zeros::keep);
  for (EntryList& tile : sorted.tiles) {
    Values values = tile.take_values();
    for (std::size_t i = 0; i < tile.size(); ++i)
      std::memmove(&values[i * bytes], &values[i * (stamp_bytes + bytes) + stamp_bytes], bytes);
    values.resize(tile.size() * bytes);
    tile.swap_values(values, bytes);
  }
  sorted.element = element;
  return without_zeros(team, std::move(sorted), zeros);
}

template <class Total>
struct Update {
  Stamp stamp;
  Total value;
};

/// Terms that cancel leave even a -0 as it is, as only adding -0 does.
template <class Total>
Total without_effect_if_zero(Total total) {
  return -(Total() - total);
}

/// A tile's list with its values as Totals, and with one term for each element that a statement
/// adds to. Summing by tiles, and not by workers, keeps the bits the same on any number of those.
template <class Number, class Total>
UpdateList with_terms_summed(const UpdateList& list) {
  UpdateList summed;
  LargeVector<std::int64_t> positions;
  LargeVector<Total> values;
  std::size_t begin = 0;
  for (auto run = list.runs.begin(); run != list.runs.end(); ++run) {
    const bool adds = run->sum != UpdateList::Run::kStores;
    while (adds && run + 1 != list.runs.end() && run[1].sum == run->sum) ++run;
    positions.assign(list.positions.begin() + begin, list.positions.begin() + run->end);
    values.resize(positions.size());
    for (Total& value : values) value = from_bytes<Number>(&list.values[begin++ * sizeof(Number)]);
    if (adds) radix_sort(positions, reinterpret_cast<std::byte*>(values.data()), sizeof(Total));
    std::size_t kept = 0;
    for (std::size_t i = 0; i < positions.size(); ++i) {
      if (adds && kept > 0 && positions[kept - 1] == positions[i]) {
        values[kept - 1] = without_effect_if_zero(values[kept - 1] + values[i]);
        continue;
      }
      positions[kept] = positions[i];
      values[kept++] = values[i];
    }
    extend<std::int64_t>(summed.positions, std::span(positions).first(kept));
    extend<std::byte>(summed.values, std::as_bytes(std::span(values).first(kept)));
    summed.runs.push_back({run->first_turn, run->end_turn, summed.positions.size(), run->sum});
  }
  return summed;
}

/// What an element is after all its updates, which are in order.
template <class Number, class Total>
Number outcome(std::span<const Update<Total>> updates, ZeroTest is_unstored) {
  Number element{};
  for (auto next = updates.begin(); next != updates.end();) {
    auto [stamp, total] = *next++;
    if (stamp % 2 == 0) {
      element = Number(total);
    } else {
      while (next != updates.end() && next->stamp == stamp)
        total = without_effect_if_zero(total + next++->value);
      element += Number(total);
    }
    if (is_unstored && is_unstored(reinterpret_cast<const std::byte*>(&element), sizeof element))
      element = Number();
  }
  return element;
}

/// Leaves one value, without a stamp, for each position of a sorted list.
template <class Number, class Total>
void settle(UpdateList& list, ZeroTest is_unstored) {
  constexpr std::size_t kRecord = sizeof(Stamp) + sizeof(Total);
  std::vector<Update<Total>> updates;
  std::size_t kept = 0;
  for (std::size_t i = 0; i < list.positions.size(); ++kept) {
    const std::int64_t position = list.positions[kept] = list.positions[i];
    for (updates.clear(); i < list.positions.size() && list.positions[i] == position; ++i) {
      auto& [stamp, value] = updates.emplace_back();
      std::memcpy(&stamp, &list.values[i * kRecord], sizeof stamp);
      std::memcpy(&value, &list.values[i * kRecord + sizeof stamp], sizeof value);
    }
    if (!std::ranges::is_sorted(updates, {}, &Update<Total>::stamp))
      std::ranges::stable_sort(updates, {}, &Update<Total>::stamp);
    const Number element = outcome<Number, Total>(updates, is_unstored);
    std::memcpy(&list.values[kept * sizeof element], &element, sizeof element);
  }
  list.positions.resize(kept);
  list.values.resize(kept * sizeof(Number));
}

/// Every tile's updates of an element go to one worker, which takes them in order.
template <class Number, class Total = Number>
Sorted apply_sums(collectives::Team& team, Sorted old, Updates updates, Zeros zeros) {
  const std::int64_t columns = old.shape.column_region().size();
  const std::size_t record = sizeof(Stamp) + sizeof(Total);
  std::vector<UpdateList> lists = with_old_entries(old, std::move(updates));
  for (UpdateList& list : lists) list = with_terms_summed<Number, Total>(list);
  UpdateList list = by_position(std::move(lists), sizeof(Total), sizeof(Stamp));
  if (const std::int64_t count = collectives::sum_of_all(team, std::ssize(list.positions));
      team.size() > 1 && count > 0) {
    list = as_stores(
        split_by_key(team, as_entries(std::move(list), columns, record, nullptr), count), columns);
    radix_sort(list.positions, list.values.data(), record);
  }
  settle<Number, Total>(list, zero_test(old.element, zeros));
  return sort_entries(team, old.shape, old.element,
                      as_entries(std::move(list), columns, sizeof(Number), nullptr), {}, zeros);
}

/// Integers are unsigned here, so that they wrap.
auto way_to_add(const Type& element) {
  using Complex = std::complex<double>;
  if (element.is_integer())
    return size_of(element) == 8 ? apply_sums<std::uint64_t> : apply_sums<std::uint32_t>;
  if (element.is_float())
    return size_of(element) == 8 ? apply_sums<double> : apply_sums<float, double>;
  TESSEL_CHECK(element.is_complex(), "only numbers are added to a sparse array");
  return size_of(element) == 16 ? apply_sums<Complex> : apply_sums<std::complex<float>, Complex>;
}

}  // namespace

void Updates::take(int tile, Turn turn, std::span<const std::int64_t> more,
                   const char* their_values, std::size_t bytes) {
  LargeVector<std::int64_t>& positions = tiles[tile].positions;
  Values& values = tiles[tile].values;
  std::vector<UpdateList::Run>& runs = tiles[tile].runs;
  std::size_t count = positions.size();
  positions.resize(count + more.size());
  values.resize(positions.size() * bytes);
  with_size(bytes, [&](auto size) {
    std::int64_t* const to = positions.data();
    std::byte* const to_values = values.data();
    std::size_t next = count;
    for (const std::int64_t position : more) {
      to[next] = position;
      std::memcpy(to_values + next * size, std::exchange(their_values, their_values + size), size);
      next += position >= 0;
    }
    count = next;
  });
  positions.resize(count);
  values.resize(count * bytes);
  const Turn end = turn + std::ssize(more);
  if (!runs.empty() && runs.back().end_turn == turn)
    runs.back() = {runs.back().first_turn, end, count, runs.back().sum};
  else if (count > (runs.empty() ? 0 : runs.back().end))
    runs.push_back({turn, end, count, adds ? 0 : UpdateList::Run::kStores});
}

void Updates::append(Updates later) {
  adds |= later.adds;
  for (std::size_t t = 0; t < tiles.size(); ++t) {
    for (const auto& [first, end_turn, end, sum] : later.tiles[t].runs)
      tiles[t].runs.push_back({turns + first, turns + end_turn, tiles[t].positions.size() + end,
                               sum == UpdateList::Run::kStores ? sum : turns + sum});
    extend<std::int64_t>(tiles[t].positions, later.tiles[t].positions);
    extend<std::byte>(tiles[t].values, later.tiles[t].values);
  }
  turns += later.turns;
}

std::size_t Updates::image_bytes(int tile) const {
  const auto& [positions, values, runs] = tiles[tile];
  return 3 * sizeof(Turn) + std::span(runs).size_bytes() + std::span(positions).size_bytes() +
         values.size();
}

void Updates::write_image(int tile, const ByteSink& sink) const {
  const auto& [positions, values, runs] = tiles[tile];
  const std::int64_t head[] = {adds, turns, std::ssize(runs)};
  sink(std::as_bytes(std::span(head)));
  sink(std::as_bytes(std::span(runs)));
  sink(std::as_bytes(std::span(positions)));
  sink(values);
}

void Updates::add_tile_from(std::span<const std::byte> image, std::size_t element_bytes) {
  transport::MessageReader reader(image, "a list of stores");
  adds = reader.take<std::int64_t>();
  turns = reader.take<Turn>();
  auto& [positions, values, runs] = tiles.emplace_back();
  reader.append_to(runs, reader.take<std::size_t>(), sizeof(UpdateList::Run));
  reader.append_to(positions, runs.empty() ? 0 : runs.back().end, sizeof(std::int64_t));
  reader.append_to(values, positions.size(), element_bytes);
}

Sorted apply_updates(collectives::Team& team, Sorted old, Updates updates, Zeros zeros) {
  const auto apply = updates.adds ? way_to_add(old.element) : apply_stores;
  return apply(team, std::move(old), std::move(updates), zeros);
}

}  // namespace tessel::sparse

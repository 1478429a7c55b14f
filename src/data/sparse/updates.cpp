#include "data/sparse/updates.h"

#include <algorithm>
#include <cstring>

#include "base/copying.h"
#include "base/radix_sort.h"
#include "comm/transport/message_reader.h"
#include "data/sparse/queries/look_up.h"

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

template <class From, class To>
Values converted(const Values& values) {
  Values result(values.size() / sizeof(From) * sizeof(To));
  std::copy_n(reinterpret_cast<const From*>(values.data()), values.size() / sizeof(From),
              reinterpret_cast<To*>(result.data()));
  return result;
}

/// Puts a tile's old entries before its stores.
void put_first(EntryList old, std::int64_t columns, UpdateList& list) {
  if (old.empty()) return;
  UpdateList all{LargeVector<std::int64_t>(old.size()), {}, {{-1, -1, old.size()}}};
  auto position = all.positions.begin();
  old.for_each([&](Key key, const std::byte*) { *position++ = key.row * columns + key.column; });
  all.values = old.take_values();
  for (const UpdateList::Run& run : list.runs)
    all.runs.push_back({run.first_turn, run.end_turn, run.end + old.size()});
  extend<std::int64_t>(all.positions, list.positions);
  extend<std::byte>(all.values, list.values);
  list = std::move(all);
}

/// All the tiles' stores in one list. With `turn_bytes`, each value follows its run's turn.
UpdateList joined(std::vector<UpdateList> tiles, Collisions collisions, std::size_t bytes,
                  std::size_t turn_bytes) {
  struct Part {
    Turn turn;
    const UpdateList* list;
    std::size_t begin, end;
  };
  std::vector<Part> parts;
  std::size_t count = 0;
  for (const UpdateList& list : tiles) {
    for (std::size_t begin = 0; const UpdateList::Run& run : list.runs)
      parts.push_back({run.first_turn, &list, std::exchange(begin, run.end), run.end});
    count += list.positions.size();
  }
  const bool is_in_order =
      collisions == Collisions::add || std::ranges::is_sorted(parts, {}, &Part::turn);
  if (is_in_order && tiles.size() == 1 && turn_bytes == 0) return std::move(tiles.front());
  if (!is_in_order) std::ranges::stable_sort(parts, {}, &Part::turn);
  UpdateList all{{}, Values(count * (turn_bytes + bytes))};
  all.positions.reserve(count);
  std::byte* next = all.values.data();
  for (const auto& [turn, list, begin, end] : parts) {
    extend(all.positions, std::span(list->positions).subspan(begin, end - begin));
    with_size(bytes,
              [&, turn = turn, from = list->values.data(), begin = begin, end = end](auto size) {
                for (std::size_t i = begin; i < end; ++i, next += turn_bytes + size) {
                  if (turn_bytes > 0) std::memcpy(next, &turn, sizeof turn);
                  std::memcpy(next + turn_bytes, from + i * size, size);
                }
              });
  }
  return all;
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

/// Of two values that each follow `turn_bytes` of their turn, keeps the later.
Merge keeping_last(std::size_t turn_bytes, std::size_t bytes) {
  return [=](std::byte* earlier, const std::byte* later) {
    Turn first = 0, second = 0;
    std::memcpy(&first, earlier, turn_bytes);
    std::memcpy(&second, later, turn_bytes);
    if (second >= first) std::memcpy(earlier, later, turn_bytes + bytes);
  };
}

/// Takes updates of one kind.
Sorted apply_alike(collectives::Team& team, Sorted old, Updates updates, Zeros zeros) {
  const Type element = old.element;
  const std::int64_t columns = old.shape.column_region().size();
  for (std::size_t t = 0; t < old.tiles.size(); ++t)
    put_first(std::move(old.tiles[t]), columns, updates.tiles[t]);
  // Between workers, values travel behind their turns. Sums travel in double precision.
  const bool adds = updates.collisions == Collisions::add, is_alone = team.size() == 1;
  const bool widens = adds && (element.kind == Type::Kind::f32 || element.kind == Type::Kind::c64);
  const std::size_t bytes = size_of(element), turn_bytes = adds || is_alone ? 0 : sizeof(Turn);
  UpdateList list = joined(std::move(updates.tiles), updates.collisions, bytes, turn_bytes);
  Type record = turn_bytes > 0 ? Type::small(Type::boolean(), turn_bytes + bytes) : element;
  if (widens) {
    list.values = converted<float, double>(list.values);
    record = {element.is_complex() ? Type::Kind::c128 : Type::Kind::f64};
  }
  const Merge merge = adds ? adding(record) : keeping_last(turn_bytes, bytes);
  // A worker's own sums must wait for the others', or their order would depend on the workers.
  radix_sort(list.positions, list.values.data(), size_of(record));
  EntryList entries = with_size(size_of(record), [&](auto size) {
    return as_entries(std::move(list), columns, size, adds && !is_alone ? nullptr : &merge);
  });
  const bool is_plain = record == element;
  Sorted sorted = sort_entries(team, old.shape, record, std::move(entries), merge,
                               is_plain ? zeros : Zeros::keep);
  if (is_plain) return sorted;
  for (EntryList& tile : sorted.tiles) {
    Values values = tile.take_values();
    if (widens) values = converted<double, float>(values);
    for (std::size_t i = 0; turn_bytes > 0 && i < tile.size(); ++i)
      std::memmove(&values[i * bytes], &values[i * (turn_bytes + bytes) + turn_bytes], bytes);
    values.resize(tile.size() * bytes);
    tile.swap_values(values, bytes);
  }
  sorted.element = element;
  return without_zeros(team, std::move(sorted), zeros);
}

/// The updates of one kind. `values_of(list, begin, end, turn)` gives those of a run.
Updates those_that(Collisions kind, const Updates& all, std::size_t bytes, auto values_of) {
  Updates some{kind, all.turns, std::vector<UpdateList>(all.tiles.size())};
  for (auto to = some.tiles.begin(); const UpdateList& list : all.tiles) {
    for (std::size_t begin = 0; const auto& [turn, end_turn, end] : list.runs) {
      if (all.collisions_at(turn) == kind)
        to->add(turn, std::span(list.positions).subspan(begin, end - begin),
                values_of(list, begin, end, turn), bytes);
      begin = end;
    }
    ++to;
  }
  return some;
}

/// Gives a negative position to each sum that comes before some store to its element.
void drop_overwritten_sums(collectives::Team& team, const Shape& shape, Updates& updates) {
  std::vector<Turn> turns;  // Plus 1, for an element without a store reads as 0.
  const auto turn_of_run = [&](const UpdateList&, std::size_t begin, std::size_t end, Turn turn) {
    turns.assign(end - begin, turn + 1);
    return reinterpret_cast<const char*>(turns.data());
  };
  const Sorted last_stores = apply_alike(
      team, {shape, Type::integer(), 0, std::vector(updates.tiles.size(), EntryList(sizeof(Turn)))},
      those_that(Collisions::last_wins, updates, sizeof(Turn), turn_of_run), Zeros::keep);

  const auto for_each_sum = [&](auto visit) {
    for (UpdateList& list : updates.tiles)
      for (std::size_t i = 0; const auto& [turn, end_turn, end] : list.runs)
        for (i = updates.collisions_at(turn) == Collisions::add ? i : end; i < end; ++i)
          visit(list.positions[i], turn);
  };
  std::vector<Key> keys;
  const std::int64_t columns = shape.column_region().size();
  for_each_sum([&](std::int64_t at, Turn) { keys.push_back({at / columns, at % columns}); });
  turns.resize(keys.size());
  look_up(team, last_stores,
          [&](const Want& want) { want(keys, reinterpret_cast<char*>(turns.data())); });
  for_each_sum([last = turns.begin()](std::int64_t& position, Turn turn) mutable {
    if (turn < *last++) position = -1;
  });
}

}  // namespace

void UpdateList::add(Turn turn, std::span<const std::int64_t> more, const char* their_values,
                     std::size_t bytes) {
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
    runs.back() = {runs.back().first_turn, end, count};
  else if (count > (runs.empty() ? 0 : runs.back().end))
    runs.push_back({turn, end, count});
}

Collisions Updates::collisions_at(Turn turn) const {
  const bool is_other = (std::ranges::upper_bound(switches, turn) - switches.begin()) % 2;
  return is_other == (collisions == Collisions::add) ? Collisions::last_wins : Collisions::add;
}

void Updates::append(Updates later) {
  if (later.collisions != collisions_at(turns)) switches.push_back(turns);
  for (std::size_t t = 0; t < tiles.size(); ++t) {
    for (const auto& [first, end_turn, end] : later.tiles[t].runs)
      tiles[t].runs.push_back({turns + first, turns + end_turn, tiles[t].positions.size() + end});
    extend<std::int64_t>(tiles[t].positions, later.tiles[t].positions);
    extend<std::byte>(tiles[t].values, later.tiles[t].values);
  }
  turns += later.turns;
}

std::size_t Updates::image_bytes(int tile) const {
  const auto& [positions, values, runs] = tiles[tile];
  return (4 + switches.size()) * sizeof(Turn) + std::span(runs).size_bytes() +
         std::span(positions).size_bytes() + values.size();
}

void Updates::write_image(int tile, const ByteSink& sink) const {
  const auto& [positions, values, runs] = tiles[tile];
  const std::int64_t head[] = {std::int64_t(collisions), turns, std::ssize(switches)};
  const std::size_t run_count = runs.size();
  sink(std::as_bytes(std::span(head)));
  sink(std::as_bytes(std::span(switches)));
  sink(std::as_bytes(std::span(&run_count, 1)));
  sink(std::as_bytes(std::span(runs)));
  sink(std::as_bytes(std::span(positions)));
  sink(values);
}

void Updates::add_tile_from(std::span<const std::byte> image, std::size_t element_bytes) {
  transport::MessageReader reader(image, "a list of stores");
  collisions = reader.take<Collisions>();
  turns = reader.take<Turn>();
  switches.clear();  // Every tile has the same.
  reader.append_to(switches, reader.take<std::size_t>(), sizeof(Turn));
  auto& [positions, values, runs] = tiles.emplace_back();
  reader.append_to(runs, reader.take<std::size_t>(), sizeof(UpdateList::Run));
  reader.append_to(positions, runs.empty() ? 0 : runs.back().end, sizeof(std::int64_t));
  reader.append_to(values, positions.size(), element_bytes);
}

/// An element ends as its last store, plus whatever is added after that.
Sorted apply_updates(collectives::Team& team, Sorted old, Updates updates, Zeros zeros) {
  if (updates.switches.empty()) return apply_alike(team, std::move(old), std::move(updates), zeros);
  const std::size_t bytes = size_of(old.element);
  drop_overwritten_sums(team, old.shape, updates);
  for (const Collisions kind : {Collisions::last_wins, Collisions::add}) {
    const auto own_values = [&](const UpdateList& list, std::size_t begin, std::size_t, Turn) {
      return reinterpret_cast<const char*>(list.values.data()) + begin * bytes;
    };
    old = apply_alike(team, std::move(old), those_that(kind, updates, bytes, own_values), zeros);
  }
  return old;
}

}  // namespace tessel::sparse

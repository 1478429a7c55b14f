#include "data/sparse/queries/indirect.h"

#include <algorithm>
#include <cstring>
#include <map>

#include "comm/collectives/setup.h"
#include "comm/transport/message_reader.h"
#include "data/sparse/ship.h"

namespace tessel::sparse {
namespace {

using collectives::Team;
using dense::Point;

/// Calls `visit(number among this worker's tiles, position, key)` wherever `positions` names an
/// element.
void for_each_key(const dense::Array& positions, const Shape& shape, auto visit) {
  if (shape.region.box().empty()) return;  // Any position is the stand-in for a failed check.
  const std::int64_t columns = shape.column_region().size();
  for (std::size_t t = 0; const dense::Tile& tile : positions.tiles()) {
    const int last = tile.box.rank - 1;
    for_each_row(tile.box, [&](Point at) {
      for (; at[last] < tile.box.high[last]; ++at[last]) {
        std::int64_t position;
        std::memcpy(&position, tile.patch.at(at), sizeof position);
        if (position >= 0) visit(t, at, Key{position / columns, position % columns});
      }
    });
    ++t;
  }
}

/// Finds keys in a sorted list. It looks first just after the last, so keys in order cost a merge.
class Finder {
 public:
  explicit Finder(const EntryList& list)
      : list_(list),
        front_(list.empty() ? Key{1, 0} : list.front()),
        back_(list.empty() ? Key{} : list.back()) {}

  /// Whether no other tile could hold the key.
  bool spans(Key key) const {
    return (front_.row < key.row && key.row < back_.row) || (front_ <= key && key <= back_);
  }

  [[gnu::always_inline]] const std::byte* operator()(Key key) {
    if (!spans(key)) return nullptr;
    const std::span<const EntryList::Run> runs = list_.runs();
    const std::span<const std::int64_t> columns = list_.columns();
    if (key.row != last_.row)
      run_ =
          search(runs, key.row > last_.row ? run_ : 0, runs.size(), key.row, &EntryList::Run::row);
    const EntryList::Run& run = runs[run_];
    const Key last = std::exchange(last_, key);
    const bool goes_on = last.row == key.row && last.column <= key.column;
    if (run.row != key.row) return nullptr;
    entry_ = search(columns, goes_on ? entry_ : run.begin, run.end, key.column, std::identity());
    return entry_ < run.end && columns[entry_] == key.column ? list_.value(entry_) : nullptr;
  }

 private:
  /// The first from `begin` on that is not below `wanted`.
  static std::size_t search(auto items, std::size_t begin, std::size_t end, std::int64_t wanted,
                            auto key) {
    for (int near = 0; near < 2; ++near, ++begin)
      if (begin == end || std::invoke(key, items[begin]) >= wanted) return begin;
    return std::ranges::lower_bound(items.begin() + begin, items.begin() + end, wanted, {}, key) -
           items.begin();
  }

  const EntryList& list_;
  Key front_, back_;
  Key last_{-1, 0};
  std::size_t run_ = 0, entry_ = 0;
};

struct Front {
  Key key;
  std::int64_t tile, last_row;
};

/// The first key of each tile that has any.
std::vector<Front> fronts_of(Team& team, const Sorted& sorted) {
  std::vector<Front> own;
  for (TileId tile = team.own_tiles().begin; const EntryList& list : sorted.tiles) {
    if (!list.empty()) own.push_back({list.front(), tile, list.back().row});
    ++tile;
  }
  return collectives::concatenate(team, own);
}

}  // namespace

void look_up(Team& team, const Sorted& source, const std::function<void(const Want&)>& ask) {
  const std::size_t bytes = size_of(source.element);
  const TileId first_tile = team.own_tiles().begin;
  const auto fronts = fronts_of(team, source);
  struct Wanted {
    std::vector<Key> keys;
    std::vector<void*> places;
  };
  std::map<int, Wanted> by_holder;
  std::vector<Finder> finders(source.tiles.begin(), source.tiles.end());
  Finder* recent = finders.data();  // One of this worker's own tiles, which needs no message.
  const auto request = [&](Key key, void* place) {
    const auto after = std::ranges::upper_bound(fronts, key, {}, &Front::key);
    if (after == fronts.begin()) return;
    if (team.own_tiles().contains(after[-1].tile)) recent = &finders[after[-1].tile - first_tile];
    Wanted& wanted = by_holder[after[-1].tile];
    wanted.keys.push_back(key);
    wanted.places.push_back(place);
  };
  ask([&](std::span<const Key> keys, char* places) {
    std::memset(places, 0, keys.size() * bytes);
    for (std::size_t i = 0; i < keys.size(); ++i) {
      if (!recent->spans(keys[i]))
        request(keys[i], places + i * bytes);
      else if (const std::byte* const found = (*recent)(keys[i]))
        std::memcpy(places + i * bytes, found, bytes);
    }
  });

  std::vector<Letter> requests, replies;
  for (const auto& [tile, wanted] : by_holder)
    requests.push_back(Letter::of(first_tile, tile, std::span(wanted.keys)));
  for (const Letter& request : deliver(team, std::move(requests))) {
    const auto keys = request.as<Key>();
    Letter& reply = replies.emplace_back(request.to, request.from, Bytes(keys.size() * bytes));
    for (std::size_t i = 0; i < keys.size(); ++i)
      if (const std::byte* value = finders[request.to - first_tile](keys[i]))
        std::memcpy(&reply.bytes[i * bytes], value, bytes);
  }
  for (const Letter& reply : deliver(team, std::move(replies))) {
    const std::vector<void*>& places = by_holder[reply.from].places;
    transport::expect_framed(reply.bytes.size() == places.size() * bytes, "a reply to a look-up");
    for (std::size_t i = 0; void* place : places)
      std::memcpy(place, &reply.bytes[bytes * i++], bytes);
  }
}

std::vector<EntryList> fetch_rows(Team& team, const Sorted& source,
                                  const std::function<std::vector<std::int64_t>(int)>& rows_for) {
  const TileId first_tile = team.own_tiles().begin;
  const auto fronts = fronts_of(team, source);
  std::vector<Letter> requests, replies;
  for (int tile = 0; tile < team.own_tiles().size(); ++tile) {
    const std::vector<std::int64_t> rows = rows_for(tile);
    for (const Front& front : fronts) {
      const std::span held(std::ranges::lower_bound(rows, front.key.row),
                           std::ranges::upper_bound(rows, front.last_row));
      if (!held.empty()) requests.push_back(Letter::of(first_tile + tile, front.tile, held));
    }
  }
  for (const Letter& request : deliver(team, std::move(requests))) {
    const EntryList& list = source.tiles[request.to - first_tile];
    EntryList rows(list.element_bytes());
    auto run = list.runs().begin();
    for (const std::int64_t row : request.as<std::int64_t>()) {
      if (run->row < row)
        run = std::ranges::lower_bound(run, list.runs().end(), row, {}, &EntryList::Run::row);
      if (run->row == row) rows.append(list, *run);
    }
    replies.emplace_back(request.to, request.from, rows.image());
  }
  std::vector fetched(team.own_tiles().size(), EntryList(size_of(source.element)));
  for (const Letter& reply : deliver(team, std::move(replies))) {
    EntryList rows = EntryList::from_image(reply.bytes, size_of(source.element));
    EntryList& all = fetched[reply.to - first_tile];
    if (all.empty()) {
      all = std::move(rows);
    } else {
      all.append(rows);
    }
  }
  return fetched;
}

void gather(Team& team, const Sorted& source, const dense::Array& positions, dense::Array& target) {
  look_up(team, source, [&](const Want& want) {
    for_each_key(positions, source.shape, [&](std::size_t t, const Point& at, Key key) {
      want({&key, 1}, target.tiles()[t].patch.at(at));
    });
  });
  target.mark_written();
}

}  // namespace tessel::sparse

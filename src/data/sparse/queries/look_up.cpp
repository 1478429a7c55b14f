#include "data/sparse/queries/look_up.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <unordered_map>

#include "comm/scatter/one_off.h"
#include "comm/transport/message_reader.h"
#include "data/sparse/key_ranges.h"

namespace tessel::sparse {
namespace {

using collectives::Parcel;
using collectives::Team;
using dense::Point;

/// Finds keys in a sorted list. It looks first just after the last, so keys in order cost a merge.
class Finder {
 public:
  /// The list has entries.
  explicit Finder(const EntryList& list) : list_(list), front_(list.front()), back_(list.back()) {}

  Key front() const { return front_; }
  Key back() const { return back_; }
  /// Whether no other tile could hold the key.
  bool spans(Key key) const {
    return (front_.row < key.row && key.row < back_.row) || (front_ <= key && key <= back_);
  }

  /// For a key that it spans.
  [[gnu::always_inline]] const std::byte* operator()(Key key) {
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

/// The same in all of a worker's tiles.
class OwnEntries {
 public:
  explicit OwnEntries(const Sorted& source) : bytes_(size_of(source.element)) {
    for (const EntryList& list : source.tiles)
      if (!list.empty()) finders_.emplace_back(list);
    if (!finders_.empty()) recent_ = finders_.data();
  }

  /// Returns false if another worker may have the key. Otherwise it copies the value, if there is
  /// one.
  [[gnu::always_inline]] bool copy(Key key, void* to) {
    if (!recent_) return false;
    if (!recent_->spans(key)) {
      if (key < finders_.front().front() || finders_.back().back() < key) return false;
      recent_ = &*std::ranges::lower_bound(finders_, key, {}, &Finder::back);
      if (!recent_->spans(key)) return true;
    }
    if (const std::byte* const found = (*recent_)(key))
      with_size(bytes_, [&](auto size) { std::memcpy(to, found, size); });
    return true;
  }

 private:
  std::size_t bytes_;
  std::vector<Finder> finders_;
  Finder* recent_ = nullptr;
};

/// Those of some rising rows that have a key from `front` to `back`.
std::span<const std::int64_t> between(std::span<const std::int64_t> rows, Key front, Key back) {
  return {std::ranges::lower_bound(rows, front.row), std::ranges::upper_bound(rows, back.row)};
}

/// Appends the entries of some rows, which rise.
void append_rows(std::span<const EntryList> lists, std::span<const std::int64_t> rows,
                 EntryList& found) {
  for (const EntryList& list : lists) {
    if (list.empty()) continue;
    auto run = list.runs().begin();
    for (const std::int64_t row : between(rows, list.front(), list.back())) {
      if (run->row < row)
        run = std::ranges::lower_bound(run, list.runs().end(), row, {}, &EntryList::Run::row);
      if (run->row == row) found.append(list, *run);
    }
  }
}

/// Keys, and where to store the value at each.
struct Wanted {
  std::vector<Key> keys;
  std::vector<void*> places;

  void add(Key key, void* place) {
    keys.push_back(key);
    places.push_back(place);
  }
};

/// What is asked of one worker: each key once, however many places want its value.
struct Request {
  void add(Key key, void* place) {
    const auto [known, is_new] = numbers.try_emplace(key, keys.size());
    if (is_new) keys.push_back(key);
    places.emplace_back(place, known->second);
  }

  struct Hash {
    std::size_t operator()(Key key) const {
      return std::size_t(key.row) * 0x9e3779b97f4a7c15 + key.column;
    }
  };
  std::vector<Key> keys;
  std::unordered_map<Key, std::size_t, Hash> numbers;  // Among `keys`.
  std::vector<std::pair<void*, std::size_t>> places;   // Each with its key's number.
};

/// Takes the `steps` of a search that are left. It stores nothing for a key that nobody could have.
void ask_for_values(Team& team, OwnEntries& own, std::size_t bytes, std::span<const Holders> steps,
                    const Wanted& wanted) {
  std::map<Rank, Request> by_holder;
  for (auto place = wanted.places.begin(); const Key key : wanted.keys) {
    const auto holder = std::ranges::lower_bound(steps[0], key, {}, &KeyRange::back);
    if (holder != steps[0].end() && holder->front <= key)
      by_holder[Rank(holder->rank)].add(key, *place);
    ++place;
  }
  std::vector<Parcel> requests;
  for (const auto& [rank, some] : by_holder) requests.push_back(Parcel::of(rank, some.keys));
  scatter::fetch_once(team, requests, [&](std::span<Parcel> received) {
    Wanted further;
    for (Parcel& request : received) {
      const auto keys = request.as<Key>();
      Bytes values(keys.size() * bytes);
      for (std::size_t i = 0; i < keys.size(); ++i)
        if (!own.copy(keys[i], &values[i * bytes])) further.add(keys[i], &values[i * bytes]);
      request.bytes = std::move(values);
    }
    if (steps.size() > 1) ask_for_values(team, own, bytes, steps.subspan(1), further);
  });
  for (const auto& [rank, answer] : requests) {
    transport::MessageReader values(answer, "the answer to a look-up");
    const Request& request = by_holder[rank];
    const std::span<const std::byte> all = values.take_bytes(request.keys.size(), bytes);
    for (const auto& [place, number] : request.places)
      std::memcpy(place, all.data() + number * bytes, bytes);
    values.expect(values.is_done());
  }
}

std::vector<std::int64_t> all_rows_in(std::span<const Parcel> requests) {
  std::vector<std::int64_t> rows;
  for (const Parcel& request : requests)
    std::ranges::copy(request.as<std::int64_t>(), std::back_inserter(rows));
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  return rows;
}

EntryList ask_for_rows(Team& team, const Sorted& source, std::span<const Holders> steps,
                       std::span<const std::int64_t> rows) {
  std::vector<Parcel> requests;
  for (const auto& [front, back, rank] : steps[0]) {
    const auto held = std::as_bytes(between(rows, front, back));
    if (!held.empty()) requests.push_back({Rank(rank), Bytes(held.begin(), held.end())});
  }
  std::span<const EntryList> known = source.tiles;
  std::vector<EntryList> fetched;
  scatter::fetch_once(team, requests, [&](std::span<Parcel> received) {
    if (steps.size() > 1) {
      fetched.push_back(ask_for_rows(team, source, steps.subspan(1), all_rows_in(received)));
      known = fetched;
    }
    for (Parcel& request : received) {
      if (request.rank == team.rank()) continue;
      EntryList found(size_of(source.element));
      append_rows(known, request.as<std::int64_t>(), found);
      request.bytes = found.image();
    }
  });
  EntryList all(size_of(source.element));
  for (const auto& [rank, answer] : requests) {
    if (rank == team.rank())
      append_rows(known, rows, all);
    else
      all.append_image(answer);
  }
  return all;
}

}  // namespace

void look_up(Team& team, const Sorted& source, const std::function<void(const Want&)>& ask) {
  const std::size_t bytes = size_of(source.element);
  Wanted elsewhere;
  OwnEntries own(source);
  ask([&](std::span<const Key> keys, char* places) {
    std::fill_n(places, keys.size() * bytes, 0);
    for (std::size_t i = 0; i < keys.size(); ++i)
      if (keys[i].row >= 0 && !own.copy(keys[i], places + i * bytes))
        elsewhere.add(keys[i], places + i * bytes);
  });
  ask_for_values(team, own, bytes, find_holders(team, source.tiles), elsewhere);
}

EntryList fetch_rows(Team& team, const Sorted& source, std::span<const std::int64_t> rows) {
  return ask_for_rows(team, source, find_holders(team, source.tiles), rows);
}

}  // namespace tessel::sparse

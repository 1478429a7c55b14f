#include "runtime/sort_step.h"

#include "base/kernel/ranges.h"
#include "base/radix_sort.h"
#include "base/sort_keys.h"
#include "base/thresholds.h"
#include "base/types/scalars.h"
#include "comm/collectives/setup.h"

namespace tessel::runtime {
namespace {

using collectives::ParcelView;
using collectives::Team;

/// Room for items, which are not initialised.
class Items {
 public:
  explicit Items(std::size_t count)
      : memory_(count * sizeof(SortItem), Contents::anything), count_(count) {}
  std::span<SortItem> all() const { return {reinterpret_cast<SortItem*>(memory_.data()), count_}; }

 private:
  Buffer memory_;
  std::size_t count_;
};

/// An element's place in the order. Positions part equal keys, so that those too are shared out.
using Place = __uint128_t;

Place place_of(std::uint64_t key, std::int64_t position) { return Place{key} << 64 | position; }

/// This worker's elements of the source, which are consecutive.
template <class Number>
struct Elements {
  /// Calls `visit(item, position)` in order.
  void for_each(auto visit) const {
    const kernel::Range range = array.region().ranges[0];
    for (const dense::Tile& tile : array.tiles()) {
      const dense::Box box = array.layout().box(tile.number);
      if (box.empty()) continue;
      const auto* number = reinterpret_cast<const Number*>(tile.patch.at(box.low));
      for (std::int64_t p = box.low[0], end = box.high[0]; p < end; ++p)
        visit(sort_item(sorted, *number++, kernel::range_index(range, p)), p);
    }
  }

  /// One element from each stretch of so many positions. Which one varies, in case of a period.
  std::vector<SortItem> sample(std::int64_t stretch) const {
    std::vector<SortItem> drawn;
    for (const dense::Tile& tile : array.tiles()) {
      const dense::Box box = array.layout().box(tile.number);
      for (std::int64_t s = box.low[0] / stretch; s * stretch < box.high[0]; ++s) {
        const std::uint64_t scrambled = std::uint64_t(s) * 0x9e3779b97f4a7c15 >> 24;
        const std::int64_t p = s * stretch + std::int64_t(scrambled % stretch);
        if (p < box.low[0] || p >= box.high[0]) continue;
        drawn.push_back(
            {sort_key(*reinterpret_cast<const Number*>(tile.patch.at({p}))), std::uint64_t(p)});
      }
    }
    return drawn;
  }

  std::size_t count() const {
    std::size_t total = 0;
    for (const dense::Tile& tile : array.tiles()) total += array.layout().box(tile.number).size();
    return total;
  }

  const dense::Array& array;
  Sorted sorted;
};

/// `spare` is at least as long.
void sort_items(std::span<SortItem> items, std::span<SortItem> spare) {
  const auto key = [](const SortItem& item) { return item.key; };
  using Records = radix::Items<SortItem, decltype(key)>;
  radix::sort(Records{items.data(), key}, Records{spare.data(), key}, items.size());
}

/// Writes the loads of `items`, whose positions start at `first`, to those tiles here that hold
/// any.
void store(dense::Array& target, std::span<const SortItem> items, std::int64_t first) {
  with_size(target.element_bytes(), [&](auto bytes) {
    for (const dense::Tile& tile : target.tiles()) {
      const std::int64_t low = std::max(first, tile.box.low[0]),
                         high = std::min(first + std::ssize(items), tile.box.high[0]);
      if (low >= high) continue;
      char* to = tile.patch.at({low});
      for (const SortItem& item : items.subspan(low - first, high - low)) {
        std::memcpy(to, &item.load, std::min<std::size_t>(bytes, sizeof item.load));
        to += bytes;
      }
    }
  });
}

/// For each worker, the position after the last that it or an earlier one owns.
std::vector<std::int64_t> ends_of_workers(const Team& team, const dense::Layout& layout) {
  std::vector<std::int64_t> ends(team.size());
  layout.for_each_overlap(layout.region().box(), [&](TileId tile, const dense::Box& box) {
    ends[team.owner_of(tile)] = box.high[0];
  });
  std::inclusive_scan(ends.begin(), ends.end(), ends.begin(), std::ranges::max);
  return ends;
}

/// Finds the worker that sorts a place.
class Splitters {
 public:
  /// Collective. Each worker has drawn its part of the sample, with positions for loads.
  Splitters(Team& team, const std::vector<SortItem>& own_sample, std::span<const std::int64_t> ends)
      : places_(std::bit_ceil(ends.size()), ~Place{0}) {
    std::vector<SortItem> sample = collectives::gather(team, own_sample);
    sort_items(sample, Items(sample.size()).all());
    for (std::size_t rank = 0; rank + 1 < ends.size(); ++rank)
      if (const auto i = std::size_t(Place(ends[rank]) * sample.size() / ends.back());
          i < sample.size())
        places_[rank] = place_of(sample[i].key, std::int64_t(sample[i].load));
    collectives::broadcast_in_place(team, Rank(0), std::as_writable_bytes(std::span(places_)));
  }

  /// A bisection without branches.
  std::size_t rank_of(Place place) const {
    std::size_t rank = 0;
    for (std::size_t step = places_.size() / 2; step > 0; step /= 2)
      rank += step & -std::size_t(places_[rank + step - 1] <= place);
    return rank;
  }

 private:
  std::vector<Place> places_;  // Where each worker's range ends.
};

/// The length of a stretch. A thousand drawn for each worker even out their ranges to a few
/// percent, but rank 0 must sort them all.
std::int64_t stretch_for(std::int64_t length, std::int64_t workers) {
  const std::int64_t wanted =
      std::clamp(length / 128, 16 * workers, std::max<std::int64_t>(1 << 13, 128 * workers));
  return dense::divide_up(length, wanted);
}

/// The items of all workers that are in this one's range, in the order of their positions.
template <class Number>
Items dealt(Team& team, const Elements<Number>& own, const Splitters& splitters,
            std::span<SortItem> leaving) {
  const std::size_t workers = team.size(), self = team.rank();
  std::vector<std::size_t> counts(workers);
  const Buffer memory(leaving.size() * sizeof(std::uint32_t), Contents::anything);
  auto* const ranks = reinterpret_cast<std::uint32_t*>(memory.data());
  own.for_each([&, rank = ranks](SortItem item, std::int64_t position) mutable {
    ++counts[*rank++ = splitters.rank_of(place_of(item.key, position))];
  });
  std::vector<std::size_t> next(workers);
  std::exclusive_scan(counts.begin(), counts.end(), next.begin(), std::size_t{0});
  own.for_each(
      [&, rank = ranks](SortItem item, std::int64_t) mutable { leaving[next[*rank++]++] = item; });
  const auto for_rank = [&](std::size_t rank) {
    return std::as_bytes(leaving.subspan(next[rank] - counts[rank], counts[rank]));
  };

  std::vector<ParcelView> parcels;
  for (std::size_t rank = 0; rank < workers; ++rank)
    if (rank != self && counts[rank] > 0) parcels.push_back({Rank(rank), for_rank(rank)});
  std::vector<Buffer> copies;
  std::vector<std::span<const std::byte>> arrived(workers);
  arrived[self] = for_rank(self);
  std::size_t bytes = arrived[self].size();
  collectives::all_to_all(team, parcels, [&](const ParcelView& parcel) {
    char* const copy = copies.emplace_back(parcel.bytes.size(), Contents::anything).data();
    std::memcpy(copy, parcel.bytes.data(), parcel.bytes.size());
    arrived[parcel.rank] = std::as_bytes(std::span(copy, parcel.bytes.size()));
    bytes += parcel.bytes.size();
  });
  Items items(bytes / sizeof(SortItem));
  for (std::byte* to = std::as_writable_bytes(items.all()).data(); const auto part : arrived)
    to = std::ranges::copy(part, to).out;
  return items;
}

/// Stores this worker's sorted items, and sends on those whose positions others own.
void deliver(Team& team, std::span<const SortItem> items, std::span<const std::int64_t> ends,
             dense::Array& target) {
  const std::int64_t first = collectives::combine_earlier(team, std::ssize(items), std::plus());
  store(target, items, first);
  std::vector<collectives::Parcel> parcels;
  for (std::int64_t low = first, end = first + std::ssize(items); low < end;) {
    const Rank rank(std::ranges::upper_bound(ends, low) - ends.begin());
    const std::int64_t high = std::min(end, ends[rank]);
    if (rank != team.rank()) {
      std::vector<SortItem> part(items.begin() + (low - first), items.begin() + (high - first));
      part[0].key = low;  // Keys have served, so one can say where the part belongs.
      parcels.push_back(collectives::Parcel::of(rank, part));
    }
    low = high;
  }
  for (const collectives::Parcel& parcel : collectives::all_to_all(team, std::move(parcels)))
    store(target, parcel.as<SortItem>(), std::int64_t(parcel.as<SortItem>()[0].key));
}

template <class Number>
void sort_in_ranges(Team& team, const Elements<Number>& own, dense::Array& target) {
  const std::vector<std::int64_t> ends = ends_of_workers(team, target.layout());
  const Splitters splitters(team, own.sample(stretch_for(ends.back(), team.size())), ends);
  const Items items = dealt(team, own, splitters, Items(own.count()).all());
  sort_items(items.all(), Items(items.all().size()).all());
  deliver(team, items.all(), ends, target);
}

template <class Number>
void sort_whole(Team& team, const Elements<Number>& own, dense::Array& target) {
  collectives::Bytes all;
  all.reserve(own.count() * sizeof(Number));
  for (const dense::Tile& tile : own.array.tiles())
    if (!tile.box.empty()) {
      const auto* first = reinterpret_cast<const std::byte*>(tile.patch.at(tile.box.low));
      all.insert(all.end(), first, first + tile.box.size() * sizeof(Number));
    }
  if (!own.array.layout().is_replicated() && team.size() > 1)
    all = collectives::concatenate(team, all);
  const Items items(all.size() / sizeof(Number));
  const auto* const numbers = reinterpret_cast<const Number*>(all.data());
  const kernel::Range range = own.array.region().ranges[0];
  for (std::int64_t p = 0; SortItem & item : items.all()) {
    item = sort_item(own.sorted, numbers[p], kernel::range_index(range, p));
    ++p;
  }
  sort_items(items.all(), Items(items.all().size()).all());
  store(target, items.all(), 0);
}

}  // namespace

void run_sort(Worker& worker, const plan::Sort& step) {
  const dense::Array& source = worker.instances.for_reading(step.source);
  dense::Array& target = worker.instances.for_writing(step.target);
  const std::int64_t length = source.region().size();
  if (length == 0) return;
  const bool is_whole = length <= threshold<std::int64_t>(4096, 4) || worker.team.size() == 1 ||
                        target.layout().is_replicated();
  with_scalar(worker.plan.arrays[step.source].element, [&]<class Number>(Number) {
    if constexpr (std::is_arithmetic_v<Number>) {
      const Elements<Number> own{source, step.sorted};
      if (is_whole)
        sort_whole(worker.team, own, target);
      else
        sort_in_ranges(worker.team, own, target);
    }
  });
  target.mark_written();
}

}  // namespace tessel::runtime

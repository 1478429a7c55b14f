// A stable sort by keys that are whole numbers, not negative. The most significant digit comes
// first, so after one pass over memory the rest is in the cache. Keys in order cost one reading.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <numeric>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/copying.h"

namespace tessel {
namespace radix {

// `Records` points at some, and has `key(i)`, `after(count)` and `set(place, from, i)`.

template <class Records>
bool is_sorted(Records records, std::size_t count) {
  std::size_t i = 1;
  while (i < count && records.key(i - 1) <= records.key(i)) ++i;
  return i >= count;
}

template <class Records>
void copy_by_insertion(Records to, Records from, std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) {
    std::size_t place = i;
    for (; place > 0 && to.key(place - 1) > from.key(i); --place) to.set(place, to, place - 1);
    to.set(place, from, i);
  }
}

/// Copies the records into ranges of keys, and returns where each range ends.
template <class Records>
std::vector<std::size_t> deal(Records to, Records from, std::size_t count) {
  // More records would not stay in the cache, but the ends of so many ranges do.
  constexpr std::size_t kCached = 1 << 14, kRangesInMemory = 1 << 8;
  std::uint64_t low = from.key(0), high = low;
  for (std::size_t i = 0; i < count; ++i) {
    low = std::min(low, from.key(i));
    high = std::max(high, from.key(i));
  }
  const int shift = std::bit_width((high - low) / (count > kCached ? kRangesInMemory : count));
  std::vector<std::size_t> ends(((high - low) >> shift) + 1);
  for (std::size_t i = 0; i < count; ++i) ++ends[(from.key(i) - low) >> shift];
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), std::size_t{0});
  for (std::size_t i = 0; i < count; ++i) to.set(ends[(from.key(i) - low) >> shift]++, from, i);
  return ends;
}

/// Sorts the records where they are. `spare` has room for as many.
template <class Records>
void sort(Records records, Records spare, std::size_t count) {
  constexpr std::size_t kFew = 16;
  if (is_sorted(records, count)) return;
  std::size_t done = 0;
  for (std::size_t begin = 0; const std::size_t end : deal(spare, records, count)) {
    if (end - begin > kFew) {
      copy_by_insertion(records.after(done), spare.after(done), begin - done);
      for (std::size_t i = begin; i < end; ++i) records.set(i, spare, i);
      sort(records.after(begin), spare, end - begin);  // The start of `spare` stays in the cache.
      done = end;
    }
    begin = end;
  }
  copy_by_insertion(records.after(done), spare.after(done), count - done);
}

template <class Item, class Key>
struct Items {
  std::uint64_t key(std::size_t i) const { return key_of(items[i]); }
  Items after(std::size_t count) const { return {items + count, key_of}; }
  void set(std::size_t place, const Items& from, std::size_t i) { items[place] = from.items[i]; }

  Item* items;
  Key key_of;
};

template <class Size>
struct KeysAndValues {
  std::uint64_t key(std::size_t i) const { return keys[i]; }
  KeysAndValues after(std::size_t count) const {
    return {keys + count, values + count * bytes, bytes};
  }
  void set(std::size_t place, const KeysAndValues& from, std::size_t i) {
    keys[place] = from.keys[i];
    std::memcpy(values + place * bytes, from.values + i * bytes, bytes);
  }

  std::int64_t* keys;
  char* values;
  Size bytes;
};

}  // namespace radix

template <class Vector, class Key>
void radix_sort(Vector& items, Key key) {
  if (std::ranges::is_sorted(items, {}, key)) return;
  Vector spare(items.size());
  radix::sort(radix::Items<typename Vector::value_type, Key>{items.data(), key},
              {spare.data(), key}, items.size());
}

/// Moves a value of so many `bytes` with each key.
inline void radix_sort(std::span<std::int64_t> keys, void* values, std::size_t bytes) {
  if (std::ranges::is_sorted(keys)) return;
  const Buffer spare(keys.size_bytes() + keys.size() * bytes, Contents::anything);
  with_size(bytes, [&](auto size) {
    radix::sort(
        radix::KeysAndValues<decltype(size)>{keys.data(), static_cast<char*>(values), size},
        {reinterpret_cast<std::int64_t*>(spare.data()), spare.data() + keys.size_bytes(), size},
        keys.size());
  });
}

}  // namespace tessel

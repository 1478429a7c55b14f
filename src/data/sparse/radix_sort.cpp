// The most significant digit comes first, so after one pass over memory the rest is in the cache.
#include "data/sparse/radix_sort.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>
#include <vector>

#include "base/copying.h"
#include "data/sparse/large_vector.h"

namespace tessel::sparse {
namespace {

/// So few are sorted by insertion.
constexpr std::size_t kFew = 16;
/// More records than this would not stay in the cache. They are dealt into so many ranges that
/// the ends of those would.
constexpr std::size_t kCached = 1 << 13, kRangesInMemory = 1 << 9;

template <class Size>
struct Records {
  Records after(std::size_t count) const { return {keys + count, values + count * bytes, bytes}; }
  void set(std::size_t place, const Records& from, std::size_t i) const {
    keys[place] = from.keys[i];
    std::memcpy(values + place * bytes, from.values + i * bytes, bytes);
  }

  std::int64_t* keys;
  std::byte* values;
  Size bytes;
};

template <class Size>
void copy_by_insertion(Records<Size> to, Records<Size> from, std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) {
    std::size_t place = i;
    for (; place > 0 && to.keys[place - 1] > from.keys[i]; --place) to.set(place, to, place - 1);
    to.set(place, from, i);
  }
}

/// Sorts the records where they are. `spare` has room for as many.
template <class Size>
void sort(Records<Size> records, Records<Size> spare, std::size_t count) {
  const std::span keys(records.keys, count);
  if (std::ranges::is_sorted(keys)) return;
  std::int64_t low = keys[0], high = low;
  for (const std::int64_t key : keys) {
    low = std::min(low, key);
    high = std::max(high, key);
  }
  const std::size_t ranges = count > kCached ? kRangesInMemory : 2 * count;
  const int shift = std::bit_width(std::uint64_t(high - low) / ranges);
  std::vector<std::size_t> ends(((high - low) >> shift) + 1);
  for (const std::int64_t key : keys) ++ends[(key - low) >> shift];
  const bool has_long_ranges = std::ranges::max(ends) > kFew;
  std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), std::size_t{0});
  for (std::size_t i = 0; i < count; ++i) spare.set(ends[(keys[i] - low) >> shift]++, records, i);

  std::size_t done = 0;
  for (std::size_t r = 0, begin = 0; has_long_ranges && r < ends.size(); begin = ends[r++]) {
    if (ends[r] - begin <= kFew) continue;
    sort(spare.after(begin), records.after(done), ends[r] - begin);
    copy_by_insertion(records.after(done), spare.after(done), ends[r] - done);
    done = ends[r];
  }
  copy_by_insertion(records.after(done), spare.after(done), count - done);
}

}  // namespace

void radix_sort(std::span<std::int64_t> keys, void* values, std::size_t bytes) {
  if (std::ranges::is_sorted(keys)) return;
  LargeVector<std::int64_t> spare(keys.size() + (keys.size() * bytes + 7) / 8);
  with_size(bytes, [&](auto size) {
    sort<decltype(size)>(
        {keys.data(), static_cast<std::byte*>(values), size},
        {spare.data(), reinterpret_cast<std::byte*>(spare.data() + keys.size()), size},
        keys.size());
  });
}

}  // namespace tessel::sparse

// Moving values whose size is known only at run time, without a call for each.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <type_traits>

namespace tessel {

/// Calls `work(bytes)`, with a compile-time constant for the common sizes.
template <class Work>
decltype(auto) with_size(std::size_t bytes, Work work) {
  switch (bytes) {
    case 1:
      return work(std::integral_constant<std::size_t, 1>());
    case 4:
      return work(std::integral_constant<std::size_t, 4>());
    case 8:
      return work(std::integral_constant<std::size_t, 8>());
    case 16:
      return work(std::integral_constant<std::size_t, 16>());
    case 32:
      return work(std::integral_constant<std::size_t, 32>());
    case 64:
      return work(std::integral_constant<std::size_t, 64>());
    default:
      return work(bytes);
  }
}

/// to[i] = from[places[i]].
template <class Place>
void copy_from_places(char* to, const char* from, const Place* places, std::int64_t count,
                      std::size_t bytes) {
  with_size(bytes, [=](auto size) {
    for (std::int64_t i = 0; i < count; ++i)
      std::memcpy(to + i * size, from + places[i] * size, size);
  });
}

/// to[places[i]] = from[i].
template <class Place>
void copy_to_places(char* to, const char* from, const Place* places, std::int64_t count,
                    std::size_t bytes) {
  with_size(bytes, [=](auto size) {
    for (std::int64_t i = 0; i < count; ++i)
      std::memcpy(to + places[i] * size, from + i * size, size);
  });
}

/// Copies the first value over the `count - 1` after it.
inline void repeat_first(char* values, std::int64_t count, std::size_t bytes) {
  constexpr std::size_t kCachedBytes = 8 << 10;
  const std::size_t all = count * bytes;
  for (std::size_t done = bytes, pattern = bytes; done < all;) {
    std::memcpy(values + done, values, std::min(pattern, all - done));
    done += pattern;
    if (pattern < kCachedBytes) pattern = done;
  }
}

/// to[i * to_step] = from[i * from_step].
inline void copy_strided(char* to, std::int64_t to_step, const char* from, std::int64_t from_step,
                         std::int64_t count, std::size_t bytes) {
  if (to_step == 1 && from_step == 1) {
    if (count > 0) std::memcpy(to, from, count * bytes);
    return;
  }
  with_size(bytes, [=](auto size) {
    for (std::int64_t i = 0; i < count; ++i)
      std::memcpy(to + i * to_step * size, from + i * from_step * size, size);
  });
}

}  // namespace tessel

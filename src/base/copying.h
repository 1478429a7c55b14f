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
  if (bytes == 8) return work(std::integral_constant<std::size_t, 8>());
  if (bytes == 4) return work(std::integral_constant<std::size_t, 4>());
  if (bytes == 1) return work(std::integral_constant<std::size_t, 1>());
  if (bytes == 16) return work(std::integral_constant<std::size_t, 16>());
  if (bytes == 32) return work(std::integral_constant<std::size_t, 32>());
  if (bytes == 64) return work(std::integral_constant<std::size_t, 64>());
  return work(bytes);
}

/// to[i] = from[indices[i]].
template <class Index>
void copy_from_places(char* to, const char* from, const Index* indices, std::int64_t count,
                      std::size_t bytes) {
  with_size(bytes, [=](auto size) {
    for (std::int64_t i = 0; i < count; ++i)
      std::memcpy(to + i * size, from + indices[i] * size, size);
  });
}

/// to[indices[i]] = from[i].
template <class Index>
void copy_to_places(char* to, const char* from, const Index* indices, std::int64_t count,
                    std::size_t bytes) {
  with_size(bytes, [=](auto size) {
    for (std::int64_t i = 0; i < count; ++i)
      std::memcpy(to + indices[i] * size, from + i * size, size);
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

}  // namespace tessel

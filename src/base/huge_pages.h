// Memory straight from the system, for large arrays.
#pragma once

#include <cstddef>

namespace tessel {

constexpr std::size_t kPageBytes = 4096, kHugePageBytes = 2 << 20;

/// How much to map for so many bytes. A last huge page that would be mostly full is taken whole.
std::size_t length_to_map(std::size_t bytes);

/// Zeros, on huge pages if the system allows, which take no memory until they are touched. Free
/// them with munmap. Throws std::bad_alloc.
char* map_zeros(std::size_t length);

}  // namespace tessel

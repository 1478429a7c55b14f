// Huge pages for shared memory. Few systems give it any unasked, and small ones make a first touch
// three times as dear, a scattered read twice, and the end of a job ten times.
#pragma once

#include <cstddef>
#include <span>

namespace tessel::transport {

/// Maps a file so that its huge pages can be used. Null if it cannot, with `errno` set.
std::byte* map_for_huge_pages(int descriptor, std::size_t bytes);

/// For whole huge pages of such a file, whose contents do not matter. Linux may decline, as it does
/// before 6.1.
void ask_for_huge_pages(std::span<std::byte> memory);

}  // namespace tessel::transport

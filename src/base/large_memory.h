// The allocator of a process's large arrays, dense and sparse. (What workers share with one another
// comes from transport::Heap.)
//
// With malloc, faulting in an array's pages costs as much as filling them, and its holes raise the
// peak of memory. Here arrays lie side by side on huge pages, and what one has freed the next uses
// again, so an array that is declared in a loop is cheap. When more is mapped, all free huge
// pages move there or go back to the system, so keeping them does not raise the peak.
#pragma once

#include <cstddef>

namespace tessel {

constexpr std::size_t kPageBytes = 4096, kHugePageBytes = 2 << 20;
constexpr std::size_t kLeastLargeBytes = 64 << 10;  // Below this, malloc does better.

enum class Contents { zeros, anything };

/// Starts on a page. Pages that are new take no memory until they are touched. Any thread may call
/// these. Throws std::bad_alloc.
char* allocate_large(std::size_t bytes, Contents contents);
void free_large(void* memory, std::size_t bytes);

/// Gives back the whole huge pages in part of an array. They lose their contents.
void discard_huge_pages(void* memory, std::size_t bytes);

/// For the end of some work whose scratch memory is unlikely to be wanted again.
void release_free_memory();

/// Maps whole huge pages on their boundaries: private zeros, or else part of a memory file. Free
/// them with munmap. Throws std::bad_alloc.
char* map_huge_pages(std::size_t bytes, int file = -1, std::size_t offset = 0);

}  // namespace tessel

#include "base/huge_pages.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <new>

namespace tessel {

std::size_t length_to_map(std::size_t bytes) {
  const std::size_t length = bytes + -bytes % kPageBytes, rest = -length % kHugePageBytes;
  return rest <= std::min(length / 4, kHugePageBytes / 2) ? length + rest : length;
}

char* map_zeros(std::size_t length) {
  const std::size_t slack = length >= kHugePageBytes ? kHugePageBytes : 0;
  void* const mapping = mmap(nullptr, length + slack, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  char* const start = static_cast<char*>(mapping);
  if (slack == 0) return start;
  const std::size_t skipped = -reinterpret_cast<std::uintptr_t>(start) % kHugePageBytes;
  if (skipped > 0) munmap(start, skipped);
  munmap(start + skipped + length, slack - skipped);
  madvise(start + skipped, length, MADV_HUGEPAGE);
  return start + skipped;
}

}  // namespace tessel

#include "sparse/large_vector.h"

#include <sys/mman.h>

#include "base/huge_pages.h"

namespace tessel::sparse {
namespace {

constexpr std::size_t kLeastMapped = 256 << 10;

}  // namespace

void* allocate_large(std::size_t bytes) {
  return bytes < kLeastMapped ? ::operator new(bytes) : map_zeros(length_to_map(bytes));
}

void free_large(void* memory, std::size_t bytes) {
  if (bytes < kLeastMapped)
    ::operator delete(memory);
  else
    munmap(memory, length_to_map(bytes));
}

}  // namespace tessel::sparse

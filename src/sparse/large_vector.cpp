#include "sparse/large_vector.h"

#include <sys/mman.h>

#include <new>

namespace tessel::sparse {
namespace {

constexpr std::size_t kLeastMapped = 256 << 10;

}  // namespace

void* allocate_large(std::size_t bytes) {
  if (bytes < kLeastMapped) return ::operator new(bytes);
  void* memory = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  madvise(memory, bytes, MADV_HUGEPAGE);
  return memory;
}

void free_large(void* memory, std::size_t bytes) {
  if (bytes < kLeastMapped)
    ::operator delete(memory);
  else
    munmap(memory, bytes);
}

}  // namespace tessel::sparse

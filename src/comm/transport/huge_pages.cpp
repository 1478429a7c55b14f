#include "comm/transport/huge_pages.h"

#include <sys/mman.h>

#include <cstdint>

#include "base/large_memory.h"
#include "base/rounding.h"

namespace tessel::transport {

std::byte* map_for_huge_pages(int descriptor, std::size_t bytes) {
  void* const room = mmap(nullptr, bytes + kHugePageBytes, PROT_NONE,
                          MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (room == MAP_FAILED) return nullptr;
  const auto address = reinterpret_cast<std::uintptr_t>(room);
  const std::size_t before = round_up(address, kHugePageBytes) - address;
  std::byte* const data = static_cast<std::byte*>(room) + before;
  munmap(room, before);
  munmap(data + bytes, kHugePageBytes - before);
  const int flags = MAP_SHARED | MAP_NORESERVE | MAP_FIXED;
  return mmap(data, bytes, PROT_READ | PROT_WRITE, flags, descriptor, 0) == data ? data : nullptr;
}

void ask_for_huge_pages(std::span<std::byte> memory) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, which older headers lack.
  // It passes over any that has no small page yet.
  for (std::size_t at = 0; at < memory.size(); at += kHugePageBytes) memory[at] = {};
  madvise(memory.data(), memory.size(), kCollapse);
}

}  // namespace tessel::transport

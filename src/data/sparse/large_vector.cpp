#include "data/sparse/large_vector.h"

#include <sys/mman.h>

#include "base/huge_pages.h"

namespace tessel::sparse {
namespace {

constexpr std::size_t kLeastMapped = 128 << 10;

thread_local Recycling* recycling = nullptr;

}  // namespace

Recycling::Recycling() { recycling = recycling ? recycling : this; }

Recycling::~Recycling() {
  if (recycling == this) recycling = nullptr;
  for (const auto& [memory, length] : spare_) munmap(memory, length);
}

char* Recycling::take(std::size_t length) {
  auto best = spare_.end();
  for (auto range = spare_.begin(); range != spare_.end(); ++range)
    if (range->second >= length && (best == spare_.end() || range->second < best->second))
      best = range;
  if (best == spare_.end()) {
    // Keeping these while mapping more would raise the peak.
    std::erase_if(spare_, [](const auto& range) {
      return range.second >= 2 * kHugePageBytes && munmap(range.first, range.second) == 0;
    });
    const std::size_t whole = length + -length % kHugePageBytes;
    best = spare_.emplace(map_zeros(whole), whole).first;
  }
  const auto [memory, available] = *best;
  spare_.erase(best);
  if (available > length) give_back(memory + length, available - length);
  return memory;
}

void Recycling::give_back(char* memory, std::size_t length) {
  if (const auto after = spare_.find(memory + length); after != spare_.end()) {
    length += after->second;
    spare_.erase(after);
  }
  const auto next = spare_.lower_bound(memory);
  if (next != spare_.begin() && std::prev(next)->first + std::prev(next)->second == memory)
    std::prev(next)->second += length;
  else
    spare_.emplace(memory, length);
}

void* allocate_large(std::size_t bytes) {
  if (bytes < kLeastMapped) return ::operator new(bytes);
  return recycling ? recycling->take(length_to_map(bytes)) : map_zeros(length_to_map(bytes));
}

void free_large(void* memory, std::size_t bytes) {
  if (bytes < kLeastMapped)
    ::operator delete(memory);
  else if (recycling)
    recycling->give_back(static_cast<char*>(memory), length_to_map(bytes));
  else
    munmap(memory, length_to_map(bytes));
}

}  // namespace tessel::sparse

// A vector with an element for each nonzero.
#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "base/large_memory.h"

namespace tessel::sparse {

template <class Value>
struct LargeAllocator {
  using value_type = Value;

  LargeAllocator() = default;
  template <class Other>
  explicit LargeAllocator(const LargeAllocator<Other>&) {}
  bool operator==(const LargeAllocator&) const = default;

  Value* allocate(std::size_t count) {
    const std::size_t bytes = count * sizeof(Value);
    return static_cast<Value*>(bytes < kLeastLargeBytes
                                   ? ::operator new(bytes)
                                   : allocate_large(bytes, Contents::anything));
  }
  void deallocate(Value* values, std::size_t count) {
    const std::size_t bytes = count * sizeof(Value);
    if (bytes < kLeastLargeBytes) return ::operator delete(values);
    free_large(values, bytes);
  }
  /// Leaves the value unset.
  void construct(Value* place) { ::new (place) Value; }
};

/// Unlike those of a std::vector, new elements are not zeros unless that is asked for.
template <class Value>
using LargeVector = std::vector<Value, LargeAllocator<Value>>;

/// Gives back the memory of the elements before `end`, which are not wanted again. That has been
/// done already for those before `earlier_end`.
template <class Value>
void discard_front(LargeVector<Value>& vector, std::size_t earlier_end, std::size_t end) {
  const std::size_t again = std::min(earlier_end, kHugePageBytes / sizeof(Value));
  if (end > earlier_end)
    discard_huge_pages(vector.data() + earlier_end - again,
                       (end - earlier_end + again) * sizeof(Value));
}

}  // namespace tessel::sparse

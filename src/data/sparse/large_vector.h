// A vector with an element for each nonzero.
#pragma once

#include <cstddef>
#include <map>
#include <vector>

namespace tessel::sparse {

void* allocate_large(std::size_t bytes);
void free_large(void* memory, std::size_t bytes);

/// Set-up passes through several arrays with an element for each nonzero. With malloc, faulting in
/// their pages costs as much as filling them, and their holes in the heap raise the peak of memory.
/// These are mapped on huge pages, and go back to the system when freed.
template <class Value>
struct LargeAllocator {
  using value_type = Value;

  LargeAllocator() = default;
  template <class Other>
  explicit LargeAllocator(const LargeAllocator<Other>&) {}
  bool operator==(const LargeAllocator&) const = default;

  Value* allocate(std::size_t count) {
    return static_cast<Value*>(allocate_large(count * sizeof(Value)));
  }
  void deallocate(Value* values, std::size_t count) { free_large(values, count * sizeof(Value)); }
  /// Leaves the value unset.
  void construct(Value* place) { ::new (place) Value; }
};

/// Unlike those of a std::vector, new elements are not zeros unless that is asked for.
template <class Value>
using LargeVector = std::vector<Value, LargeAllocator<Value>>;

/// While one of these exists, this thread's large vectors share huge pages, and use again the
/// memory that others have freed. It is for work that makes many in turn, of a few megabytes each.
class Recycling {
 public:
  Recycling();
  Recycling(const Recycling&) = delete;
  ~Recycling();

  /// Whole pages.
  char* take(std::size_t length);
  void give_back(char* memory, std::size_t length);

 private:
  std::map<char*, std::size_t> spare_;
};

}  // namespace tessel::sparse

#include "base/large_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <mutex>
#include <new>
#include <span>
#include <utility>

#include "base/rounding.h"

namespace tessel {
namespace {

std::size_t past_huge_page(const char* address) {
  return reinterpret_cast<std::uintptr_t>(address) % kHugePageBytes;
}

bool move_huge_page(char* from, char* to) {
  if (mremap(from, kHugePageBytes, kHugePageBytes, MREMAP_MAYMOVE | MREMAP_FIXED, to) == to)
    return true;
  // Linux may have unmapped the destination before it failed.
  static_cast<void>(mmap(to, kHugePageBytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
  return false;
}

/// Best fit, with neighbours joined. Linux maps each new range just below the last, so ranges are
/// cut from their upper ends: what is left over then joins the next mapping.
class FreeList {
 public:
  char* take(std::size_t length, Contents contents) {
    std::unique_lock lock(mutex_);
    auto range = best_fit(length);
    char* zeros_end = nullptr;  // Below this, the memory that is taken is new.
    if (range == ranges_.end()) {
      const std::size_t mapped = round_up(length, kHugePageBytes);
      char* const start = map_anew(mapped, contents);
      zeros_end = start + mapped;
      range = add(start, zeros_end);
    }
    char* const end = range->second;
    char* const taken = range->second -= length;
    if (range->first == range->second) ranges_.erase(range);
    lock.unlock();
    if (contents == Contents::zeros) std::fill(std::max(taken, zeros_end), end, 0);
    return taken;
  }

  void give_back(char* start, std::size_t length) {
    const std::lock_guard lock(mutex_);
    add(start, start + length);
  }

  void release() {
    const std::lock_guard lock(mutex_);
    unmap_whole_huge_pages();
  }

 private:
  using Ranges = std::map<char*, char*>;  // From start to end.

  Ranges::iterator best_fit(std::size_t length) {
    const auto size = [](Ranges::iterator range) -> std::size_t {
      return range->second - range->first;
    };
    auto best = ranges_.end();
    for (auto range = ranges_.begin(); range != ranges_.end(); ++range)
      if (size(range) >= length && (best == ranges_.end() || size(range) < size(best)))
        best = range;
    return best;
  }

  Ranges::iterator add(char* start, char* end) {
    if (const auto above = ranges_.extract(end)) end = above.mapped();
    const auto next = ranges_.lower_bound(start);
    if (next != ranges_.begin() && std::prev(next)->second == start) start = std::prev(next)->first;
    return ranges_.insert_or_assign(start, end).first;
  }

  /// Moving a free page there is far quicker than having Linux clear a new one.
  char* map_anew(std::size_t bytes, Contents contents) {
    if (contents == Contents::anything) {
      try {
        char* const start = map_huge_pages(bytes);
        unmap_whole_huge_pages({start, bytes});
        return start;
      } catch (const std::bad_alloc&) {  // A limit on addresses may leave no room for both.
      }
    }
    unmap_whole_huge_pages();
    return map_huge_pages(bytes);
  }

  /// Those that fit go to the start of `heir`, where a vector that grows is sure to use them.
  /// Unmapping part of a huge page would leave the rest of it on small ones.
  void unmap_whole_huge_pages(std::span<char> heir = {}) {
    for (const auto& [start, end] : std::exchange(ranges_, {})) {
      char* const first = start + (kHugePageBytes - past_huge_page(start)) % kHugePageBytes;
      char* const last = end - past_huge_page(end);
      char* gone = first;  // Up to here.
      for (; gone < last && !heir.empty() && move_huge_page(gone, heir.data());
           gone += kHugePageBytes)
        heir = heir.subspan(kHugePageBytes);
      if (gone < last && munmap(gone, last - gone) == 0) gone = last;
      if (gone == first) {
        ranges_.emplace(start, end);
        continue;
      }
      if (start < first) ranges_.emplace(start, first);
      if (gone < end) ranges_.emplace(gone, end);
    }
  }

  std::mutex mutex_;
  Ranges ranges_;
};

FreeList& free_list() {
  static FreeList& list = *new FreeList;  // Outlives every array.
  return list;
}

}  // namespace

char* allocate_large(std::size_t bytes, Contents contents) {
  if (bytes > PTRDIFF_MAX) throw std::bad_alloc();
  return free_list().take(round_up(bytes, kPageBytes), contents);
}

void free_large(void* memory, std::size_t bytes) {
  free_list().give_back(static_cast<char*>(memory), round_up(bytes, kPageBytes));
}

void discard_huge_pages(void* memory, std::size_t bytes) {
  char* const start = static_cast<char*>(memory);
  const std::size_t skipped = (kHugePageBytes - past_huge_page(start)) % kHugePageBytes;
  if (bytes >= skipped + kHugePageBytes)
    madvise(start + skipped, (bytes - skipped) / kHugePageBytes * kHugePageBytes, MADV_DONTNEED);
}

void release_free_memory() { free_list().release(); }

char* map_huge_pages(std::size_t bytes, int file, std::size_t offset) {
  constexpr int kPrivate = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  // Not a whole number of huge pages, or newer kernels would add slack of their own.
  const std::size_t room_bytes = bytes + kHugePageBytes - kPageBytes;
  char* const room = static_cast<char*>(mmap(nullptr, room_bytes, PROT_NONE, kPrivate, -1, 0));
  if (room == MAP_FAILED) throw std::bad_alloc();
  const std::size_t above = past_huge_page(room + room_bytes);
  char* const start = room + room_bytes - above - bytes;
  const int flags = MAP_FIXED | (file < 0 ? kPrivate : MAP_SHARED);
  if (mmap(start, bytes, PROT_READ | PROT_WRITE, flags, file, offset) == MAP_FAILED) {
    munmap(room, room_bytes);
    throw std::bad_alloc();
  }
  if (start > room) munmap(room, start - room);
  if (above > 0) munmap(start + bytes, above);
  if (file < 0) madvise(start, bytes, MADV_HUGEPAGE);
  return start;
}

}  // namespace tessel

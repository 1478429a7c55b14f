#include "base/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <mutex>
#include <new>
#include <vector>

#include "base/huge_pages.h"
#include "base/rounding.h"

namespace tessel {
namespace {

constexpr std::size_t kLine = 64;
constexpr std::size_t kLeastMapped = 64 << 10;  // Below this, malloc does better.
constexpr std::size_t kSpareMappings = 1024;

/// Leaves a page for the stagger.
std::size_t mapped_length(std::size_t bytes) { return length_to_map(bytes + kPageBytes); }

/// Freed mappings, newest last.
///
/// Before it maps more it unmaps as much of them, so keeping them does not raise the peak. But once
/// it is asked for a length that it gave up in that way, as in a loop with temporaries of several
/// sizes, it lets them take up to a quarter more.
class Pool {
 public:
  struct Taken {
    char* data;
    bool used;
  };

  Taken take(std::size_t length) {
    const std::lock_guard lock(mutex_);
    in_use_ += length;
    const auto found = std::find_if(spare_.rbegin(), spare_.rend(),
                                    [&](const Mapping& spare) { return spare.length == length; });
    most_in_use_ = std::max(most_in_use_, in_use_);
    if (found != spare_.rend()) {
      char* const data = found->data;
      spare_.erase(std::next(found).base());
      return {data, true};
    }
    const bool regretted = std::ranges::count(given_up_, length) > 0;
    const std::size_t allowed = most_in_use_ + (regretted ? most_in_use_ / 4 + kHugePageBytes : 0);
    while (mapped_ + length > allowed && !spare_.empty()) unmap_oldest();
    mapped_ += length;
    // Steps of 9 lines visit all 64 offsets in a page, and keep neighbours far apart.
    return {map_zeros(length) + (mappings_++ * 9 * kLine) % kPageBytes, false};
  }

  void give_back(char* data, std::size_t length) {
    const std::lock_guard lock(mutex_);
    in_use_ -= length;
    spare_.push_back({data, length});
    if (spare_.size() > kSpareMappings) unmap_oldest();
  }

 private:
  struct Mapping {
    char* data;
    std::size_t length;
  };

  void unmap_oldest() {
    const auto [data, length] = spare_.front();
    munmap(data - reinterpret_cast<std::uintptr_t>(data) % kPageBytes, length);
    spare_.erase(spare_.begin());
    mapped_ -= length;
    given_up_[unmappings_++ % given_up_.size()] = length;
  }

  std::mutex mutex_;
  std::vector<Mapping> spare_;
  std::array<std::size_t, kSpareMappings> given_up_{};  // The latest lengths.
  std::size_t in_use_ = 0, most_in_use_ = 0, mapped_ = 0;
  std::size_t mappings_ = 0, unmappings_ = 0;
};

Pool& pool() {
  static Pool& the_pool = *new Pool;  // Outlives every buffer.
  return the_pool;
}

}  // namespace

Buffer::Buffer(std::size_t bytes, Start start) : size_(bytes) {
  if (bytes == 0) return;
  bool used = true;
  if (bytes < kLeastMapped) {
    data_ = static_cast<char*>(std::aligned_alloc(kLine, round_up(bytes, kLine)));
    if (!data_) throw std::bad_alloc();
  } else {
    const Pool::Taken taken = pool().take(mapped_length(bytes));
    data_ = taken.data;
    used = taken.used;
  }
  if (used && start == Start::zeros) std::memset(data_, 0, bytes);
}

Buffer::~Buffer() {
  if (size_ < kLeastMapped)
    std::free(data_);
  else
    pool().give_back(data_, mapped_length(size_));
}

}  // namespace tessel

#include "base/buffer.h"

#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <new>

#include "base/rounding.h"

namespace tessel {

Buffer::Buffer(std::size_t bytes, Contents contents) : size_(bytes) {
  constexpr std::size_t kLine = 64;
  if (bytes >= kLeastLargeBytes) {
    // Steps of 9 lines visit all 64 offsets in a page, and keep neighbours far apart.
    static std::atomic<std::size_t> made = 0;
    data_ = allocate_large(bytes + kPageBytes, contents) + made++ * 9 * kLine % kPageBytes;
  } else if (bytes > 0) {
    // `aligned_alloc` splits and joins chunks on every call, where `malloc` has one at hand. The
    // byte before the data says how far back that starts.
    char* const chunk = static_cast<char*>(std::malloc(round_up(bytes, kLine) + kLine));
    if (!chunk) throw std::bad_alloc();
    data_ = chunk + (kLine - reinterpret_cast<std::uintptr_t>(chunk) % kLine);
    data_[-1] = char(data_ - chunk);
    if (contents == Contents::zeros) std::memset(data_, 0, bytes);
  }
}

Buffer::~Buffer() {
  if (data_ == nullptr) return;
  if (size_ < kLeastLargeBytes)
    std::free(data_ - data_[-1]);
  else
    free_large(data_ - reinterpret_cast<std::uintptr_t>(data_) % kPageBytes, size_ + kPageBytes);
}

}  // namespace tessel

#pragma once

#include <cstddef>
#include <utility>

#include "base/large_memory.h"

namespace tessel {

/// Memory for elements, aligned to 64 bytes. Large buffers start at staggered offsets, so that the
/// streams of one loop do not fall in the same cache sets. Throws std::bad_alloc.
class Buffer {
 public:
  Buffer() = default;
  Buffer(std::size_t bytes, Contents contents);
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    swap(other);
    return *this;
  }
  ~Buffer();

  char* data() const { return data_; }
  std::size_t size() const { return size_; }
  /// Makes it at least this large. Growing loses the contents.
  void reserve(std::size_t bytes) {
    if (bytes > size_) *this = Buffer(bytes, Contents::anything);
  }

 private:
  void swap(Buffer& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  char* data_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace tessel

#pragma once

#include <cstddef>
#include <utility>

namespace tessel {

/// Memory for elements, aligned to 64 bytes.
///
/// Large buffers are mapped lazily on huge pages, and start at staggered offsets so that the
/// streams of one loop do not fall in the same cache sets. Those freed lately are used again, which
/// makes an array that is declared in a loop cheap. Throws std::bad_alloc.
class Buffer {
 public:
  enum class Start { zeros, anything };

  Buffer() = default;
  Buffer(std::size_t bytes, Start start);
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
    if (bytes > size_) *this = Buffer(bytes, Start::anything);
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

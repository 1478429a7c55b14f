#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

namespace tessel::transport {

/// Messages from one rank with one tag arrive in the order in which they were sent.
using Tag = std::uint64_t;

class Heap;

/// What lies just before a buffer's bytes.
struct alignas(64) BufferHeader {
  std::uint64_t next;  // In a list in shared memory, the offset of the next buffer.
  std::uint64_t bytes;
  std::atomic<std::uint32_t> holders;
  std::int32_t owner;  // The seat that allocated it, or -1 if it is in private memory.
  std::uint32_t size_class;
  std::int32_t reader;  // The rank that it was allocated for.
  std::uint64_t unused[2];
  /// Last, so that it can cross the network in one piece with the bytes.
  struct Envelope {
    Tag tag;
    std::int64_t source;
  } envelope;
};
static_assert(sizeof(BufferHeader) == 64);

/// The bytes of a message, aligned to 64. Inside a machine, the receiver gets the very memory that
/// the sender filled. A buffer must not outlive the endpoint that it came from.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Heap& heap, BufferHeader* header) : heap_(&heap), header_(header) {}
  Buffer(Buffer&& other) noexcept
      : heap_(other.heap_), header_(std::exchange(other.header_, nullptr)) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(heap_, other.heap_);
    std::swap(header_, other.header_);
    return *this;
  }
  ~Buffer() {
    if (header_) drop();
  }

  explicit operator bool() const { return header_ != nullptr; }
  std::byte* data() const { return reinterpret_cast<std::byte*>(header_ + 1); }
  std::size_t size() const { return header_ ? header_->bytes : 0; }
  std::span<std::byte> bytes() const { return {data(), size()}; }
  template <class Value>
  std::span<Value> as() const {
    return {reinterpret_cast<Value*>(data()), size() / sizeof(Value)};
  }

  /// Another hold on the same memory, which is freed when the last holder lets go. Only one of
  /// the holds may be sent.
  Buffer share() const {
    header_->holders.fetch_add(1, std::memory_order_relaxed);
    return {*heap_, header_};
  }

  BufferHeader* header() const { return header_; }
  BufferHeader* release() { return std::exchange(header_, nullptr); }

 private:
  void drop();

  Heap* heap_ = nullptr;
  BufferHeader* header_ = nullptr;
};

/// Asks for the first lines of what another core wrote all at once, instead of missing on them one
/// by one. The processor follows a longer stream by itself.
inline void prefetch(std::span<const std::byte> bytes) {
  constexpr std::size_t kMostBytes = 2048;
  for (std::size_t at = 0; at < bytes.size() && at < kMostBytes; at += 64)
    __builtin_prefetch(&bytes[at]);
}

}  // namespace tessel::transport

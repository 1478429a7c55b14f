// Messages on a stream of bytes: each is a header, and then its bytes. Both are under checksums,
// because TCP's misses exchanged words and one in 65,536 other errors, and Ethernet's ends at each
// switch. Damage is a WorldError, so the epoch is repeated.
#pragma once

#include <cstdint>
#include <list>
#include <span>
#include <vector>

#include "comm/transport/heap.h"

namespace tessel::transport {

struct FrameHeader {
  Tag tag;
  std::uint64_t bytes;
  std::uint64_t hash_of_message;
  std::uint64_t own_hash;  // Of the above, so that a damaged length is not waited for.
};

/// Messages that a socket has not yet taken whole.
class FrameWriter {
 public:
  void push(Buffer message);
  bool is_empty() const { return queue_.empty(); }
  /// Writes as much as the socket takes. Returns 0, or the `errno` that broke it.
  int write_to(int socket);

 private:
  struct Frame {
    FrameHeader header;
    Buffer message;
  };

  std::list<Frame> queue_;
  std::size_t written_ = 0;  // Of the first frame, its header included.
};

/// Puts one peer's messages together again.
class FrameReader {
 public:
  /// Where the bytes still missing from the message in hand belong, so that a long one can be read
  /// in place. Empty between messages.
  std::span<std::byte> missing() const;
  /// Says that `filled` bytes were read into `missing()`, and `rest` came after them.
  void take(std::size_t filled, std::span<const std::byte> rest, int source, Heap& heap,
            std::vector<Buffer>& arrived);

 private:
  FrameHeader header_{};
  Buffer message_;
  std::size_t filled_ = 0;  // Of the message if there is one, and otherwise of the header.
};

}  // namespace tessel::transport

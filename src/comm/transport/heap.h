#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "comm/transport/buffer.h"
#include "comm/transport/shared_header.h"

namespace tessel::transport {

/// One worker's source of buffers. Shared ones are cut from the machine's heap, and come back to
/// the worker that cut them, so there are no locks for a dying worker to leave held.
class Heap {
 public:
  Heap(SharedHeader& shared_header, std::size_t shared_bytes, int seat)
      : shared_header_(shared_header), shared_bytes_(shared_bytes), seat_(seat) {}

  /// Prefers memory that `reader` had before, and so has mapped already.
  Buffer allocate_shared(std::size_t bytes, int reader);
  Buffer allocate_private(std::size_t bytes);
  /// Takes a buffer that has no holders left.
  void free(BufferHeader* buffer);

  /// Gives the system the pages of large buffers that have lain unused since the last call. Sizes
  /// that were wanted again after that are left alone for many calls: a step that recurs every
  /// second would otherwise spend more on page faults than on its messages.
  void trim();

 private:
  struct Spare {
    BufferHeader* buffer;
    int reader;
  };
  struct SizeClass {
    std::vector<Spare> free;  // Used from the back.
    std::size_t trimmed = 0;  // So many at the front have no pages.
    std::size_t idle = 0;     // So many at the front were there at the last trim.
    int reprieve = 0;         // So many trims will pass it by.
  };

  void collect_returned();
  BufferHeader* cut(std::size_t capacity);

  SharedHeader& shared_header_;
  std::size_t shared_bytes_;
  int seat_;
  std::array<SizeClass, 96> classes_;
};

}  // namespace tessel::transport

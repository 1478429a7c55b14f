#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "base/file.h"
#include "comm/transport/buffer.h"
#include "comm/transport/shared_header.h"
#include "comm/transport/shared_memory.h"

namespace tessel::transport {

/// One worker's source of buffers. Shared ones are cut from the machine's heap, and come back to
/// the worker that cut them, so there are no locks for a dying worker to leave held.
///
/// Under `ulimit -v` that heap is small, since each worker maps all of it. Once it is half full, a
/// long message is **spilled**: its sender writes it to the same file, beyond what is mapped, and
/// its receiver reads it from there.
class Heap {
 public:
  Heap(const SharedMemory& memory, int seat);

  /// Prefers memory that `reader` had before, and so has mapped already.
  Buffer allocate_shared(std::size_t bytes, int reader);
  Buffer allocate_private(std::size_t bytes);
  /// Whether `allocate_shared` should be asked for a message.
  bool has_room_for(std::size_t bytes);
  /// Gives a short note in shared memory that stands for a private message.
  Buffer spill(const Buffer& message);
  /// What another worker has sent: the buffer itself, or the message that it stands for.
  Buffer receive(BufferHeader* buffer);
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

  /// So many are for buffers, and as many again for the notes of spilled messages.
  static constexpr std::uint32_t kClasses = 96;

  void collect_returned();
  BufferHeader* cut(std::size_t capacity);

  SharedHeader& shared_header_;
  std::size_t shared_bytes_;
  FileDescriptor file_;
  int seat_;
  std::array<SizeClass, 2 * kClasses> classes_;
};

}  // namespace tessel::transport

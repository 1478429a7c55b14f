#pragma once

#include <cstddef>

namespace tessel::transport {

/// The memory through which one machine's workers talk, for one epoch. Their parent makes it.
///
/// It is a file without a name, so it vanishes with its last user however they end. It is large,
/// but only the pages that are touched cost anything.
class SharedMemory {
 public:
  /// `busy_threads` counts all that will compute on this host, those of other simulated machines
  /// included; 0 means `workers`. Waits spin only if each of them can have a core.
  static SharedMemory create(int workers, int busy_threads = 0);

  /// For a team inside the job. Under `ulimit -v` it takes few of the addresses.
  static SharedMemory create_private(int workers = 1);

  /// For a worker that was started by exec: maps and takes over the parent's `descriptor()`.
  static SharedMemory adopt(int descriptor);

  /// For a worker that was forked, and has closed what it inherited: takes over a duplicate.
  void restore(int descriptor) { descriptor_ = descriptor; }

  SharedMemory(SharedMemory&& other) noexcept;
  SharedMemory& operator=(SharedMemory&& other) noexcept;
  ~SharedMemory();

  /// It is closed on exec, unless the parent duplicates it.
  int descriptor() const { return descriptor_; }
  std::byte* data() const { return data_; }
  std::size_t size() const { return size_; }

 private:
  static SharedMemory of_size(std::size_t size, int workers, int busy_threads);
  SharedMemory(int descriptor, std::byte* data, std::size_t size)
      : descriptor_(descriptor), data_(data), size_(size) {}

  int descriptor_ = -1;
  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace tessel::transport

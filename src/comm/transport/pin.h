#pragma once

#include <sched.h>

namespace tessel::transport {

/// Lets the kernel move a pinned thread while other programs are computing on the job's cores.
/// Sharing a core with one of our own workers, which yields whenever it waits, costs far less.
class Pin {
 public:
  /// `allowed` is every core that the job may use.
  explicit Pin(const cpu_set_t& allowed) : allowed_(allowed) {}

  /// Frees the calling thread, or pins it again where it was. It costs nothing if that is no
  /// change.
  void set_loose(bool is_loose);

 private:
  cpu_set_t allowed_, home_{};
  bool is_loose_ = false;
};

}  // namespace tessel::transport

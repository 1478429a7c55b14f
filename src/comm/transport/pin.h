#pragma once

#include <sched.h>

namespace tessel::transport {

/// Lets a pinned thread leave its core while another program is computing there. Sharing a core
/// with one of our own workers, which yields whenever it waits, costs far less.
class Pin {
 public:
  /// `allowed` is every core that the job may use.
  explicit Pin(const cpu_set_t& allowed) : allowed_(allowed) {}

  /// Moves the calling thread off its present core. Returns false if it is not pinned, or has moved
  /// so often that strangers must be everywhere.
  bool move_on();
  /// Pins it again where it first was.
  void go_home() {
    if (moves_ > 0) sched_setaffinity(0, sizeof home_, &home_);
    moves_ = 0;
  }

 private:
  cpu_set_t allowed_, home_{};
  int moves_ = 0;
};

}  // namespace tessel::transport

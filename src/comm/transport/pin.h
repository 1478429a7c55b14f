#pragma once

#include <sched.h>

#include <optional>

namespace tessel::transport {

/// Lets the kernel move a pinned thread while other programs are computing on the job's cores.
/// Sharing a core with one of our own workers, which yields whenever it waits, costs far less.
class Pin {
 public:
  /// `allowed` is every core that the job may use.
  explicit Pin(const cpu_set_t& allowed);

  /// The thread's own core, if it has just one.
  std::optional<int> core() const { return core_; }
  void move_to(int core);

  /// Frees the calling thread, or pins it again where it was. It costs nothing if that is no
  /// change.
  void set_loose(bool is_loose);

 private:
  cpu_set_t allowed_, home_{};
  std::optional<int> core_;
  bool is_loose_ = false;
};

}  // namespace tessel::transport

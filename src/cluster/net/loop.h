// An event loop. Asio does the work, and is compiled only here and in connection.cpp.
#pragma once

#include <chrono>
#include <functional>
#include <memory>

namespace asio {
class io_context;
}

namespace tessel::net {

using Callback = std::function<void()>;
using Clock = std::chrono::steady_clock;

/// Something that a loop is waiting for. Once the last copy is destroyed or reset, its callback
/// is never called again. A callback may destroy its own Wait. A Wait must not outlive its loop.
using Wait = std::shared_ptr<void>;

/// Calls callbacks, one at a time, on the thread that calls `run`. Only `post` and `stop` may be
/// called from other threads. A callback's exception comes out of `run`.
class Loop {
 public:
  Loop();
  ~Loop();

  /// Returns after `stop`, and may then be called again.
  void run();
  void stop();
  void post(Callback callback);

  [[nodiscard]] Wait after(Clock::duration delay, Callback callback);
  /// The first call comes after one period. Missed calls are not made up for.
  [[nodiscard]] Wait every(Clock::duration period, Callback callback);
  /// The same at whole multiples of the period by the time of day, and so on all machines at once.
  /// Work that takes a core from a worker holds up the whole job, so it had better coincide.
  [[nodiscard]] Wait in_step(Clock::duration period, Callback callback);
  /// Each time the signal arrives.
  [[nodiscard]] Wait on_signal(int number, Callback callback);
  /// For as long as `fd` has something to read, or is at its end. The caller still owns `fd`,
  /// but it no longer blocks.
  [[nodiscard]] Wait while_readable(int fd, Callback callback);

  asio::io_context& context();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// The process ignores the signal from now on. Otherwise its default, which may be to kill, comes
/// back when the last Wait for it is destroyed.
void ignore_for_good(int signal);

}  // namespace tessel::net

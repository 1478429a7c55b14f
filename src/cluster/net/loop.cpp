#include "cluster/net/loop.h"

#include <fcntl.h>

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <asio/signal_set.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <csignal>

#include "base/errors.h"
#include "cluster/net/background.h"

namespace tessel::net {
namespace {

/// An Asio object, and what to call each time that it is ready.
template <class Source>
struct Waiter {
  Waiter(Source source, Callback callback)
      : source(std::move(source)), callback(std::move(callback)) {}

  Source source;
  Callback callback;
};

/// `arm(source, handler)` starts one wait. A handler that was already queued when its Wait was
/// destroyed still runs, so it holds the waiter only weakly.
template <class Source, class Arm>
void repeat(const std::shared_ptr<Waiter<Source>>& waiter, Arm arm) {
  arm(waiter->source, [weak = std::weak_ptr(waiter), arm](std::error_code error, auto...) {
    const auto waiter = weak.lock();
    if (!waiter || error == asio::error::make_error_code(asio::error::operation_aborted)) return;
    struct Again {  // Also after an exception, since the loop may be run again.
      ~Again() {
        if (waiter.use_count() > 1) repeat(waiter, arm);
      }
      const std::shared_ptr<Waiter<Source>>& waiter;
      Arm arm;
    } again{waiter, arm};
    waiter->callback();
  });
}

template <class Source, class Arm>
Wait start_repeating(Source source, Callback callback, Arm arm) {
  auto waiter = std::make_shared<Waiter<Source>>(std::move(source), std::move(callback));
  repeat(waiter, arm);
  return waiter;
}

}  // namespace

struct Loop::State {
  asio::io_context context;
  asio::executor_work_guard<asio::io_context::executor_type> busy{context.get_executor()};
};

Loop::Loop() : state_(std::make_unique<State>()) {}
Loop::~Loop() = default;

void Loop::run() {
  state_->context.run();
  state_->context.restart();
}

void Loop::stop() { state_->context.stop(); }

void Loop::post(Callback callback) { asio::post(state_->context, std::move(callback)); }

Wait Loop::after(Clock::duration delay, Callback callback) {
  auto waiter = std::make_shared<Waiter<asio::steady_timer>>(
      asio::steady_timer(state_->context, delay), std::move(callback));
  waiter->source.async_wait([weak = std::weak_ptr(waiter)](std::error_code) {
    if (const auto waiter = weak.lock()) waiter->callback();
  });
  return waiter;
}

Wait Loop::every(Clock::duration period, Callback callback) {
  return start_repeating(asio::steady_timer(state_->context), std::move(callback),
                         [period](auto& timer, auto handler) {
                           timer.expires_after(period);
                           timer.async_wait(handler);
                         });
}

Wait Loop::in_step(Clock::duration period, Callback callback) {
  return start_repeating(asio::steady_timer(state_->context), std::move(callback),
                         [period](auto& timer, auto handler) {
                           // A timer may fire just before its moment by this other clock.
                           const auto soon =
                               std::chrono::system_clock::now().time_since_epoch() + period / 4;
                           timer.expires_after(period / 4 + period - soon % period);
                           timer.async_wait(handler);
                         });
}

Wait Loop::on_signal(int number, Callback callback) {
  return start_repeating(std::make_unique<asio::signal_set>(state_->context, number),
                         std::move(callback),
                         [](auto& signals, auto handler) { signals->async_wait(handler); });
}

void ignore_for_good(int signal) {
  // Neither is destroyed, since that would bring the default back as the process exits.
  static auto* const context = new asio::io_context;
  static auto* const held = new asio::signal_set(*context);
  held->add(signal);
  std::signal(signal, SIG_IGN);
}

// Asio closes what it watches, so it gets a copy.
Wait Loop::while_readable(int fd, Callback callback) {
  const int copy = ::fcntl(fd, F_DUPFD_CLOEXEC, 0);
  if (copy < 0) throw_errno("cannot watch a descriptor");
  return start_repeating(
      asio::posix::stream_descriptor(state_->context, copy), std::move(callback),
      [](auto& source, auto handler) { source.async_wait(source.wait_read, handler); });
}

asio::io_context& Loop::context() { return state_->context; }

struct BackgroundThread::Thread {
  asio::thread_pool pool{1};
};

BackgroundThread::BackgroundThread(Loop& loop) : loop_(loop), thread_(std::make_unique<Thread>()) {}

BackgroundThread::~BackgroundThread() { *alive_ = false; }

void BackgroundThread::run(std::function<Callback()> task) {
  asio::post(thread_->pool, [this, task = std::move(task)] {
    Callback then;
    try {
      then = task();
    } catch (...) {
      then = [error = std::current_exception()] { std::rethrow_exception(error); };
    }
    loop_.post([alive = alive_, then = std::move(then)] {
      if (*alive && then) then();
    });
  });
}

}  // namespace tessel::net

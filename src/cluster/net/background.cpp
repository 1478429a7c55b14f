#include "cluster/net/background.h"

namespace tessel::net {

Background::Background(Loop& loop)
    : loop_(loop), thread_([this](std::stop_token stop) { work(stop); }) {}

Background::~Background() { *alive_ = false; }

void Background::run(std::function<Callback()> task) {
  const std::scoped_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  changed_.notify_one();
}

void Background::work(std::stop_token stop) {
  while (true) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, stop, [&] { return !tasks_.empty(); });
    if (stop.stop_requested()) return;
    const auto task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();

    Callback then;
    try {
      then = task();
    } catch (...) {
      then = [error = std::current_exception()] { std::rethrow_exception(error); };
    }
    if (!then) continue;
    loop_.post([alive = alive_, then = std::move(then)] {
      if (*alive) then();
    });
  }
}

}  // namespace tessel::net

#pragma once

#include <memory>
#include <mutex>

#include "cluster/net/loop.h"

namespace tessel::net {

/// For work that may never end, such as a shared file system's. Each task has a thread that nobody
/// waits for, so it must own all that it uses.
class Errands {
 public:
  /// Has a callback called on the loop, unless the `Errands` are gone by then.
  using Post = std::function<void(Callback)>;

  explicit Errands(Loop& loop) : link_(std::make_shared<Link>(&loop)) {}
  ~Errands();

  void run(std::function<void(const Post&)> task);

 private:
  struct Link {
    explicit Link(Loop* loop) : loop(loop) {}
    std::mutex mutex;
    Loop* loop;
  };
  std::shared_ptr<Link> link_;
};

}  // namespace tessel::net

#include "cluster/net/errands.h"

#include <thread>

namespace tessel::net {

Errands::~Errands() {
  const std::lock_guard lock(link_->mutex);
  link_->loop = nullptr;
}

void Errands::run(std::function<void(const Post&)> task) {
  Post post = [link = link_](Callback callback) {
    const std::lock_guard lock(link->mutex);
    if (!link->loop) return;
    link->loop->post([link, callback = std::move(callback)] {
      if (link->loop) callback();
    });
  };
  std::thread(std::move(task), std::move(post)).detach();
}

}  // namespace tessel::net

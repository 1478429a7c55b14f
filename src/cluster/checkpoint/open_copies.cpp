#include "cluster/checkpoint/open_copies.h"

#include "base/errors.h"

namespace tessel::checkpoint {

void OpenCopies::keep(Epoch epoch, std::shared_ptr<CopyWriter> copy) {
  const std::scoped_lock lock(mutex_);
  copies_.emplace(epoch, std::move(copy));
}

void OpenCopies::let_go(const std::function<bool(Epoch)>& is_unwanted) {
  // Closing a large file that has been removed is slow, so that comes after the lock.
  std::vector<std::shared_ptr<CopyWriter>> unwanted;
  const std::scoped_lock lock(mutex_);
  std::erase_if(copies_, [&](const auto& entry) {
    if (!is_unwanted(entry.first)) return false;
    unwanted.emplace_back(entry.second)->retire();
    return true;
  });
}

void OpenCopies::mend() {
  std::unique_lock lock(mutex_);
  std::vector<std::weak_ptr<CopyWriter>> all;
  for (const auto& [epoch, copy] : copies_) all.emplace_back(copy);
  lock.unlock();
  for (const std::weak_ptr<CopyWriter>& each : all) {
    try {
      if (const auto copy = each.lock()) copy->mend();
    } catch (const WorldError&) {
      continue;  // The next call tries again.
    }
  }
}

}  // namespace tessel::checkpoint

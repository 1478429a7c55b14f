#include "cluster/checkpoint/landing.h"

#include "cluster/checkpoint/copy.h"

namespace tessel::checkpoint {

Landing::Room Landing::take(std::size_t bytes) {
  std::lock_guard lock(mutex_);
  if (!slab_ || used_ + bytes > slab_->bytes().size()) {
    slab_.reset();
    slab_ = next_slab();
    used_ = 0;
  }
  used_ += bytes;
  return {slab_->bytes().subspan(used_ - bytes, bytes), slab_};
}

std::shared_ptr<Pages> Landing::next_slab() {
  constexpr int kMostSlabs = 8;
  std::unique_lock lock(pool_->mutex);
  if (pool_->free.empty() && pool_->made < kMostSlabs) {
    pool_->free.push_back(std::make_unique<Pages>(Write::kMaxBytes));
    ++pool_->made;
  }
  pool_->returned.wait(lock, [this] { return !pool_->free.empty(); });
  Pages* slab = pool_->free.back().release();
  pool_->free.pop_back();
  return {slab, [pool = pool_](Pages* used) {
            std::lock_guard lock(pool->mutex);
            pool->free.emplace_back(used);
            pool->returned.notify_one();
          }};
}

}  // namespace tessel::checkpoint

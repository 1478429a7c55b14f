#include "data/sparse/products/home_work.h"

#include <cstring>

namespace tessel::sparse {

using dense::Buffer;

HomeFeeder::HomeFeeder(const Shard& shard, const Link::Owner& owner, std::size_t element_bytes)
    : shard_(shard),
      owner_(owner),
      element_bytes_(element_bytes),
      kernels_(kernels_for(element_bytes)),
      by_factor_(shard.factors.minors.size() * element_bytes, Buffer::Start::zeros),
      interior_(shard.interior.size() * dense::Blocks::kMostElements * element_bytes,
                Buffer::Start::anything) {}

char* HomeFeeder::interior_column(std::size_t i) const {
  return interior_.data() + i * dense::Blocks::kMostElements * element_bytes_;
}

void HomeFeeder::feed(std::int64_t block, const char* column) {
  if (shard_.home.empty()) return;
  if (block != next_) return early_[block].assign(column, column + bytes_of(block));
  feed_next(column);
  for (auto first = early_.begin(); first != early_.end() && first->first == next_;
       first = early_.erase(first))
    feed_next(first->second.data());
  if (has_every_block() && by_factor_.data())
    kernels_.contract(shard_.factors.view(), by_factor_.data(), slots_);
}

void HomeFeeder::feed_next(const char* column) {
  const std::int64_t block = next_++;
  if (by_factor_.data())  // Setting blocks aside would take a second pass over the factors.
    update(block, column, by_factor_.data());
  else if (set_aside_ < shard_.interior.size() && shard_.interior[set_aside_] == block)
    std::memcpy(interior_column(set_aside_++), column, bytes_of(block));
  else
    update(block, column, slots_);
}

void HomeFeeder::feed_set_aside() {
  for (std::size_t i = 0; i < set_aside_; ++i)
    update(shard_.interior[i], interior_column(i), slots_);
}

void HomeFeeder::update(std::int64_t block, const char* column, char* sums) const {
  for (const Panel& panel : shard_.home.of_block(block)) kernels_.update(panel, column, sums);
}

HomeEmitter::HomeEmitter(const Shard& shard, const Link::Owner& owner, std::size_t element_bytes)
    : shard_(shard),
      owner_(owner),
      element_bytes_(element_bytes),
      block_bytes_(owner.blocks.most_elements() * element_bytes),
      kernels_(kernels_for(element_bytes)),
      by_factor_(shard.factors.minors.size() * element_bytes, Buffer::Start::anything) {}

void HomeEmitter::take_slots(const char* slots) {
  slots_ = slots;
  if (by_factor_.data()) kernels_.expand(shard_.factors.view(), slots_, by_factor_.data());
}

void HomeEmitter::emit(std::int64_t block, char* column, bool adds) const {
  if (shard_.home.empty()) return;
  const char* vector = by_factor_.data() ? by_factor_.data() : slots_;
  for (const Panel& panel : shard_.home.of_block(block))
    kernels_.dot(panel, vector, column, std::exchange(adds, true));
}

void HomeEmitter::make_room_to_keep() {
  is_kept_.resize(owner_.blocks.count());
  kept_.reserve(is_kept_.size() * block_bytes_);
}

void HomeEmitter::keep(std::int64_t block, const char* column) {
  std::memcpy(kept_.data() + block * block_bytes_, column, owner_.sizes[block] * element_bytes_);
  is_kept_[block] = true;
}

bool HomeEmitter::recall(std::int64_t block, char* column) const {
  if (is_kept_.empty() || !is_kept_[block]) return false;
  std::memcpy(column, kept_.data() + block * block_bytes_, owner_.sizes[block] * element_bytes_);
  return true;
}

}  // namespace tessel::sparse

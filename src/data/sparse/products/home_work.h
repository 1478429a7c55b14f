// The part of a product that needs no messages, done a block at a time within a sweep.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "base/buffer.h"
#include "data/sparse/filing/shard.h"
#include "data/sparse/products/link.h"

namespace tessel::sparse {

/// Multiplies by one tile's nonzeros at home, a block at a time, for a product whose vector is on
/// the home side.
class HomeFeeder {
 public:
  HomeFeeder(const Shard& shard, const Link::Owner& owner, std::size_t element_bytes);

  /// It will add its sums to `slots`.
  void begin(char* slots) {
    slots_ = slots;
    next_ = 0;
    set_aside_ = 0;
  }
  /// A block that comes early is copied, and waits its turn. Interior blocks are set aside.
  void feed(std::int64_t block, const char* column);
  bool has_every_block() const { return next_ == shard_.home.blocks(); }

  bool has_set_aside() const { return set_aside_ > 0; }
  /// Changes only the slots of the tile's own positions.
  void feed_set_aside();

 private:
  void feed_next(const char* column);
  void update(std::int64_t block, const char* column, char* sums) const;
  std::size_t bytes_of(std::int64_t block) const { return owner_.sizes[block] * element_bytes_; }
  char* interior_column(std::size_t i) const;

  const Shard& shard_;
  const Link::Owner& owner_;
  std::size_t element_bytes_;
  const Kernels& kernels_;
  char* slots_ = nullptr;
  dense::Buffer by_factor_, interior_;
  std::int64_t next_ = 0;
  std::map<std::int64_t, std::vector<char>> early_;
  std::size_t set_aside_ = 0;
};

/// The same for a product whose result is on the home side.
class HomeEmitter {
 public:
  HomeEmitter(const Shard& shard, const Link::Owner& owner, std::size_t element_bytes);

  /// Its vector is in `slots`. Comes after they change.
  void take_slots(const char* slots);
  /// Unless `adds` is set, the column is zeros.
  void emit(std::int64_t block, char* column, bool adds) const;

  /// Blocks of the result can be kept until the next one. Different blocks may be at once.
  void make_room_to_keep();
  void forget() { std::ranges::fill(is_kept_, false); }
  void keep(std::int64_t block, const char* column);
  bool recall(std::int64_t block, char* column) const;
  /// Keeping an element moves about as many bytes as two nonzeros do.
  bool is_worth_keeping() const {
    return shard_.home.counts().nonzeros() > 2 * owner_.blocks.box().size();
  }

 private:
  const Shard& shard_;
  const Link::Owner& owner_;
  std::size_t element_bytes_, block_bytes_;
  const Kernels& kernels_;
  const char* slots_ = nullptr;
  dense::Buffer by_factor_, kept_;
  std::vector<char> is_kept_;  // For each block, once there is room.
};

}  // namespace tessel::sparse

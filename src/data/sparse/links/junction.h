#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "data/sparse/links/stretch.h"
#include "data/sparse/locator.h"

namespace tessel::sparse {

/// Joins a vector in blocks, an owner's or a relay's, to the messages that have its elements.
///
/// Those of one element are added up along the fixed tree of the tiles that they come from. Each
/// block has a list of stretches that does so with a stack of partial sums, of which the first is
/// the result. All start as zeros, and folding a sum into the one below leaves it so.
class Junction {
 public:
  /// The elements that one node of the tree has, of which `tile` is any tile.
  struct Branch {
    int tile = 0;
    std::span<const Address> addresses;  // Rising.
    Place place;
  };

  Junction() = default;
  /// No two branches are of overlapping nodes.
  explicit Junction(const std::vector<Branch>& branches);

  std::span<const Stretch> in_block(std::int64_t block) const {
    if (block + 1 >= std::ssize(starts_)) return {};
    return std::span(stretches_).subspan(starts_[block], starts_[block + 1] - starts_[block]);
  }
  const std::vector<std::uint16_t>& list() const { return list_; }
  int sums() const { return sums_; }

 private:
  struct Part;

  void add_sum(std::span<const Part> parts, int sum);
  void add_part(const Part& part, int sum);
  void add_fold(std::span<const Part> parts, int sum);

  std::vector<std::uint32_t> starts_;  // Of each block's stretches, up to the last that has any.
  std::vector<Stretch> stretches_;
  std::vector<std::uint16_t> list_;
  int sums_ = 1;
};

/// Of two or more branches in the order of their tiles, how many are in the first half of the least
/// node that has them all.
template <class Branch>
std::size_t size_of_first_half(std::span<const Branch> branches) {
  const unsigned half = std::bit_floor(unsigned(branches.front().tile ^ branches.back().tile));
  return std::ranges::partition_point(branches, [&](const Branch& b) { return !(b.tile & half); }) -
         branches.begin();
}

}  // namespace tessel::sparse

#include "runtime/nonzeros.h"

#include <algorithm>
#include <cstring>

#include "comm/collectives/setup.h"

namespace tessel::runtime {
namespace {

/// An entry takes about three times an element's memory, so a list that is wanted only if it is
/// short stops at this share of its tile, unless it is still small.
constexpr std::int64_t kListedShare = 8, kAlwaysListed = 1 << 20;
/// Nonzeros are few if they are this share of an array. A small one would gain nothing.
constexpr std::int64_t kFewShare = 32, kLeastSize = 1 << 16;

}  // namespace

void Nonzeros::begin(const Binding& binding) {
  const Instance& instance = worker_.instances[stage_.array];
  const plan::Array& array = worker_.plan.arrays[instance.declared_as];
  shape_ = {instance.region, row_rank_of(array)};
  is_replica_ = binding.layout().is_replicated() && worker_.team.rank() != 0;
  tiles_.clear();
  for (const dense::Box& box : binding.boxes())
    tiles_.push_back(
        {sparse::EntryList(size_of(array.element)), 0,
         stage_.if_few ? std::max(kAlwaysListed, box.size() / kListedShare) : box.size()});
}

void Nonzeros::add(int tile, const dense::Box& block, const char* column) {
  Tile& own = tiles_[tile];
  const std::size_t bytes = own.entries.element_bytes();
  const auto* value = reinterpret_cast<const std::byte*>(column);
  const std::size_t all = block.size() * bytes;
  if (is_replica_ || (column[0] == 0 && std::memcmp(column, column + 1, all - 1) == 0)) return;

  const plan::Array& array = worker_.plan.arrays[stage_.array];
  const sparse::ZeroTest is_zero = sparse::zero_test(array.element, unstored_zeros(array));
  const sparse::Coordinates coordinates(shape_);
  const int last = block.rank - 1;
  for_each_row(block, [&](dense::Point at) {
    for (; at[last] < block.high[last]; ++at[last], value += bytes)
      if (!is_zero(value, bytes) && ++own.count <= own.most_listed)
        own.entries.append(coordinates.key_of(at), value);
  });
}

void Nonzeros::end() {
  Instance& instance = worker_.instances[stage_.array];
  if (stage_.if_few) {
    std::int64_t count = 0;
    bool gave_up = false;
    for (const Tile& tile : tiles_) {
      count += tile.count;
      gave_up |= tile.count > tile.most_listed;
    }
    const std::int64_t size = instance.region.size();
    const bool are_few =
        size >= kLeastSize && collectives::sum_of_all(worker_.team, count) <= size / kFewShare;
    const bool stored = are_few && !collectives::max_of_all(worker_.team, gave_up);
    worker_.frame.set(*stage_.if_few, stored);
    if (!stored) return tiles_.clear();
  }

  const Type& element = worker_.plan.arrays[stage_.array].element;
  sparse::EntryList entries(size_of(element));
  for (const Tile& tile : std::exchange(tiles_, {})) entries.append(tile.entries);
  worker_.instances.make_sparse(
      instance, sparse::sort_entries(worker_.team, shape_, element, std::move(entries),
                                     sparse::adding(element), sparse::Zeros::keep));
}

}  // namespace tessel::runtime

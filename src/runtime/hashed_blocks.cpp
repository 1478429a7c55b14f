#include "runtime/hashed_blocks.h"

#include <atomic>
#include <numeric>

#include "base/hash.h"
#include "base/thresholds.h"

namespace tessel::runtime {
namespace {

dense::Point block_extents(const dense::Box& tile, std::int64_t element_bytes) {
  const std::int64_t block_bytes = threshold<std::int64_t>(256 << 10, 128);
  const std::int64_t most = std::max<std::int64_t>(1, block_bytes / element_bytes);
  const int last = tile.rank - 1;
  dense::Point extents{};
  std::fill_n(extents.begin(), tile.rank, 1);
  const std::int64_t row = std::clamp<std::int64_t>(most / 64, 1, tile.extent(last));
  std::int64_t rows = 1;
  for (std::int64_t before = 0; std::exchange(before, rows) != rows;) {
    for (int d = last - 1; d >= 0; --d) {
      if (extents[d] >= tile.extent(d) || 2 * rows * row > most) continue;
      extents[d] *= 2;
      rows *= 2;
    }
  }
  extents[last] = most / rows;
  return extents;
}

}  // namespace

HashedBlocks::HashedBlocks(const dense::Array& array, Threads& threads) {
  for (const dense::Tile& tile : array.tiles()) {
    Grid& grid = grids_.emplace_back();
    if (tile.box.empty() || array.element_bytes() == 0) continue;
    grid.extents = block_extents(tile.box, tile.patch.element_bytes);
    grid.numbers.rank = tile.box.rank;
    for (int d = 0; d < tile.box.rank; ++d)
      grid.numbers.high[d] = dense::divide_up(tile.box.extent(d), grid.extents[d]);
    grid.hashes.resize(grid.numbers.size());
    threads.run(std::ssize(grid.hashes), [&](int /*thread*/, std::int64_t block) {
      grid.hashes[block] = hash(tile, grid, block);
    });
  }
}

std::uint64_t HashedBlocks::hash(const dense::Tile& tile, const Grid& grid, std::int64_t block) {
  constexpr std::size_t kRunBytes = 2 << 10;  // Stays in the nearest cache.
  const dense::Point number = grid.numbers.position_at(block);
  dense::Box box = tile.box;
  for (int d = 0; d < box.rank; ++d) {
    box.low[d] += number[d] * grid.extents[d];
    box.high[d] = std::min(box.high[d], box.low[d] + grid.extents[d]);
  }
  Hasher hasher;
  pack(tile.patch, box, kRunBytes, [&](std::span<const std::byte> run) { hasher.add(run); });
  return hasher.value();
}

std::vector<std::int64_t> HashedBlocks::blocks_read(const dense::Tile& tile, const Grid& grid,
                                                    const Reads& reads) {
  std::vector<std::int64_t> blocks;
  if (reads.is_all() || grid.hashes.empty()) {
    blocks.resize(grid.hashes.size());
    std::iota(blocks.begin(), blocks.end(), 0);
    return blocks;
  }
  std::vector<bool> is_listed(grid.hashes.size());
  for (const dense::Box& read : reads.boxes()) {
    dense::Box numbers = intersection(read, tile.box);
    if (numbers.empty()) continue;
    for (int d = 0; d < numbers.rank; ++d) {
      numbers.low[d] = (numbers.low[d] - tile.box.low[d]) / grid.extents[d];
      numbers.high[d] = dense::divide_up(numbers.high[d] - tile.box.low[d], grid.extents[d]);
    }
    for (std::int64_t i = 0; i < numbers.size(); ++i) {
      const std::int64_t block = grid.numbers.offset_of(numbers.position_at(i));
      if (!is_listed[block]) blocks.push_back(block);
      is_listed[block] = true;
    }
  }
  return blocks;
}

bool HashedBlocks::match(const dense::Array& array, const Reads& reads, Threads& threads) const {
  std::atomic<bool> all_match = true;
  for (std::size_t i = 0; i < grids_.size(); ++i) {
    const dense::Tile& tile = array.tiles()[i];
    const Grid& grid = grids_[i];
    const std::vector<std::int64_t> blocks = blocks_read(tile, grid, reads);
    if (blocks.empty()) continue;
    threads.run(std::ssize(blocks), [&](int /*thread*/, std::int64_t task) {
      if (hash(tile, grid, blocks[task]) != grid.hashes[blocks[task]]) all_match = false;
    });
  }
  return all_match;
}

}  // namespace tessel::runtime

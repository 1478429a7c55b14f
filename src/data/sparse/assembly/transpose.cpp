// First by block and then within each, so that all the places being written stay in cache.
#include "data/sparse/assembly/transpose.h"
#include "base/copying.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>
#include <utility>

namespace tessel::sparse {
namespace {

constexpr std::uint32_t kBlock = dense::Blocks::kMostElements;

PanelDraft transpose_as(Nonzeros& nonzeros, LargeVector<Address> addresses, std::int64_t blocks,
                        auto bytes) {
  std::vector<std::size_t> starts(blocks + 1);
  for (Address address : addresses) ++starts[address / kBlock + 1];
  const std::size_t count = addresses.size();
  std::partial_sum(starts.begin(), starts.end(), starts.begin());

  struct Item {
    std::uint32_t offset, minor;
  };
  std::byte* const values = nonzeros.values.data();
  LargeVector<Item> items(count);
  LargeVector<std::byte> by_block(count * bytes);
  std::vector<std::size_t> next = starts;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t place = next[addresses[i] / kBlock]++;
    items[place] = {addresses[i] % kBlock, nonzeros.minors[i]};
    std::memcpy(&by_block[place * bytes], values + i * bytes, bytes);
  }
  addresses = LargeVector<Address>();

  PanelDraft draft;
  draft.lines.reserve(std::min<std::size_t>(count, blocks * kBlock));
  for (std::int64_t block = 0; block < blocks; ++block, draft.end_panel()) {
    if (starts[block] == starts[block + 1]) continue;
    std::array<std::size_t, kBlock> places{};
    for (std::size_t i = starts[block]; i < starts[block + 1]; ++i) ++places[items[i].offset];
    std::size_t place = starts[block];
    for (std::uint32_t offset = 0; offset < kBlock; ++offset) {
      const std::size_t size = std::exchange(places[offset], place);
      if (size > 0) draft.lines.push_back({offset, std::uint32_t(size), place});
      place += size;
    }
    for (std::size_t i = starts[block]; i < starts[block + 1]; ++i) {
      place = places[items[i].offset]++;
      nonzeros.minors[place] = items[i].minor;
      std::memcpy(values + place * bytes, &by_block[i * bytes], bytes);
    }
  }
  return draft;
}

}  // namespace

PanelDraft transpose(Nonzeros& nonzeros, LargeVector<Address> addresses, std::int64_t blocks) {
  PanelDraft draft;
  with_size(nonzeros.element_bytes, [&](auto bytes) {
    draft = transpose_as(nonzeros, std::move(addresses), blocks, bytes);
  });
  return draft;
}

}  // namespace tessel::sparse

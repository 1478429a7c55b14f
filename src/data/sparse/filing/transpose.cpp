// First by block and then within each, so that all the places being written stay in cache.
#include "data/sparse/filing/transpose.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

namespace tessel::sparse {
namespace {

constexpr std::uint32_t kBlock = dense::Blocks::kMostElements;

template <class Real>
Draft transpose_as(Nonzeros& nonzeros, LargeVector<Address> addresses, std::int64_t blocks) {
  std::vector<std::size_t> starts(blocks + 1);
  for (Address address : addresses) ++starts[address / kBlock + 1];
  const std::size_t count = addresses.size();
  std::partial_sum(starts.begin(), starts.end(), starts.begin());

  struct Item {
    std::uint32_t offset, minor;
  };
  Real* const values =
      nonzeros.values.empty() ? nullptr : reinterpret_cast<Real*>(nonzeros.values.data());
  LargeVector<Item> items(count);
  LargeVector<Real> by_block(values ? count : 0);
  std::vector<std::size_t> next = starts;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t place = next[addresses[i] / kBlock]++;
    items[place] = {addresses[i] % kBlock, nonzeros.minors[i]};
    if (values) by_block[place] = values[i];
  }
  addresses = LargeVector<Address>();

  Draft draft;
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
      if (values) values[place] = by_block[i];
    }
  }
  return draft;
}

}  // namespace

Draft transpose(Nonzeros& nonzeros, LargeVector<Address> addresses, std::int64_t blocks) {
  return with_real(nonzeros.element_bytes, [&]<class Real>(Real) {
    return transpose_as<Real>(nonzeros, std::move(addresses), blocks);
  });
}

}  // namespace tessel::sparse

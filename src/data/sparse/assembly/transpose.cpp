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
static_assert(kBlock <= 1 << 16);

PanelDraft transpose_as(Nonzeros& nonzeros, std::span<const EntryList::Run> rows, LargeVector<Address> addresses, std::int64_t blocks,
                        auto bytes) {
  std::vector<std::size_t> starts(blocks + 1);
  for (Address address : addresses) ++starts[address / kBlock + 1];
  const std::size_t count = addresses.size();
  std::partial_sum(starts.begin(), starts.end(), starts.begin());

  // One vector at a time, so that each can take the memory that the last has left.
  LargeVector<std::byte> values(count * bytes);
  std::byte *const to = values.data(), *const from = nonzeros.values.data();
  std::vector<std::size_t> next = starts;
  for (const EntryList::Run& row : rows) for (std::size_t i = row.begin; i < row.end; ++i)
    std::memcpy(to + next[addresses[i] / kBlock]++ * bytes, from + i * bytes, bytes);
  nonzeros.values = std::exchange(values, {});
  LargeVector<std::uint32_t> minors(count);
  LargeVector<std::uint16_t> offsets(count);
  next = starts;
  for (const EntryList::Run& row : rows) for (std::size_t i = row.begin; i < row.end; ++i) {
    const std::size_t place = next[addresses[i] / kBlock]++;
    offsets[place] = addresses[i] % kBlock;
    minors[place] = nonzeros.minors[i];
  }
  nonzeros.minors = std::exchange(minors, {});
  addresses = LargeVector<Address>();

  PanelDraft draft;
  draft.lines.reserve(std::min<std::size_t>(count, blocks * kBlock));
  for (std::int64_t block = 0; block < blocks; ++block, draft.end_panel()) {
    if (starts[block] == starts[block + 1]) continue;
    std::array<std::size_t, kBlock> places{};
    for (std::size_t i = starts[block]; i < starts[block + 1]; ++i) ++places[offsets[i]];
    std::size_t place = starts[block];
    for (std::uint32_t offset = 0; offset < kBlock; ++offset) {
      const std::size_t size = std::exchange(places[offset], place);
      if (size > 0) draft.lines.push_back({offset, std::uint32_t(size), place});
      place += size;
    }
    const std::size_t first = starts[block], size = starts[block + 1] - first;
    minors.resize(size);
    values.resize(size * bytes);
    std::memcpy(minors.data(), &nonzeros.minors[first], size * sizeof minors[0]);
    std::memcpy(values.data(), nonzeros.values.data() + first * bytes, size * bytes);
    for (std::size_t i = 0; i < size; ++i) {
      place = places[offsets[first + i]]++;
      nonzeros.minors[place] = minors[i];
      std::memcpy(nonzeros.values.data() + place * bytes, values.data() + i * bytes, bytes);
    }
  }
  return draft;
}

}  // namespace

PanelDraft transpose(Nonzeros& nonzeros, std::span<const EntryList::Run> rows, LargeVector<Address> addresses, std::int64_t blocks) {
  PanelDraft draft;
  with_size(nonzeros.element_bytes, [&](auto bytes) {
    draft = transpose_as(nonzeros, rows, std::move(addresses), blocks, bytes);
  });
  return draft;
}

}  // namespace tessel::sparse

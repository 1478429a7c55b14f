#include "data/sparse/links/junction.h"

#include <algorithm>
#include <array>
#include <bitset>

namespace tessel::sparse {
namespace {

constexpr std::uint32_t kBlock = dense::Blocks::kMostElements;
static_assert(kBlock < 65536, "offsets in a block have 16 bits");

using Offsets = std::bitset<kBlock>;

std::uint32_t block_of(const Junction::Branch& branch) { return branch.addresses.front() / kBlock; }

std::vector<Junction::Branch> cut_at_blocks(const std::vector<Junction::Branch>& branches) {
  std::vector<Junction::Branch> pieces;
  for (Junction::Branch rest : branches)
    while (!rest.addresses.empty()) {
      const std::size_t count =
          std::ranges::upper_bound(rest.addresses, (block_of(rest) + 1) * kBlock - 1) -
          rest.addresses.begin();
      pieces.emplace_back(rest).addresses = rest.addresses.first(count);
      rest.addresses = rest.addresses.subspan(count);
      rest.place.at += count;
    }
  std::ranges::sort(pieces, {}, [](const Junction::Branch& piece) {
    return std::pair(block_of(piece), piece.tile);
  });
  return pieces;
}

Offsets offsets_of(const auto& parts) {
  Offsets all;
  for (const auto& part : parts) all |= part.offsets;
  return all;
}

}  // namespace

/// What a branch has of one block.
struct Junction::Part : Branch {
  explicit Part(const Branch& piece) : Branch(piece) {
    for (Address address : addresses) offsets[address % kBlock] = true;
  }
  Offsets offsets;
};

Junction::Junction(const std::vector<Branch>& branches) {
  const std::vector<Branch> pieces = cut_at_blocks(branches);
  std::vector<Part> parts;
  for (auto piece = pieces.begin(); piece != pieces.end(); parts.clear()) {
    const std::uint32_t block = block_of(*piece);
    while (piece != pieces.end() && block_of(*piece) == block) parts.emplace_back(*piece++);
    starts_.resize(block + 1, stretches_.size());
    add_sum(parts, 0);
  }
  starts_.push_back(stretches_.size());
}

/// The sum is zero wherever these parts have elements.
void Junction::add_sum(std::span<const Part> parts, int sum) {
  if (parts.size() == 1) return add_part(parts[0], sum);
  const std::size_t middle = size_of_first_half(parts);
  auto first = parts.first(middle), second = parts.subspan(middle);
  if (first.size() == 1) std::swap(first, second);  // Addition commutes.

  add_sum(first, sum);
  if (second.size() == 1 || (offsets_of(first) & offsets_of(second)).none())
    return add_sum(second, sum);
  sums_ = std::max(sums_, sum + 2);
  add_sum(second, sum + 1);
  add_fold(second, sum);
}

void Junction::add_part(const Part& part, int sum) {
  std::array<std::uint16_t, kBlock> offsets;
  std::ranges::transform(part.addresses, offsets.begin(), [](Address at) { return at % kBlock; });
  const std::size_t first = stretches_.size();
  add_stretches<std::uint16_t>(part.place, {offsets.data(), part.addresses.size()}, stretches_,
                               list_);
  for (Stretch& stretch : std::span(stretches_).subspan(first)) stretch.sum = sum;
}

/// Adding a zero changes no bit, so a range that is fairly full is folded whole.
void Junction::add_fold(std::span<const Part> parts, int sum) {
  constexpr std::uint32_t kWholeFromOneIn = 6;
  std::uint32_t low = kBlock, high = 0;
  for (const Part& part : parts) {
    low = std::min(low, part.addresses.front() % kBlock);
    high = std::max(high, part.addresses.back() % kBlock + 1);
  }
  const Offsets offsets = offsets_of(parts);
  const auto count = std::uint32_t(offsets.count());
  Stretch& fold = stretches_.emplace_back(
      Stretch{.count = high - low, .first = low, .sum = std::uint8_t(sum), .folds = true});
  if (count * kWholeFromOneIn >= fold.count) return;
  fold.count = count;
  fold.first = std::uint32_t(list_.size());
  fold.listed = true;
  for (std::uint32_t offset = low; offset < high; ++offset)
    if (offsets[offset]) list_.push_back(offset);
}

}  // namespace tessel::sparse

#include "cluster/protocol/memory.h"

#include <algorithm>
#include <numeric>
#include <tuple>
#include <vector>

#include "base/hash.h"

namespace tessel::protocol {
namespace {

std::uint64_t digest_of(const NodeProfile& machine) {
  const std::string host = machine.server.address.substr(0, machine.server.address.rfind(':'));
  return hash_text(machine.name + '\0' + host + '\0' + machine.scratch);
}

/// Meets in the middle: whether two of the smallest subsets add up to one of the `goals`.
bool has_subset_sum(const std::vector<std::uint64_t>& values,
                    std::initializer_list<std::uint64_t> goals) {
  constexpr std::size_t kMostSubsets = 1 << 16;
  std::vector<std::uint64_t> sums{0};
  std::vector<std::size_t> ends{0};  // Of each subset, the place after its last value.
  for (std::size_t at = 0; at < sums.size() && sums.size() < kMostSubsets; ++at) {
    for (std::size_t next = ends[at]; next < values.size(); ++next) {
      sums.push_back(sums[at] + values[next]);
      ends.push_back(next + 1);
    }
  }
  std::ranges::sort(sums);
  return std::ranges::any_of(sums, [&](std::uint64_t sum) {
    return std::ranges::any_of(
        goals, [&](std::uint64_t goal) { return std::ranges::binary_search(sums, goal - sum); });
  });
}

}  // namespace

void Muster::add(const NodeProfile& machine) { machines += digest_of(machine); }

bool Muster::is_among(std::span<const NodeProfile* const> sure,
                      std::span<const NodeProfile* const> others) const {
  std::uint64_t lacking = machines;
  for (const NodeProfile* machine : sure) lacking -= digest_of(*machine);
  std::vector<std::uint64_t> digests;
  for (const NodeProfile* machine : others) digests.push_back(digest_of(*machine));
  const std::uint64_t surplus = std::reduce(digests.begin(), digests.end()) - lacking;
  return machines != 0 &&
         (lacking == 0 || surplus == 0 || has_subset_sum(digests, {lacking, surplus}));
}

void Unheard::include(const Unheard& other) {
  if (std::tie(other.saved.generation, other.muster.epoch) >
      std::tie(saved.generation, muster.epoch))
    muster = other.muster;
  saved.include(other.saved);
}

void Memory::include(const Unheard& news) {
  shown.include(news.saved);
  if (news.muster.epoch > muster.epoch && news.saved.generation >= witnessed.generation)
    muster = news.muster;
}

bool Memory::is_past(const Outcome& outcome) const {
  if (outcome.saved.generation != witnessed.generation)
    return outcome.saved.generation < witnessed.generation;
  return outcome.epoch < vote.accepted || outcome.epoch.number < witnessed.epoch;
}

void Memory::note_end(const Outcome& outcome) {
  if (is_past(outcome)) return;
  witnessed.include(outcome.saved);
  if (outcome.ceiling) ceiling = CheckpointId{outcome.epoch, *outcome.ceiling};
}

void Memory::note_running(std::uint32_t epoch) {
  if (ceiling && ceiling->epoch.number < epoch) ceiling.reset();
}

}  // namespace tessel::protocol

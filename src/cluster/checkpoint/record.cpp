#include "cluster/checkpoint/record.h"

#include <algorithm>

namespace tessel::checkpoint {

std::optional<int> first_gap(std::vector<TileRun> runs, int tiles) {
  std::ranges::sort(runs);
  int covered = 0;
  for (const TileRun& run : runs) {
    if (run.begin > covered) break;
    covered = std::max(covered, run.end);
  }
  return covered < tiles ? std::optional(covered) : std::nullopt;
}

Configuration::Configuration(std::vector<StoreId> voters) {
  std::ranges::sort(voters);
  StoreId first = 0;
  for (std::size_t i = 0; i < voters.size(); ++i) {
    if (i == 0 || voters[i] != voters[i - 1] + 1) first = voters[i];
    ++runs_[first];
  }
}

bool Configuration::contains(StoreId store) const {
  auto after = runs_.upper_bound(store);
  if (after == runs_.begin()) return false;
  auto [first, count] = *std::prev(after);
  return store - first < count;
}

std::size_t Configuration::size() const {
  std::size_t size = 0;
  for (auto [first, count] : runs_) size += count;
  return size;
}

std::vector<StoreId> Configuration::voters() const {
  std::vector<StoreId> voters;
  for (auto [first, count] : runs_) {
    for (std::uint32_t i = 0; i < count; ++i) voters.push_back(first + i);
  }
  return voters;
}

void Record::settle() {
  if (!configurations.empty())
    configurations.erase(configurations.begin(), configurations.end() - 1);
  awaits_client = false;
  ++revision;
}

void Record::advance(const CheckpointId& committed) {
  if (committed.epoch != epoch) return;
  checkpoint = std::max(checkpoint, committed);
  if (revision == 0) settle();  // Nothing is committed before the first revision is settled.
}

}  // namespace tessel::checkpoint

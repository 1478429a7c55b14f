#include "comm/scatter/deputies.h"

#include <algorithm>
#include <bit>

#include "base/scramble.h"
#include "base/thresholds.h"
#include "comm/collectives/forwarding.h"
#include "comm/collectives/setup.h"

namespace tessel::scatter {
namespace {

using collectives::Team;

/// Less than this is not worth a second leg.
const std::int64_t kLeastBytes = threshold<std::int64_t>(256 << 10, 1);
const int kLeastWorkers = threshold(8, 3);
const double kMostOverMean = threshold(3.0, 1.2);

/// Calls `visit(owner, its roots)` for the leaves whose roots are another worker's.
void for_each_remote(const Team& team, const std::vector<Leaves>& leaves, auto visit) {
  for (const Leaves& of_tile : leaves)
    for (const auto& [owner, begin, end] : of_tile.owners)
      if (!team.own_tiles().contains(owner))
        visit(owner, std::span(of_tile.roots).subspan(begin, end - begin));
}

/// In bytes.
struct Inflow {
  std::int64_t all = 0, once_for_each_root = 0;
};

/// What this worker would receive in a reduce, judged from all the leaves of a sample of its roots.
Inflow estimate_inflow(Team& team, const std::vector<Leaves>& leaves, std::int64_t element_bytes) {
  struct Arrival {
    TileId owner;
    Index root = 0;
    Rank sender;
    auto operator<=>(const Arrival&) const = default;
  };
  const std::int64_t one_in = std::max<std::int64_t>(1, threshold(1024, 1) / element_bytes);
  const transport::Endpoint& endpoint = team.endpoint();
  const Rank of_machine = endpoint.placement().first_rank_on(endpoint.machine());
  std::vector<Arrival> arrivals;
  for_each_remote(team, leaves, [&](TileId owner, std::span<const Index> roots) {
    const Rank sender = endpoint.is_near(team.owner_of(owner)) ? team.rank() : of_machine;
    for (const Index root : roots)
      if (scramble(~std::uint64_t{root}) % one_in == 0) arrivals.push_back({owner, root, sender});
  });
  arrivals = deliver_each(team, std::move(arrivals),
                          [&](const Arrival& arrival) { return team.owner_of(arrival.owner); });
  std::ranges::sort(arrivals);
  const auto distinct_bytes = [&] {
    arrivals.erase(std::unique(arrivals.begin(), arrivals.end()), arrivals.end());
    return std::ssize(arrivals) * one_in * element_bytes;
  };
  const std::int64_t all = distinct_bytes();
  for (Arrival& arrival : arrivals) arrival.sender = {};
  return {all, distinct_bytes()};
}

}  // namespace

bool is_a_crowd(std::int64_t bytes, std::int64_t of_all, int workers) {
  return bytes >= kLeastBytes && double(bytes) * workers > kMostOverMean * double(of_all);
}

Deputies::Deputies(Team& team, const std::vector<Leaves>& leaves, std::size_t element_bytes) {
  if (team.size() < kLeastWorkers) return;
  const auto bytes = std::int64_t(element_bytes);
  std::int64_t total = 0;
  for_each_remote(team, leaves, [&](TileId, auto roots) { total += std::ssize(roots) * bytes; });
  total = collectives::sum_of_all(team, total);
  if (total < kLeastBytes) return;

  const Inflow inflow = estimate_inflow(team, leaves, bytes);
  const int worthwhile_leaves = threshold(2 * int(std::bit_width(unsigned(team.size() - 1))), 0);
  std::vector<Rank> crowded;
  if (is_a_crowd(inflow.all, total, team.size()) &&
      inflow.all >= worthwhile_leaves * inflow.once_for_each_root)
    crowded.push_back(team.rank());
  crowded = collectives::concatenate(team, crowded);
  if (crowded.empty() || std::ssize(crowded) == team.size()) return;

  std::vector<std::int64_t> loads(crowded.size());
  for (const Rank owner : crowded) by_owner_[owner];
  for_each_remote(team, leaves, [&](TileId tile, auto roots) {
    if (const Rank owner = team.owner_of(tile); is_crowded(owner))
      loads[std::ranges::lower_bound(crowded, owner) - crowded.begin()] +=
          std::ssize(roots) * bytes;
  });
  collectives::combine_each(team, std::span(loads), std::plus());

  // A deputy takes twice the mean. The first are on the owner's machine, if they are free.
  const transport::Placement& placement = team.endpoint().placement();
  int next = 0;
  for (std::size_t i = 0; auto& [owner, deputies] : by_owner_) {
    next = std::max<int>(next, placement.first_rank_on(placement.machine_of(owner)));
    for (const std::int64_t wanted = 1 + loads[i++] * team.size() / (2 * total);
         std::ssize(deputies) < wanted; ++next)
      if (const Rank rank(next % team.size()); !is_crowded(rank)) deputies.push_back(rank);
  }
}

Rank Deputies::meeting_place(Rank owner, Index root) const {
  const auto found = by_owner_.find(owner);
  return found == by_owner_.end() ? owner : found->second[scramble(root) % found->second.size()];
}

}  // namespace tessel::scatter

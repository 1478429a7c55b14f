#include "comm/scatter/route.h"

#include <algorithm>
#include <bit>
#include <ranges>
#include <set>

#include "comm/collectives/setup.h"
#include "comm/scatter/one_off.h"

namespace tessel::scatter {
namespace {

using collectives::Parcel;
using collectives::Run;

constexpr int kMostBranches = 64, kManyPeers = 100, kManyMachines = 48;
/// What an aggregator may have to combine. That takes a few times as long as one more message.
constexpr std::int64_t kStripeBytes = 64 << 10;

/// The sizes of the groups between one thing and `count` things: one at least. They are powers of
/// 2, so that groups are nodes of the fixed tree where they can be.
std::vector<int> sizes_below(int count) {
  const int bits = std::bit_width(unsigned(count - 1));
  const int most_bits = std::bit_width(unsigned(kMostBranches - 1));
  const int steps = std::max(2, (bits + most_bits - 1) / most_bits);
  std::vector<int> sizes;
  for (int step = 1; step < steps; ++step) sizes.push_back(1 << (bits * step + steps - 1) / steps);
  return sizes;
}

Run run_around(int number, int size, int count) {
  const int first = number / size * size;
  return {first, std::min(first + size, count)};
}

/// The member of `group` that stands for `number`, which is that number if it is a member.
int stand_in(Run group, int number) {
  return group.contains(number) ? number : group.begin + number % group.size();
}

/// The most that any worker has, if it sent straight to the owners.
struct Traffic {
  int peers = 0, peer_machines = 0;
  std::int64_t bytes_for_a_machine = 0;
};

Traffic measure(collectives::Team& team, const std::map<Rank, std::int64_t>& bytes_for,
                const std::map<int, std::int64_t>& by_machine) {
  const transport::Placement& placement = team.endpoint().placement();
  if (placement.machines() == 1 && team.size() < kManyPeers) return {};
  Traffic own{int(bytes_for.size()), int(by_machine.size())};
  for (const auto& [machine, bytes] : by_machine)
    own.bytes_for_a_machine = std::max(own.bytes_for_a_machine, bytes);
  if (team.size() >= std::min(kManyPeers, kManyMachines)) {
    std::vector<Parcel> calls;
    for (const auto& [rank, bytes] : bytes_for) calls.push_back({rank});
    calls = collectives::all_to_all(team, std::move(calls));
    std::set<int> callers;
    for (const Parcel& call : calls) callers.insert(placement.machine_of(call.rank));
    own.peers = std::max(own.peers, int(calls.size()));
    own.peer_machines = std::max(own.peer_machines, int(callers.size()));
  }
  return collectives::combine_all(team, own, [](const Traffic& a, const Traffic& b) {
    return Traffic{std::max(a.peers, b.peers), std::max(a.peer_machines, b.peer_machines),
                   std::max(a.bytes_for_a_machine, b.bytes_for_a_machine)};
  });
}

/// Adds up what this machine's workers have for each other machine. Returns the number of stripes
/// for those that get several, which is never more than one for each `kStripeBytes / 2`.
std::map<int, int> count_stripes(collectives::Team& team,
                                 const std::map<int, std::int64_t>& by_machine, int most) {
  struct Amount {
    std::int64_t machine, amount;
  };
  std::vector<Amount> own;
  for (const auto& [machine, bytes] : by_machine) own.push_back({machine, bytes});
  const Rank first = team.endpoint().placement().first_rank_on(team.endpoint().machine());
  const std::vector<Amount> striped = pool(team, first, own, [&](const std::vector<Amount>& all) {
    std::map<int, std::int64_t> totals;
    for (const auto& [machine, bytes] : all) totals[machine] += bytes;
    std::vector<Amount> counts;
    // Unequal stripes would be as slow as the widest, so from half of the most on, all are used.
    for (const auto& [machine, bytes] : totals)
      if (const std::int64_t wanted = bytes / kStripeBytes; wanted > 1)
        counts.push_back({machine, 2 * wanted > most ? most : wanted});
    return counts;
  });
  std::map<int, int> stripes;
  for (const auto& [machine, count] : striped) stripes[machine] = count;
  return stripes;
}

}  // namespace

Route::Route(collectives::Team& team, const std::map<Rank, std::int64_t>& bytes_for)
    : team_(team),
      placement_(team.endpoint().placement()),
      machine_(team.endpoint().machine()),
      seat_(team.endpoint().seat()) {
  using enum Hop::Kind;
  std::map<int, std::int64_t> by_machine;
  for (const auto& [rank, bytes] : bytes_for)
    if (!team.endpoint().is_near(rank)) by_machine[placement_.machine_of(rank)] += bytes;
  const Traffic traffic = measure(team, bytes_for, by_machine);
  const int machines = placement_.machines();
  int seats = 1;
  for (int machine = 0; machine < machines; ++machine) seats = std::max(seats, seats_on(machine));

  if (seats > kMostBranches && traffic.peers >= kManyPeers)
    hops_.push_back({among_seats, sizes_below(seats).back()});
  std::vector<int> groups;
  if (traffic.peer_machines >= kManyMachines) groups = sizes_below(machines);
  // Stripes help only while some seats would have no machine to speak to.
  const int most = seats / std::max(1, std::min(traffic.peer_machines, machines - 1));
  if (groups.empty() && most > 1 && seats * traffic.bytes_for_a_machine >= 2 * kStripeBytes)
    stripes_ = count_stripes(team, by_machine, most);
  if (machines > 1) groups.push_back(machines);
  for (int inner = 1; const int size : groups) {
    if (seats > 1 || (inner == 1 && team.tiles() > machines))
      hops_.push_back({to_aggregator, inner});
    hops_.push_back({across, inner = size});
  }
  if (machines == 1 || seats > 1) hops_.push_back({to_owner});
}

Run Route::group_of(int machines) const {
  return run_around(machine_, machines, placement_.machines());
}

int Route::stripes_for(int machine) const {
  const auto found = stripes_.find(machine);
  return found == stripes_.end() ? 1 : found->second;
}

int Route::stripe_of(Rank rank) const {
  const int machine = placement_.machine_of(rank);
  return (rank - rank_at(machine, 0)) * stripes_for(machine) / seats_on(machine);
}

int Route::aggregator_seat(int machine, int next_machine, Rank owner) const {
  return (next_machine * stripes_for(next_machine) + stripe_of(owner)) % seats_on(machine);
}

/// Who on `machine` hears from this one. It is the owner, if that has a stripe to itself.
Rank Route::gateway(int machine, Rank owner) const {
  const auto ranks = std::views::iota(int(rank_at(machine, 0)), int(rank_at(machine + 1, 0)));
  const auto same = std::ranges::equal_range(ranks, stripe_of(owner), {},
                                             [&](int rank) { return stripe_of(Rank(rank)); });
  return Rank(same[machine_ % same.size()]);
}

Rank Route::next(int hop, Rank owner) const {
  using enum Hop::Kind;
  const auto [kind, size] = hops_[hop];
  const int home = placement_.machine_of(owner);
  if (kind == among_seats) {
    const int seat = next(hop + 1, owner) - rank_at(machine_, 0);
    return rank_at(machine_, stand_in(run_around(seat_, size, seats_on(machine_)), seat));
  }
  if (home == machine_) return owner;
  const int machine = stand_in(group_of(kind == across ? size : hops_[hop + 1].size), home);
  if (kind == to_aggregator) return rank_at(machine_, aggregator_seat(machine_, machine, owner));
  return machine == machine_ ? team_.rank() : gateway(machine, owner);
}

collectives::Forest Route::nodes_after(int hop) const {
  using enum Hop::Kind;
  const auto [kind, size] = hops_[hop];
  const bool is_gateway = hop + 1 < hops() && !crosses_network(hop + 1);
  if (kind == to_owner || (kind == across && is_gateway)) return {};
  const Run seats = run_around(seat_, size, seats_on(machine_)), machines = group_of(size);
  const Run ranks = kind == among_seats
                        ? Run{rank_at(machine_, seats.begin), rank_at(machine_, seats.end)}
                        : Run{rank_at(machines.begin, 0), rank_at(machines.end, 0)};
  return collectives::cover(team_.ownership().tiles_of(ranks), team_.tiles());
}

}  // namespace tessel::scatter

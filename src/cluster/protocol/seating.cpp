#include "cluster/protocol/seating.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

namespace tessel::protocol {
namespace {

/// How many workers each of the first `count` machines gets, or nothing if they have too few slots.
std::optional<std::vector<int>> deal_within(const JobTerms& job, int count, const auto& slots) {
  std::vector<int> smallest_first(count), workers(count);
  std::iota(smallest_first.begin(), smallest_first.end(), 0);
  std::ranges::stable_sort(smallest_first, {}, slots);
  int left = job.processes;
  for (int seat : smallest_first) {
    workers[seat] = std::min(slots(seat), (left + count - 1) / count);
    left -= workers[seat];
    --count;
  }
  return left == 0 ? std::optional(workers) : std::nullopt;
}

/// Cores decide only how the workers are spread, and never whether they fit.
std::optional<std::vector<int>> deal(const JobTerms& job,
                                     std::span<const NodeProfile* const> machines, int count) {
  const auto by_cores = deal_within(job, count, [&](int seat) { return machines[seat]->room; });
  if (by_cores && count == job.machines && std::ranges::count(*by_cores, 0) == 0) return by_cores;
  const int even_share = (job.processes + job.machines - 1) / job.machines;
  return deal_within(job, count,
                     [&](int seat) { return std::max(even_share, machines[seat]->slots); });
}

/// Orders machines so that seat k goes to a holder of the k-th share of the tiles, as far as that
/// is possible, and so that the others keep their order.
///
/// A machine holds two shares and a share has two holders, so they form rings, which losses break
/// into chains. Each is followed from one end. Then every machine owns one of its shares and can
/// guard the other, and only the ends of chains are left to newcomers. A machine lists first the
/// share that it owned. Starting from such a share leaves every survivor its own.
void put_holders_first(Machines& machines, std::span<const CopySource> sources) {
  std::map<Peer, const NodeProfile*> unseated;
  for (const NodeProfile* machine : machines) unseated[machine->peer] = machine;
  std::map<TileRun, Machines> holders;
  std::map<Peer, std::vector<TileRun>> shares_of;
  for (const CopySource& source : sources) {
    Machines& of_share = holders[source.tiles];
    if (unseated.contains(source.peer)) of_share.push_back(unseated[source.peer]);
    shares_of[source.peer].push_back(source.tiles);
  }

  std::map<TileRun, const NodeProfile*> owners;
  const auto is_unseated = [&](const NodeProfile* one) { return unseated.contains(one->peer); };
  const auto owned = [&](const NodeProfile* one, TileRun share) {
    return shares_of[one->peer].front() == share;
  };
  const auto follow = [&](TileRun share) {
    while (!owners.contains(share)) {
      put_in_line(holders[share]);
      // A stand-in lists its one share first, too.
      std::ranges::stable_partition(holders[share],
                                    [&](auto* one) { return shares_of[one->peer].size() > 1; });
      std::ranges::stable_partition(holders[share], [&](auto* one) { return owned(one, share); });
      const auto owner = std::ranges::find_if(holders[share], is_unseated);
      if (owner == holders[share].end()) return;
      owners[share] = unseated.extract((*owner)->peer).mapped();
      const std::vector<TileRun>& both = shares_of[(*owner)->peer];
      share = both.front() == share ? both.back() : both.front();
    }
  };
  for (const auto& [share, of_share] : holders) {
    if (of_share.size() == 1 && owned(of_share[0], share)) follow(share);
  }
  for (const auto& [share, of_share] : holders) {
    if (of_share.size() == 1) follow(share);
  }
  std::vector<const NodeProfile*> seated;
  for (const auto& [share, of_share] : holders) {
    follow(share);
    seated.push_back(owners.contains(share) ? owners[share] : nullptr);
  }

  std::erase_if(machines, [&](const NodeProfile* one) { return !unseated.contains(one->peer); });
  auto next = machines.begin();
  for (const NodeProfile*& seat : seated) {
    if (!seat && next != machines.end()) seat = *next++;
  }
  std::erase(seated, nullptr);
  seated.insert(seated.end(), next, machines.end());
  machines = std::move(seated);
}

/// For each seat, another that has a copy of its tiles, or -1.
std::vector<int> guards_with_copies(const Roster& roster, std::span<const CopySource> sources) {
  std::map<Peer, int> seat_of;
  std::map<TileRun, int> owner_of;
  for (const auto& [number, seat] : roster.seats) {
    seat_of[seat.peer] = number;
    owner_of[roster.tiles_of(number)] = number;
  }
  std::vector<int> guards(roster.holders, -1);
  for (const CopySource& source : sources) {
    if (!seat_of.contains(source.peer) || !owner_of.contains(source.tiles)) continue;
    if (seat_of[source.peer] != owner_of[source.tiles])
      guards[owner_of[source.tiles]] = seat_of[source.peer];
  }
  return guards;
}

/// A job that starts wholly in one domain has no better choice, so nothing is said of that. One
/// that resumes there may have lost its other domains.
std::string caveat_about(const Machines& holders, const Machines& all, bool resumes) {
  const std::string domain = crowded_domain(holders);
  const bool has_all = std::ranges::count(all, domain, &NodeProfile::domain) == std::ssize(all);
  if (domain.empty() || (has_all && !resumes)) return {};
  return fmt::format(
      "more than half of the working machines are in the failure domain {}, so it has both copies "
      "of some tiles",
      domain);
}

}  // namespace

int machines_needed(const JobTerms& job) { return std::max(job.machines, job.saves ? 2 : 1); }

std::optional<Seating> seat_machines(const JobTerms& job, Epoch epoch, Machines machines,
                                     std::span<const CopySource> sources, const Peer& coordinator,
                                     const std::set<Peer>& last_resorts, const Machines& suspects) {
  const int count = std::min<int>(machines.size(), machines_needed(job));
  if (count < (job.saves ? 2 : 1)) return std::nullopt;
  put_in_line(machines);
  // The coordinator of a large job takes so much of a core that workers beside it would lag.
  const Peer favourite = count > job.fan_out ? Peer() : coordinator;
  const auto coordinates = [&](const NodeProfile* one) { return one->peer == favourite; };
  std::ranges::stable_partition(machines, coordinates);
  put_holders_first(machines, sources);
  std::ranges::stable_partition(machines,
                                [&](auto* one) { return !last_resorts.contains(one->peer); });
  std::ranges::stable_partition(machines, coordinates);
  std::set<Peer> survivors;
  for (const CopySource& source : sources) survivors.insert(source.peer);
  Machines others = machines;
  if (favourite.empty() && !survivors.contains(coordinator))
    std::erase_if(others, [&](auto* one) { return one->peer == coordinator; });
  const bool others_suffice =
      std::ssize(others) >= count && !last_resorts.contains(others[count - 1]->peer);
  Machines holders =
      choose_holders(others_suffice ? others : machines, count, favourite, survivors, suspects);
  if (others.size() < machines.size() && !crowded_domain(holders).empty())
    holders = choose_holders(machines, count, favourite, survivors, suspects);
  put_in_line(holders);
  put_holders_first(holders, sources);
  const auto workers = deal(job, holders, std::min(count, job.machines));
  if (!workers) return std::nullopt;

  Roster roster{.epoch = epoch,
                .holders = count,
                .processes = job.processes,
                .tiles = job.tiles,
                .fan_out = job.fan_out};
  for (int seat = 0; seat < count; ++seat)
    roster.add(*holders[seat], seat < std::ssize(*workers) ? (*workers)[seat] : 0);
  Machines all = machines;
  all.insert(all.end(), suspects.begin(), suspects.end());
  const std::vector<int> partners =
      choose_partners(holders, all, guards_with_copies(roster, sources));
  for (int seat = 0; seat < count; ++seat) {
    roster.seats[seat].partner = partners[seat];
    roster.seats[partners[seat]].ward = seat;
  }
  const std::set<const NodeProfile*> seated(holders.begin(), holders.end());
  for (const NodeProfile* machine : machines) {
    if (!seated.contains(machine)) roster.add(*machine, 0);
  }
  return Seating{std::move(roster),
                 job.saves ? caveat_about(holders, machines, !sources.empty()) : ""};
}

}  // namespace tessel::protocol

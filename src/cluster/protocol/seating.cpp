#include "cluster/protocol/seating.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>

namespace tessel::protocol {
namespace {

/// How many workers each of the first `count` machines gets, or nothing if they have too few slots.
std::optional<std::vector<int>> deal(const JobTerms& job,
                                     std::span<const NodeProfile* const> machines, int count) {
  int even_share = (job.processes + job.machines - 1) / job.machines;
  auto slots = [&](int seat) { return std::max(even_share, machines[seat]->slots); };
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

/// Orders machines so that seat k goes to a holder of the k-th share of the tiles, as far as that
/// is possible, and so that the others keep their order.
void put_holders_first(Machines& machines, std::span<const CopySource> sources) {
  std::map<Peer, const NodeProfile*> unseated;
  for (const NodeProfile* machine : machines) unseated[machine->peer] = machine;
  std::map<int, std::vector<Peer>> holders;  // By the first tile of a share.
  std::map<Peer, int> shares_left;
  for (const CopySource& source : sources) {
    holders[source.tiles.begin].push_back(source.peer);
    ++shares_left[source.peer];
  }

  std::vector<const NodeProfile*> seated;
  for (auto& [first_tile, peers] : holders) {
    std::erase_if(peers, [&](const Peer& peer) { return !unseated.contains(peer); });
    for (const Peer& peer : peers) --shares_left[peer];
    auto best = std::ranges::min_element(peers, {}, [&](const Peer& peer) {
      return std::tie(shares_left[peer], unseated[peer]->name);
    });
    seated.push_back(best == peers.end() ? nullptr : unseated.extract(*best).mapped());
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
                                     std::span<const CopySource> sources, const Peer& coordinator) {
  const int count = std::min<int>(machines.size(), machines_needed(job));
  if (count < (job.saves ? 2 : 1)) return std::nullopt;
  put_in_line(machines);
  const auto coordinates = [&](const NodeProfile* one) { return one->peer == coordinator; };
  std::ranges::stable_partition(machines, coordinates);
  put_holders_first(machines, sources);
  std::ranges::stable_partition(machines, coordinates);
  Machines holders = choose_holders(machines, count, coordinator);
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
  const std::vector<int> partners = choose_partners(holders);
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

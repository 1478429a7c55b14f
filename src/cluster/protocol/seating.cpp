#include "cluster/protocol/seating.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace tessel::protocol {
namespace {

/// How many workers each of the first `count` machines gets, or nothing if they have too few slots.
std::optional<std::vector<int>> deal(const JobTerms& job, std::span<const Profile* const> machines,
                                     int count) {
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
/// is possible, and so that the others come by name.
void put_holders_first(std::vector<const Profile*>& machines, std::span<const Source> sources) {
  std::map<Peer, const Profile*> unseated;
  for (const Profile* machine : machines) unseated[machine->peer] = machine;
  std::map<int, std::vector<Peer>> holders;  // By the first tile of a share.
  std::map<Peer, int> shares_left;
  for (const Source& source : sources) {
    holders[source.tiles.begin].push_back(source.peer);
    ++shares_left[source.peer];
  }

  std::vector<const Profile*> seated;
  for (auto& [first_tile, peers] : holders) {
    std::erase_if(peers, [&](const Peer& peer) { return !unseated.contains(peer); });
    for (const Peer& peer : peers) --shares_left[peer];
    auto best = std::ranges::min_element(peers, {}, [&](const Peer& peer) {
      return std::tie(shares_left[peer], unseated[peer]->name);
    });
    seated.push_back(best == peers.end() ? nullptr : unseated.extract(*best).mapped());
  }

  std::erase_if(machines, [&](const Profile* one) { return !unseated.contains(one->peer); });
  std::ranges::sort(machines, {}, [](const Profile* one) {
    return std::tuple(one->name.size(), std::string_view(one->name), std::string_view(one->peer));
  });
  auto next = machines.begin();
  for (const Profile*& seat : seated) {
    if (!seat && next != machines.end()) seat = *next++;
  }
  std::erase(seated, nullptr);
  seated.insert(seated.end(), next, machines.end());
  machines = std::move(seated);
}

}  // namespace

int machines_needed(const JobTerms& job) { return std::max(job.machines, job.saves ? 2 : 1); }

std::optional<Roster> seat_machines(const JobTerms& job, Epoch epoch,
                                    std::vector<const Profile*> machines,
                                    std::span<const Source> sources) {
  int available = static_cast<int>(machines.size());
  if (available < (job.saves ? 2 : 1)) return std::nullopt;
  put_holders_first(machines, sources);
  std::optional<std::vector<int>> workers = deal(job, machines, std::min(available, job.machines));
  if (!workers) return std::nullopt;
  workers->resize(available);

  Roster roster{.epoch = epoch,
                .holders = std::min(available, machines_needed(job)),
                .processes = job.processes,
                .tiles = job.tiles,
                .fan_out = job.fan_out};
  for (int seat = 0; seat < available; ++seat) {
    const Profile& machine = *machines[seat];
    roster.add({machine.peer, machine.name, machine.dock}, (*workers)[seat]);
  }
  return roster;
}

}  // namespace tessel::protocol

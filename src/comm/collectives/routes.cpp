#include "comm/collectives/routes.h"

#include <algorithm>
#include <bit>

namespace tessel::collectives {
namespace {

constexpr int kNetworkRadix = 8, kMachineRadix = 64;

std::size_t scale_up(std::size_t value, std::size_t times, std::size_t over) {
  return (value * times + over - 1) / over;
}

/// The members of `other` whose fractions of the whole overlap that of `member` in `group`.
Run overlapping(Run group, int member, Run other) {
  const std::size_t place = member - group.begin;
  return {other.begin + static_cast<int>(place * other.size() / group.size()),
          other.begin + static_cast<int>(scale_up(place + 1, other.size(), group.size()))};
}

int depth_for(int members, int radix) {
  int depth = 0;
  for (std::int64_t reach = 1; reach < members; reach *= radix) ++depth;
  return depth;
}

}  // namespace

Share intersection(Share a, Share b) {
  return {std::max(a.begin, b.begin), std::min(a.end, b.end)};
}

Share share_of(Run group, int member, std::size_t items) {
  const std::size_t place = member - group.begin;
  return {scale_up(place, items, group.size()), scale_up(place + 1, items, group.size())};
}

int holder_of(Run group, std::size_t item, std::size_t items) {
  return group.begin + static_cast<int>(item * group.size() / items);
}

std::vector<Run> split(Run group, int radix) {
  const int depth = depth_for(group.size(), radix);
  int count = std::min(2, group.size());
  while (depth_for(group.size(), count) > depth) ++count;
  std::vector<Run> subgroups;
  for (int i = 0; i < count; ++i) {
    const Share share = share_of({0, count}, i, group.size());
    subgroups.push_back({group.begin + int(share.begin), group.begin + int(share.end)});
  }
  return subgroups;
}

int RouteStage::informant_in(int subgroup) const {
  return subgroups[subgroup].begin + (member - subgroups[own].begin) % subgroups[subgroup].size();
}

std::vector<int> RouteStage::audience() const {
  const Run mine = subgroups[own];
  std::vector<int> members;
  for (std::size_t step = 1; step < subgroups.size(); ++step) {
    const Run other = subgroups[(own + step) % subgroups.size()];
    for (int next = other.begin + member - mine.begin; next < other.end; next += mine.size())
      members.push_back(next);
  }
  return members;
}

Run RouteStage::suppliers_in(int subgroup) const {
  return overlapping(group, member, subgroups[subgroup]);
}

Run RouteStage::customers() const { return overlapping(subgroups[own], member, group); }

Routes Routes::between_workers(const transport::Placement& placement, Rank rank) {
  Routes routes;
  const auto ranks_on = [&](Run machines) {
    return Run{placement.first_rank_on(machines.begin), placement.first_rank_on(machines.end)};
  };
  Run machines{0, placement.machines()};
  while (machines.size() > 1) {
    const std::vector<Run> parts = split(machines, kNetworkRadix);
    std::vector<Run> subgroups;
    for (const Run part : parts) subgroups.push_back(ranks_on(part));
    machines = parts[routes.descend(subgroups, rank)];
  }
  for (Run group = ranks_on(machines); group.size() > 1;) {
    const std::vector<Run> subgroups = split(group, kMachineRadix);
    group = subgroups[routes.descend(subgroups, rank)];
  }
  return routes;
}

bool has_several_stages(const transport::Placement& placement) {
  if (placement.machines() == 1) return placement.workers() > kMachineRadix;
  return placement.workers() > std::min(placement.machines(), kNetworkRadix);
}

Routes Routes::narrow(int workers, Rank rank) {
  Routes routes;
  for (Run group{0, workers}; group.size() > 1;) {
    const int block = std::max<int>(1, std::bit_ceil(unsigned(group.size())) / 4);
    std::vector<Run> subgroups;
    // A small remainder joins its neighbour, or its members would each have too many to serve.
    for (int begin = group.begin; 2 * (group.end - begin) >= block; begin += block)
      subgroups.push_back({begin, begin + block});
    subgroups.back().end = group.end;
    group = subgroups[routes.descend(subgroups, rank)];
  }
  return routes;
}

Routes Routes::between_machines(const transport::Placement& placement, int machine, int seat) {
  Routes routes;
  routes.machines_ = &placement;
  routes.seat_ = seat;
  for (Run group{0, placement.machines()}; group.size() > 1;) {
    const std::vector<Run> subgroups = split(group, kNetworkRadix);
    group = subgroups[routes.descend(subgroups, machine)];
  }
  return routes;
}

int Routes::descend(std::vector<Run> subgroups, int member) {
  const Run group{subgroups.front().begin, subgroups.back().end};
  int own = 0;
  while (!subgroups[own].contains(member)) ++own;
  stages_.insert(stages_.begin(), {group, std::move(subgroups), member, own});
  return own;
}

}  // namespace tessel::collectives

#include "data/sparse/links/relays.h"

#include <algorithm>
#include <bit>

namespace tessel::sparse {
namespace {

using collectives::Run;

constexpr int kMostBranches = 64;

/// The sizes of the groups between one thing and `count` things. They are powers of 2, so that
/// groups are nodes of the fixed tree where they can be.
std::vector<int> sizes_below(int count) {
  const int bits = std::bit_width(unsigned(count - 1));
  const int most_bits = std::bit_width(unsigned(kMostBranches - 1));
  const int steps = (bits + most_bits - 1) / most_bits;
  std::vector<int> sizes;
  for (int step = 1; step < steps; ++step) sizes.push_back(1 << (bits * step + steps - 1) / steps);
  return sizes;
}

Run run_around(int number, int size, int count) {
  const int first = number / size * size;
  return {first, std::min(first + size, count)};
}

/// Of the runs of `size` that make up `whole`, the one that serves `number`.
Run part_for(int number, int size, Run whole) {
  const int parts = (whole.size() + size - 1) / size;
  const int first = whole.begin + number / size % parts * size;
  return {first, std::min(first + size, whole.end)};
}

}  // namespace

Relays::Relays(const collectives::Team& team, int most_peers)
    : team_(team), placement_(team.endpoint().placement()), groups_(1) {
  const int machines = placement_.machines();
  int seats = 1;
  for (int machine = 0; machine < machines; ++machine)
    seats = std::max(seats, int(placement_.ranks_on(machine).size()));

  const bool crowded = most_peers > kFewPeers;
  if (crowded)
    for (int size : sizes_below(seats)) groups_.push_back({1, size});
  if (machines > 1 && team.tiles() > machines) groups_.push_back({1, seats});
  if (crowded)
    for (int size : sizes_below(machines)) groups_.push_back({size, seats});
  groups_.push_back({machines, seats});
}

Run Relays::machines_in(Extent group) const {
  return run_around(placement_.machine_of(team_.rank()), group.machines, placement_.machines());
}

Run Relays::seats_in(Extent group, int machine) const {
  return run_around(placement_.seat_of(team_.rank()), group.seats,
                    int(placement_.ranks_on(machine).size()));
}

int Relays::toward(int leg, int owner) const {
  const int owners_machine = placement_.machine_of(owner);
  Run machines = machines_in(groups_[leg]);
  if (machines.contains(owners_machine) &&
      seats_in(groups_[leg], owners_machine).contains(placement_.seat_of(owner)))
    return owner;

  for (int inner = leg - 1; inner >= 0; --inner)
    machines = part_for(owners_machine, groups_[inner].machines, machines);
  Run seats = seats_in(groups_[leg], machines.begin);
  for (int inner = leg - 1; inner >= 0; --inner)
    seats = part_for(owner, groups_[inner].seats, seats);
  return placement_.ranks_on(machines.begin)[seats.begin];
}

collectives::Forest Relays::nodes_in_group(int leg) const {
  std::vector<Run> tiles;
  const Run machines = machines_in(groups_[leg]);
  for (int machine = machines.begin; machine < machines.end; ++machine) {
    const Run seats = seats_in(groups_[leg], machine);
    for (int seat = seats.begin; seat < seats.end; ++seat)
      tiles.push_back(team_.ownership().tiles_of(placement_.ranks_on(machine)[seat]));
  }
  return collectives::cover(std::move(tiles), team_.tiles());
}

}  // namespace tessel::sparse

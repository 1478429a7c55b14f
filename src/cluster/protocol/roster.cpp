#include "cluster/protocol/roster.h"

#include <algorithm>
#include <bit>

namespace tessel::protocol {
namespace {

using collectives::Run;

bool needs_whole_roster(const Roster& roster, int seat) {
  for (int above = roster.deputies().back(); above != kRootSeat; above = roster.parent_of(above)) {
    if (above == seat) return true;
  }
  return roster.parent_of(seat) == kRootSeat && !roster.is_spare(seat);
}

/// The seats of an excerpt for `top`, some of them more than once.
std::vector<int> seats_needed(const Roster& roster, int top) {
  std::vector<int> seats;
  std::ranges::copy(roster.deputies(), std::back_inserter(seats));
  for (Run level : roster.subtree_of(top)) {
    for (int seat = level.begin; seat < level.end; ++seat)
      std::ranges::copy(roster.acquaintances_of(seat), std::back_inserter(seats));
  }
  return seats;
}

}  // namespace

bool JobTerms::has_archived(const CheckpointId& checkpoint) const {
  return std::ranges::count(archived, checkpoint) > 0;
}

std::optional<CheckpointId> JobTerms::archived_at(std::int64_t iteration) const {
  const auto found = std::ranges::find(archived, iteration, &CheckpointId::iteration);
  return found == archived.end() ? std::nullopt : std::optional(*found);
}

void Roster::add(const NodeProfile& machine, int workers) {
  seats.emplace(size(), Seat{machine.peer, machine.name, machine.server});
  if (rows.empty() || rows.back().workers != workers) rows.push_back({0, workers});
  ++rows.back().seats;
}

std::vector<int> Roster::acquaintances_of(int seat) const {
  std::vector<int> known{seat, (seat + 1) % size(), (seat + 2) % size()};
  if (!is_spare(seat) && seats.contains(seat))
    known.insert(known.end(), {partner_of(seat), seats.at(seat).ward});
  if (parent_of(seat) != kRootSeat) known.push_back(parent_of(seat));
  return known;
}

Roster Roster::excerpt_for(int seat) const {
  if (needs_whole_roster(*this, seat)) return *this;
  Roster excerpt{epoch, rows, {}, holders, processes, tiles, fan_out};
  for (int needed : seats_needed(*this, seat)) excerpt.seats.emplace(needed, seats.at(needed));
  return excerpt;
}

std::optional<int> Roster::seat_of(const Peer& peer) const {
  auto found = std::ranges::find(seats, peer, [](const auto& entry) { return entry.second.peer; });
  if (found == seats.end()) return std::nullopt;
  return found->first;
}

bool Roster::serves(int seat) const {
  constexpr std::int64_t kMostSeats = 1 << 20;
  if (processes < 1 || tiles < processes || fan_out < 1 || holders < 1) return false;
  std::int64_t all_seats = 0, all_workers = 0;
  for (const Row& row : rows) {
    all_seats += row.seats;
    all_workers += std::int64_t{row.seats} * row.workers;
    if (row.seats < 1 || all_seats > kMostSeats || row.workers < 0 || all_workers > processes)
      return false;
    if (row.workers > 0 && all_seats > holders) return false;
  }
  if (all_workers != processes || holders > all_seats || !has(seat)) return false;
  if (!seats.contains(0) || !has(seats.begin()->first) || !has(seats.rbegin()->first)) return false;
  for (const auto& [number, known] : seats) {
    if (!has(known.partner) || !has(known.ward) || is_spare(known.partner)) return false;
  }
  if (needs_whole_roster(*this, seat)) return std::ssize(seats) == size();
  return std::ranges::all_of(seats_needed(*this, seat),
                             [this](int needed) { return seats.contains(needed); });
}

int Roster::size() const {
  int count = 0;
  for (const Row& row : rows) count += row.seats;
  return count;
}

Run Roster::ranks_of(int seat) const {
  int rank = 0;
  for (const Row& row : rows) {
    if (seat < row.seats) return {rank + seat * row.workers, rank + (seat + 1) * row.workers};
    seat -= row.seats;
    rank += row.seats * row.workers;
  }
  return {rank, rank};
}

int Roster::seat_with(int rank) const {
  int seat = 0;
  for (const Row& row : rows) {
    if (rank < row.seats * row.workers) return seat + rank / row.workers;
    rank -= row.seats * row.workers;
    seat += row.seats;
  }
  return seat;
}

TileRun Roster::tiles_of(Run run) const {
  Run ranks{ranks_of(run.begin).begin, ranks_of(run.end).begin};
  if (ranks.size() == 0) return {};
  const auto owned = collectives::Ownership(tiles, processes).tiles_of(ranks);
  return {owned.begin, owned.end};
}

TileRun Roster::guarded_by(int seat) const {
  return seat < holders ? tiles_of(seats.at(seat).ward) : TileRun{};
}

int Roster::turn_of(int seat, std::optional<int> lost) const {
  if (seats.empty() || seat == 0) return 0;
  if (seat == deputies().back()) return lost == 0 ? 0 : 1;
  // Twice as many stand in each turn, so that few do if few are needed and none waits long.
  return 1 + std::bit_width(unsigned(seat));
}

Run Roster::children_of(Run run) const {
  auto bound = [&](std::int64_t row) {
    return int(std::min<std::int64_t>(row * fan_out, holders));
  };
  return {bound(run.begin + 1), bound(run.end + 1)};
}

std::vector<Run> Roster::subtree_of(int seat) const {
  std::vector<Run> levels;
  for (Run level{seat, seat + 1}; level.size() > 0; level = children_of(level))
    levels.push_back(level);
  return levels;
}

}  // namespace tessel::protocol

#include "protocol/roster.h"

#include <algorithm>

namespace tessel::protocol {

bool Roster::valid() const {
  if (processes < 1 || tiles < processes || fan_out < 1) return false;
  if (holders < 1 || holders > size()) return false;
  int next_rank = 0;
  for (int seat = 0; seat < size(); ++seat) {
    if (seats[seat].first_rank != next_rank || seats[seat].end_rank < next_rank) return false;
    if (seat >= holders && seats[seat].workers() > 0) return false;
    next_rank = seats[seat].end_rank;
  }
  return next_rank == processes;
}

int Roster::partner_of(int seat) const { return (seat + 1) % holders; }

TileRun Roster::tiles_of(int seat) const {
  if (seats[seat].workers() == 0) return {};
  collectives::Ownership ownership(tiles, processes);
  return {ownership.tiles_of(seats[seat].first_rank).begin,
          ownership.tiles_of(seats[seat].end_rank - 1).end};
}

TileRun Roster::guarded_by(int seat) const {
  return seat < holders ? tiles_of((seat + holders - 1) % holders) : TileRun{};
}

collectives::Run Roster::children_of(int seat) const {
  auto bound = [&](std::int64_t row) { return int(std::min<std::int64_t>(row * fan_out, size())); };
  return {bound(seat + 1), bound(seat + 2)};
}

}  // namespace tessel::protocol

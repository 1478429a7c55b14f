#include "cluster/protocol/orders.h"

#include <algorithm>

namespace tessel::protocol {
namespace {

Adopt part_for(const Adopt& adopt, const Roster& roster, int seat) {
  return {roster.excerpt_for(seat), adopt.record, adopt.job};
}

Begin part_for(const Begin& begin, const Roster& roster, int seat) {
  std::vector<TileRun> needed;
  for (collectives::Run level : roster.subtree_of(seat)) {
    needed.push_back(roster.tiles_of(level));
    for (int one = level.begin; one < level.end; ++one) needed.push_back(roster.guarded_by(one));
  }
  Begin part = begin;
  std::erase_if(part.sources, [&](const CopySource& source) {
    return std::ranges::none_of(needed, [&](TileRun run) { return run.overlaps(source.tiles); });
  });
  return part;
}

auto part_for(const auto& whole, const Roster&, int) { return whole; }

}  // namespace

void pass_down(Messenger& messenger, const Roster& roster, int seat, const Order& order) {
  collectives::Run children = roster.children_of(seat);
  for (int child = children.begin; child < children.end; ++child) {
    auto cut = [&](const auto& what) { return Order{order.epoch, part_for(what, roster, child)}; };
    messenger.send(roster.seats.at(child).peer, std::visit(cut, order.what));
  }
}

}  // namespace tessel::protocol

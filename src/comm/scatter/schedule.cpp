// Requests travel from the leaves toward the roots, the way that a reduce's elements will, and each
// worker on the way sets room aside in its messages. Both ends of a message see the same requests
// in the same order, so they lay it out alike, and nothing has to come back.
#include "comm/scatter/schedule.h"

#include <algorithm>
#include <map>
#include <utility>

#include "comm/collectives/all_to_all.h"
#include "comm/transport/message_reader.h"

namespace tessel::scatter {
namespace {

using Action = Moves::Action;
using collectives::Parcel;

/// Some of one tile's roots, that another tile or a node of tiles has leaves for. In a parcel the
/// roots follow it.
struct Request {
  TileId tile, owner;
  Index count;
};

std::vector<Index> union_of(std::span<const Contribution> all) {
  if (all.empty()) return {};
  if (all.size() == 1) return {all[0].roots.list.begin(), all[0].roots.list.end()};
  std::vector<Index> roots;
  std::ranges::set_union(union_of(all.first(all.size() / 2)), union_of(all.subspan(all.size() / 2)),
                         std::back_inserter(roots));
  return roots;
}

/// Makes the contributions name their roots by their places in `all`. They then point into the
/// result.
std::vector<std::vector<Index>> renumber(std::span<Contribution> contributions,
                                         const std::vector<Index>& all) {
  std::vector<std::vector<Index>> lists;
  for (Contribution& contribution : contributions) {
    std::vector<Index>& places = lists.emplace_back();
    places.reserve(contribution.count);
    auto place = all.begin();
    for (const Index root : contribution.roots.list) {
      const auto near = std::min<std::ptrdiff_t>(16, all.end() - place);
      place = place[near - 1] >= root ? std::find(place, place + near, root)
                                      : std::lower_bound(place, all.end(), root);
      places.push_back(place - all.begin());
    }
    contribution.roots.list = places;
  }
  return lists;
}

/// Calls `visit(block, what the contributions have of it, by tile)` for each block that they touch.
/// Roots then count from the block's start.
void for_each_block(std::span<const Contribution> contributions, auto visit) {
  std::vector<Contribution> pieces;
  for (Contribution rest : contributions)
    while (rest.count > 0) {
      const std::span<const Index> roots = rest.roots.list;
      const Index first = roots[0] / kBlock * kBlock;
      const std::size_t count =
          std::ranges::upper_bound(roots, first + (kBlock - 1)) - roots.begin();
      pieces.push_back(
          {rest.tile, count, {0, -std::int64_t{first}, roots.first(count)}, rest.elements});
      rest = {rest.tile, rest.count - count, rest.roots.after(count), rest.elements.after(count)};
    }
  const auto block_of = [](const Contribution& piece) { return piece.roots.list[0] / kBlock; };
  std::ranges::sort(pieces, {},
                    [&](auto& piece) { return std::pair(block_of(piece), piece.tile); });
  for (auto begin = pieces.begin(), end = begin; begin != pieces.end(); begin = end) {
    end = std::ranges::upper_bound(begin, pieces.end(), block_of(*begin), {}, block_of);
    visit(block_of(*begin), std::span<const Contribution>(begin, end));
  }
}

class Planner {
 public:
  Planner(collectives::Team& team, const Route& route, Schedule::Purpose purpose,
          Schedule& schedule)
      : team_(team),
        route_(route),
        purpose_(purpose),
        schedule_(schedule),
        own_(team.own_tiles()),
        to_roots_(own_.size()) {}

  void plan(const std::vector<Leaves>& leaves) {
    for (const Leaves& of_tile : leaves) elements_to_pack_ += is_fetch() ? 0 : of_tile.count;
    for (int tile = 0; tile < own_.size(); ++tile) plan_leaves(tile, leaves[tile]);
    std::vector<std::vector<Parcel>> arrived;  // Contributions point into these.
    for (int hop = 0; hop < route_.hops(); ++hop) {
      hop_at(hop).crosses_network = route_.crosses_network(hop);
      std::vector<Parcel> parcels;
      for (auto& [rank, asked] : std::exchange(asked_, {}))
        parcels.push_back({rank, std::move(asked.bytes)});
      std::map<TileId, std::vector<Contribution>> to_forward;  // By owner.
      for (const Parcel& parcel : arrived.emplace_back(all_to_all(team_, std::move(parcels))))
        take_requests(hop, parcel, to_forward);
      if (!to_forward.empty()) plan_forwarding(hop, to_forward);
    }
    for (int tile = 0; tile < own_.size(); ++tile) plan_roots(tile);
  }

 private:
  bool is_fetch() const { return !purpose_.gaps; }
  Schedule::Hop& hop_at(int hop) {
    return schedule_.hops[is_fetch() ? route_.hops() - 1 - hop : hop];
  }

  /// Sets room aside for a request in the message for a peer, and returns its row.
  RowId add_port(Schedule::Messages& messages, int peer, const Request& request) {
    std::size_t& elements = messages.peers[peer].elements;
    const std::size_t at = std::exchange(elements, elements + request.count);
    return messages.ports.emplace_back(schedule_.rows++, peer, at).row;
  }

  RowId ask(int hop, const Request& request, std::span<const Index> roots) {
    Schedule::Messages& messages = is_fetch() ? hop_at(hop).received : hop_at(hop).sent;
    const Rank rank = route_.next(hop, team_.owner_of(request.owner));
    const auto [asked, is_new] = asked_.try_emplace(rank, messages.peers.size());
    if (is_new) messages.peers.push_back({rank});
    collectives::Bytes& bytes = asked->second.bytes;
    for (const auto part :
         {std::span<const std::byte>(std::as_bytes(std::span(&request, 1))), std::as_bytes(roots)})
      bytes.insert(bytes.end(), part.begin(), part.end());
    return add_port(messages, asked->second.peer, request);
  }

  /// How to fill messages. Few elements would still be in a cache when they are read.
  Action packing() const {
    constexpr std::size_t kMostCached = 16 << 10;
    return elements_to_pack_ > kMostCached ? Action::stream : Action::copy;
  }

  void plan_leaves(int tile, const Leaves& leaves) {
    Schedule::Tile& planned = schedule_.tiles[tile];
    planned.of_leaves.begin_group(0);
    for (const auto& [owner, begin, end] : leaves.owners) {
      const Index count = end - begin;
      const std::span roots(&leaves.roots[begin], count), numbers(&leaves.numbers[begin], count);
      const Selection own_leaves{schedule_.leaves_row(tile), 0, numbers};
      if (own_.contains(owner)) {
        to_roots_[owner - own_.begin].push_back(
            {own_.begin + tile, count, {0, 0, roots}, own_leaves});
        continue;
      }
      const Selection message{ask(0, {own_.begin + tile, owner, count}, roots)};
      if (is_fetch())
        planned.of_leaves.add(Action::copy, message, own_leaves, count);
      else
        planned.of_leaves.add(packing(), own_leaves, message, count);
    }
    const RowId row = schedule_.leaves_row(tile);
    Selection from{row, 0, leaves.repeats}, to{row, 0, leaves.originals};
    if (is_fetch()) std::swap(from, to);
    planned.of_repeats.begin_group(0);
    planned.of_repeats.add(is_fetch() ? Action::copy : Action::append, from, to,
                           leaves.repeats.size());
  }

  void take_requests(int hop, const Parcel& parcel,
                     std::map<TileId, std::vector<Contribution>>& to_forward) {
    Schedule::Messages& messages = is_fetch() ? hop_at(hop).sent : hop_at(hop).received;
    messages.peers.push_back({parcel.rank});
    for (transport::MessageReader reader(parcel.bytes, "a scatter's request"); !reader.is_done();) {
      const auto request = reader.take<Request>();
      reader.expect(request.count > 0 && (own_.contains(request.owner) || hop + 1 < route_.hops()));
      Contribution contribution{
          request.tile, request.count, {0, 0, reader.take<Index>(request.count)}};
      contribution.elements.row = add_port(messages, int(messages.peers.size()) - 1, request);
      elements_to_pack_ += request.count;
      (own_.contains(request.owner) ? to_roots_[request.owner - own_.begin]
                                    : to_forward[request.owner])
          .push_back(contribution);
    }
  }

  /// Copies can be shared by any requests. Elements may be combined only node by node.
  void plan_forwarding(int hop, std::map<TileId, std::vector<Contribution>>& by_owner) {
    const collectives::Forest nodes = is_fetch()
                                          ? collectives::Forest{{TileId(0), TileId(team_.tiles())}}
                                          : route_.nodes_after(hop);
    for (auto& [owner, all] : by_owner) {
      std::ranges::sort(all, {}, &Contribution::tile);
      for (auto begin = all.begin(), end = begin; begin != all.end(); begin = end) {
        const auto node = std::ranges::upper_bound(nodes, begin->tile, {}, &TileRun::end);
        end = nodes.empty() ? begin + 1
                            : std::ranges::lower_bound(all, node->end, {}, &Contribution::tile);
        forward_as_one(hop, owner, {begin, end});
      }
    }
  }

  void forward_as_one(int hop, TileId owner, std::span<Contribution> contributions) {
    const std::vector<Index> roots = union_of(contributions);
    const Index count = roots.size();
    const RowId onward = ask(hop + 1, {contributions[0].tile, owner, count}, roots);
    Schedule::Hop& before = hop_at(is_fetch() ? hop + 1 : hop);
    const auto lists = renumber(contributions, roots);
    for_each_block(contributions, [&](Index block, std::span<const Contribution> pieces) {
      before.forwarding.begin_group(before.tasks.size());
      const Index first = block * kBlock;
      before.tasks.push_back({onward, first, std::min(kBlock, count - first)});
      plan_block(pieces, before.forwarding);
    });
  }

  /// Returns how many roots a reduce reaches.
  Index plan_block(std::span<const Contribution> pieces, Moves& moves) const {
    if (!is_fetch()) return plan_combination(pieces, kBlock, *purpose_.gaps, moves);
    for (const auto& [tile, count, roots, elements] : pieces)
      moves.add(packing(), {register_row(0), roots.first, roots.list}, elements, count);
    return 0;
  }

  void plan_roots(int tile) {
    Schedule::Tile& planned = schedule_.tiles[tile];
    for (const Contribution& contribution : to_roots_[tile]) planned.terms += contribution.count;
    std::vector<std::vector<Index>> lists;
    if (purpose_.totals == Totals::of_reached_roots) {
      planned.reached = union_of(to_roots_[tile]);
      lists = renumber(to_roots_[tile], planned.reached);
    }
    for_each_block(to_roots_[tile], [&](Index block, std::span<const Contribution> pieces) {
      planned.of_roots.begin_group(block);
      planned.reached_in_block.resize(block + 1);
      planned.reached_in_block[block] = plan_block(pieces, planned.of_roots);
    });
  }

  struct Asked {
    explicit Asked(std::size_t peer) : peer(int(peer)) {}
    Rank peer;
    collectives::Bytes bytes;
  };

  collectives::Team& team_;
  const Route& route_;
  Schedule::Purpose purpose_;
  Schedule& schedule_;
  TileRun own_;
  std::size_t elements_to_pack_ = 0;
  std::map<Rank, Asked> asked_;                      // By rank, for the next hop.
  std::vector<std::vector<Contribution>> to_roots_;  // By this worker's tiles.
};

}  // namespace

Schedule::Schedule(collectives::Team& team, const Route& route, const std::vector<Leaves>& leaves,
                   Purpose purpose)
    : hops(route.hops()), tiles(leaves.size()), rows(RowId(leaves.size())) {
  Planner(team, route, purpose, *this).plan(leaves);
}

}  // namespace tessel::scatter

// Requests travel from the leaves toward the roots, the way that a reduce's elements will, and each
// worker on the way sets room aside in its messages. Both ends of a message see the same requests
// in the same order, so they lay it out alike, and nothing has to come back.
#include "comm/scatter/schedule.h"

#include <algorithm>
#include <map>

#include "comm/collectives/all_to_all.h"
#include "comm/transport/message_reader.h"

namespace tessel::scatter {
namespace {

using Action = Moves::Action;
using collectives::Parcel;
using Kind = Schedule::Port::Kind;

/// Some of one tile's roots, that another tile or a node of tiles has leaves for. In a parcel the
/// roots follow it.
struct Request {
  TileId tile, owner;
  Index count;
  Kind kind;
};

constexpr std::size_t kMostSpread =
    64;  // The span of roots that are read in place, over their number.

/// Whether reading these elements where they lie would bring few others with them. If so, it is
/// cheaper than having them packed.
bool fill_their_lines(std::span<const Index> indices) {
  constexpr std::size_t kPerLine = 8, kFew = 128, kMostWaste = 3;
  if (indices.size() < kFew) return false;
  const auto [low, high] = std::ranges::minmax(indices);
  if (high - low > kMostSpread * indices.size()) return false;
  std::vector<bool> is_used(high / kPerLine - low / kPerLine + 1);
  for (const Index index : indices) is_used[index / kPerLine - low / kPerLine] = true;
  return std::size_t(std::ranges::count(is_used, true)) * kPerLine <= kMostWaste * indices.size();
}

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
    for (int tile = 0; tile < own_.size(); ++tile) plan_leaves(tile, leaves[tile]);
    std::vector<std::vector<Parcel>> arrived;  // Contributions point into these.
    for (int hop = 0; hop < route_.hops(); ++hop) {
      hop_at(hop).crosses_network = route_.crosses_network(hop);
      std::vector<Parcel> parcels;
      for (auto& [rank, asked] : std::exchange(asked_, {}))
        parcels.push_back({rank, std::move(asked.bytes)});
      std::map<int, std::vector<Contribution>> to_forward;  // By owner.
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
  RowId add_port(Schedule::Messages& messages, Rank peer, const Request& request) {
    Schedule::Peer& sizes = messages.peers[peer];
    const std::size_t at = request.kind == Kind::packed ? sizes.packed : std::size_t(request.owner);
    (request.kind == Kind::packed ? sizes.packed : sizes.in_place) += request.count;
    return messages.ports.emplace_back(schedule_.rows++, request.kind, peer, at).row;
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

  /// Leaves are always packed: reading those in place measured no faster.
  Kind kind_for(TileId owner, std::span<const Index> roots) const {
    const Rank next = route_.next(0, team_.owner_of(owner));
    // An aggregator has many tiles to show, and keeps room for each from its first root on.
    const bool has_room =
        next == team_.owner_of(owner) || roots.back() <= kMostSpread * roots.size();
    return is_fetch() && team_.endpoint().is_near(next) && has_room && fill_their_lines(roots)
               ? Kind::in_place
               : Kind::packed;
  }

  void plan_leaves(int tile, const Leaves& leaves) {
    Schedule::Tile& planned = schedule_.tiles[tile];
    constexpr Index kMostCached = 32 << 10;
    const Action packing = leaves.count > kMostCached ? Action::stream : Action::copy;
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
      const Request request{own_.begin + tile, owner, count, kind_for(owner, roots)};
      const Selection message{ask(0, request, roots), 0,
                              roots.first(request.kind == Kind::packed ? 0 : count)};
      if (is_fetch())
        planned.of_leaves.add(Action::copy, message, own_leaves, count);
      else
        planned.of_leaves.add(packing, own_leaves, message, count);
    }
    const RowId row = schedule_.leaves_row(tile);
    Selection from{row, 0, leaves.repeats}, to{row, 0, leaves.originals};
    if (is_fetch()) std::swap(from, to);
    planned.of_repeats.begin_group(0);
    planned.of_repeats.add(is_fetch() ? Action::copy : Action::append, from, to,
                           leaves.repeats.size());
  }

  void take_requests(int hop, const Parcel& parcel,
                     std::map<int, std::vector<Contribution>>& to_forward) {
    Schedule::Messages& messages = is_fetch() ? hop_at(hop).sent : hop_at(hop).received;
    messages.peers.push_back({parcel.rank});
    for (transport::MessageReader reader(parcel.bytes, "a scatter's request"); !reader.is_done();) {
      const auto request = reader.take<Request>();
      reader.expect(request.count > 0 && (own_.contains(request.owner) || hop + 1 < route_.hops()));
      Contribution contribution{
          request.tile, request.count, {0, 0, reader.take<Index>(request.count)}};
      contribution.elements.row = add_port(messages, int(messages.peers.size()) - 1, request);
      if (request.kind == Kind::in_place)
        contribution.elements.row = show(request.owner, contribution.roots.list.back());
      (own_.contains(request.owner) ? to_roots_[request.owner - own_.begin]
                                    : to_forward[request.owner])
          .push_back(contribution);
    }
  }

  /// Makes room in the window for a tile's roots up to `last`, and returns their row.
  RowId show(TileId owner, Index last) {
    const auto [shown, is_new] = schedule_.window.try_emplace(owner);
    if (is_new) shown->second.row = schedule_.rows++;
    shown->second.roots = std::max(shown->second.roots, last + 1);
    return shown->second.row;
  }

  bool is_shown(TileId owner, RowId row) const {
    const auto shown = schedule_.window.find(owner);
    return shown != schedule_.window.end() && shown->second.row == row;
  }

  /// Copies can be shared by any requests. Elements may be combined only node by node.
  void plan_forwarding(int hop, std::map<int, std::vector<Contribution>>& by_owner) {
    const collectives::Forest nodes =
        is_fetch() ? collectives::Forest{{0, team_.tiles()}} : route_.nodes_after(hop);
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
    const RowId onward = ask(hop + 1, {contributions[0].tile, owner, count, Kind::packed}, roots);
    Schedule::Hop& before = hop_at(is_fetch() ? hop + 1 : hop);
    const auto lists = renumber(contributions, roots);
    for_each_block(contributions, [&](Index block, std::span<const Contribution> pieces) {
      before.forwarding.begin_group(before.tasks.size());
      const Index first = block * kBlock;
      before.tasks.push_back({onward, first, std::min(kBlock, count - first)});
      plan_block(owner, pieces, before.forwarding);
      plan_showing(owner, first, pieces, {0, 0, roots}, before.forwarding);
    });
  }

  /// Returns how many roots a reduce reaches.
  Index plan_block(TileId owner, std::span<const Contribution> pieces, Moves& moves) const {
    if (!is_fetch()) return plan_combination(pieces, kBlock, *purpose_.gaps, moves);
    for (const auto& [tile, count, roots, elements] : pieces)
      if (!is_shown(owner, elements.row))
        moves.add(Action::copy, {register_row(0), roots.first, roots.list}, elements, count);
    return 0;
  }

  /// Copies into the window the part of a block that anybody reads in place. The block starts at
  /// the element `first`, and `roots` says which root each element is.
  void plan_showing(TileId owner, Index first, std::span<const Contribution> pieces,
                    Selection roots, Moves& moves) const {
    Index low = kBlock, high = 0;
    for (const Contribution& piece : pieces) {
      if (!is_shown(owner, piece.elements.row)) continue;
      roots.row = piece.elements.row;
      low = std::min(low, piece.roots[0]);
      high = std::max(high, piece.roots[piece.count - 1] + 1);
    }
    if (low < high)
      moves.add(Action::copy, {register_row(0), low}, roots.after(first + low), high - low);
  }

  void plan_roots(int tile) {
    Schedule::Tile& planned = schedule_.tiles[tile];
    std::vector<std::vector<Index>> lists;
    if (purpose_.totals == Totals::of_reached_roots) {
      planned.reached = union_of(to_roots_[tile]);
      lists = renumber(to_roots_[tile], planned.reached);
    }
    for_each_block(to_roots_[tile], [&](Index block, std::span<const Contribution> pieces) {
      planned.of_roots.begin_group(block);
      planned.reached_in_block.resize(block + 1);
      planned.reached_in_block[block] = plan_block(own_.begin + tile, pieces, planned.of_roots);
      plan_showing(own_.begin + tile, block * kBlock, pieces, {}, planned.of_roots);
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
  std::map<int, Asked> asked_;                       // By rank, for the next hop.
  std::vector<std::vector<Contribution>> to_roots_;  // By this worker's tiles.
};

}  // namespace

Schedule::Schedule(collectives::Team& team, const Route& route, const std::vector<Leaves>& leaves,
                   Purpose purpose)
    : hops(route.hops()), tiles(leaves.size()), rows(RowId(leaves.size())) {
  Planner(team, route, purpose, *this).plan(leaves);
}

}  // namespace tessel::scatter

// Requests travel from the leaves toward the roots, the way that a reduce's elements will, and each
// worker on the way sets room aside in its messages. Both ends of a message see the same requests
// in the same order, so they lay it out alike, and nothing has to come back.
// Only the places on a board do, which are known once the first hop's requests have all come.
//
//
// With deputies the route is taken twice: the first leg ends at them, and the second at the owners.
#include "comm/scatter/schedule.h"

#include <algorithm>
#include <climits>
#include <deque>
#include <map>
#include <set>
#include <utility>

#include "base/thresholds.h"
#include "comm/collectives/all_to_all.h"
#include "comm/scatter/board.h"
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
  Rank to;  // Where this leg ends.
};

/// By the roots' tile, and where they are bound for.
using Underway = std::map<std::pair<TileId, Rank>, std::vector<Contribution>>;

/// Where the node that has `tile` ends.
TileId end_of_node(const collectives::Forest& nodes, TileId tile) {
  return std::ranges::upper_bound(nodes, tile, {}, &TileRun::end)->end;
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

/// Where on a board each of this worker's leaves finds its root. The holders tell their readers.
class BoardPlaces {
 public:
  /// `sent` are the messages that the board replaces.
  BoardPlaces(const Schedule::Messages& sent, const std::vector<Leaves>& leaves)
      : sent_(sent), leaves_(leaves) {
    for (const Schedule::Peer& peer : sent.peers) of_peers_.emplace_back(peer.elements);
    for (const Leaves& of_tile : leaves) of_tiles_.emplace_back(of_tile.count, kUnknown);
  }

  /// Its roots count from `first` on the board. It is for a tile's leaves, or else for a port.
  void note(const Contribution& wanted, std::size_t first) {
    Selection to = wanted.elements;
    std::vector<Index>* places = nullptr;
    if (to.row < std::ssize(of_tiles_)) {
      places = &of_tiles_[to.row];
    } else {
      const Schedule::Port& port = sent_.ports[to.row - sent_.ports[0].row];
      places = &of_peers_[port.peer];
      to.first = std::int64_t(port.at);
    }
    for (std::size_t i = 0; i < wanted.count; ++i) (*places)[to[i]] = first + wanted.roots[i];
  }

  /// `awaited` has the leaves for each port of `received`.
  void trade(transport::Endpoint& endpoint, transport::Tag tag, const Schedule::Messages& received,
             std::span<const Selection> awaited) {
    for (std::size_t peer = 0; peer < of_peers_.size(); ++peer)
      endpoint.send(sent_.peers[peer].rank, tag, std::as_bytes(std::span(of_peers_[peer])));
    std::vector<transport::Buffer> answers;
    for (const auto& [rank, elements] : received.peers)
      answers.push_back(endpoint.receive(rank, tag, elements * sizeof(Index)));
    for (std::size_t i = 0; i < awaited.size(); ++i) {
      const Schedule::Port& port = received.ports[i];
      for (const Index* place = &answers[port.peer].as<Index>()[port.at];
           const Index leaf : awaited[i].list)
        of_tiles_[awaited[i].row][leaf] = *place++;
    }
  }

  /// Fills those of the tile's leaves whose places are known so far, in their own order.
  void add_moves(int tile, RowId board_row, Moves& moves) {
    constexpr std::size_t kPiece = 4096;  // A piece whose places are close gets a short list.
    std::vector<Index>& of_tile = of_tiles_[tile];
    for (std::size_t i = 0; i < leaves_[tile].repeats.size(); ++i)
      of_tile[leaves_[tile].repeats[i]] = of_tile[leaves_[tile].originals[i]];
    moves.begin_group(0);
    std::vector<Index> places, numbers;
    for (Index leaf = 0; leaf < of_tile.size();) {
      for (; leaf < of_tile.size() && places.size() < kPiece; ++leaf) {
        if (of_tile[leaf] == kUnknown) continue;
        places.push_back(of_tile[leaf]);
        numbers.push_back(leaf);
      }
      moves.add(Action::gather, {board_row, 0, places}, {tile, 0, numbers}, places.size());
      places.clear();
      numbers.clear();
    }
  }

 private:
  static constexpr Index kUnknown = UINT32_MAX;

  const Schedule::Messages& sent_;
  const std::vector<Leaves>& leaves_;
  std::vector<std::vector<Index>> of_peers_, of_tiles_;
};

class Planner {
 public:
  Planner(collectives::Team& team, const Route& route, const Deputies& deputies,
          Schedule::Purpose purpose, Schedule& schedule)
      : team_(team),
        route_(route),
        deputies_(deputies),
        purpose_(purpose),
        schedule_(schedule),
        own_(team.own_tiles()),
        to_roots_(own_.size()) {}

  void plan(const std::vector<Leaves>& leaves) {
    for (const Leaves& of_tile : leaves) elements_to_pack_ += is_fetch() ? 0 : of_tile.count;
    for (int tile = 0; tile < own_.size(); ++tile) plan_leaves(tile, leaves[tile]);
    std::vector<std::vector<Parcel>> arrived;  // Contributions point into these.
    for (int hop = 0; hop < hops(); ++hop) {
      hop_at(hop).crosses_network = route_.crosses_network(hop % route_.hops());
      std::vector<Parcel> parcels;
      for (auto& [rank, asked] : std::exchange(asked_, {}))
        parcels.push_back({rank, std::move(asked.bytes)});
      Underway to_forward;
      for (const Parcel& parcel : arrived.emplace_back(all_to_all(team_, std::move(parcels))))
        take_requests(hop, parcel, to_forward);
      if (hop == 0 && is_fetch()) plan_last_hop(leaves, to_forward);
      if (hop + 1 == route_.hops())
        plan_forwarding(hop, as_deputy_, whole_tree());
      else if (is_fetch())
        plan_forwarding(hop, to_forward, whole_tree());
      else if (!to_forward.empty())
        plan_forwarding(hop, to_forward,
                        hop < route_.hops() ? route_.nodes_after(hop) : collectives::Forest());
    }
    for (int tile = 0; tile < own_.size(); ++tile) plan_roots(tile);
  }

 private:
  bool is_fetch() const { return !purpose_.gaps; }
  int hops() const { return int(schedule_.hops.size()); }
  collectives::Forest whole_tree() const { return {{TileId(0), TileId(team_.tiles())}}; }
  Schedule::Hop& hop_at(int hop) { return schedule_.hops[is_fetch() ? hops() - 1 - hop : hop]; }

  /// Sets room aside for a request in the message for a peer, and returns its row.
  RowId add_port(Schedule::Messages& messages, int peer, const Request& request) {
    std::size_t& elements = messages.peers[peer].elements;
    const std::size_t at = std::exchange(elements, elements + request.count);
    const Rank rank = messages.peers[peer].rank;
    if (rank == team_.rank() || !team_.endpoint().is_near(rank))
      rows_read_here_.insert(schedule_.rows);
    return messages.ports.emplace_back(schedule_.rows++, peer, at).row;
  }

  RowId ask(int hop, const Request& request, std::span<const Index> roots) {
    Schedule::Messages& messages = is_fetch() ? hop_at(hop).received : hop_at(hop).sent;
    const Rank rank = route_.next(hop % route_.hops(), request.to);
    const auto [asked, is_new] = asked_.try_emplace(rank, messages.peers.size());
    if (is_new) messages.peers.push_back({rank});
    collectives::Bytes& bytes = asked->second.bytes;
    for (const auto part :
         {std::span<const std::byte>(std::as_bytes(std::span(&request, 1))), std::as_bytes(roots)})
      bytes.insert(bytes.end(), part.begin(), part.end());
    return add_port(messages, asked->second.peer, request);
  }

  /// How to fill a message. Few elements would still be in a cache when they are read, and so
  /// would any that this worker reads or writes to a socket itself.
  Action packing(RowId message) const {
    constexpr std::size_t kMostCached = 16 << 10;
    return elements_to_pack_ > kMostCached && !rows_read_here_.contains(message) ? Action::stream
                                                                                 : Action::copy;
  }

  void send_leaves(int tile, TileId owner, Rank to, std::span<const Index> roots,
                   std::span<const Index> numbers) {
    const Index count = roots.size();
    const Selection own_leaves{schedule_.leaves_row(tile), 0, numbers};
    const Selection message{ask(0, {own_.begin + tile, owner, count, to}, roots)};
    if (is_fetch())
      awaited_.push_back(own_leaves);
    else
      schedule_.tiles[tile].of_leaves.add(packing(message.row), own_leaves, message, count);
  }

  void plan_leaves(int tile, const Leaves& leaves) {
    Schedule::Tile& planned = schedule_.tiles[tile];
    planned.of_leaves.begin_group(0);
    for (const auto& [owner, begin, end] : leaves.owners) {
      const Index count = end - begin;
      const std::span roots(&leaves.roots[begin], count), numbers(&leaves.numbers[begin], count);
      const Rank rank = team_.owner_of(owner);
      if (own_.contains(owner)) {
        to_roots_[owner - own_.begin].push_back(
            {own_.begin + tile, count, {0, 0, roots}, {schedule_.leaves_row(tile), 0, numbers}});
      } else if (!deputies_.is_crowded(rank)) {
        send_leaves(tile, owner, rank, roots, numbers);
      } else {
        std::map<Rank, std::pair<std::vector<Index>, std::vector<Index>>> by_deputy;
        for (Index i = 0; i < count; ++i) {
          auto& [its_roots, its_numbers] = by_deputy[deputies_.meeting_place(rank, roots[i])];
          its_roots.push_back(roots[i]);
          its_numbers.push_back(numbers[i]);
        }
        for (auto& [deputy, its] : by_deputy)
          send_leaves(tile, owner, deputy, its.first, lists_.emplace_back(std::move(its.second)));
      }
    }
    const RowId row = schedule_.leaves_row(tile);
    Selection from{row, 0, leaves.repeats}, to{row, 0, leaves.originals};
    if (is_fetch()) std::swap(from, to);
    planned.of_repeats.begin_group(0);
    planned.of_repeats.add(is_fetch() ? Action::copy : Action::append, from, to,
                           leaves.repeats.size());
  }

  void take_requests(int hop, const Parcel& parcel, Underway& to_forward) {
    Schedule::Messages& messages = is_fetch() ? hop_at(hop).sent : hop_at(hop).received;
    messages.peers.push_back({parcel.rank});
    for (transport::MessageReader reader(parcel.bytes, "a scatter's request"); !reader.is_done();) {
      const auto request = reader.take<Request>();
      const bool has_arrived = request.to == team_.rank();
      reader.expect(request.count > 0 && (has_arrived || (hop + 1) % route_.hops() > 0));
      Contribution contribution{
          request.tile, request.count, {0, 0, reader.take<Index>(request.count)}};
      contribution.elements.row = add_port(messages, int(messages.peers.size()) - 1, request);
      elements_to_pack_ += request.count;
      if (!has_arrived)
        to_forward[{request.owner, request.to}].push_back(contribution);
      else if (own_.contains(request.owner))
        to_roots_[request.owner - own_.begin].push_back(contribution);
      else
        as_deputy_[{request.owner, team_.owner_of(request.owner)}].push_back(contribution);
    }
  }

  /// Lets a fetch end on a board if that pays, and otherwise in messages.
  void plan_last_hop(const std::vector<Leaves>& leaves, Underway& to_forward) {
    // Between machines boards were no faster, and perhaps slower, on the one kind of host that was
    // tried. Try them where a machine has over 16 workers (journal/one-copy-for-a-machine.md).
    const bool may_pay = team_.endpoint().placement().machines() <= threshold(1, INT_MAX);
    if (may_pay && !route_.crosses_network(0) && plan_board(leaves, to_forward)) return;
    for (std::size_t i = 0; const Selection& own : awaited_)
      schedule_.tiles[own.row].of_leaves.add(Action::copy, {hop_at(0).received.ports[i++].row}, own,
                                             own.list.size());
  }

  bool plan_board(const std::vector<Leaves>& leaves, Underway& to_forward) {
    std::vector<std::vector<Contribution>*> groups;  // Each has the roots of one tile.
    for (std::vector<Contribution>& group : to_roots_)
      if (!group.empty()) groups.push_back(&group);
    for (Underway* const underway : {&to_forward, &as_deputy_})
      for (auto& [key, group] : *underway) groups.push_back(&group);
    std::vector<std::vector<Index>> unions;
    std::size_t in_section = 0;
    for (const auto* const group : groups)
      in_section += unions.emplace_back(union_of(*group)).size();
    const auto section =
        agree_on_board(team_.endpoint(), elements_to_pack_, in_section, purpose_.most_bytes);
    const transport::Tag tag = team_.endpoint().new_tag();
    if (!section) return false;

    schedule_.board_row = schedule_.rows++;
    schedule_.board_elements = section->of_all;
    elements_to_pack_ = in_section;
    BoardPlaces places(hop_at(0).sent, leaves);
    for (std::size_t i = 0, first = section->first; i < groups.size(); ++i) {
      std::vector<Contribution>& group = *groups[i];
      const std::vector<Index>& roots = lists_.emplace_back(std::move(unions[i]));
      const auto lists = renumber(group, roots);
      for (const Contribution& wanted : group) places.note(wanted, first);
      const Selection on_board{schedule_.board_row, std::int64_t(first)};
      group = {{group[0].tile, roots.size(), {0, 0, roots}, on_board}};
      first += roots.size();
    }
    for (int tile = 0; tile < own_.size(); ++tile)
      places.add_moves(tile, schedule_.board_row, schedule_.tiles[tile].of_own_leaves);
    places.trade(team_.endpoint(), tag, hop_at(0).received, awaited_);
    for (int tile = 0; tile < own_.size(); ++tile)
      places.add_moves(tile, schedule_.board_row, schedule_.tiles[tile].of_leaves);
    hop_at(0).sent.ports = hop_at(0).received.ports = {};
    return true;
  }

  /// An owner keeps its own leaves, so nobody else can make up a node that has any of its tiles.
  collectives::Forest nodes_around(Rank owner) const {
    const TileRun its = team_.ownership().tiles_of(collectives::Run{owner, owner + 1});
    collectives::Forest nodes = collectives::cover({TileId(0), its.begin}, team_.tiles());
    for (const TileRun node : collectives::cover({its.end, TileId(team_.tiles())}, team_.tiles()))
      nodes.push_back(node);
    return nodes;
  }

  /// Copies can be shared by any requests. Elements may be combined only node by node.
  void plan_forwarding(int hop, Underway& underway, const collectives::Forest& nodes) {
    for (auto& [key, all] : underway) {
      const auto [owner, to] = key;
      const Rank rank = team_.owner_of(owner);
      const collectives::Forest around =
          !is_fetch() && deputies_.is_crowded(rank) ? nodes_around(rank) : whole_tree();
      std::ranges::sort(all, {}, &Contribution::tile);
      for (auto begin = all.begin(), end = begin; begin != all.end(); begin = end) {
        end = nodes.empty() ? begin + 1
                            : std::ranges::lower_bound(all,
                                                       std::min(end_of_node(nodes, begin->tile),
                                                                end_of_node(around, begin->tile)),
                                                       {}, &Contribution::tile);
        forward_as_one(hop, owner, to, {begin, end});
      }
    }
  }

  void forward_as_one(int hop, TileId owner, Rank to, std::span<Contribution> contributions) {
    const std::vector<Index> roots = union_of(contributions);
    const Index count = roots.size();
    const RowId onward = ask(hop + 1, {contributions[0].tile, owner, count, to}, roots);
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
      moves.add(packing(elements.row), {register_row(0), roots.first, roots.list}, elements, count);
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
  const Deputies& deputies_;
  Schedule::Purpose purpose_;
  Schedule& schedule_;
  TileRun own_;
  std::size_t elements_to_pack_ = 0;
  std::set<RowId> rows_read_here_;
  std::map<Rank, Asked> asked_;                      // By rank, for the next hop.
  std::vector<std::vector<Contribution>> to_roots_;  // By this worker's tiles.
  Underway as_deputy_;
  std::vector<Selection> awaited_;        // A fetch's leaves, for each port of its last hop.
  std::deque<std::vector<Index>> lists_;  // Selections point into these.
};

}  // namespace

Schedule::Schedule(collectives::Team& team, const Route& route, const Deputies& deputies,
                   const std::vector<Leaves>& leaves, Purpose purpose)
    : hops((deputies.empty() ? 1 : 2) * route.hops()),
      tiles(leaves.size()),
      rows(RowId(leaves.size())) {
  Planner(team, route, deputies, purpose, *this).plan(leaves);
  seal.use("a list of the elements that workers exchange",
           [this](Flat& flat) { flat(hops, tiles); });
}

}  // namespace tessel::scatter

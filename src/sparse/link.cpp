#include "sparse/link.h"

#include <algorithm>
#include <bit>
#include <map>

#include "collectives/setup.h"
#include "sparse/ship.h"

namespace tessel::sparse {
namespace {

using collectives::Team;

constexpr std::uint32_t kBlock = arrays::Blocks::kMostElements;
static_assert(kBlock < 65536, "offsets in a block have 16 bits");

class Squads {
 public:
  /// `peers` is how many others a worker would exchange with directly, on average.
  Squads(const Team& team, std::int64_t peers)
      : team_(team),
        size_(int(std::bit_floor(unsigned(std::clamp(team.tiles() / 2, 1, 16))))),
        crowded_(peers > std::max(100, 2 * (size_ + team.tiles() / size_))) {}

  int of(int tile) const { return tile / size_; }

  /// Only what all workers know decides this.
  bool may_relay() const {
    const int machines = team_.endpoint().placement().machines();
    return crowded_ || (size_ > 1 && machines > 1 && team_.tiles() > machines);
  }

  std::optional<int> relay_between(int holder, int owner) const {
    const int first = of(holder) * size_, count = std::min(size_, team_.tiles() - first);
    if (crowded_)
      return of(owner) == of(holder) ? std::nullopt : std::optional(first + owner % count);
    if (!may_relay() || count == 1 || machine_of(owner) == machine_of(holder)) return std::nullopt;
    for (int tile = first; tile < first + count; ++tile)
      if (machine_of(tile) != machine_of(holder)) return std::nullopt;
    return first + owner % count;
  }

 private:
  int machine_of(int tile) const {
    return team_.endpoint().placement().machine_of(team_.owner_of(tile));
  }

  const Team& team_;
  int size_;
  bool crowded_;  // So many messages that two steps cost less, even within a machine.
};

std::int64_t mean_peers(Team& team, const arrays::Layout& layout,
                        const std::vector<std::vector<std::int64_t>>& positions) {
  std::vector<bool> is_peer(team.size());
  for (Locator locator(layout); const std::vector<std::int64_t>& of_tile : positions)
    for (std::int64_t position : of_tile) is_peer[team.owner_of(locator.owner(position))] = true;
  return collectives::sum_of_all(team, std::count(is_peer.begin(), is_peer.end(), true)) /
         team.size();
}

/// Lays out messages: one for each worker, filled in the order of the calls. Letters from one
/// worker arrive as they were written, so both ends lay a message out alike.
class Messages {
 public:
  Messages(const Team& team, Link::Leg leg, std::vector<Link::Peer>& peers)
      : team_(team), leg_(leg), peers_(peers) {}

  Link::Place reserve(int tile, std::size_t count) {
    const auto [entry, added] = index_.try_emplace(team_.owner_of(tile), peers_.size());
    if (added) peers_.push_back({entry->first});
    std::size_t& size = peers_[entry->second].count;
    return {leg_, entry->second, std::exchange(size, size + count)};
  }

 private:
  const Team& team_;
  Link::Leg leg_;
  std::vector<Link::Peer>& peers_;
  std::map<int, std::uint32_t> index_;
};

/// Adds stretches for the elements from `place` on, whose local indices are `indices`. A long row
/// of consecutive indices needs no list, and is copied whole.
template <class Index>
void add_stretches(Link::Place place, const std::vector<Index>& indices,
                   std::vector<Link::Stretch>& stretches, std::vector<Index>& list) {
  constexpr std::size_t kLongRow = 64;
  const auto add = [&](std::size_t begin, std::size_t end, bool listed) {
    if (begin == end) return;
    stretches.push_back({{place.leg, place.peer, place.at + begin},
                         std::uint32_t(end - begin),
                         listed ? std::uint32_t(list.size()) : indices[begin],
                         listed});
    if (listed) list.insert(list.end(), indices.begin() + begin, indices.begin() + end);
  };
  std::size_t done = 0;
  for (std::size_t begin = 0, end = 0; begin < indices.size(); begin = end) {
    for (++end; end < indices.size() && indices[end] == indices[end - 1] + 1;) ++end;
    if (end - begin < kLongRow && end - begin < indices.size()) continue;
    add(done, begin, true);
    add(begin, done = end, false);
  }
  add(done, indices.size(), true);
}

/// Some addresses of one owner, in order, that a tile wants. It is what a letter says.
struct Request {
  int from = 0, owner = 0;
  std::span<const Address> addresses;
  Link::Place place;

  Letter letter_to(int tile) const {
    std::vector<Address> words(addresses.begin(), addresses.end());
    words.push_back(owner);
    return Letter::of<Address>(from, tile, words);
  }
  static Request in(const Letter& letter) {
    const auto words = letter.as<Address>();
    return {letter.from, int(words.back()), words.first(words.size() - 1)};
  }
  std::uint32_t block() const { return addresses.front() / kBlock; }
};

class Planner {
 public:
  Planner(Team& team, Link& link, Squads squads)
      : team_(team), link_(link), squads_(squads), locator_(*link.layout) {
    for (const Link::Leg leg : {Link::kDirect, Link::kInward, Link::kAcross}) {
      owning_.emplace_back(team, leg, link.peers[leg].owning);
      holding_.emplace_back(team, leg, link.peers[leg].holding);
    }
  }

  void plan(const std::vector<std::vector<std::int64_t>>& positions) {
    const collectives::Run own = team_.own_tiles();
    for (int i = 0; i < own.size(); ++i) plan_holder(own.begin + i, positions[i]);
    const std::vector<Letter> from_holders = deliver(team_, std::exchange(letters_, {}));

    std::vector<std::vector<Request>> for_owners(own.size());
    std::map<std::pair<int, int>, std::vector<Request>> for_relays;  // By relay and owner.
    for (const Letter& letter : from_holders) {
      if (const Request request = Request::in(letter); request.owner == letter.to)
        for_owners[letter.to - own.begin].push_back(placed(request, Link::kDirect));
      else
        for_relays[{letter.to, request.owner}].push_back(placed(request, Link::kInward));
    }
    for (const auto& [tiles, requests] : for_relays)
      plan_relay(tiles.first, tiles.second, requests);

    link_.has_relays = squads_.may_relay();
    if (link_.has_relays) letters_ = deliver(team_, std::move(letters_));
    for (const Letter& letter : letters_)
      for_owners[letter.to - own.begin].push_back(placed(Request::in(letter), Link::kAcross));
    for (int i = 0; i < own.size(); ++i) plan_owner(own.begin + i, for_owners[i]);
  }

 private:
  Request placed(Request request, Link::Leg leg) {
    request.place = holding_[leg].reserve(request.from, request.addresses.size());
    return request;
  }

  void plan_holder(int tile, std::span<const std::int64_t> positions) {
    std::vector<std::pair<std::uint64_t, std::uint32_t>> sorted;
    sorted.reserve(positions.size());
    for (std::int64_t position : positions)
      sorted.emplace_back(locator_.place(position), sorted.size());
    if (!std::ranges::is_sorted(sorted)) std::ranges::sort(sorted);

    Link::Holder& holder = link_.holders.emplace_back(Link::Holder{.slots = positions.size()});
    std::vector<std::uint32_t> slots;
    std::vector<Address> addresses;
    for (auto next = sorted.begin(); next != sorted.end(); slots.clear(), addresses.clear()) {
      const int owner = int(next->first >> 32);
      for (; next != sorted.end() && int(next->first >> 32) == owner; ++next) {
        addresses.push_back(Address(next->first));
        slots.push_back(next->second);
      }
      const std::optional<int> relay = squads_.relay_between(tile, owner);
      Messages& messages = owning_[relay ? Link::kInward : Link::kDirect];
      add_stretches(messages.reserve(relay.value_or(owner), slots.size()), slots, holder.stretches,
                    holder.list);
      letters_.push_back(Request{tile, owner, addresses}.letter_to(relay.value_or(owner)));
      if (owner != tile) link_.remote_slots += slots.size();
    }
  }

  void plan_relay(int tile, int owner, const std::vector<Request>& requests) {
    std::vector<Address> all, merged;
    for (const Request& request : requests) {
      merged.clear();
      std::ranges::set_union(all, request.addresses, std::back_inserter(merged));
      all.swap(merged);
    }
    Link::Relay& relay =
        link_.relays.emplace_back(Link::Relay{owning_[Link::kAcross].reserve(owner, all.size())});
    for (const Request& request : requests) {
      std::vector<std::uint32_t> indices;
      for (std::uint32_t index = 0; Address address : request.addresses) {
        while (all[index] != address) ++index;
        indices.push_back(index);
      }
      add_stretches(request.place, indices, relay.stretches, relay.list);
    }
    letters_.push_back(Request{tile, owner, all}.letter_to(owner));
  }

  void plan_owner(int tile, const std::vector<Request>& requests) {
    Link::Owner& owner = link_.owners.emplace_back(link_.layout->box(tile));
    std::vector<Request> parts;
    for (Request rest : requests)
      while (!rest.addresses.empty()) {
        const std::size_t count =
            std::ranges::upper_bound(rest.addresses, (rest.block() + 1) * kBlock - 1) -
            rest.addresses.begin();
        parts.emplace_back(rest).addresses = rest.addresses.first(count);
        rest.addresses = rest.addresses.subspan(count), rest.place.at += count;
      }
    if (parts.empty()) return;
    std::ranges::sort(parts, {},
                      [](const Request& part) { return std::pair(part.block(), part.from); });

    for (auto begin = parts.begin(), end = begin; begin != parts.end(); begin = end) {
      while (end != parts.end() && end->block() == begin->block() &&
             squads_.of(end->from) == squads_.of(begin->from))
        ++end;
      const bool first_in_block = owner.starts.size() <= begin->block();
      owner.starts.resize(begin->block() + 1, owner.stretches.size());
      // Added to zeros, or alone, a squad's sums give the same bits without a place of their own.
      add_squad({begin, end}, !first_in_block && end - begin > 1, owner);
    }
    owner.starts.resize(owner.blocks.count() + 1, owner.stretches.size());
  }

  static void add_squad(std::span<const Request> parts, bool summed_apart, Link::Owner& owner) {
    const std::size_t first = owner.stretches.size();
    std::vector<std::uint16_t> offsets;
    for (const Request& part : parts) {
      offsets.clear();
      for (Address address : part.addresses) offsets.push_back(address % kBlock);
      add_stretches(part.place, offsets, owner.stretches, owner.list);
    }
    for (Link::Stretch& stretch : std::span(owner.stretches).subspan(first))
      stretch.in_squad = summed_apart;
    owner.stretches[first].opens_squad = owner.stretches.back().closes_squad = summed_apart;
  }

  Team& team_;
  Link& link_;
  Squads squads_;
  Locator locator_;
  std::vector<Messages> owning_, holding_;  // By leg.
  std::vector<Letter> letters_;
};

std::optional<Link::Shortcut> find_shortcut(const Link& link, int rank) {
  const auto place_in = [&](const std::vector<Link::Peer>& peers) {
    return std::uint32_t(std::ranges::find(peers, rank, &Link::Peer::rank) - peers.begin());
  };
  const Link::Peers& peers = link.peers[Link::kDirect];
  const std::uint32_t self = place_in(peers.owning);
  if (link.holders.size() > 1) return std::nullopt;
  for (const Link::Stretch& stretch : link.holders[0].stretches)
    if (stretch.place.leg == Link::kDirect && stretch.place.peer == self && !stretch.listed &&
        stretch.count == peers.owning[self].count)
      return Link::Shortcut{self, place_in(peers.holding), stretch.first};
  return std::nullopt;
}

}  // namespace

Link::Owner::Owner(const arrays::Box& tile) : blocks(addressable_blocks(tile)) {
  for (std::int64_t block = 0; block < blocks.count(); ++block)
    sizes.push_back(blocks[block].size());
}

Link::Link(Team& team, arrays::SharedLayout shared_layout,
           const std::vector<std::vector<std::int64_t>>& positions)
    : layout(std::move(shared_layout)) {
  if (layout->is_replicated()) {
    owners.resize(positions.size());
    const std::vector<std::uint16_t>& sizes = (owners[0] = Owner(layout->region().box())).sizes;
    holders.resize(positions.size(),
                   {.slots = sizes.empty() ? 0 : (sizes.size() - 1) * kBlock + sizes.back()});
  } else {
    Planner(team, *this, Squads(team, mean_peers(team, *layout, positions))).plan(positions);
    shortcut = find_shortcut(*this, team.rank());
  }
}

}  // namespace tessel::sparse

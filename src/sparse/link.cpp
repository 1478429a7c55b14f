#include "sparse/link.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "sparse/ship.h"

namespace tessel::sparse {
namespace {

constexpr std::uint32_t kBlock = arrays::Blocks::kMostElements;
static_assert(kBlock < 65536, "offsets in a block have 16 bits");

/// Lays out messages: one for each worker, filled in the order of the calls.
class Messages {
 public:
  explicit Messages(std::vector<Link::Peer>& peers) : peers_(peers) {}

  Link::Stretch reserve(int rank, std::size_t count) {
    const auto [entry, added] = index_.try_emplace(rank, peers_.size());
    if (added) peers_.push_back({rank});
    std::size_t& size = peers_[entry->second].count;
    return {entry->second, std::uint32_t(count), std::exchange(size, size + count)};
  }

 private:
  std::vector<Link::Peer>& peers_;
  std::map<int, std::uint32_t> index_;
};

/// Adds stretches for the elements of `place`, whose local indices are `indices`. A long row of
/// consecutive indices needs no list, and is copied whole.
template <class Index>
void add_stretches(Link::Stretch place, std::span<const Index> indices,
                   std::vector<Link::Stretch>& stretches, std::vector<Index>& list) {
  constexpr std::size_t kLongRow = 64;
  const auto add = [&](std::size_t begin, std::size_t end, bool listed) {
    if (begin == end) return;
    stretches.push_back({place.peer, std::uint32_t(end - begin), place.at + begin,
                         listed ? std::uint32_t(list.size()) : indices[begin], listed});
    if (listed) list.insert(list.end(), indices.begin() + begin, indices.begin() + end);
  };
  std::size_t done = 0;
  for (std::size_t begin = 0, end = 0; begin < indices.size(); begin = end) {
    for (++end; end < indices.size() && indices[end] == indices[end - 1] + 1;) ++end;
    if (end - begin < kLongRow) continue;
    add(done, begin, true);
    add(begin, done = end, false);
  }
  add(done, indices.size(), true);
}

/// Plans a tile's slots, and writes to each of their owners the addresses that it wants.
Link::Holder plan_holder(const collectives::Team& team, int tile,
                         std::span<const std::int64_t> positions, Locator& locator,
                         Messages& messages, std::vector<Letter>& letters) {
  std::vector<std::pair<std::uint64_t, std::uint32_t>> sorted;
  sorted.reserve(positions.size());
  for (std::int64_t position : positions)
    sorted.emplace_back(locator.place(position), sorted.size());
  if (!std::ranges::is_sorted(sorted)) std::ranges::sort(sorted);

  Link::Holder holder{.slots = positions.size()};
  std::vector<std::uint32_t> slots;
  std::vector<Address> addresses;
  for (auto next = sorted.begin(); next != sorted.end(); slots.clear(), addresses.clear()) {
    const int owner = int(next->first >> 32);
    for (; next != sorted.end() && int(next->first >> 32) == owner; ++next) {
      addresses.push_back(Address(next->first));
      slots.push_back(next->second);
    }
    add_stretches<std::uint32_t>(messages.reserve(team.owner_of(owner), slots.size()), slots,
                                 holder.stretches, holder.list);
    letters.push_back(Letter::of<Address>(tile, owner, addresses));
  }
  return holder;
}

/// The part of a holder's letter that falls in one block.
struct Request {
  std::uint32_t block;
  Link::Stretch place;
  std::span<const Address> addresses;
};

void split_by_block(const Letter& letter, Link::Stretch place, std::vector<Request>& requests) {
  const auto addresses = letter.as<Address>();
  for (std::size_t begin = 0, end = 0; begin < addresses.size(); begin = end) {
    const std::uint32_t block = addresses[begin] / kBlock;
    while (end < addresses.size() && addresses[end] / kBlock == block) ++end;
    requests.push_back({block,
                        {.peer = place.peer, .at = place.at + begin},
                        addresses.subspan(begin, end - begin)});
  }
}

void plan_owner(std::vector<Request>& requests, Link::Owner& owner) {
  if (requests.empty()) return;
  std::ranges::stable_sort(requests, {}, &Request::block);
  std::vector<std::uint16_t> offsets;
  for (const Request& request : requests) {
    owner.starts.resize(request.block + 1, owner.stretches.size());
    offsets.clear();
    for (Address address : request.addresses) offsets.push_back(address % kBlock);
    add_stretches<std::uint16_t>(request.place, offsets, owner.stretches, owner.list);
  }
  owner.starts.resize(owner.blocks.count() + 1, owner.stretches.size());
}

std::optional<Link::Shortcut> find_shortcut(const Link& link, int rank) {
  const auto place_in = [&](const std::vector<Link::Peer>& peers) {
    return std::uint32_t(std::ranges::find(peers, rank, &Link::Peer::rank) - peers.begin());
  };
  const std::uint32_t self = place_in(link.owning_peers);
  if (link.holders.size() > 1) return std::nullopt;
  for (const Link::Stretch& stretch : link.holders[0].stretches)
    if (stretch.peer == self && !stretch.listed && stretch.count == link.owning_peers[self].count)
      return Link::Shortcut{self, place_in(link.holding_peers), stretch.first};
  return std::nullopt;
}

}  // namespace

Link::Owner::Owner(const arrays::Box& tile) : blocks(addressable_blocks(tile)) {
  for (std::int64_t block = 0; block < blocks.count(); ++block)
    sizes.push_back(blocks[block].size());
}

Link::Link(collectives::Team& team, arrays::SharedLayout shared_layout,
           const std::vector<std::vector<std::int64_t>>& positions)
    : layout(std::move(shared_layout)) {
  const collectives::Run own = team.own_tiles();
  owners.resize(own.size());
  if (layout->is_replicated()) {
    owners[0] = Owner(layout->region().box());
    const std::vector<std::uint16_t>& sizes = owners[0].sizes;
    holders.resize(own.size(),
                   {.slots = sizes.empty() ? 0 : (sizes.size() - 1) * kBlock + sizes.back()});
    return;
  }

  std::vector<Letter> letters;
  Locator locator(*layout);
  Messages with_owners(owning_peers), with_holders(holding_peers);
  for (int i = 0; i < own.size(); ++i)
    holders.push_back(
        plan_holder(team, own.begin + i, positions[i], locator, with_owners, letters));
  for (const Letter& letter : letters)
    if (letter.from != letter.to) remote_slots += letter.as<Address>().size();

  // Letters from one worker arrive as they were written, so both ends lay a message out alike.
  letters = deliver(team, std::move(letters));
  std::vector<std::vector<Request>> requests(own.size());
  for (const Letter& letter : letters)
    split_by_block(letter,
                   with_holders.reserve(team.owner_of(letter.from), letter.as<Address>().size()),
                   requests[letter.to - own.begin]);
  for (int i = 0; i < own.size(); ++i) {
    owners[i] = Owner(layout->box(own.begin + i));
    plan_owner(requests[i], owners[i]);
  }
  shortcut = find_shortcut(*this, team.rank());
}

}  // namespace tessel::sparse

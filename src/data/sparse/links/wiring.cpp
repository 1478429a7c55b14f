#include "data/sparse/links/wiring.h"

#include <algorithm>
#include <map>

#include "comm/collectives/all_to_all.h"
#include "comm/transport/message_reader.h"

namespace tessel::sparse {
namespace {

using collectives::Parcel;
using collectives::Team;
using Branch = Junction::Branch;

/// Lays out messages: one for each worker, filled in the order of the calls. Parcels from one
/// worker arrive as they were sent, so both ends lay a message out alike.
class Messages {
 public:
  Messages(std::uint32_t leg, std::vector<Wiring::Peer>& peers) : leg_(leg), peers_(peers) {}

  Place reserve(int rank, std::size_t count) {
    const auto [entry, added] = index_.try_emplace(rank, peers_.size());
    if (added) peers_.push_back({rank});
    std::size_t& size = peers_[entry->second].count;
    return {leg_, entry->second, std::exchange(size, size + count)};
  }

 private:
  std::uint32_t leg_;
  std::vector<Wiring::Peer>& peers_;
  std::map<int, std::uint32_t> index_;
};

/// Some addresses of one owner, in order, that a tile wants, or a node of tiles does.
struct Request {
  std::uint32_t leg = 0;
  int tile = 0, owner = 0;
  std::span<const Address> addresses;

  Parcel parcel_for(int rank) const {
    std::vector<Address> words{leg, Address(tile), Address(owner)};
    words.insert(words.end(), addresses.begin(), addresses.end());
    return Parcel::of(rank, words);
  }
  static Request in(const Parcel& parcel) {
    const auto words = parcel.as<Address>();
    transport::expect_framed(words.size() >= 3, "a request for a link");
    return {words[0], int(words[1]), int(words[2]), words.subspan(3)};
  }
};

std::vector<Address> union_of(std::span<const Branch> branches) {
  if (branches.size() == 1) return {branches[0].addresses.begin(), branches[0].addresses.end()};
  std::vector<Address> all;
  std::ranges::set_union(union_of(branches.first(branches.size() / 2)),
                         union_of(branches.subspan(branches.size() / 2)), std::back_inserter(all));
  return all;
}

class Planner {
 public:
  Planner(Team& team, const Relays& relays, Wiring::Merging merging, Wiring& wiring)
      : team_(team), relays_(relays), merging_(merging), wiring_(wiring) {
    wiring.legs.resize(relays.legs());
    for (std::uint32_t leg = 0; leg < wiring.legs.size(); ++leg) {
      owning_.emplace_back(leg, wiring.legs[leg].owning);
      holding_.emplace_back(leg, wiring.legs[leg].holding);
    }
  }

  void plan(const std::vector<TravelOrder>& slots) {
    const collectives::Run own = team_.own_tiles();
    for (int i = 0; i < own.size(); ++i) plan_holder(own.begin + i, slots[i]);

    std::vector<std::vector<Parcel>> arrived;  // Branches point into these.
    std::vector<std::vector<Branch>> of_owners(own.size());
    for (int leg = 1; leg < relays_.legs(); ++leg) {
      std::map<int, std::vector<Branch>> to_relay;  // By owner.
      for (const Parcel& parcel :
           arrived.emplace_back(collectives::all_to_all(team_, std::exchange(parcels_, {})))) {
        const Request request = Request::in(parcel);
        (own.contains(request.owner) ? of_owners[request.owner - own.begin]
                                     : to_relay[request.owner])
            .push_back({request.tile, request.addresses,
                        holding_[request.leg].reserve(parcel.rank, request.addresses.size())});
      }
      if (!to_relay.empty()) plan_relays(leg, to_relay);
    }
    for (const std::vector<Branch>& branches : of_owners) {
      if (merging_ == Wiring::Merging::in_order) {
        wiring_.brackets.emplace_back(branches);
      } else {
        wiring_.owners.emplace_back(branches);
      }
    }
  }

 private:
  Place ask(const Request& request) {
    const int rank = relays_.toward(request.leg, team_.owner_of(request.owner));
    parcels_.push_back(request.parcel_for(rank));
    return owning_[request.leg].reserve(rank, request.addresses.size());
  }

  void plan_holder(int tile, const TravelOrder& slots) {
    Wiring::Holder& holder = wiring_.holders.emplace_back();
    for (const auto& [owner, begin, end] : slots.owners) {
      const std::uint32_t leg = team_.own_tiles().contains(owner) ? Wiring::kOwnLeg : 1;
      const Place place = ask({leg, tile, owner, {&slots.addresses[begin], end - begin}});
      add_stretches<std::uint32_t>(place, {&slots.numbers[begin], end - begin}, holder.stretches,
                                   holder.list);
    }
  }

  void plan_relays(int leg, std::map<int, std::vector<Branch>>& by_owner) {
    const collectives::Forest nodes = merging_ == Wiring::Merging::all
                                          ? collectives::Forest{{0, team_.tiles()}}
                                          : relays_.nodes_in_group(leg);
    for (auto& [owner, branches] : by_owner) {
      std::ranges::sort(branches, {}, &Branch::tile);
      for (auto begin = branches.begin(), end = begin; begin != branches.end(); begin = end) {
        const auto node = std::ranges::upper_bound(nodes, begin->tile, {}, &collectives::Run::end);
        end = std::ranges::lower_bound(branches, node->end, {}, &Branch::tile);
        plan_relay(leg, owner, {begin, end});
      }
    }
  }

  void plan_relay(std::uint32_t leg, int owner, std::vector<Branch> branches) {
    const std::vector<Address> all = union_of(branches);
    std::vector<std::vector<Address>> places_in_all;
    for (Branch& branch : branches) {
      std::vector<Address>& places = places_in_all.emplace_back();
      for (Address place = 0; Address address : branch.addresses) {
        while (all[place] != address) ++place;
        places.push_back(place);
      }
      branch.addresses = places;
    }
    Wiring::Relay& relay = wiring_.legs[leg].relays.emplace_back();
    relay.onward = ask({leg + 1, branches[0].tile, owner, all});
    relay.count = all.size();
    if (merging_ == Wiring::Merging::in_order) {
      relay.bracket = Bracket(std::move(branches));
    } else {
      relay.junction = Junction(branches);
    }
  }

  Team& team_;
  const Relays& relays_;
  Wiring::Merging merging_;
  Wiring& wiring_;
  std::vector<Messages> owning_, holding_;  // By leg.
  std::vector<Parcel> parcels_;
};

std::optional<std::uint32_t> find_shortcut(const Wiring& wiring) {
  if (wiring.holders.size() > 1) return std::nullopt;
  for (const Stretch& stretch : wiring.holders[0].stretches)
    if (stretch.place.leg == Wiring::kOwnLeg && !stretch.listed &&
        stretch.count == wiring.legs[Wiring::kOwnLeg].owning[0].count)
      return stretch.first;
  return std::nullopt;
}

}  // namespace

Wiring::Wiring(Team& team, const Relays& relays, Merging merging,
               const std::vector<TravelOrder>& slots) {
  Planner(team, relays, merging, *this).plan(slots);
  shortcut = find_shortcut(*this);
}

}  // namespace tessel::sparse

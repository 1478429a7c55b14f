#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "collectives/team.h"
#include "sparse/locator.h"

namespace tessel::sparse {

/// The exchange plan for one side of an operator, its rows or its columns.
///
/// A tile that holds nonzeros has a slot for each position of this side that they touch. The plan
/// joins the slots to the tiles that own those positions in a vector, and serves both ways: values
/// are spread from owners to slots, and partial sums are collected from slots by owners. Only
/// touched positions travel, in one message for each pair of workers.
///
/// Consecutive tiles form squads, by T alone. A position's slots are added up within each squad, in
/// order, and then squad by squad. So a squad that is all on one machine can deal with an owner on
/// another through one of its tiles, the relay, without changing a bit: each value then crosses
/// the network once, and in fewer messages. Where nearly every worker has something for every
/// other, all squads use relays, and a worker sends about 16 + T / 16 messages rather than T.
///
/// If the vector is replicated there is no plan: every tile has a slot for every address.
struct Link {
  enum Leg : std::uint8_t {
    kDirect,  // Between a holder and an owner.
    kInward,  // Between a holder and a relay.
    kAcross,  // Between a relay and an owner.
    kLegs,
  };

  /// A worker, and how many elements pass between it and this one.
  struct Peer {
    int rank = 0;
    std::size_t count = 0;
  };
  /// This worker's peers on one leg, toward the owners and toward the holders.
  struct Peers {
    std::vector<Peer> owning, holding;
  };

  /// An element's place in the message for a peer.
  struct Place {
    Leg leg = kDirect;
    std::uint32_t peer = 0;
    std::size_t at = 0;
  };

  /// `count` elements that lie from a place on. Their indices in a local vector are `first`,
  /// `first` + 1, ... or, if they are `listed`, are in a list from `first` on.
  struct Stretch {
    Place place;
    std::uint32_t count = 0, first = 0;
    bool listed = false;
    /// For an owner: it is summed with others of its squad before it joins the result.
    bool in_squad = false, opens_squad = false, closes_squad = false;
  };

  /// A tile as a holder of slots.
  struct Holder {
    std::size_t slots = 0;
    std::vector<Stretch> stretches;
    std::vector<std::uint32_t> list;
  };

  /// What this worker relays between one squad and one owner. Its local vector is the part of a
  /// message from `across` on.
  struct Relay {
    Place across;
    std::vector<Stretch> stretches;  // In the order of their holders' tiles.
    std::vector<std::uint32_t> list;
  };

  /// A tile as an owner of blocks.
  struct Owner {
    Owner() = default;
    explicit Owner(const arrays::Box& tile);

    arrays::Blocks blocks;
    std::vector<std::uint16_t> sizes;   // Of the blocks.
    std::vector<std::uint32_t> starts;  // Of each block's stretches. Empty if there are none.
    std::vector<Stretch> stretches;     // Within a block, in the order of their holders' tiles.
    std::vector<std::uint16_t> list;

    std::span<const Stretch> in_block(std::int64_t block) const {
      if (starts.empty()) return {};
      return std::span(stretches).subspan(starts[block], starts[block + 1] - starts[block]);
    }
  };

  /// If the message from this worker to itself is just a run of one tile's slots, it need not be
  /// copied to them or from them.
  struct Shortcut {
    std::uint32_t owning_peer = 0, holding_peer = 0, first_slot = 0;
  };

  Link() = default;
  /// `positions` has, for each of this worker's tiles, the row-major position of each slot.
  /// Collective.
  Link(collectives::Team& team, arrays::SharedLayout layout,
       const std::vector<std::vector<std::int64_t>>& positions);

  arrays::SharedLayout layout;
  std::vector<Holder> holders;  // By this worker's tiles, from 0.
  std::vector<Owner> owners;    // Likewise. The first has all of a replicated vector.
  std::vector<Relay> relays;
  std::array<Peers, kLegs> peers;
  bool has_relays = false;  // Whether any worker might.
  std::optional<Shortcut> shortcut;
  /// Slots whose position another tile owns, on this worker.
  std::int64_t remote_slots = 0;
};

}  // namespace tessel::sparse

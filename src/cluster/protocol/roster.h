// Who takes part in an epoch, and in which role.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/job/tuning.h"
#include "cluster/checkpoint/record.h"
#include "cluster/protocol/accounts.h"
#include "comm/collectives/tiles.h"

namespace tessel::protocol {

using checkpoint::BulkAddress;
using checkpoint::CheckpointId;
using checkpoint::Epoch;
using checkpoint::Holding;
using checkpoint::Record;
using checkpoint::RecordVersion;
using checkpoint::StoreId;
using checkpoint::TileRun;

/// Names one life of one node or client, and says how to reach it. Empty for nobody.
using Peer = std::string;

/// Where a client takes outputs.
struct Recipient {
  std::vector<std::string> addresses;
  std::string life;  // New with each client, which may see other directories than the last did.

  bool operator==(const Recipient&) const = default;
  TESSEL_FIELDS(addresses, life)
};

/// What the protocol needs to know of a job. The rest is in `payload`, for the workers.
struct JobTerms {
  int processes = 1, tiles = 1, threads = 1, machines = 2, spares = 0;
  bool saves = true;
  std::int64_t pause_limit_s = 600;
  std::string archive;  // A shared directory, or empty.
  std::int64_t save_period_s = 60, archive_period_s = 600;
  std::vector<CheckpointId> archived;  // Those that seemed whole there, when last heard of.
  int fan_out = 32;                    // Of the tree that carries an epoch's orders and reports.
  std::int64_t iterations = 0;         // At most, or 0 if that cannot be told beforehand.
  std::string payload;
  std::uint64_t hash = 0;   // Of all that a client must share with its coordinator.
  Recipient reception;      // The latest client's.
  bool is_tunable = false;  // As in job::Job.
  job::Changes changes;
  bool may_shrink = false;  // Rather than pause for want of machines, it uses fewer processes.

  bool has_archived(const CheckpointId& checkpoint) const;
  /// The archived checkpoint of this iteration, if there is one.
  std::optional<CheckpointId> archived_at(std::int64_t iteration) const;
  TESSEL_FIELDS(processes, tiles, threads, machines, spares, saves, pause_limit_s, archive,
                save_period_s, archive_period_s, archived, fan_out, iterations, payload, hash,
                reception, is_tunable, changes, may_shrink)
};

/// A network that is faster than a node's own address, and that it has tried.
struct NetworkOffer {
  std::string network;  // Its name is the same on all the machines, as `interface` may not be.
  std::string interface;
  int megabits = 0;  // In a second.
  BulkAddress server;
  TESSEL_FIELDS(network, interface, megabits, server)
};

/// How a node introduces itself.
struct NodeProfile {
  Peer peer;
  StoreId store = 0;  // 0 until a coordinator has named it.
  std::string name, scratch;
  std::string domain;  // Its rack or switch, if that is known. See failure_domains.h.
  std::string kernel;  // Nodes with the same kernel die together, so they are one machine.
  int pid = 0, slots = 0;
  int room = 0;  // How many workers it has cores for, if the job's machines differ in that.
  BulkAddress server;
  std::string caveat;                // Something that the user should be told about this machine.
  std::optional<Accounts> resigned;  // It has just stopped coordinating, and kept these.
  bool is_leaving = false;           // As after `Leaving`.
  bool shares_directory = true;  // The job's. So it can note saves there while no client listens.
  std::vector<NetworkOffer> networks;
  TESSEL_FIELDS(networks, peer, store, name, scratch, domain, kernel, pid, slots, room, server,
                caveat, resigned, is_leaving, shares_directory)
};

struct Seat {
  Peer peer;
  std::string name;
  BulkAddress server;
  /// Of a holder: the seat that keeps the second copy of its tiles, and the one whose it keeps.
  int partner = 0, ward = 0;
  TESSEL_FIELDS(peer, name, server, partner, ward)
};

/// A place in the tree above all seats: the coordinator's.
inline constexpr int kRootSeat = -1;

/// Each of the first `holders` seats keeps its own workers' tiles and those of one other, its ward.
/// The other seats are spares, which keep only the record.
///
/// Orders go down a tree of the holders, while spares hang from the root, so that none waits for a
/// spare. The root's children and the deputies have the whole roster; every
/// other seat has an excerpt, which names only its own subtree and a few more.
struct Roster {
  /// Consecutive seats with as many workers each. Ranks follow the order of the seats.
  struct Row {
    int seats = 0, workers = 0;
    TESSEL_FIELDS(seats, workers)
  };

  Epoch epoch;
  std::vector<Row> rows;
  std::map<int, Seat> seats;  // Those that are known here.
  int holders = 0;
  int processes = 1, tiles = 1, fan_out = 32;

  void add(const NodeProfile& machine, int workers);
  /// Whom a seat must know: itself, those that it exchanges orders or tiles with, and the next two,
  /// so that the survivors of a loss can still find one another.
  std::vector<int> acquaintances_of(int seat) const;
  Roster excerpt_for(int seat) const;
  /// Whether `seat` can use it without further checks. It may have come over the network.
  bool serves(int seat) const;

  int size() const;
  bool has(int seat) const { return 0 <= seat && seat < size(); }
  bool is_spare(int seat) const { return seat >= holders; }
  /// Nothing unless it is among the known seats.
  std::optional<int> seat_of(const Peer& peer) const;
  collectives::Run ranks_of(int seat) const;
  int seat_with(int rank) const;

  int partner_of(int seat) const { return seats.at(seat).partner; }
  /// The tiles of these seats' workers, and those that a seat keeps for another. They may be none.
  TileRun tiles_of(collectives::Run run) const;
  TileRun tiles_of(int seat) const { return tiles_of({seat, seat + 1}); }
  TileRun guarded_by(int seat) const;

  /// The first to succeed a lost coordinator. They hold the same tiles, so one of them survives
  /// whatever the job can survive.
  std::array<int, 2> deputies() const { return {0, partner_of(0)}; }
  /// How many turns a seat leaves to others when the coordinator, which had the seat `lost`, goes.
  int turn_of(int seat, std::optional<int> lost) const;

  int parent_of(int seat) const { return is_spare(seat) ? kRootSeat : seat / fan_out - 1; }
  /// Only holders.
  collectives::Run children_of(collectives::Run run) const;
  collectives::Run children_of(int seat) const { return children_of({seat, seat + 1}); }
  /// The seat, its children, their children and so on.
  std::vector<collectives::Run> subtree_of(int seat) const;
  TESSEL_FIELDS(epoch, rows, seats, holders, processes, tiles, fan_out)
};

}  // namespace tessel::protocol

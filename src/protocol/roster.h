// Who takes part in an epoch, and in which role.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "checkpoint/record.h"
#include "collectives/tiles.h"

namespace tessel::protocol {

using checkpoint::CheckpointId;
using checkpoint::Dock;
using checkpoint::Epoch;
using checkpoint::Holding;
using checkpoint::Record;
using checkpoint::StoreId;
using checkpoint::TileRun;

/// Names one life of one node or client, and says how to reach it. Empty for nobody.
using Peer = std::string;

/// What the protocol needs to know of a job. The rest is in `payload`, for the workers.
struct JobTerms {
  int processes = 1, tiles = 1, threads = 1, machines = 2, spares = 0;
  bool saves = true;
  std::int64_t pause_limit_s = 600;
  std::string archive;  // A shared directory, or empty.
  std::int64_t archive_period_s = 600;
  CheckpointId archived;               // The latest that was there when the job was submitted.
  std::vector<std::string> etcd_urls;  // A site's own etcd.
  int fan_out = 32;                    // Of the tree that carries an epoch's orders and reports.
  std::string payload;
  TESSEL_FIELDS(processes, tiles, threads, machines, spares, saves, pause_limit_s, archive,
                archive_period_s, archived, etcd_urls, fan_out, payload)
};

/// How a node introduces itself.
struct Profile {
  Peer peer;
  StoreId store = 0;
  std::string name, scratch;
  std::string kernel;  // Nodes with the same kernel die together, so they are one machine.
  int pid = 0, slots = 0;
  Dock dock;
  std::string caveat;  // Something that the user should be told about this machine.
  TESSEL_FIELDS(peer, store, name, scratch, kernel, pid, slots, dock, caveat)
};

struct Seat {
  Peer peer;
  std::string name;
  Dock dock;
  int first_rank = 0, end_rank = 0;

  int workers() const { return end_rank - first_rank; }
  TESSEL_FIELDS(peer, name, dock, first_rank, end_rank)
};

/// A place in the tree above all seats: the coordinator's.
inline constexpr int root_seat = -1;

/// The first `holders` seats form a ring, in which each keeps its own workers' tiles and those of
/// the seat before. The other seats are spares, which keep only the record.
struct Roster {
  Epoch epoch;
  std::vector<Seat> seats;
  int holders = 0;
  int processes = 1, tiles = 1, fan_out = 32;

  int size() const { return static_cast<int>(seats.size()); }
  /// Whether it can be used without further checks. It may have come over the network.
  bool valid() const;

  int partner_of(int seat) const;
  /// The tiles of this seat's workers, and those that it keeps for another. Either may be empty.
  TileRun tiles_of(int seat) const;
  TileRun guarded_by(int seat) const;

  int parent_of(int seat) const { return seat / fan_out - 1; }
  collectives::Run children_of(int seat) const;
  TESSEL_FIELDS(epoch, seats, holders, processes, tiles, fan_out)
};

}  // namespace tessel::protocol

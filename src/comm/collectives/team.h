// Rounds: the reductions that all workers do together.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/field.h"
#include "comm/collectives/tiles.h"
#include "comm/transport/endpoint.h"

namespace tessel::collectives {

class AllReduce;
class Pigeonholes;
class Routes;

/// All the workers of a job, as one of them sees them. Whatever takes a team is collective: every
/// worker does it, in the same order.
class Team {
 public:
  Team(transport::Endpoint& endpoint, int tiles);
  ~Team();

  transport::Endpoint& endpoint() const { return endpoint_; }
  Rank rank() const { return endpoint_.rank(); }
  int size() const { return endpoint_.size(); }
  int tiles() const { return ownership_.tiles(); }
  const Ownership& ownership() const { return ownership_; }
  TileRun own_tiles() const { return ownership_.tiles_of(rank()); }
  Rank owner_of(TileId tile) const { return ownership_.owner_of(tile); }

  /// Says when a field's result is there.
  using Ticket = std::int64_t;

  /// Adds a field to the next round, whoever starts it. Its states are read and its result is
  /// written during that round, so both must stay in place, and be left alone, until `has_result`.
  Ticket enqueue(Field field);
  bool has_result(Ticket ticket) const { return ticket <= finished_; }
  bool is_queued(Ticket ticket) const { return ticket > started_; }
  /// Returns once the result is there. That costs a round only if none has carried the field yet.
  void await(Ticket ticket);
  /// Starts a round for all that is enqueued, if anything is, so that other work can overlap it.
  void start_round();
  /// Sends the next round's long fields on their way, before a wait for something that its other
  /// fields need. Those are then short, and overtake them.
  void send_long_fields_ahead();
  /// How many rounds have been started.
  std::int64_t rounds() const { return started_ + other_rounds_; }
  /// Counts a round that was made by other means, such as a scan.
  void count_round() { ++other_rounds_; }

  /// Combines these fields now, leaving the queue alone. For set-up: it is not counted as a round.
  /// There is one state for each worker, not for each tile.
  void all_reduce_by_rank(std::span<const Field> fields);

  /// For a collective that is about to follow them.
  const Routes& routes(std::source_location where = std::source_location::current()) const {
    endpoint_.check_lockstep([] { return std::string(); }, where);
    return *routes_;
  }
  Pigeonholes& pigeonholes() { return *pigeonholes_; }

 private:
  void finish_round();

  transport::Endpoint& endpoint_;
  Ownership ownership_;
  std::unique_ptr<Routes> routes_;
  std::unique_ptr<Pigeonholes> pigeonholes_;
  std::unique_ptr<AllReduce> by_tile_, by_rank_, ahead_;
  std::vector<Field> queued_, under_way_, sent_ahead_;
  Ticket started_ = 0, finished_ = 0;
  std::int64_t other_rounds_ = 0;
};

}  // namespace tessel::collectives

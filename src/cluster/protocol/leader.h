#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/choice.h"
#include "cluster/protocol/clients.h"
#include "cluster/protocol/replicator.h"
#include "cluster/protocol/report_merger.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// Leads one epoch from the root of its tree: starts the workers, and then runs one save after
/// another. A save is two trips through the tree, with one sync on each holder in each:
///
///   stored    every holder has synced the copies that it is to hold
///   Commit    so every holder may record the checkpoint
///   recorded  every holder has synced that record; the `Replicator` sees to a majority
///   Release   so it is saved: clients hear of it, and the workers may go on
///
/// Any failure of a holder ends the epoch, and the leader with it.
class Leader {
 public:
  Leader(Messenger& messenger, Clients& clients, const JobTerms& job, Archiving& archiving,
         Pacer& pacer, Choice choice, std::int64_t now);

  void hear(const Peer& child, Report report);
  void hear_client_accept();
  /// False if the epoch cannot go on without that machine.
  bool lose(const Peer& peer);
  /// `reached` is the iteration that every worker has completed. `disks_work` counts only in a
  /// stop.
  void tick(std::int64_t reached, bool disks_work);
  /// Brings the next save forward, to the end of the current iteration. See pacing.h.
  void hasten();
  /// The same, but it waits for that end however long it takes.
  void hasten_at_leisure();
  /// Nothing until the epoch has made a new save.
  const std::optional<Needs>& needs() const { return needs_; }
  /// Makes a save that no worker has passed, holds them there, and then is `at_rest`.
  void bring_to_rest();
  /// Makes one more save if the workers come to it, archives the latest, and then is `stopped`.
  void stop();
  /// The machines are about to be taken away, so a stop waits less for the workers.
  void hurry() { stop_patience_ = ticks::hurried; }
  /// Has that spare keep the copy that `seat` keeps for its ward, from some later save on. One at a
  /// time.
  void relieve(int seat, const Peer& spare);
  bool is_relieving() const { return coming_relief_.has_value(); }
  /// Tells clients that the workers are computing, unless they have been told.
  void announce_computing();

  const Roster& roster() const { return choice_.roster; }
  const CheckpointId& origin() const { return choice_.record.checkpoint; }
  const Record& record() const { return replicator_.record(); }
  bool has_seat(const Peer& peer) const { return seat_of_.contains(peer); }
  /// A stand-in is one too, although it has a spare's seat.
  bool is_holder(const Peer& peer) const {
    return has_seat(peer) && (!roster().is_spare(seat_of(peer)) || is_stand_in(seat_of(peer)));
  }
  /// The seat that now keeps the second copy of that one's tiles.
  int partner_of(int seat) const;
  int seat_of(const Peer& peer) const { return seat_of_.at(peer); }
  std::vector<Status::Worker> workers_of(const Peer& peer) const;
  bool computing() const { return computing_; }
  bool awaits_spares() const { return acceptance_.has_value(); }
  /// The machines have adopted the epoch, and it begins once the client accepts it too.
  bool awaits_client() const { return awaits_client_; }
  const Pace& pace() const { return pace_; }
  /// In ticks, or since the epoch began.
  std::int64_t since_save() const { return since_save_; }
  bool stopped() const { return stopped_; }
  bool at_rest() const { return at_rest_; }
  /// The latest point that this epoch has saved, if any.
  std::optional<job::Point> saved() const { return saved_; }

 private:
  void order(decltype(Order::what) what);
  void go_on_if_chosen();
  void hear_spare(const Peer& spare, Report report);
  void hear_stored(int seat, Report report);
  bool is_stand_in(int seat) const;
  void ask_client();
  void begin();
  void introduce(std::vector<WorkerContact> workers);
  void announce(const Needs& needs);
  void commit(job::Point point);
  void release(const Report& recorded);
  void note_archived();
  bool is_archiving_last_save() const { return last_commit_ && archival_; }
  void retime(const Report& held);
  void urge_if_overdue();
  void time_iterations(std::int64_t reached);
  bool awaits_last_save() const;

  Messenger& messenger_;
  Clients& clients_;
  const JobTerms& job_;
  Archiving& archiving_;
  Pacer& pacer_;
  std::int64_t now_;  // The coordinator's ticks.
  Choice choice_;
  std::map<Peer, int> seat_of_;
  ReportMerger reports_;
  ReportMerger copies_{1};        // Of the tree as a whole, and of each stand-in.
  std::map<int, int> stand_ins_;  // By their wards' seats.
  std::optional<Relief> coming_relief_;
  bool is_relief_ready_ = false;
  Replicator replicator_;
  RecordVersion proposed_;            // By the adoption, and then by the last commit.
  std::optional<Report> acceptance_;  // The holders' answer to that, until it is chosen.
  std::vector<int> pids_;             // By rank.
  bool awaits_client_ = false, running_ = false, computing_ = false, stopped_ = false;
  std::optional<job::Point> saved_, committing_;
  Pace pace_;
  Gate gate_;
  bool hastened_ = false;                     // The save that `gate_` names.
  bool is_leisurely_ = false;                 // Nothing but its cheapness has called for that.
  std::optional<std::int64_t> since_retime_;  // Of that one.
  std::int64_t since_save_ = 0, since_announcement_ = 0;
  std::int64_t reached_ = 0, since_iteration_ = 0, iteration_took_ = 0;
  std::optional<int> stopping_for_;
  int last_save_stuck_for_ = 0, stop_patience_ = ticks::longest_last_save;
  std::optional<Needs> needs_;
  bool last_commit_ = false;
  /// The checkpoint that is being copied to the archive. Later ones may be saved meanwhile.
  struct Archival {
    job::Point point;
    std::optional<std::string> error;  // Once every holder has answered. Empty if all is well.
  };
  std::optional<Archival> archival_;
  bool wants_rest_ = false, at_rest_ = false;
};

}  // namespace tessel::protocol

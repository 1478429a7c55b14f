#pragma once

#include <map>
#include <optional>

#include "cluster/protocol/report_merger.h"
#include "cluster/protocol/timing.h"
#include "cluster/protocol/world.h"

namespace tessel::protocol {

/// A node's part in epochs, as Paxos's acceptor: it keeps its promises, obeys the orders of the one
/// epoch that it has promised, passes them down the tree and reports back up.
class Member {
 public:
  Member(World world, Peer self, checkpoint::HardState hard_state)
      : world_(world),
        self_(std::move(self)),
        hard_state_(std::move(hard_state)),
        current_(hard_state_.store == 0) {}

  const checkpoint::HardState& hard_state() const { return hard_state_; }
  /// Of the last epoch that it took part in since it started, if any.
  const std::optional<JobTerms>& job() const { return job_; }
  const Roster& roster() const { return roster_; }
  int seat() const { return seat_; }
  /// The last iteration that it has heard is saved. That from which an epoch begins may not be.
  Witness saved() const;
  /// That its workers have completed, or 0.
  std::int64_t iteration() const { return phase_ == Phase::seated ? world_.crew.iteration() : 0; }
  bool has_begun() const { return has_begun_; }

  // From the coordinator that the node follows.
  void prepare(const Peer& coordinator, const Prepare& request);
  HeartbeatReply answer(const Heartbeat& heartbeat);
  /// For when no heartbeats come.
  void tell_health();
  void halt(const Halt& halt);
  void salvage(const Peer& coordinator, const ArchiveRequest& request);
  /// Ends the epoch here. It cannot be taken up again.
  void leave();
  /// Its machine is about to be taken away, so it no longer waits long for a silent archive.
  void hurry() { archive_patience_ = ticks::hurried; }

  // From other nodes.
  void obey(const Order& order);
  void hear(const Peer& child, Report report);
  void hear(const Peer& child, const Locate& locate);
  void answered_ping(const Peer& peer) { pings_.erase(peer); }
  void lost(const Peer& peer);
  void tick();

  // From the crew.
  void workers_listening(std::vector<WorkerContact> workers);
  void workers_running();
  /// Has the crew introduced to the seat with this rank, unless it has been.
  void locate(int rank) { look_up(roster_.seat_with(rank), seat_); }
  /// One of its two copies is synced. Only its own workers' copy comes with a pace.
  void copy_synced(TileRun tiles, job::Point point, const Pace& pace);
  void printed(PrintedLines lines);
  void finished(job::Summary summary);
  /// `unreachable` means that its partner takes no connection for copies.
  void failed(Fault::Kind kind, std::string text);
  /// The other workers go on until the coordinator ends the epoch, so that this line gets out.
  void crashed(std::string text, std::int64_t after_line);

 private:
  enum class Phase { outside, promised, seated };

  void take(const Adopt& adopt);
  void take(const Accept& accept);
  void take(const Begin& begin);
  void take(const Introduce& introduce);
  void take(const Commit& commit);
  void take(const Release& release);
  void take(const Hold& hold);
  void take(const Retime& retime);
  void take(const Guard& guard);
  void take(const Relief& relief);

  std::optional<int> child_seat(const Peer& peer, Epoch epoch) const;
  void look_up(int seat, int asker);
  void introduce(const Listing& listing, int child);

  void write_record(const Record& record);
  void archive(const Commit& commit);
  void let_the_job_go_on();
  void give_up_on_archive();
  void answer_salvager(ArchiveReply reply);
  void end_archiving(std::string error);
  void prune(Epoch first);
  void expect_copies();
  void report(Milestone stage, Report details = {});
  void pass_up(int seat, Report report);
  /// Wraps what is to follow a write, so that it is dropped if the epoch has ended meanwhile.
  Disk::OnWritten once_written(std::function<void(Disk::Written)> then);
  void send_fault(Fault::Kind kind, std::string text, Peer other = {});

  void probe();
  void ping(int seat);
  std::vector<int> neighbours() const;

  World world_;
  Peer self_, coordinator_;
  checkpoint::HardState hard_state_;  // As it will be on disk once all writes are done.
  Phase phase_ = Phase::outside;
  std::uint64_t visit_ = 0;        // Counts departures, to tell stale callbacks.
  bool current_, holder_ = false;  // As in `Promise`.
  Epoch halted_;                   // Likewise.
  bool has_begun_ = false;

  std::optional<JobTerms> job_;
  Roster roster_;
  int seat_ = 0;
  /// The root's children are given every seat's listing. Any other seat asks its parent for those
  /// that it or a child needs, once each, so it hears only of machines that its subtree talks to.
  std::map<int, Listing> listings_;
  std::map<int, std::set<int>> askers_;  // Of each listing that has not come.
  ReportMerger reports_;
  Gate gate_;
  Witness saved_;
  int partner_ = 0;  // These two are the roster's, until a `Relief`.
  Guard guarded_;
  std::vector<TileRun> awaited_copies_;  // Of the next save.
  std::vector<std::pair<TileRun, job::Point>> early_copies_;
  Pace pace_;
  std::optional<Epoch> pruned_from_;
  struct Archival {
    CheckpointId checkpoint;
    bool holds_up_the_job = true;
  };
  std::optional<Archival> archiving_;
  Peer salvager_;            // Who waits for an `ArchiveReply`, if anybody does.
  int archive_calls_ = 0;    // That have not come back, in any epoch.
  int archive_silence_ = 0;  // Since one of them got on.
  int archive_patience_ = ticks::archive;

  struct Doubt {
    Fault::Kind kind;
    std::string text;
    int age = 0;
  };
  std::optional<Doubt> doubt_;
  std::map<Peer, int> pings_;  // The age of each that is unanswered.
  int last_probed_ = 0;
};

}  // namespace tessel::protocol

// The promises of docs/guarantees.md, as checks.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <stdexcept>

#include "cluster/protocol/messages.h"

namespace tessel::simulator {

using checkpoint::CheckpointId;
using checkpoint::Epoch;
using checkpoint::TileRun;

/// A promise was broken.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// The job that is simulated: an integer for each tile, in which any error persists, and which
/// depends on the order in which tiles are combined.
struct Program {
  int tiles = 1;
  std::int64_t iterations = 0;

  std::vector<std::uint64_t> start() const;
  /// Does one iteration, and returns its reduction.
  static std::uint64_t step(std::vector<std::uint64_t>& values);
  static bool prints(std::int64_t iteration) { return iteration % 7 == 0; }
  static std::int64_t line_number(std::int64_t iteration) { return iteration / 7 - 1; }
};

/// Sees what really happens on all hosts, and throws a Violation if that breaks a promise. It takes
/// nothing on the protocol's word, and shares none of its constants.
class Referee {
 public:
  /// The user has allowed as few as `least_processes`.
  Referee(Program program, int processes, int least_processes);

  /// The truth about a machine that has a seat.
  struct Participant {
    checkpoint::StoreId store = 0;
    std::int64_t recorded = 0;  // The iteration that its record names.
    bool has_old_disk = false;  // It was rolled back, and has synced no record since.
  };

  // What the hosts do.
  void epoch_proposed(const protocol::Adopt& adopt, std::span<const Participant> seats);
  void reconfigured(const checkpoint::Record& record);
  void loaded(Epoch epoch, TileRun tiles);
  /// A write of `epoch` spoils a copy of that checkpoint.
  void overwritten(const CheckpointId& checkpoint, Epoch epoch) const;
  void copy_synced(int host, const CheckpointId& checkpoint, TileRun tiles);
  void record_begun(const CheckpointId& checkpoint) const;
  void record_synced(checkpoint::StoreId store, const CheckpointId& checkpoint);
  void called_saved(const CheckpointId& checkpoint);
  void workers_started(Epoch epoch, const CheckpointId& from);
  void computed(Epoch epoch, std::int64_t iteration) const;

  /// A node whose last epoch was that has left, because the job's directory says so.
  void sent_away(std::optional<Epoch> last, const protocol::Outcome& note) const;

  void slowed(int host) { slowed_.insert("node" + std::to_string(host)); }
  /// By chance, and for so long that it may be named for its disk, though for nothing else.
  void disk_stalled(int host) { stalled_.insert("node" + std::to_string(host)); }

  // What the user sees.
  void told(const protocol::Event& event, const protocol::Memory& synced);
  void voted(const protocol::Vote& vote, const protocol::Memory& synced) const;
  /// `recorded` is the end that the job's directory has synced, if any.
  void dismissed(const protocol::Outcome& outcome,
                 const std::optional<protocol::Outcome>& recorded) const;
  /// A line that rests on the input with hash `read` goes in the log, which lists `listed`.
  void logged(std::uint64_t read, std::uint64_t listed) const;
  void told_end(const protocol::Outcome& outcome) const;
  void finished(const std::string& answer, const std::vector<std::string>& log) const;

  /// From then on no epoch may begin, until the user runs the command again.
  void told_finished() { told_finished_ = true; }
  void command_run() { told_finished_ = false; }
  /// The user has given up the last checkpoint, so the job may go back, once.
  void excuse_going_back() { may_go_back_ = true; }
  /// The job's directory has had time to hear of all that is saved, so old disks excuse no less.
  void expect_saves_noted() { noted_ = latest_saved_; }
  /// The user gives up all machines that have had a seat. They may go on, as a job of their own.
  void forsake_all();

  /// The latest epoch that has saved something.
  Epoch saving_epoch() const { return saving_epoch_; }
  std::int64_t latest_saved() const { return latest_saved_; }
  /// The latest that has started workers.
  Epoch begun_epoch() const { return begun_epoch_; }
  Epoch latest_epoch() const { return epochs_.empty() ? Epoch{} : epochs_.rbegin()->first; }

 private:
  struct EpochFacts {
    CheckpointId from;
    int loaded_tiles = 0;
    std::set<checkpoint::StoreId> holders;
    std::vector<checkpoint::Configuration> configurations;  // The last that were proposed.
    job::Point saved = -1, origin;
    std::uint32_t revision = 0;
    /// If it has an excuse: it may forget earlier epochs' saves beyond this iteration, unless a
    /// client has heard of them. The excuse does not cover its own saves, or any later ones.
    std::optional<job::Point> owes_at_most;
    bool is_forsaken = false;
  };
  std::optional<std::int64_t> excuse_of(std::span<const Participant> seats) const;
  job::Point owed(Epoch earlier, Epoch later) const;
  /// Whether all holders, and a majority of the voters, have its record or a later one.
  bool is_recorded(const CheckpointId& checkpoint) const;
  void require_two_copies(const CheckpointId& checkpoint, const char* deed) const;

  Program program_;
  int processes_, least_processes_;
  std::string answer_;
  std::vector<std::string> lines_;

  std::map<Epoch, EpochFacts> epochs_;
  std::map<CheckpointId, std::vector<std::set<int>>> holders_;  // By tile.
  std::map<CheckpointId, std::set<checkpoint::StoreId>> recorders_;
  std::set<std::string> slowed_, stalled_;
  std::set<checkpoint::StoreId> seated_, forsaken_;
  Epoch saving_epoch_, begun_epoch_;
  std::int64_t latest_saved_ = 0, told_saved_ = 0, noted_ = 0;
  bool may_go_back_ = false, told_finished_ = false;
};

}  // namespace tessel::simulator

// Workers that only pretend to compute, in place of node/crew.h.
#pragma once

#include "cluster/protocol/member.h"
#include "simulator/fake_disk.h"
#include "simulator/fake_worker.h"

namespace tessel::simulator {

class FakeCrew;

/// What the crews of all hosts share.
struct Workshop {
  Clock& clock;
  Network& network;
  Referee& referee;
  Program program;
  Time iteration_time;
  Archive archive;
  std::map<Peer, FakeCrew*> crews;
  std::map<std::pair<Epoch, int>, FakeCrew*> seats;
  std::set<std::pair<int, int>> data_cuts;  // Hosts whose nodes can talk, but not their workers.
  std::set<int> walled;                     // Hosts that take no connection for copies.
  std::set<int> small;                      // Hosts that say that they lack the room for a share.
  std::set<int> unable;                     // Hosts whose workers cannot load, as without an input.
  bool makes_interim_saves = false;
  bool has_slow_leavers = false;  // See FakeWorker.
  bool has_uneven_disks = false;
  bool has_wild_pace = false;   // Saves are said to cost anything, so that all intervals are tried.
  std::set<int> sick;           // Hosts whose workers crash soon after they start.
  std::set<int> stuttering;     // Hosts that stand still most of the time.
  std::map<int, Time> hangs;    // On these hosts, each write of an output takes so long.
  bool hangs_use_files = true;  // Otherwise they are calls of C.
  std::set<int> narrow;         // Hosts whose delay shows in only every third second's reading.
  std::set<int> lossy;          // Hosts whose gauges count lost packets.
  std::set<int> sluggish;       // Hosts whose workers take twice as long, which no gauge shows.
  std::set<int> heavy;          // Tiles that take twice as long on any host.
  std::set<int> crowded;        // Hosts on which other programs take half of the processors.
  /// The hash of the job's input as it is now, or 0 if it has none. Its lines then end in "@HASH".
  std::uint64_t input = 0;
  std::vector<std::int64_t> tuned;  // As in the image with which the job has finished.
  /// How many tiles each epoch has loaded, and the crews that wait for the rest.
  std::map<Epoch, std::pair<int, std::vector<FakeCrew*>>> loaded;
};

/// A machine's workers as one. Every iteration has a reduction, so the crews of an epoch move in
/// step, and only while all are there, awake, connected and allowed to by their own gates.
class FakeCrew final : public protocol::Crew {
 public:
  FakeCrew(Workshop& workshop, Process& process, FakeDisk& disk);

  void report_to(protocol::Member& member) { member_ = &member; }
  /// Does nothing unless it has workers.
  void kill_a_worker();
  void crash_a_worker();
  /// Empties the disk, as a cleaner of old files does. The crew still has this epoch's copies open.
  void clean_scratch();
  /// The last in which it has had a seat.
  std::optional<Epoch> last_epoch() const { return last_epoch_; }

  void open(const protocol::Roster& roster, int seat, const protocol::JobTerms& job) override;
  void begin_copies(const CheckpointId& from, const protocol::Begin& begin) override;
  void start(const CheckpointId& from, const protocol::Begin& begin) override;
  void introduce(const protocol::Listing& listing) override;
  void release(const protocol::Gate& gate) override;
  void guard(const protocol::Guard& /*guard*/) override { epoch_->guards = true; }
  void send_copies_to(const protocol::Seat& partner) override { epoch_->partner = partner.peer; }
  void stop_guarding() override { epoch_->guards = false; }
  std::int64_t hold() override;
  void forget_lines(std::int64_t logged) override;
  void close() override;
  std::int64_t iteration() override { return epoch_ ? epoch_->image.checkpoint.iteration : 0; }
  protocol::Needs needs() override { return {2, 2}; }
  std::optional<protocol::Needs> room() override {
    return protocol::Needs{2, 2 - workshop_.small.count(process_.host())};
  }
  bool was_idle() override;
  std::vector<int> awaited_ranks() override;
  int blocked_s() override;
  std::vector<protocol::Stall> stalls() override;
  bool lacks_copies() override { return !epoch_->removed.empty(); }
  std::optional<protocol::Health> health() override;

 private:
  struct EpochState {
    protocol::Roster roster;
    int seat = 0;
    TileRun tiles;
    protocol::Gate gate;
    Image image;
    std::int64_t at_last_heartbeat = -1;
    struct Sample {
      double time_s = 0;
      Time disk_busy{};
      bool is_held = false;
    };
    std::deque<Sample> samples;  // At each heartbeat.
    std::set<int> strangers;     // Seats that it talks to, and has not been introduced to.
    std::optional<Time> blocked_since;
    protocol::PaceMeter meter;
    protocol::Pace pace;
    DiskContents::Copies removed;  // Open, but no longer on the disk.
    job::Changes changes;
    std::size_t changes_made = 0;
    job::Point staged;
    protocol::Peer partner;
    bool guards = false;
    double opened_s = 0;
    bool started = false, loaded = false, running = false;
  };

  bool serves(Epoch epoch) const;
  /// Does `action` later, unless the epoch has ended here by then.
  void soon(Time delay, Action action);
  void load(const CheckpointId& from, const std::vector<protocol::CopySource>& sources);
  void save_again_once_all_have_loaded();
  void meet_neighbours();
  void run_if_ready();
  double now_s() const { return 1e-6 * workshop_.clock.now().count(); }
  /// Of one iteration here.
  Time work() const;
  bool is_saving() const { return epoch_->staged > epoch_->gate.saved_point(); }
  void stage();
  /// Returns whether they stop for one.
  bool perhaps_save_interim(const std::vector<FakeCrew*>& crews);
  /// Puts the removed copies back on the disk. False if that has no room.
  bool mend();
  void keep_mending();
  void ship(const Image& image);
  void store(TileRun tiles, const Image& image);
  void print(std::int64_t number, const std::string& line);
  /// They do not alter the values. Only where they fall is noted.
  void make_due_changes();
  /// The crew of tile 0 drives the iterations of all.
  void drive();
  std::vector<FakeCrew*> ready_crews() const;
  /// The first rank of a seat that its workers cannot reach, if there is one.
  std::optional<int> rank_cut_off() const;

  Workshop& workshop_;
  Process& process_;
  FakeDisk& disk_;
  FakeWorker worker_{workshop_.clock, process_, workshop_.has_slow_leavers};
  protocol::Member* member_ = nullptr;
  std::optional<EpochState> epoch_;
  std::optional<Epoch> last_epoch_;
};

}  // namespace tessel::simulator

#pragma once

#include <mutex>

#include "base/job/host.h"
#include "cluster/checkpoint/gathering.h"
#include "cluster/checkpoint/shortcut.h"
#include "cluster/checkpoint/stager.h"
#include "cluster/checkpoint/trickle.h"
#include "cluster/node/delivery.h"
#include "cluster/node/input_list.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/spawning/zygote.h"
#include "cluster/node/submitter/lending.h"
#include "cluster/node/workers/board.h"
#include "cluster/node/workers/unlogged_lines.h"
#include "cluster/node/workers/worker_messages.h"
#include "comm/transport/endpoint.h"

namespace tessel::node {

/// The host of a worker under a node.
class WorkerHost final : public job::Host, checkpoint::Stager::Node {
 public:
  WorkerHost(const job::Job& job, const WorkerOrder& order, const WorkerStart& start, Board& board,
             const transport::Counters& traffic);

  /// If the job resumes, waits until this machine has an intact copy of its tiles.
  void load_checkpoint();
  void tell(const WorkerMessage& message) const { node::tell(channel_, message); }
  /// Waits for the node to find it out, if it must.
  std::string address_of(int rank);

  std::optional<std::vector<job::SavedImage>> restore() override { return images_; }
  void read_input(const job::Input& input) override { read_inputs({{input.name(), input}}); }
  void read_inputs(const job::Inputs& inputs) override;
  job::Inputs known_inputs() override;
  bool lists_inputs() const override { return true; }
  void wrote(const std::vector<job::Output>& writes) override;
  void drafts_in(const std::string& folder) override { tell(says::Drafting{folder}); }
  void lacks(const std::string& path) override;
  bool may_go_back() const override { return order_.accept_older; }
  job::Outlet* outlet() override;
  files::Lender* lender() override;
  job::Whereabouts* whereabouts() override { return &vitals_.whereabouts; }
  std::string machine() const override { return order_.machine; }
  bool saves() const override { return order_.saves; }
  std::span<const job::Change> changes() const override { return order_.changes; }
  void expect_changes(const job::Changes& made, const std::function<void()>& progress) override;
  void applied(std::size_t change, std::int64_t iteration) override;
  void profiled(const job::Summary& so_far) override { tell(says::Profiled{so_far}); }
  void running(std::int64_t iteration) override;
  void end_iteration(std::int64_t iteration, const std::function<job::Snapshot()>& snapshot,
                     const std::function<void()>& progress) override;
  void print(std::int64_t number, const std::string& line) override;
  void save_interim(job::Point point, const std::function<job::Snapshot()>& snapshot,
                    const std::function<void()>& progress) override;
  std::optional<job::Point> next_shortcut(std::int64_t iteration) const override;
  bool is_save_overdue() const override;
  std::optional<job::Point> last_saved() const override;
  void passed_line(std::int64_t number) override { last_line_ = number; }
  void note_trip(const job::LastTrip& trip) override;
  void finished(const job::Summary& summary) override;
  /// For when the program has met an error of its own.
  void tell_unsaved_lines() const;

 private:
  void expect_crash() const;
  void post_times(double now_s);
  void tell_held_writes(job::Point point) const;
  using Clock = std::chrono::steady_clock;

  /// Sleeps until a post on the board makes `done` true. `progress` may be empty.
  void wait_until(const std::function<bool()>& done, const std::function<void()>& progress);
  /// Opened when it is first needed, since most workers never need it. Throws `KeysReplaced` if it
  /// is no longer this job's.
  const JobDirectory& directory() const;
  SubmitterLine line_to_submitter() const;
  InputList input_list() const;
  job::ClosingLines lines_since(const job::ClosingLines& earlier) const;
  /// Whether its last snapshot is not yet saved. The gate's plan for the next is then void.
  bool is_saving(const protocol::Gate& gate) const { return staged_ > gate.saved_point(); }
  void stage(job::Point point, const std::function<job::Snapshot()>& snapshot);
  /// At the pace so far, or 0 if the job's length is not known.
  double seconds_left(std::int64_t iteration) const;
  void choose_state_of_shortcut();
  void add_shortcut(job::Snapshot& state);
  bool has_room_for(std::uint64_t bytes) override;
  void post(checkpoint::Parcel parcel, const checkpoint::Shelf& shelf) override;
  void await_slot(int slot) override;

  const job::Job& job_;
  const WorkerOrder& order_;
  int index_, rank_;
  Board& board_;
  Board::Vitals& vitals_;
  const transport::Counters& traffic_;
  double waited_for_node_s_ = 0;
  std::optional<std::pair<double, double>>
      first_times_s_;  // As in `Board::Vitals`, but from any start.
  int channel_;
  checkpoint::Stager stager_;
  checkpoint::Trickle trickle_;
  const Clock::time_point born_ = Clock::now();
  UnloggedLines unlogged_lines_;
  std::shared_ptr<checkpoint::OwedCopyReader> copy_;
  std::optional<std::vector<job::SavedImage>> images_;
  job::Point staged_;
  job::Point resumed_at_ = staged_;  // It is earlier if a shortcut's later state has been dropped.
  /// Its `base` is the last ordinary save. The rest is of the last shortcut, if the job is on that.
  checkpoint::Shortcut shortcut_{staged_};
  std::int64_t next_line_ = 0;
  /// All that this worker has printed: by now, by the last iteration's end, and by its last
  /// snapshots.
  job::LastTrip trip_;
  std::int64_t writes_ = 0, beyond_writes_ = 0;  // The latter is an iteration.
  job::ClosingLines printed_, printed_by_iteration_;
  std::map<job::Point, job::ClosingLines> printed_by_snapshot_;  // The last two.
  volatile std::int64_t& last_line_;
  mutable std::mutex directory_mutex_;
  mutable std::optional<JobDirectory> directory_;
  std::optional<Sender> sender_;
  std::optional<Borrower> borrower_;
  std::optional<job::Inputs> listed_;    // In this machine's job directory, when it was read.
  std::vector<says::Line> saved_lines_;  // The checkpoint's. They follow the news of its inputs.
  protocol::PaceMeter meter_;
  /// These are of the last checkpoint that it has begun to stage, unless that was loaded.
  std::optional<protocol::PaceMeter::Snapshot> staging_;
  std::uint64_t optional_bytes_ = 0;
  double snapshot_s_ = 0;
  std::function<void()> progress_;
};

}  // namespace tessel::node

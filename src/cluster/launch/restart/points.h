// Restart points: what a job on one machine keeps, so that the same command can resume it. One disk
// is not two, so they are never called saved, and no promise rests on them. All is in one folder of
// the job's directory:
//
//   point      the record of the latest, which is replaced once all that it names is synced
//   shortcut   the record of a later one, inside a trip that a change may have to take again
//   *.copy     each worker's tiles (tiles.h)
//   lines      the printed lines
//   N-*        a second name, or else a copy, of each staged file that is still needed
//
// A shortcut only spares work, as on several machines (checkpoint/shortcut.h). It publishes
// nothing, and is dropped if a change falls before it, or if anything that it rests on is amiss.
//
// A job with tunables keeps its last point when it has finished, so that it can go on. The
// record is then called `last`. Any finished job that has had a point leaves the empty file
// `restart.ended` beside the folder.
#pragma once

#include <chrono>

#include "base/hash.h"
#include "cluster/launch/frontier.h"
#include "cluster/launch/local_outputs.h"
#include "cluster/launch/restart/board.h"
#include "cluster/life/history.h"
#include "cluster/node/input_list.h"

namespace tessel::launch {

struct RestartPoint {
  struct Kept {
    job::StagedFile file;
    std::uint64_t hash = 0;
    TESSEL_FIELDS(file, hash)
  };

  checkpoint::CheckpointId id;
  int processes = 0;
  std::int64_t last_line = -1, line_bytes = 0;
  std::uint64_t hash_of_lines = 0;
  job::Inputs inputs;
  std::map<std::string, Kept> kept;  // By name.

  job::Changes changes;  // Those that it holds.
  TESSEL_FIELDS(id, processes, last_line, line_bytes, hash_of_lines, inputs, kept, changes)
};

struct RestartShortcut {
  RestartPoint point;
  checkpoint::CheckpointId base;
  job::Place trip_start;
  job::ClosingLines since_iteration;
  TESSEL_FIELDS(point, base, trip_start, since_iteration)
};

/// The command's side.
class RestartPoints {
 public:
  static constexpr char kFolder[] = "restart.point";
  static bool is_one_in(const OwnFolder& job_folder);
  static bool has_had_one(const OwnFolder& job_folder);
  /// Also the last one of a job that has finished.
  static bool is_any_in(const OwnFolder& job_folder);

  /// Throws a Refusal unless the request's job can go on from its point.
  static void require_use(const Request& request);
  /// For a directory that is given to another job.
  static void forget(const OwnFolder& job_folder);

  // For a job that has finished.
  static void retire(const Request& request);
  static std::optional<life::LastSave> last_of(const Request& request);
  static void recall_last(const OwnFolder& job_folder);

  /// Takes up any point that an earlier run has left, which must be of use. `outputs` then has its
  /// files back.
  RestartPoints(const Request& request, const job::Job& job, LocalOutputs& outputs,
                Display& display);

  const RestartBoard& board() const { return board_; }
  std::filesystem::path path() const { return job_folder_->path(kFolder); }
  /// Its iteration is 0 if there is none.
  const checkpoint::CheckpointId& latest() const { return newest().id; }
  /// Those that the latest holds.
  job::ClosingLines lines_since_iteration() const;
  /// What was printed before the point that this run resumes. It gives that once.
  std::string take_earlier_lines() { return std::exchange(earlier_lines_, {}); }
  std::int64_t last_line() const { return last_line_; }

  /// Those of earlier runs, and then this command's, which follows the point and all that was
  /// shown.
  const job::Changes& changes() const { return changes_; }
  /// Returns whether that is news.
  bool note_applied(std::size_t change, std::int64_t iteration);
  /// Those that follow the latest point that is no shortcut.
  job::ClosingLines later_lines() const;

  void note_line(const node::says::Line& line);
  void note_input(const job::Input& input);
  const job::Inputs& inputs() const { return inputs_; }
  /// Lets go of the files that have been published since the point. Their user may change them.
  void forget_published();

  bool is_due() const { return Clock::now() >= due_; }
  /// Asks the workers for a point. False if there is to be none, as in a run that has only just
  /// begun.
  bool order();
  /// Whether every worker has come to the point that is ordered.
  bool is_being_written() const {
    return next_ && board_.have_all_ended(next_->point.id.iteration);
  }
  /// A worker has written its tiles, or failed to. True once all have; `latest` tells the result.
  bool hear(int rank, const node::says::Stored& stored);

  /// For a run that has finished, once all is published.
  void finish();

 private:
  using Clock = std::chrono::steady_clock;
  struct Attempt {
    RestartPoint point;
    node::says::Stored by_rank_0;
    int answers = 0;
    std::string error;
    Clock::duration took{};
  };

  OwnFolder folder() const { return job_folder_->make_folder(kFolder); }
  const RestartPoint& newest() const { return shortcut_ ? shortcut_->point : latest_; }
  void find_shortcut();
  void place_changes();
  void resume(RestartPoint& point);
  void record_shortcut(Attempt& attempt);
  void record_start();
  /// For the end of the iteration under way, however long that takes.
  void order_patiently();
  void write_lines();
  void add_files_and_lines(RestartPoint& point);
  void record(RestartPoint point);
  void give_up_for_now(const std::string& error);
  void remove_the_rest() const;

  const Request& request_;
  node::JobFolder job_folder_;
  const job::Job& job_;
  LocalOutputs& outputs_;
  Display& display_;
  std::uint64_t terms_;
  Clock::duration period_;
  RestartBoard board_;

  RestartPoint latest_;
  std::optional<RestartShortcut> shortcut_;  // Its base is that.
  checkpoint::Epoch epoch_;                  // Of the workers' files.
  job::Inputs inputs_;
  job::Changes changes_;
  std::size_t changes_made_ = 0;  // By the workers, so far.
  std::string earlier_lines_, unwritten_lines_;
  std::int64_t last_line_ = -1, written_bytes_ = 0;
  Hasher hash_of_lines_;
  Clock::time_point due_;
  std::optional<Attempt> next_;
  std::int64_t complained_at_ = -1;  // The latest point then.
};

}  // namespace tessel::launch

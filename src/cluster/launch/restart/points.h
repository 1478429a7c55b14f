// Restart points: what a job on one machine keeps, so that the same command can resume it. One disk
// is not two, so they are never called saved, and no promise rests on them. All is in one folder of
// the job's directory:
//
//   point      the record of the latest, which is replaced once all that it names is synced
//   *.copy     each worker's tiles (tiles.h)
//   lines      the printed lines
//   inputs     what `glob` and `exists` have seen since, if a file was then written
//   N-*        a second name, or else a copy, of each staged file that is still needed
//   read-N-*   the same of a published one that has been read since, through a link
//
// A job with tunables keeps its last point when it has finished, so that a limit can be raised. The
// record is then called `last`, and stands in no other job's way.
#pragma once

#include <chrono>

#include "base/hash.h"
#include "cluster/launch/attic.h"
#include "cluster/launch/frontier.h"
#include "cluster/launch/local_outputs.h"
#include "cluster/launch/restart/board.h"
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

/// The command's side.
class RestartPoints {
 public:
  static constexpr char kFolder[] = "restart.point", kReadBack[] = "read-";
  static bool is_one_in(const OwnFolder& job_folder);

  /// Throws a Refusal unless the request's job can go on from its point.
  static void require_use(const Request& request);
  /// The files that the last run read after it.
  static job::Inputs later_inputs(const Request& request);
  static Refusal refusal(const OwnFolder& job_folder, const std::string& reason);
  static void remove(const OwnFolder& job_folder);

  // For a job that has finished.
  static void retire(const Request& request);
  static bool can_repeat_end(const Request& request, std::int64_t iterations);
  static void recall_last(const OwnFolder& job_folder);

  /// Takes up any point that an earlier run has left, which must be of use. `outputs` then has its
  /// files back.
  RestartPoints(const Request& request, const job::Job& job, LocalOutputs& outputs,
                Display& display);

  const RestartBoard& board() const { return board_; }
  std::filesystem::path path() const { return job_folder_->path(kFolder); }
  /// Its iteration is 0 if there is none.
  const checkpoint::CheckpointId& latest() const { return latest_.id; }
  /// What was printed before the point that this run resumes. It gives that once.
  std::string take_earlier_lines() { return std::exchange(earlier_lines_, {}); }
  std::int64_t last_line() const { return last_line_; }

  /// Those of earlier runs, and then this command's, which follows the point and the frontier.
  const job::Changes& changes() const { return changes_; }
  /// Returns whether that is news.
  bool note_applied(std::size_t change, std::int64_t iteration);
  /// Those that follow the latest point.
  job::ClosingLines later_lines() const;

  void note_line(const node::says::Line& line);
  void note_input(const job::Input& input);
  const job::Inputs& inputs() const { return inputs_; }
  /// Comes before a file is published. That outlasts a kill, so a resumed run must not look again
  /// at a folder that this one has looked at: it would find the file too early.
  void prepare_for(const std::vector<job::Output>& writes);
  /// For a run that has not finished, once all is published: lets the next take its outputs back.
  void record_outputs(bool has_failed);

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
    std::vector<std::string> earlier_names;  // In the folder, when it was ordered.
    int answers = 0;
    bool has_lines = false;  // Rank 0 has answered, so all that it says now comes after the point.
    std::string error;
    Clock::duration took{};
    std::optional<life::SavedOutputs> saved_outputs;
  };

  OwnFolder folder() const { return job_folder_->make_folder(kFolder); }
  node::InputList later_listings() const;
  void resume();
  void keep_outputs_before(const job::Output& write);
  void write_lines();
  void add_files_and_lines(RestartPoint& point);
  void record(RestartPoint point);
  void give_up_for_now(const std::string& error);
  void remove_the_rest() const;

  const Request& request_;
  node::JobFolder job_folder_;
  Attic attic_{job_folder_};
  const job::Job& job_;
  LocalOutputs& outputs_;
  Display& display_;
  std::uint64_t terms_;
  Clock::duration period_;
  RestartBoard board_;

  RestartPoint latest_;
  checkpoint::Epoch epoch_;  // Of the workers' files.
  job::Inputs inputs_;
  job::Changes changes_;
  std::size_t changes_made_ = 0;                 // By the workers, so far.
  std::vector<std::string> unwritten_listings_;  // Their names.
  std::string earlier_lines_, unwritten_lines_;
  std::int64_t last_line_ = -1, written_bytes_ = 0;
  Hasher hash_of_lines_;
  Clock::time_point due_;
  std::optional<Attempt> next_;
  Frontier frontier_{job_folder_};
  /// If it has tunables, or has read an input since its point.
  std::optional<life::SavedOutputs> saved_outputs_;
  std::int64_t complained_at_ = -1;  // The latest point then.
};

}  // namespace tessel::launch

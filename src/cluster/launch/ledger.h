// What `tessel run` keeps in a job's directory, beside the files of node/job_directory.h:
//
//   job.json       what the job is, so that a changed one is refused, and the format of all these
//   keys/version   the build of Tessel that every node must be
//   program.tsl    a copy of the program, for the report
//   program.sources/   the same, and each file that it imports
//   job.variables      what its checkpoints hold (compiler/plan/variable_table.h)
//   printed, log   every printed line, once; see log_file.h
//   log.length     how much of it is synced; see `LogLength`
//   events.jsonl   the events of all runs
//   state.json     how far the latest run has come
//   summary.json   a finished job's figures and description
//   *.port         see reception.h
//   published*     see publishing.h
//   job.frontier   see frontier.h
//   job.id         random; see `name_of_build_hold`
//   outputs.kept/  see kept_writes.h
//   restart.*      see restart/points.h
//   nodes/         what the nodes and their launchers wrote to standard error
//   lock           see below
//
// One process at a time, the **keeper**, writes these. Any number of **viewers** read them.
#pragma once

#include <filesystem>
#include <optional>

#include "base/file.h"
#include "cluster/launch/events.h"
#include "cluster/node/fact_folder.h"
#include "cluster/node/input_list.h"

namespace tessel::job {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StepProfile, kind, file, lines, source, elsewhere, calls, mean_s,
                                   max_s, waiting_s, messages, sent_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SourceSpot, file, offset)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MembersProgress::Running, index, iteration, spot)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MembersProgress, count, finished, running)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StagedFile, path)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Output, file, dataset, hash, iteration, number,
                                                revision, is_in_pieces, is_kept)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Summary, iterations, rounds, resumed_from, setup_s,
                                                solve_s, sent_bytes, max_received_bytes,
                                                peak_memory_bytes, network_bytes, nonzero_imbalance,
                                                work_imbalance, subnormal_share, median_iteration_s,
                                                slowest_iterations_s, steps, busy_s, outputs,
                                                contents, reads_own_files, has_pieces)

}  // namespace tessel::job

namespace tessel::launch {

/// So much of a job's log, from its start.
struct LogLength {
  std::int64_t lines = 0, bytes = 0;
  std::uint64_t hash = 0;  // Of those bytes.

  /// One line: the three numbers, and their checksum.
  std::string text() const;
  static std::optional<LogLength> parse(const std::string& text);
};

/// state.json, which is never synced, and what the facts say of the latest keeper's end.
struct RunState {
  /// Starting or running, and at last finished, stopped, paused or failed.
  JobState state = JobState::starting;
  bool ended = false;
  std::string reason;
  std::int64_t iteration = 0, saved = 0;
  std::int64_t at_stake = -1;    // The iteration that the last pause named, until the job goes on.
  std::int64_t first_event = 0;  // Where this keeper starts in events.jsonl.
  std::string events;            // The other file that it writes them to.
  std::string life;              // New whenever the directory is given to another job.
  std::string host, boot;
  int pid = 0;
  std::vector<int> workers;             // Their process ids, in a local run.
  std::vector<protocol::Stall> stalls;  // Of those.
  job::SourceSpot spot;                 // Where rank 0 is, likewise.
  job::MembersProgress members;         // Likewise.
  double rate = 0;                      // Iterations a second, if that is known.
  bool has_interim_save = false;        // Within its first iteration, so that `saved` is 0.
  std::string logged;                   // A second copy of log.length, which may be behind it.
  std::int64_t beat = 0;                // Rises at least once a second while the keeper lives.

  bool has_saved() const { return saved > 0 || has_interim_save; }
};

/// Whether `name` in the folder still leads to this open file.
bool is_named(const OwnFolder& folder, const char* name, const FileDescriptor& file);

class Ledger {
 public:
  static constexpr char kVariables[] = "job.variables";
  static constexpr char kPrinted[] = "printed", kEarlierPrinted[] = "printed.earlier",
                        kLog[] = "log", kLogLength[] = "log.length", kEvents[] = "events.jsonl",
                        kPublished[] = "published";

  explicit Ledger(node::JobFolder folder)
      : folder_(std::move(folder)), book_(node::book_in(folder_)) {}
  /// Makes the directory if need be. One that is not a job's, but has a file with the name of one
  /// of a job's, is refused untouched.
  static Ledger make(const std::filesystem::path& directory);
  /// Whether it has a job.json. This touches nothing, so it may be any folder of the user's.
  static bool is_in(const std::filesystem::path& directory);
  /// Throws a UserError, and touches nothing, unless it is a job's directory or a node's copy.
  static Ledger find(const std::filesystem::path& directory);

  const node::JobFolder& folder() const { return folder_; }
  /// It knows of no saves; a JobDirectory's does.
  const life::Book& book() const { return book_; }
  /// For messages.
  std::filesystem::path directory() const { return folder_->path(); }
  OwnFolder node_logs() const { return folder_->make_folder("nodes"); }
  node::InputList inputs() const { return node::InputList(folder_); }

  /// Throws OtherFormat if it holds a job of another format. `make` and `find` call this.
  void require_format() const;
  /// Nothing only if there is no job.json.
  std::optional<Json> description() const;
  void describe(Json description) const;
  /// Under the names that `describe` gives them in identity.h.
  void keep_sources(const Request& request) const;
  /// Under the names that they had. Throws a Refusal unless they are as the job kept them.
  std::vector<SourceFile> kept_sources(const Json& description) const;
  /// Makes the directory, the sources and the keys survive a power cut. No checkpoint may be saved
  /// before.
  void sync() const;
  std::optional<RunState> state() const;
  void set_state(const RunState& state) const;
  std::optional<job::Summary> summary() const;
  /// The description of the run that finished. Nothing unless that still stands.
  std::optional<Json> finished_as() const;
  /// Throws a Refusal if a finished job's log and summary have been put back among later facts.
  void require_one_state() const;
  void set_summary(const job::Summary& summary, Durability durability) const;
  /// From the keeper with that turn on, the job no longer counts as finished.
  void reopen(life::Run run, life::Turn turn) const;
  /// The iteration of the last `saved` or `resumed` among the latest events, or 0.
  std::int64_t last_told_save() const;

  /// How much is synced. Throws a Refusal if every record of that is damaged.
  LogLength log_length() const;
  /// Whether all of a finished job's lines are still there.
  bool has_whole_log() const;

  /// Forgets what the job's runs read, printed and did.
  void clear() const;
  /// Only their lines and their state, for a run that has those from its restart point.
  void clear_log() const;

  /// Commands come in one at a time. Each holds this until it has a keeper that has written its
  /// state, so none sees a job that is half made. Empty if another has it.
  FileDescriptor lock_door() const;
  /// A lock lasts while any process has its descriptor. It is empty if there is a keeper already.
  FileDescriptor lock_as_keeper(life::Run run) const;
  FileDescriptor lock_as_viewer() const;
  /// The run for which the keeper's lock is held, if it is.
  std::optional<life::Run> kept_run() const;
  bool has_keeper() const { return kept_run().has_value(); }
  bool has_viewers() const;

 private:
  std::optional<RunState> progress() const;
  /// Whether a keeper is seen to be at work. Locks may hold only within a machine, as on NFS with
  /// `nolock`. This watches for a few seconds, unless that keeper has ended, or has died here.
  bool has_beat() const;

  node::JobFolder folder_;
  life::Book book_;
};

}  // namespace tessel::launch

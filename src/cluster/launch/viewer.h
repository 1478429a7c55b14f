#pragma once

#include "cluster/launch/appended_file.h"
#include "cluster/launch/display.h"
#include "cluster/launch/ledger.h"

namespace tessel::launch {

/// Shows a job by reading what its keeper writes, from any machine that shares its directory.
/// The log is shown from its first line. While this lives, SIGINT and SIGUSR1 stop the job. So does
/// SIGTERM, if the job has no name.
class Viewer {
 public:
  /// It leaves out the first `shown_bytes` of the log.
  Viewer(const Request& request, std::int64_t shown_bytes);
  ~Viewer();

  /// Opens the files of the present keeper, and stays with them whatever becomes of their names.
  /// Call it while holding the directory's door.
  void open();
  /// Until that keeper has gone. Returns nothing if it went without ending the run; both may then
  /// be called again for the next. `keeper` is the socket of `start_keeper`, or -1.
  std::optional<Outcome> follow(int keeper);
  /// Whether the directory still holds the job that has been shown so far.
  bool is_same_job() const;
  /// Whether it has seen a keeper start the workers, which then check the job's inputs.
  bool has_seen_start() const { return has_seen_start_; }
  /// Shows the lines that have not been shown yet.
  void read_log();
  /// If the job has ended with fewer changes made than that, and can take its end back: how much of
  /// what has been shown will stand.
  std::optional<std::int64_t> ended_before(std::int64_t changes) const;

 private:
  void look_for_full_disk();
  bool is_kept(const std::optional<RunState>& now) const;
  void read_events(bool catching_up);
  void pass_on_signals();

  const Request& request_;
  Ledger ledger_;
  FileDescriptor lock_;
  Display display_;
  AppendedFile events_{""};  // Unless the keeper writes to the same file.
  RunState first_;           // As it was when the files were opened.
  life::Run run_ = 0;        // Likewise.
  FileDescriptor log_file_, events_file_;
  std::int64_t log_read_ = 0, events_read_ = 0;
  int signals_seen_ = 0;
  std::optional<Outcome> outcome_;
  Json end_ = Json::object();  // The event.
  static constexpr std::chrono::seconds kProbePeriod{2};
  std::chrono::steady_clock::time_point next_probe_ =
      std::chrono::steady_clock::now() + kProbePeriod;
  bool is_disk_full_ = false, has_seen_start_ = false, has_asked_stop_ = false;
};

}  // namespace tessel::launch

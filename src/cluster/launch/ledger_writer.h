#pragma once

#include <mutex>

#include <atomic>
#include <deque>
#include "cluster/launch/appended_file.h"
#include "cluster/launch/frontier.h"
#include "cluster/launch/ledger.h"
#include "cluster/launch/log_file.h"
#include "cluster/launch/speedometer.h"

namespace tessel::launch {

/// Writes down what a run does: in the `--events` file, and in the job's directory if it has one.
/// Whoever makes one holds the keeper's lock.
class LedgerWriter {
 public:
  explicit LedgerWriter(const Request& request);

  void event(const Json& event);
  /// Remembers which checkpoint a pause names, for a later `--accept-older`.
  void note_stake(const protocol::Event& event);
  /// In a job with tunables they wait until the frontier is synced. Many then share one sync, so
  /// `show_lines` must be called now and then.
  void lines(const std::vector<std::string>& lines);
  void lines(std::int64_t count, std::string_view text);
  void show_lines();
  /// It gets all text that goes to the log.
  void on_shown(std::function<void(const std::string&)> show) { show_ = std::move(show); }
  /// As `Watcher::Handlers::on_replayed`. From the first line that differs, the log is given up
  /// when this run ends, so that the next run prints those lines again.
  std::optional<std::string> compare_replay(std::int64_t first,
                                            const std::vector<std::string>& lines);
  void lost_lines(std::int64_t count);
  void progress(std::int64_t iteration, std::int64_t saved);
  void workers(std::vector<int> pids);
  void stalls(const std::vector<protocol::Stall>& stalls);
  void running_at(job::SourceSpot spot, job::MembersProgress members);
  /// To be called each second. It shows that the run lives, where its lock does not.
  void beat() { write_state(); }
  /// These two make the whole log, and then the end, survive a power cut, or say that they could
  /// not. A job that cannot resume has ended only with `end`.
  bool settle_log();
  bool record_end(const Outcome& outcome);
  /// Returns the last events, which it has written.
  std::vector<Json> end(const Outcome& outcome);

  /// How much of the log has been written.
  using Length = LogLength;
  Length log_length() const { return written_; }
  /// Makes that much survive a power cut, or says that it could not. Any thread may call this.
  bool sync_log(Length length);

  /// Whether the user has removed the job's directory or its files. Nothing more is written then,
  /// since they may be another job's by now. False if it cannot be told.
  bool has_lost_directory() const;
  /// Whether a later run has begun, as when a file server has given this one's lock away. The
  /// directory counts as lost then too, and the outputs are that run's.
  bool is_superseded() const;

  const RunState& state() const { return state_; }
  const life::Begun& begun() const { return begun_; }
  /// The facts as they were before that one.
  const life::JobState& found() const { return found_; }

 private:
  void open_ledger();
  void begin();
  std::optional<life::Lasting> before(const job::ClosingLines& closing) const;
  void add_end(const Outcome& outcome, Durability durability) const;
  std::string last_rows(std::int64_t count);
  void give_up_wrong_lines();
  bool may_write_log();
  bool write_state();

  const Request& request_;
  std::optional<Ledger> ledger_;
  AppendedFile public_events_, all_events_{""};
  std::optional<LogFile> log_;
  FileDescriptor lock_;        // Only to know it again.
  bool was_finished_ = false;  // By an earlier run, and this one has not started its workers.
  Length received_, written_;
  std::optional<Length> sound_;  // Set if a replay has contradicted what follows. It has no hash.
  std::deque<std::int64_t>
      last_sizes_;  // Of the lines that this run has received, if it has tunables.
  std::mutex syncing_;
  std::int64_t synced_lines_ = 0;
  std::mutex logged_mutex_;
  std::string logged_;                // For `RunState::logged`.
  std::optional<Frontier> frontier_;  // If it has tunables.
  std::string unshown_;               // The end of what is received.
  std::chrono::steady_clock::time_point next_showing_;
  std::function<void(const std::string&)> show_;
  mutable std::atomic<bool> is_superseded_ = false;
  std::chrono::steady_clock::time_point turn_checked_;
  bool is_end_recorded_ = false;
  life::JobState found_;
  life::Begun begun_;
  RunState state_;
  Speedometer speedometer_;
  std::chrono::steady_clock::time_point state_written_;
};

}  // namespace tessel::launch

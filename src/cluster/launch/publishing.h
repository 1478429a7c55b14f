// A job's publisher (files/publishing/publisher.h), and what that keeps in the job's directory:
//
//   published          its log. An entry is its length, its hash and its bytes; a torn one is none
//   published.before   if a finished job goes on, the sealed list of its writes that still stood
//   published.name     on one machine, the name of its counts (files/publishing/counts.h)
//
// Inputs are replaced only after the job's end is recorded, so no recovery finds one replaced. If
// the keeper dies before it has published all, the next command does the rest.
#pragma once

#include <mutex>

#include "base/files/publishing/user_files.h"
#include "base/files/relocation.h"
#include "cluster/launch/ledger.h"
#include "cluster/net/background.h"

namespace tessel::launch {

class PublishedLog final : public files::PublishingLog {
 public:
  explicit PublishedLog(node::JobFolder folder)
      : folder_(std::move(folder)), turn_(node::book_in(folder_).state().turn) {}

  /// For a log that is empty. No earlier write will then replace one of these.
  void start_with(const std::vector<job::Output>& standing);

  void add_earlier_results(const std::vector<job::Output>& results);

  std::vector<job::Output> standing() override;
  std::vector<job::Output> earlier_results() override;
  std::vector<std::string> read() override;
  void append(const std::string& entry) override;
  void keep_first(std::size_t count) override;
  std::string present_path(const std::string& path) const override { return moved_(path); }

 private:
  void expect_own_turn() const;

  node::JobFolder folder_;
  life::Turn turn_;
  files::Relocation moved_;
  std::vector<std::int64_t> ends_{0};  // Of the file, by how many entries it has.
  bool is_name_synced_ = false;
};

using Tell = std::function<void(const std::string&)>;

/// A keeper's. It publishes on a thread of its own, since a merge may take minutes.
class Publishing {
 public:
  struct Handlers {
    Tell on_notice;
    Tell on_mistake;  // An output is refused, so the job should be stopped.
  };

  Publishing(net::Loop& loop, const Request& request, Handlers handlers);

  void hear(const std::vector<job::Output>& writes);
  /// Also now and then without news, since that is when trouble and merges are looked at again.
  void note_saved(job::Point point);
  void note_held(const job::HeldWrites& held);

  /// For before it hears of anything.
  files::Publisher& publisher() { return publisher_; }
  /// Likewise, once the keys that name them are synced.
  void begin_counts();
  /// Whether a job that has finished will have to compute an output again.
  bool has_lost(const job::Summary& summary);

  /// Publishes what that end calls for, and returns the end as the user is to hear it. If the job
  /// `is_over`, and not just left by this keeper, it tidies up too.
  Outcome conclude(Outcome outcome, bool is_over);
  /// In place of that, for a job whose directory has been removed.
  void abandon();

 private:
  void start_task();
  void take_in();
  void pass_on_notices();
  /// Returns whether a job that has not finished may still need its staged files.
  bool publish_at_end(Outcome& outcome);
  void name_missing(const std::vector<job::Output>& unsaved);

  const Request& request_;
  Handlers handlers_;
  std::string job_;
  std::set<std::string> stages_heard_, places_;  // The latter: the directories of those.
  std::map<std::int64_t, job::Output> heard_;    // The last write of each series.
  job::Point saved_;
  bool is_busy_ = false, has_news_ = false;
  std::string trouble_, mistake_;
  net::Clock::time_point retry_at_;

  std::mutex mutex_;  // For these three.
  job::HeldWrites held_;
  std::vector<job::Output> inbox_;
  std::vector<std::string> notices_;

  // The thread's, while there is one.
  files::UserFiles files_;
  PublishedLog log_;
  files::Publisher publisher_;
  std::optional<net::BackgroundThread> thread_;
};

/// Publishes the rest of a finished job's writes. One that can resume has listed them among its
/// facts, and any other has only `writes`.
void finish_publishing(const Request& request, files::Publisher& publisher,
                       const std::vector<job::Output>& writes, const Tell& tell);
/// That list. Throws `LostOutput` if it is damaged.
std::vector<job::Output> listed_writes(const node::JobFolder& folder);
/// For an error of that.
Outcome unpublished(const std::runtime_error& error, bool can_resume);
/// To its message. Each of the `lines` has a newline before it.
void add_lines(Outcome& outcome, const std::string& lines);
/// That of its hidden files. Empty on one machine.
std::string name_of_job(const Request& request);
/// For a job that can resume.
void keep_counts(const Request& request, files::Publisher& publisher);
/// Whether that directory has a count or a stage of the job's.
bool has_hidden_files(const node::JobFolder& folder, const std::string& directory);

/// For a command that finds the job finished. True if outputs were left to publish, and now are.
bool publish_the_rest(const Request& request, const Tell& tell);

/// Removes the hidden files of the job with that name, and the publisher's log. `places` are in
/// addition to those that the job's directory lists.
void forget_outputs(const node::JobFolder& folder, const std::string& job,
                    std::set<std::string> places);
/// Only the hidden files. A job on one machine has no name here, and removes its own stages.
void remove_hidden_files(const node::JobFolder& folder, const std::string& job,
                         std::set<std::string> places);

}  // namespace tessel::launch

#pragma once

#include <set>

#include "base/files/publishing/finisher.h"
#include "base/files/publishing/user_files.h"
#include "cluster/launch/display.h"
#include "cluster/launch/publishing.h"
#include "cluster/node/output_places.h"
#include "cluster/node/workers/worker_messages.h"

namespace tessel::launch {

/// The publisher (files/publishing/publisher.h) of a run on one machine. If the run keeps restart
/// points, a write waits for the next of those, or for the finish. Otherwise rank 0 waits while
/// each write is published, and meets any error itself.
class LocalOutputs {
 public:
  /// A resident job's caller may look at a file after any call, so no merge is put off for that.
  LocalOutputs(const Request& request, std::string job, Display& display);

  /// Where the workers may leave hidden files.
  void note_folder(const std::string& folder);

  /// Returns the answer for rank 0.
  node::Published hear(std::vector<job::Output> writes);
  /// Makes the merges that the clock calls for. Trouble is left for the next write, or the end.
  void tick();

  // For restart points.
  /// The staged files that may be read back, or are not published yet.
  std::vector<job::StagedFile> needed_files();
  bool is_staged(const job::StagedFile& file) { return files_.has(file); }
  /// Rank 0 has taken a snapshot, which holds all the writes so far.
  void note_snapshot() { in_snapshot_ = unsaved_.size(); }
  /// That snapshot is part of a restart point now. Throws a UserError if an output is refused.
  /// After any other trouble the writes wait.
  void publish_saved(job::Point point);
  /// Comes before the finish is recorded, which lets a later command publish them.
  bool sync_staged();
  files::Publisher& publisher() { return publisher_; }

  /// Once the workers are gone. Returns the end as the user is to hear it.
  Outcome conclude(Outcome outcome);
  /// The same for a run that must change nothing more.
  void discard();
  /// For a job that will not resume.
  void remove_counts();

 private:
  node::Published publish_one(const job::Output& write);
  /// False if a kill would lose the write.
  bool tell_finisher(const job::Output& write);

  const Request& request_;
  std::string job_;
  bool is_resident_, keeps_counts_ = false;
  Display& display_;
  std::set<std::string> folders_;
  std::vector<job::Output> unsaved_;
  std::size_t in_snapshot_ = 0;                     // Of those.
  std::map<std::int64_t, job::StagedFile> staged_;  // By series. Some may have gone since.
  files::UserFiles files_;
  std::unique_ptr<files::PublishingLog> log_;
  files::Publisher publisher_{files_, *log_};
  node::OutputPlaces places_{request_.job_folder};
  files::Finishers finishers_{job_};
};

}  // namespace tessel::launch

// A run on one machine may put off adding datasets to an HDF5 file (publisher.h), and has no keeper
// to take over if it is killed. So it leaves a note of each such write in the stage, and starts an
// **finisher**: a process that waits for the run to die, and then publishes what the notes name.
//
// If the finisher dies too, the next run that writes in the directory finds the notes, and shows
// the stage to the user (stage.h). It adds nothing to the HDF5 file, which may be its own input by
// then.
#pragma once

#include <map>
#include <set>

#include "base/files/publishing/publisher.h"
#include "base/files/publishing/stage.h"
#include "base/process.h"

namespace tessel::files {

/// A run's notes, and a finisher for each stage that has any. Destroying this is like dying.
class Finishers {
 public:
  explicit Finishers(std::string job) : job_(std::move(job)) {}

  bool has_notes_for(const std::string& path) const { return files_.contains(path); }
  /// Replaces any note of the same dataset. Throws a WorldError if it cannot, as when many
  /// stages have notes already.
  void note(const job::Output& write);
  void forget_published(Publisher& publisher);
  /// For a run that sees to its own end. Ends the finishers and removes the notes.
  void dismiss();

 private:
  struct Finisher {
    Finisher(const job::StagedFile& file, const std::string& job);

    Stage stage;
    FileDescriptor lifeline;  // The finisher reads the other end of this pipe.
    FileDescriptor log;       // It stays locked while the run or the finisher lives.
    std::optional<Process> process;
  };
  struct File {
    job::Output last;
    std::set<std::string> notes;
  };

  void remove_notes(const File& file) const;
  void dismiss_those_without_notes();

  std::string job_;
  std::map<std::string, Finisher> finishers_;  // By the stage's name.
  std::map<std::string, File> files_;          // By path.
};

/// `tessel WORD JOB STAGE` runs a finisher.
constexpr char kFinisherWord[] = "--as-finisher";
void run_as_finisher(const std::string& job, const std::string& stage);

}  // namespace tessel::files

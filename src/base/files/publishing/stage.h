// A job's own folder beside the destination of an output. Each write leaves one file there, which
// never changes, and whose name no other set of workers uses:
//
//   results/.tessel-JOB-stage-KEY/NUMBER-WRITER-model.npy
//
// It is on the destination's file system, so publishing it is a rename (publisher.h). Only this
// user can enter it, and other users cannot foresee its KEY.
#pragma once

#include <optional>
#include <string>

#include "base/job/outputs.h"
#include "base/own_folder.h"

namespace tessel::files {

/// The name of a job on one machine, which tells when this process is gone.
std::string name_for_own_run();

/// The same on every machine that is given the same path.
std::string stage_name(const std::string& job, const std::string& secret, const std::string& path);
bool is_stage_of(const std::string& job, const std::string& name);
/// `start` and the file's name, or as much of its end as leaves room for a draft's.
std::string staged_name(const std::string& start, const std::string& path);

/// The name in a stage of a replaced file that has that stamp (hdf5/turn.h). If it is written to
/// before the stage is removed, it gets the name `aside`, beside the stage.
std::string name_while_aside(const std::string& aside, std::uint64_t stamp);

class Stage {
 public:
  /// Makes the output's directory too, if need be. The first time in a directory, it clears up
  /// after runs that were killed. It waits for their finishers (finisher.h), and reveals
  /// any stage that still has notes.
  static Stage make(const job::StagedFile& file);
  static std::optional<Stage> find(const job::StagedFile& file);

  /// The file that the output replaces, and its directory as that was tested.
  const std::string& target() const { return target_; }
  const FileDescriptor& directory() const { return directory_; }
  const OwnFolder& folder() const { return folder_; }
  /// Spelt as the output's path is, so other machines can follow their own links to it.
  std::string path(const std::string& name) const;

  std::optional<std::int64_t> size_of(const std::string& name) const;
  void remove(const std::string& name) const;
  void remove_if_empty() const;

 private:
  Stage(std::string target, FileDescriptor directory, OwnFolder folder)
      : target_(std::move(target)), directory_(std::move(directory)), folder_(std::move(folder)) {}

  std::string target_;
  FileDescriptor directory_;
  OwnFolder folder_;
};

/// What a stage holds for its finisher (finisher.h), which keeps the log locked.
constexpr char kNoteEnding[] = ".note", kFinisherLog[] = "why.txt";
bool is_note(const std::string& name);

// These do what they can, and report nothing.

void remove_stage(const std::filesystem::path& path);
/// The path of a new folder in that directory, for writes that were not published.
std::string name_for_unpublished(const std::filesystem::path& directory);
/// Gives it a visible name, and returns that.
std::optional<std::string> reveal_stage(const std::filesystem::path& path);

/// Removes the job's stages in a directory, with all that they hold.
void remove_stages(const std::string& directory, const std::string& job);
/// Removes only the drafts that have that mark (temporary.h).
void remove_staged_drafts(const std::string& directory, const std::string& job,
                          const std::string& mark);
void remove_empty_stages(const std::string& directory, const std::string& job);
/// For a job that could not publish all, and cannot try again. Gives the stages that are not empty
/// visible names, and returns a line about each, with a newline before it.
std::string reveal_stages(const std::string& directory, const std::string& job);

/// Whether another job may be writing there, or has files there that are still to be published.
bool has_stages_of_others(const std::string& directory, const std::string& own_stage);

}  // namespace tessel::files

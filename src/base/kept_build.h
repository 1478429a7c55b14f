// A job finishes on the build that began it, so a copy of that is kept until it has:
//
//   BUILDS/ID/bin/tessel   the program, or a bundle's launcher with its lib/tessel beside it
//   BUILDS/ID.jobs/NAME    for each job that needs the build, the path of its directory
//   BUILDS/ID.jobs/NAME.missed   dated when that directory was first found to be gone
//
// BUILDS is $TESSEL_BUILDS, by default ~/.local/share/tessel/builds. All of a user's jobs share a
// copy. A hard link would not do, since `cp` over the installed program would change both.
#pragma once

#include <future>
#include <optional>
#include <string>
#include <vector>

namespace tessel {

/// The command of that `version()`, if this user has kept it.
std::optional<std::string> kept_command(const std::string& version);

/// A path at which other machines, or later commands, find this build: where it was installed, or
/// once another build has been put there, where it is kept.
std::string command_of_this_build();
/// For a shell on a machine that has another home: where this build is kept there.
std::string kept_command_in_shell();
/// As `command_of_this_build`, for a child of this process, which can do without either unless this
/// is a bundle.
std::string command_for_child();
/// For a node on this machine. A bundle is unpacked file by file, so its kept copy is the surer.
std::string command_for_local_node();

/// The directories of the jobs for which this build is kept, and whose names start with `prefix`.
std::vector<std::string> held_directories(const std::string& prefix);

/// Keeps this build for a job, on a thread of its own. If that fails, the job goes on without.
class BuildHold {
 public:
  /// `directory` is empty if the job has none, or if this machine does not see it.
  BuildHold(std::string job, const std::string& directory);

  /// Returns once the copy is there, or has failed, or has taken too long.
  void await_copy() const;

  /// What to tell the user if the build could not be kept. It says so only once, and never waits.
  std::optional<std::string> new_trouble();

  /// Gives the copy a while to be finished. Once the job is over, the build may be removed.
  enum class Job { may_resume, is_over };
  void leave(Job job);

 private:
  std::string job_;
  std::future<void> copied_, kept_;
  std::future<std::string> trouble_;  // Empty if there was none.
};

}  // namespace tessel

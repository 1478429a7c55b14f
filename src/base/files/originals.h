// What a job's files were before it replaced them.
//
// A job that recovers runs some steps again, and must then read what they read the first time. So
// before it first replaces such a file it gives the file a second, hidden name beside it:
//
//   .tessel-JOB-original-NAME     a hard link to the user's file; empty if there was none
//
// That is on the disk, and not in a checkpoint, so it holds however far back the job goes. Each
// machine asks its own disk, so it also holds where machines have copies of the inputs.
#pragma once

#include <string>
#include <vector>

namespace tessel::files {

/// The directory entry that a write to `path` replaces, spelt alike however it was reached.
std::string entry_of(const std::string& path);

class Originals {
 public:
  /// `job` is a name that no other job has.
  explicit Originals(std::string job) : job_(std::move(job)) {}

  /// How the paths of all the job's hidden files in `directory` start.
  std::string prefix_in(const std::string& directory) const;
  /// Those of them that say which workers may publish; see DraftOptions::fence.
  std::string fence_prefix_in(const std::string& directory) const {
    return prefix_in(directory) + "fence-";
  }
  /// A hidden name beside `path`, with the same ending.
  std::string hidden_name(const std::string& path, const std::string& tag) const;

  /// Does nothing if an original is kept already. When it returns, one would survive a power cut.
  void keep(const std::string& path) const;

  struct Trail {
    std::vector<std::string> entries;  // The path's own, and those that symbolic links lead to.
    std::string file;                  // Where the original is. Empty if the job made the file.
  };
  Trail follow(const std::string& path) const;

 private:
  std::string job_;
};

/// The originals of files in `directory` that some job has replaced, and which it has not finished
/// with.
std::vector<std::string> originals_left_in(const std::string& directory);

/// Removes every file whose path starts with `prefix`, in the directory that it names.
void remove_prefixed(const std::string& prefix);
/// Makes sure that a power cut brings none of them back. The directory need not exist.
void sync_removals(const std::string& directory);

}  // namespace tessel::files

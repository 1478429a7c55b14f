// A job that fails publishes all that it wrote, so that its user can see what went wrong. But a
// change to a tunable then takes it back to its last save. So it first keeps the files that those
// writes replace, in the folder `outputs.saved` of its directory:
//
//   record   a sealed `SavedOutputs::Record`
//   *        a second name, or else a copy, of each such file
#pragma once

#include <map>

#include "cluster/launch/publishing.h"

namespace tessel::launch {

class SavedOutputs {
 public:
  static constexpr char kFolder[] = "outputs.saved";

  /// The outputs as they are now.
  SavedOutputs(node::JobFolder folder, files::Publisher& publisher);

  /// Comes before the write is published.
  void keep(const job::Output& write);
  /// From now on they can be put back. It is called again once all is published.
  void record(bool has_published);
  /// For when a later save has made them needless.
  void drop() const;

  /// For a job that resumes: puts the outputs, the publisher's log and the frontier back as they
  /// were recorded, if they were. A file that its user has changed since stays theirs. But a job
  /// that `has_change` cannot go on adding to such an HDF5 file, and is refused.
  static void put_back(const node::JobFolder& folder, bool has_change, const Tell& tell);

  struct File {
    std::string old_name;               // Empty if there was none.
    std::optional<std::uint64_t> hash;  // Of what the job left, once that is known.
    bool has_datasets = false;
    bool is_shared = false;  // Others have added datasets since the old one.
    TESSEL_FIELDS(old_name, hash, has_datasets, is_shared)
  };
  struct Record {
    std::map<std::string, File> files;  // By path.
    std::uint64_t logged_entries = 0;
    job::Place frontier;
    TESSEL_FIELDS(files, logged_entries, frontier)
  };

 private:
  node::JobFolder folder_;
  files::Publisher* publisher_;
  Record record_;
  std::map<std::string, int> touches_;  // By path, when each was kept.
};

/// Gives an open file one more name, or if it cannot have that, copies it there.
void link_or_copy(const FileDescriptor& file, const FileDescriptor& folder,
                  const std::string& name);

}  // namespace tessel::launch

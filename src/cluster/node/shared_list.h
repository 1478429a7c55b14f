#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "cluster/node/job_folder.h"

namespace tessel::node {

/// A list in a job's directory, to which processes on several machines add.
///
/// On NFS, appends from two machines can overwrite each other, so each writer has its own file.
/// The keeper, of which there is one at a time, appends to NAME. A worker appends to a new file in
/// the folder NAME.workers, in whatever copy of the directory its machine has.
class SharedList {
 public:
  enum class Writer { keeper, worker };

  SharedList(JobFolder folder, std::string name, Writer writer)
      : folder_(std::move(folder)), name_(std::move(name)), writer_(writer) {}

  const OwnFolder& folder() const { return *folder_; }

  /// The texts of all the files, with the keeper's first. Any of them may end in a torn entry, so
  /// an entry should start with a separator.
  std::string read() const;
  bool exists() const;
  void append(std::string_view text) const;
  void sync() const;
  void clear() const;

 private:
  std::string workers_folder() const { return name_ + ".workers"; }
  void for_each_file(const std::function<void(const FileDescriptor&)>& visit) const;

  JobFolder folder_;
  std::string name_;
  Writer writer_;
};

}  // namespace tessel::node

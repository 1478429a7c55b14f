#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>

#include "base/file.h"

namespace tessel::files {

/// Opens a Temporary's file by its path. In a folder that a group shares, a colleague could have
/// put a link in its place.
FileDescriptor open_draft(const std::string& path, int flags);

struct TemporaryOptions {
  std::string shown;           // What messages call it, if not by its own path.
  std::string permissions_of;  // If there is a file here, it stands for the old one.
  Durability durability = Durability::synced;
  double bytes = 0;  // About what it will hold, if that is known.
};

/// A hidden file, `.NAME.partial-*`, that will become the target of `path`, or else vanish. Until
/// then only this user can read it, if there is an old file; then it has that file's permissions.
class Temporary {
 public:
  /// Throws what `expect_replaceable` does.
  explicit Temporary(const std::string& path, TemporaryOptions options = {});
  Temporary(const Temporary&) = delete;
  ~Temporary();

  /// Puts `mark`, which starts with the job's name, in the names of all that this process makes
  /// from now on, so that whoever outlives it can remove them.
  static void mark_all(std::string mark);
  /// What follows `.partial-` in such a name. It is new each time.
  static std::string new_suffix();
  static void remove_marked(const std::string& directory, const std::string& mark);

  const std::string& path() const { return hidden_; }
  const FileDescriptor& file() const { return file_; }

  /// Closes `file`, so that other machines can write to it. An NFS client keeps the pages of a file
  /// that it has open. It would read others' bytes in them as zeros, and may send those zeros to
  /// the server with its next write to such a page.
  void hand_over();

  void publish();

 private:
  std::string target_, hidden_;
  TemporaryOptions options_;
  FileDescriptor folder_;  // The target's, as it was tested.
  FileDescriptor file_;
  std::optional<struct stat> old_;  // The file whose permissions it gets, as first seen.
};

/// A hidden folder beside the target of `path` that only this user can enter. It vanishes with its
/// contents, and is marked as a Temporary is.
class PrivateFolder {
 public:
  explicit PrivateFolder(const std::string& path);
  PrivateFolder(const PrivateFolder&) = delete;
  ~PrivateFolder();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace tessel::files

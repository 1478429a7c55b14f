// The one routine that replaces a user's file, whatever its format and whoever writes it.
//
// The new file is filled under a hidden name beside the old one, `.NAME.partial-*`, and renamed.
// Removing a hidden file takes away its maker's right to publish. That is also the lock: whoever
// has the only hidden file of a target is the only one who can replace it. So a frozen holder can
// be deposed, and on a file system without locks a race ends in an error, never in a lost write.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>

#include "base/file.h"

namespace tessel::files {

/// The file that a write to `path` replaces: `path`, or where its symbolic links lead. It stops at
/// another user's link, through which nothing is written.
std::string target_of(const std::string& path);

/// Whether it is another user's, in a directory such as /tmp where users cannot replace one
/// another's files.
bool is_strangers(const std::string& path, const struct stat& status);

/// Opens a Temporary's file by its path. In a folder that a group shares, a colleague could have
/// put a link in its place.
FileDescriptor open_draft(const std::string& path, int flags);

/// A file that will become the target of `path`, or else vanish. Until then only this user can read
/// it, if there is an old file; then it has that file's mode, group and ACL.
class Temporary {
 public:
  /// An anonymous one has no name in its directory, where the file system allows that. Throws a
  /// UserError if the target is write-protected, no regular file, or another user's link.
  /// If there is a file at `permissions_of`, it stands for the old file in the matter of readers.
  Temporary(const std::string& path, bool anonymous, const std::string& permissions_of = "");
  Temporary(const Temporary&) = delete;
  ~Temporary();

  /// Throws what the constructor would of the old file, and makes nothing.
  static void expect_allowed(const std::string& path);

  /// Puts `mark`, which starts with the job's name, in the names of all that this process makes
  /// from now on, so that whoever outlives it can remove them.
  static void mark_all(std::string job, std::string mark);
  /// What follows `.partial-` in such a name. It is new each time.
  static std::string new_suffix();
  static void remove_marked(const std::string& directory, const std::string& mark);
  /// Whether it is the hidden file of another job that is known to live.
  static bool is_living_rivals(const std::string& path);

  /// To be called first. Waits for other jobs' writes, and removes the other hidden files: those of
  /// a crash, of this job's earlier workers, and of a job that is frozen. Later writes wait for
  /// this one in turn, unless it is anonymous, and so in nobody's way.
  void take_turn();
  /// In place of that, for a write that keeps part of the old file, on one that has a name. It also
  /// keeps the HDF5 library's writers out. If the target changes all the same, `publish` throws a
  /// WorldError.
  void lock();
  /// Fills it with the contents of a file, if there is one.
  void copy(const std::string& from) const;

  /// Comes before other machines write to it, and again after they have closed it. An NFS client
  /// keeps the pages of a file that it has open. It would read others' bytes in them as zeros, and
  /// may send those zeros to the server with its next write to such a page.
  void forget_cached_pages() const;

  /// By which other processes can open it: if it is anonymous, only those on this machine.
  const std::string& path() const { return path_; }
  const FileDescriptor& file() const { return file_; }
  bool is_anonymous() const { return path_ != hidden_; }

  /// When this returns, the contents and the name would survive a power cut. If `second_name` is
  /// given, the file has that path too, and has it first.
  void publish(const std::string& second_name = "");
  /// The same, but it gets only that second name, and the target stays as it is.
  void keep_as(const std::string& second_name);

 private:
  mode_t first_mode() const { return old_ || model_ != target_ ? 0600 : 0666; }
  std::string in_folder(const std::string& path) const;
  void create_named();
  void stop_writing();
  void complete(const std::string& second_name);
  void link_as_second(const std::string& second_name) const;
  bool link_as(const std::string& name) const;

  std::string target_, hidden_, path_;
  std::string model_;      // Whose permissions it gets.
  FileDescriptor folder_;  // The target's, as it was tested.
  FileDescriptor file_;
  std::optional<struct stat> old_;  // The target, as last seen.
  bool is_locked_ = false;
  FileDescriptor old_file_;  // Holds the HDF5 library's kind of lock.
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

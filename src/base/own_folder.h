// The one way to open a folder whose contents Tessel believes: a job's directory, a store in
// scratch, the archive, pieces and hidden versions. Other users share the folders around these, so
// a path proves nothing. What was opened is tested, and all else is reached through that.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "base/file.h"

namespace tessel {

/// Another user owns, or could have changed, something that Tessel would have to believe.
struct Untrusted : UserError {
  using UserError::UserError;
};

/// A folder of this user's, reached through nobody else's link, in which nobody else can change
/// what is this user's.
/// The folders above it may be shared: whoever renames one cannot change what this one is.
///
/// Only "no such file" counts as absence. Any other failure throws a WorldError, and whatever is
/// not this user's throws Untrusted. Each `name` is one step, without a slash.
class OwnFolder {
 public:
  /// Makes it if need be, with `mode` whatever the umask, and the folders above it as `mkdir -p`
  /// does. If the user made it, others lose their permission to write to it, unless it is sticky.
  static OwnFolder make(const std::string& path, mode_t mode = S_IRWXU);
  static std::optional<OwnFolder> find(const std::string& path);

  OwnFolder make_folder(const std::string& name, mode_t mode = S_IRWXU) const;
  std::optional<OwnFolder> find_folder(const std::string& name) const;

  /// As it was given. It is for messages, and for other processes, which open it for themselves.
  const std::string& path() const { return folder_.name(); }
  std::string path(const std::string& name) const { return path() + "/" + name; }
  const FileDescriptor& descriptor() const { return folder_; }

  /// As open(2), but only a regular file of this user's, and never through a link.
  FileDescriptor open(const std::string& name, int flags, mode_t mode = S_IRUSR | S_IWUSR) const;
  std::optional<FileDescriptor> open_if_present(const std::string& name, int flags) const;
  std::optional<std::string> read(const std::string& name) const;
  bool has(const std::string& name) const;
  /// In no order.
  std::vector<std::string> names() const;

  /// In one step: a reader finds the old contents or the new, never a part.
  void replace(const std::string& name, std::string_view contents,
               Durability durability = Durability::synced, mode_t mode = S_IRUSR | S_IWUSR) const;
  void rename(const std::string& from, const std::string& to) const;
  /// Removes a file, a link (not what it leads to) or a folder with its contents, if it is there.
  void remove(const std::string& name) const;
  /// Makes the creations, renames and removals in it survive a power cut.
  void sync() const;

  /// False once it has been removed or renamed, also if another has taken its place.
  bool is_at_its_path() const;

 private:
  explicit OwnFolder(FileDescriptor folder, bool is_suspect = true);

  FileDescriptor folder_;
  bool is_suspect_;  // Then a file in it that others can write is refused.
};

/// Opens a regular file of this user's, not through a link, in a folder that others may share.
/// Nothing if there is no such file. Whether others could have written it is left to the caller.
std::optional<FileDescriptor> open_own_file(const std::string& path, int flags,
                                            mode_t mode = S_IRUSR | S_IWUSR);

/// Where a path leads. It was followed one step at a time, so nobody can have changed it unseen.
struct Way {
  /// A link of another user's that was taken.
  struct Detour {
    std::string path;
    struct stat status;
    FileDescriptor destination;  // Empty unless that is a folder.
  };

  FileDescriptor folder;       // The last that was reached, with O_PATH.
  std::filesystem::path rest;  // Starts with what is no folder: a file, say, or nothing at all.
  int error = 0;               // Why that could not be entered, as in errno.
  std::vector<Detour> detours;

  /// As open(2) of the path: if it fails, the result is empty and errno says why.
  FileDescriptor open(int flags, mode_t mode = 0) const;
};
/// The one routine that follows links. A relative path starts at the folder `start`, which messages
/// call `shown`. OwnFolder allows no detours; files/audience.h says which ones a user's files may.
Way way_to(const std::string& path, int start = AT_FDCWD, const std::string& shown = "");

/// Whether only this user or the administrator can have made the file or link.
bool has_trusted_owner(const struct stat& status);

/// Opens a folder that no other user can rename or replace, nor anything of ours in it. So its
/// path, which is the result's name, may be handed to a program such as a compiler. Throws
/// Untrusted, naming the first step from the root that others could change.
FileDescriptor open_safe_folder(const std::string& path);

}  // namespace tessel

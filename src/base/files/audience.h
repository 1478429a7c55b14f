// Which other users can write or read a file, going by its permissions and those of its folders.
//
// That also decides whether another user's symbolic link is followed, anywhere on the path of an
// input or an output. It is, if it gains him nothing: if he could read that input himself, or
// replace that output, or if the link leads to a folder in which he may rename things anyway.
// Any other could make this user's job do for him what he may not, and these throw Untrusted.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <compare>
#include <set>
#include <vector>

#include "base/file.h"
#include "base/job/inputs.h"

namespace tessel::files {

/// A user, or with `kAnybody` for a name, whoever is in these groups.
struct OtherUser {
  static constexpr uid_t kAnybody = -1;
  uid_t name = kAnybody;
  std::set<gid_t> groups;
  auto operator<=>(const OtherUser&) const = default;
};

/// Who may have written the file, other than this user and the administrator.
std::vector<OtherUser> other_authors_of(const FileDescriptor& file);

/// These are as open(2): if that fails, the result is empty and errno says why.
FileDescriptor open_input(const std::string& path, int flags);
/// For a path that this machine has just looked at afresh (file_server.h).
FileDescriptor open_fresh_input(const std::string& path, int flags);
FileDescriptor open_output(const std::string& path, int flags, mode_t mode = 0);
/// Opens, with O_PATH, the folder in which an output lies, and first makes it as `mkdir -p` does.
/// It fails as they do.
/// Each folder that it has to make gets an empty file called `mark`.
FileDescriptor make_output_folder(const std::string& folder, const char* mark = nullptr);
/// Only tests the links, for whoever is about to make other files beside the output.
void expect_no_bait(const std::string& output);

/// The other users who have made a step of the path: a link, or an entry of a folder that others
/// can add to, such as /scratch. Nothing if there is no such path.
std::optional<std::set<uid_t>> guests_on(const std::string& path);
/// A path of the submitter's may be free on a machine's own disk, for anybody to put his file at.
/// This throws Untrusted if it, or a folder of it, has guests here that it had not there. False if
/// it has been found missing.
bool expect_known_guests(const job::Guests& known, const std::string& path);

/// The path of an open file, without links.
std::filesystem::path real_path(const FileDescriptor& file);

/// Whether the file is that user's, or he could open it by its path.
bool can_read(const OtherUser& user, const FileDescriptor& file);

constexpr char kAclAttribute[] = "system.posix_acl_access";
/// The bytes of a file's ACL. Empty if it has none.
std::string acl_of(const std::string& path, const char* attribute = kAclAttribute);
/// The ACL of a file that replaces one with `acl`. An owner or a group that it cannot have is named
/// instead, so they keep their rights, and still count among its authors.
std::string acl_for_replacement(const std::string& acl, const struct stat& old,
                                const struct stat& replacement);

}  // namespace tessel::files

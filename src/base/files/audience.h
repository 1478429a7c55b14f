// Which other users can write or read a file, going by its permissions and those of its folders.
#pragma once

#include <sys/types.h>

#include <compare>
#include <set>
#include <vector>

#include "base/file.h"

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

/// Throws Malformed if an input's name is another user's link to a file of this user's that he
/// could not read himself.
void expect_no_bait(const FileDescriptor& file);

/// Whether the file is that user's, or he could open it by its path.
bool can_read(const OtherUser& user, const FileDescriptor& file);

/// The bytes of a file's ACL. Empty if it has none.
std::string acl_of(const std::string& path);
constexpr char kAclAttribute[] = "system.posix_acl_access";

}  // namespace tessel::files

#include "base/files/audience.h"

#include <fmt/core.h>
#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstring>

#include "base/errors.h"
#include "base/files/elements.h"
#include "base/files/temporary.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

fs::path real_path(const FileDescriptor& file) {
  return fs::read_symlink(fmt::format("/proc/self/fd/{}", file.get()));
}

struct stat status_of(const FileDescriptor& file) {
  struct stat status;
  if (fstat(file.get(), &status) < 0) throw_errno("cannot examine " + file.name());
  return status;
}

/// One whom this machine does not know is taken to be in his file's group.
OtherUser user_called(uid_t name, gid_t files_group) {
  const passwd* entry = getpwuid(name);
  if (!entry) return {name, {files_group}};
  int count = 1 << 16;
  std::vector<gid_t> groups(count);
  groups.resize(std::max(0, getgrouplist(entry->pw_name, entry->pw_gid, groups.data(), &count)));
  return {name, {groups.begin(), groups.end()}};
}

/// Users come before groups.
std::vector<posix_acl_xattr_entry> acl_entries_of(const std::string& path) {
  const std::string acl = acl_of(path);
  std::vector<posix_acl_xattr_entry> entries;
  constexpr std::size_t kBytes = sizeof(posix_acl_xattr_entry);
  for (auto at = sizeof(posix_acl_xattr_header); at + kBytes <= acl.size(); at += kBytes)
    std::memcpy(&entries.emplace_back(), &acl[at], kBytes);
  return entries;
}

/// As the kernel decides, for `wanted` among ACL_READ, ACL_WRITE and ACL_EXECUTE.
bool is_permitted(const OtherUser& user, const std::string& path, const struct stat& status,
                  unsigned wanted) {
  if (user.name == status.st_uid) return true;  // He can change the mode.
  const std::vector<posix_acl_xattr_entry> acl = acl_entries_of(path);
  const bool group_bits_allow = status.st_mode >> 3 & wanted;  // Under an ACL they are its mask.
  if (acl.empty() && user.groups.contains(status.st_gid)) return group_bits_allow;
  bool is_in_a_group = false;
  for (const posix_acl_xattr_entry& entry : acl) {
    const bool allows = group_bits_allow && (entry.e_perm & wanted);
    if (entry.e_tag == ACL_USER && entry.e_id == user.name) return allows;
    if (entry.e_tag != ACL_GROUP && entry.e_tag != ACL_GROUP_OBJ) continue;
    if (!user.groups.contains(entry.e_tag == ACL_GROUP ? entry.e_id : status.st_gid)) continue;
    if (allows) return true;
    is_in_a_group = true;
  }
  return !is_in_a_group && (status.st_mode & wanted);
}

bool can_open(const OtherUser& user, const FileDescriptor& file, unsigned wanted) {
  fs::path path = real_path(file);
  if (!is_permitted(user, path, status_of(file), wanted)) return false;
  while (path.has_relative_path()) {
    path = path.parent_path();
    struct stat folder;
    if (lstat(path.c_str(), &folder) < 0 || !is_permitted(user, path, folder, ACL_EXECUTE))
      return false;
  }
  return true;
}

/// Whoever is in these groups, and in those that it takes to come near the file.
OtherUser visitor_of(fs::path path, std::set<gid_t> groups) {
  OtherUser visitor{.groups = std::move(groups)};
  while (path.has_relative_path()) {
    path = path.parent_path();
    struct stat folder;
    if (lstat(path.c_str(), &folder) == 0 && folder.st_gid != folder.st_uid &&
        !is_permitted(visitor, path, folder, ACL_EXECUTE))
      visitor.groups.insert(folder.st_gid);
  }
  return visitor;
}

}  // namespace

std::vector<OtherUser> other_authors_of(const FileDescriptor& file) {
  const struct stat status = status_of(file);
  const fs::path path = real_path(file);
  std::vector<OtherUser> authors{visitor_of(path, {})};
  // A group with its owner's number is by custom his alone.
  if (status.st_gid != status.st_uid) authors.push_back(visitor_of(path, {status.st_gid}));
  for (const posix_acl_xattr_entry& entry : acl_entries_of(path)) {
    if (entry.e_tag == ACL_GROUP) authors.push_back(visitor_of(path, {entry.e_id}));
    if (entry.e_tag == ACL_USER && entry.e_id != geteuid() && entry.e_id != 0)
      authors.push_back(user_called(entry.e_id, status.st_gid));
  }
  std::erase_if(authors, [&](const OtherUser& user) { return !can_open(user, file, ACL_WRITE); });
  if (!has_trusted_owner(status)) authors.push_back(user_called(status.st_uid, status.st_gid));
  return authors;
}

void expect_no_bait(const FileDescriptor& file) {
  struct stat link;
  if (status_of(file).st_uid == geteuid() && lstat(target_of(file.name()).c_str(), &link) == 0 &&
      !has_trusted_owner(link) && !can_read(user_called(link.st_uid, link.st_gid), file))
    throw Malformed(fmt::format(
        "it is another user's link to {}, which he has no right to read. If you mean that file, "
        "name it",
        real_path(file).string()));
}

bool can_read(const OtherUser& user, const FileDescriptor& file) {
  return status_of(file).st_uid == user.name || can_open(user, file, ACL_READ);
}

std::string acl_of(const std::string& path) {
  std::string acl(64 << 10, '\0');  // The most that an attribute can hold.
  const ssize_t bytes = lgetxattr(path.c_str(), kAclAttribute, acl.data(), acl.size());
  if (bytes < 0 && errno != ENODATA && errno != ENOTSUP && errno != ENOENT)
    throw_errno("cannot examine " + path);
  acl.resize(std::max<ssize_t>(bytes, 0));
  return acl;
}

}  // namespace tessel::files

#include "base/files/audience.h"

#include <fmt/core.h>
#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/errors.h"
#include "base/files/file_server.h"
#include "base/files/mounts.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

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
std::vector<posix_acl_xattr_entry> entries_in(const std::string& acl) {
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
  const std::vector<posix_acl_xattr_entry> acl = entries_in(acl_of(path));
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

/// Through /proc this user reaches files that have no path, such as his processes' memory. Their
/// modes allow anything, and mean nothing.
bool is_at_its_path(const FileDescriptor& file) {
  const struct stat own = status_of(file);
  const std::optional<struct stat> there = status_if_present(real_path(file), LastLink::kept);
  return there && there->st_dev == own.st_dev && there->st_ino == own.st_ino;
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

OtherUser maker_of(const Way::Detour& link) {
  return user_called(link.status.st_uid, link.status.st_gid);
}

/// Whether he can rename or remove whatever is in it.
bool controls(const OtherUser& user, const FileDescriptor& folder) {
  const struct stat status = status_of(folder);
  return status.st_uid == user.name ||
         (!(status.st_mode & S_ISVTX) && can_open(user, folder, ACL_WRITE));
}

/// Whether the link leads to a folder that its maker controls, and the way has stayed within that.
bool stays_on_his_ground(const Way& way, const Way::Detour& link) {
  return link.destination && controls(maker_of(link), link.destination) &&
         (real_path(way.folder) / "")
             .string()
             .starts_with((real_path(link.destination) / "").string());
}

[[noreturn]] void refuse(const Way& way, const Way::Detour& link, std::string_view right) {
  throw Untrusted(fmt::format(
      "{} is another user's link, and leads to {}, which he has no right to {}. If you mean that, "
      "name it",
      link.path, (real_path(way.folder) / way.rest).string(), right));
}

Way way_to_output(const std::string& path) {
  await_mount(path);
  Way way = way_to(path);
  for (const Way::Detour& link : way.detours)
    if (!controls(maker_of(link), way.folder) && !stays_on_his_ground(way, link))
      refuse(way, link, "replace");
  return way;
}

FileDescriptor open_as(const std::string& path, const Way& way, int flags, mode_t mode = 0) {
  FileDescriptor file = way.open(flags, mode);
  return file ? FileDescriptor(file.release(), path) : FileDescriptor();
}

}  // namespace

fs::path real_path(const FileDescriptor& file) { return fs::read_symlink(path_to(file)); }

std::vector<OtherUser> other_authors_of(const FileDescriptor& file) {
  const struct stat status = status_of(file);
  const fs::path path = real_path(file);
  std::vector<OtherUser> authors{visitor_of(path, {})};
  // A group with its owner's number is by custom his alone.
  if (status.st_gid != status.st_uid) authors.push_back(visitor_of(path, {status.st_gid}));
  for (const posix_acl_xattr_entry& entry : entries_in(acl_of(path))) {
    if (entry.e_tag == ACL_GROUP) authors.push_back(visitor_of(path, {entry.e_id}));
    if (entry.e_tag == ACL_USER && entry.e_id != geteuid() && entry.e_id != 0)
      authors.push_back(user_called(entry.e_id, status.st_gid));
  }
  // One who can write it can also move it into a folder of his, which keeps out all the others.
  for (fs::path folder = path; folder.has_relative_path();) {
    folder = folder.parent_path();
    if (const auto above = status_if_present(folder); above && !has_trusted_owner(*above))
      authors.push_back(user_called(above->st_uid, status.st_gid));
  }
  std::erase_if(authors, [&](const OtherUser& user) { return !can_open(user, file, ACL_WRITE); });
  if (!has_trusted_owner(status)) authors.push_back(user_called(status.st_uid, status.st_gid));
  return authors;
}

FileDescriptor open_input(const std::string& path, int flags) {
  look_afresh(path);
  return open_fresh_input(path, flags);
}

FileDescriptor open_fresh_input(const std::string& path, int flags) {
  const Way way = way_to(path);
  FileDescriptor file = open_as(path, way, flags);
  for (const Way::Detour& link : way.detours)
    if (file && !can_read(maker_of(link), file) && !stays_on_his_ground(way, link))
      refuse(way, link, "read");
  return file;
}

FileDescriptor open_output(const std::string& path, int flags, mode_t mode) {
  const Way way = way_to_output(path);
  for (const Way::Detour& link : way.detours)
    if (!link.destination)
      throw Untrusted(link.path + " is another user's link. If you trust it, name the file itself");
  return open_as(path, way, flags, mode);
}

FileDescriptor make_output_folder(const std::string& folder, const char* mark) {
  while (true) {
    const Way way = way_to_output(folder);
    if (way.rest.empty() || way.error != ENOENT) return open_as(folder, way, O_PATH | O_DIRECTORY);
    const fs::path name = *way.rest.begin();
    if (mkdirat(way.folder.get(), name.c_str(), ACCESSPERMS) < 0) {
      if (errno != EEXIST) return {};
    } else if (mark != nullptr) {
      mknodat(way.folder.get(), (name / mark).c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0);
    }
  }
}

void expect_no_bait(const std::string& output) { way_to_output(output); }

std::optional<std::set<uid_t>> guests_on(const std::string& path) {
  const Way way = way_to(path);
  const FileDescriptor file = way.open(O_PATH);
  if (!file) return std::nullopt;
  std::set<uid_t> guests;
  for (const Way::Detour& link : way.detours) guests.insert(link.status.st_uid);
  struct stat entry = status_of(file), folder;
  for (fs::path step = real_path(file); step.has_relative_path(); entry = folder) {
    step = step.parent_path();
    if (lstat(step.c_str(), &folder) < 0) return std::nullopt;
    if (!has_trusted_owner(entry) && (folder.st_mode & (S_IWGRP | S_IWOTH)))
      guests.insert(entry.st_uid);
  }
  return guests;
}

bool expect_known_guests(const job::Guests& known, const std::string& path) {
  for (const auto& [place, expected] : known) {
    if (place != path && !path.starts_with((fs::path(place) / "").string())) continue;
    const std::optional<std::set<uid_t>> guests = guests_on(place);
    if (!guests) return false;
    for (const uid_t guest : *guests)
      if (!expected.contains(guest))
        throw Untrusted(fmt::format(
            "on one of the job's machines, another user ({}) has put something at {}, which is not "
            "his where the job was submitted. Use a path that all the machines share",
            guest, place));
  }
  return true;
}

bool can_read(const OtherUser& user, const FileDescriptor& file) {
  return status_of(file).st_uid == user.name ||
         (is_at_its_path(file) && can_open(user, file, ACL_READ));
}

std::string acl_of(const std::string& path, const char* attribute) {
  std::string acl(64 << 10, '\0');  // The most that an attribute can hold.
  const ssize_t bytes = lgetxattr(path.c_str(), attribute, acl.data(), acl.size());
  if (bytes < 0 && errno != ENODATA && errno != ENOTSUP && errno != ENOENT)
    throw_errno("cannot examine " + path);
  acl.resize(std::max<ssize_t>(bytes, 0));
  return acl;
}

std::string acl_for_replacement(const std::string& acl, const struct stat& old,
                                const struct stat& replacement) {
  std::vector<posix_acl_xattr_entry> entries = entries_in(acl);
  const auto name = [&](std::uint16_t unnamed, std::uint16_t tag, std::uint32_t id) {
    const auto rights = std::ranges::find(entries, unnamed, &posix_acl_xattr_entry::e_tag)->e_perm;
    std::erase_if(entries, [&](auto entry) { return entry.e_tag == tag && entry.e_id == id; });
    entries.push_back({tag, rights, id});
  };
  if (replacement.st_uid != old.st_uid) name(ACL_USER_OBJ, ACL_USER, old.st_uid);
  if (replacement.st_gid != old.st_gid) {
    name(ACL_GROUP_OBJ, ACL_GROUP, old.st_gid);
    std::ranges::find(entries, ACL_GROUP_OBJ, &posix_acl_xattr_entry::e_tag)->e_perm = 0;
  }
  std::ranges::sort(entries, {}, [](auto entry) { return std::pair(entry.e_tag, entry.e_id); });
  return acl.substr(0, sizeof(posix_acl_xattr_header))
      .append(reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof entries[0]);
}

}  // namespace tessel::files

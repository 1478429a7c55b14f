#include "base/files/publishing/replacing.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>
#include <system_error>
#include <tuple>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/file_server.h"
#include "base/files/paths.h"
#include "base/files/publishing/nfs4_acl.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

[[noreturn]] void refuse(const std::string& target, std::string_view why) {
  throw UserError(fmt::format("cannot write {}: {}", target, why));
}

}  // namespace

void cannot_write(const std::string& path, int error) {
  const std::string why = std::generic_category().message(error);
  for (const int lasting : {EACCES, EPERM, EROFS, ENOENT, ENOTDIR, EISDIR, EEXIST, ENAMETOOLONG})
    if (error == lasting) refuse(path, why);
  throw WorldError(fmt::format("cannot write {}: {}", path, why));
}

std::optional<struct stat> fresh_status(const std::string& path) {
  look_afresh(path);
  // A folder's date may be too coarse to show its last change. But a client always asks its server
  // about a name that is to be made anew. This makes none, since a folder cannot be linked.
  std::ignore = link("/", path.c_str());
  struct stat status;
  if (open_and_examine(AT_FDCWD, path, O_PATH | O_NOFOLLOW, status, path)) return status;
  if (errno != ENOENT) cannot_write(path, errno);
  return std::nullopt;
}

bool is_strangers(const std::string& path, const struct stat& status) {
  struct stat directory;
  return !has_trusted_owner(status) && stat(directory_of(path).c_str(), &directory) == 0 &&
         (directory.st_mode & S_ISVTX) && directory.st_uid != geteuid();
}

std::optional<struct stat> expect_replaceable(const std::string& target) {
  const std::optional<struct stat> old = fresh_status(target);
  if (!old) return old;
  if (S_ISDIR(old->st_mode)) cannot_write(target, EISDIR);
  if (S_ISLNK(old->st_mode))
    refuse(target, has_trusted_owner(*old)
                       ? "its symbolic links go round in a circle"
                       : "it is another user's link. If you trust it, name the file itself");
  if (!S_ISREG(old->st_mode)) refuse(target, "it is not a regular file");
  if (is_strangers(target, *old)) refuse(target, "it belongs to another user");
  if (!(old->st_mode & (S_IWUSR | S_IWGRP | S_IWOTH)) ||
      (faccessat(AT_FDCWD, target.c_str(), W_OK, AT_EACCESS) < 0 && errno == EACCES))
    refuse(target, "the file is write-protected. Remove it, or allow writing with `chmod`");
  return old;
}

void expect_allowed_output(const std::string& path) {
  expect_no_bait(directory_of(target_of(path)));
  expect_replaceable(target_of(path));
}

void inherit_permissions(const FileDescriptor& file, const std::string& target,
                         const struct stat& old) {
  const std::string acl = acl_of(target);
  mode_t mode = old.st_mode & ACCESSPERMS;
  // Only the administrator can give a file away.
  const bool has_group =
      fchown(file.get(), old.st_uid, old.st_gid) == 0 || fchown(file.get(), -1, old.st_gid) == 0;
  struct stat replacement;
  if (fstat(file.get(), &replacement) < 0) cannot_write(target, errno);
  if (const Nfs4Acl served(acl_of(target, kNfs4AclAttribute)); !served.is_empty()) {
    // Even one that names nobody must take the place of what the directory has handed down.
    const std::string kept = served.for_replacement(old, replacement);
    if (fsetxattr(file.get(), kNfs4AclAttribute, kept.data(), kept.size(), 0) < 0) {
      if (errno != EINVAL && errno != ENOTSUP && errno != EPERM && errno != EACCES)
        cannot_write(target, errno);
      if (served.names_anybody()) mode &= S_IRWXU;
    } else if (served.names_anybody()) {
      return;
    }
  }
  if (!acl.empty()) {
    const std::string kept = acl_for_replacement(acl, old, replacement);
    // That sets the mode too.
    if (fsetxattr(file.get(), kAclAttribute, kept.data(), kept.size(), 0) == 0) return;
    if (errno != EINVAL) cannot_write(target, errno);
    mode &= S_IRWXU;  // In a container, other users and groups may have no numbers.
  }
  if (!has_group) {
    const mode_t for_all = (mode >> 3) & mode & S_IRWXO;
    mode = (mode & S_IRWXU) | for_all << 3 | for_all;
  }
  // The directory's default ACL may name users who could not read the old file.
  if (fremovexattr(file.get(), kAclAttribute) < 0 && errno != ENODATA && errno != ENOTSUP &&
      errno != EPERM)
    cannot_write(target, errno);
  // A file system without modes refuses.
  if (fchmod(file.get(), mode) < 0 && errno != EPERM && errno != ENOTSUP)
    cannot_write(target, errno);
}

bool rename_between(const FileDescriptor& from_folder, const std::string& from,
                    const FileDescriptor& to_folder, const std::string& to) {
  return std::rename((path_to(from_folder) + "/" + from).c_str(),
                     (path_to(to_folder) + "/" + to).c_str()) == 0;
}

void link_or_copy(const FileDescriptor& file, const FileDescriptor& folder,
                  const std::string& name) {
  ::unlinkat(folder.get(), name.c_str(), 0);
  if (::linkat(AT_FDCWD, path_to(file).c_str(), folder.get(), name.c_str(), AT_SYMLINK_FOLLOW) == 0)
    return;
  struct stat status {};
  if (::fstat(file.get(), &status) < 0) throw_errno("cannot examine " + file.name());
  const FileDescriptor copy(
      ::openat(folder.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
               status.st_mode & ACCESSPERMS),
      folder.name() + "/" + name);
  if (!copy) throw_errno("cannot write " + copy.name());
  try {
    copy_range(file, 0, copy, 0, status.st_size);
    copy.sync();
  } catch (const WorldError&) {
    ::unlinkat(folder.get(), name.c_str(), 0);  // Half a copy may have filled the disk.
    throw;
  }
}

void sync_with_permissions(const FileDescriptor& file) {
  if (TEMP_FAILURE_RETRY(fsync(file.get())) < 0) throw_errno("cannot write " + file.name());
}

void sync_names_in(const std::string& directory) {
  sync_directory(directory);
  // Once is enough, and a job may write at every iteration.
  thread_local std::string last_directory;
  if (last_directory != directory) sync_ancestors(directory);
  last_directory = directory;
}

}  // namespace tessel::files

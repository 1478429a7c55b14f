#include "base/own_folder.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <deque>
#include <filesystem>
#include <map>
#include <memory>

namespace tessel {
namespace {

namespace fs = std::filesystem;

// The group's bit also shows what an ACL grants.
constexpr mode_t kOthersWrite = S_IWGRP | S_IWOTH;
constexpr mode_t kAsUmaskAllows = 0777;
constexpr int kMostLinks = 40;

struct stat status_of(const FileDescriptor& file) {
  struct stat status;
  if (fstat(file.get(), &status) < 0) throw_errno("cannot examine " + file.name());
  return status;
}

/// Empty if there is no such name.
FileDescriptor open_in(int folder, const std::string& name, const std::string& path, int flags,
                       mode_t mode = 0) {
  const int number = TEMP_FAILURE_RETRY(openat(folder, name.c_str(), flags | O_CLOEXEC, mode));
  if (number < 0 && errno != ENOENT) throw_errno("cannot open " + path);
  return FileDescriptor(number, path);
}

[[noreturn]] void throw_absent(const std::string& path) {
  errno = ENOENT;
  throw_errno("cannot open " + path);
}

[[noreturn]] void refuse_as_anothers(const std::string& path) {
  throw Untrusted(path + " belongs to another user, so it is not used. Choose another place");
}

std::string target_of(const FileDescriptor& link) {
  char target[PATH_MAX];
  const ssize_t length = readlinkat(link.get(), "", target, sizeof target);
  if (length < 0) throw_errno("cannot read the link " + link.name());
  return std::string(target, length);
}

/// The links there are the kernel's own, and may lead to what has no path.
bool is_in_proc(const FileDescriptor& folder) {
  struct statfs system;
  return fstatfs(folder.get(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC;
}

void put_first(const fs::path& path, std::deque<fs::path>& steps) {
  auto place = steps.begin();
  for (const fs::path& step : path)
    if (!step.empty() && step != ".") place = std::next(steps.insert(place, step));
}

/// Reaches a folder through nobody else's link. With a `mode` it makes the folders that are
/// missing, and gives the last one that mode. Without, it is empty if one is missing.
FileDescriptor walk(const std::string& path, std::optional<mode_t> mode, int start = AT_FDCWD,
                    const std::string& shown = "") {
  if (path.empty()) return {};
  while (true) {
    Way way = way_to(path, start, shown);
    if (!way.detours.empty())
      throw Untrusted(way.detours[0].path +
                      " is another user's link, so it is not followed. If you trust it, name the "
                      "folder that it leads to");
    if (way.rest.empty()) return std::move(way.folder);
    const fs::path name = *way.rest.begin(), whole = way.folder.name() / name;
    errno = way.error;
    if (way.error != ENOENT) throw_errno("cannot open " + whole.string());
    if (!mode) return {};
    if (mkdirat(way.folder.get(), name.c_str(), name == way.rest ? *mode : kAsUmaskAllows) < 0 &&
        errno != EEXIST)
      throw_errno("cannot make " + whole.string());
  }
}

/// Opens what a walk has found, and makes sure that it is this user's alone. Empty if `step` is.
FileDescriptor claim(const FileDescriptor& step, const std::string& path) {
  if (!step) return {};
  const struct stat status = status_of(step);
  if (status.st_uid != geteuid()) refuse_as_anothers(path);
  FileDescriptor folder = open_in(step.get(), ".", path, O_RDONLY | O_DIRECTORY);
  if (!folder || !(status.st_mode & kOthersWrite)) return folder;
  // What they may have left in it is refused when it is opened.
  if (status.st_mode & S_ISVTX) return folder;  // They cannot touch what is ours.
  if (fchmod(folder.get(), status.st_mode & ~kOthersWrite) < 0)
    throw Untrusted("others can write to " + path + ", so it is not used. Choose another place");
  return folder;
}

FileDescriptor open_own(int folder, const std::string& name, const std::string& path, int flags,
                        mode_t mode, bool is_suspect) {
  // Nothing is emptied, and no pipe is waited for, before it is known to be ours.
  const int careful = (flags & ~O_TRUNC) | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
  FileDescriptor file(TEMP_FAILURE_RETRY(openat(folder, name.c_str(), careful, mode)), path);
  const int error = errno;
  if (!file && error == ENOENT) return {};
  struct stat status;
  if (file) status = status_of(file);
  if (file || fstatat(folder, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0) {
    if (status.st_uid != geteuid()) refuse_as_anothers(path);
    if (!S_ISREG(status.st_mode))
      throw Untrusted(path + " is not a regular file, so it is not used. Remove it");
    if (is_suspect && (status.st_mode & kOthersWrite))
      throw Untrusted("others can write to " + path +
                      ", so it is not used. If you trust them, run `chmod -R go=` on its folder");
  }
  errno = error;
  if (!file) throw_errno("cannot open " + path);
  fcntl(file.get(), F_SETFL, fcntl(file.get(), F_GETFL) & ~O_NONBLOCK);
  if (flags & O_TRUNC) file.resize(0);
  return file;
}

std::vector<std::string> names_in(int folder, const std::string& path) {
  FileDescriptor again = open_in(folder, ".", path, O_RDONLY | O_DIRECTORY);
  if (!again) return {};
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(fdopendir(again.get()), closedir);
  if (!listing) throw_errno("cannot list " + path);
  again.release();
  std::vector<std::string> names;
  while (true) {
    errno = 0;
    const dirent* entry = readdir(listing.get());
    if (!entry && errno != 0) throw_errno("cannot list " + path);
    if (!entry) return names;
    const std::string_view name = entry->d_name;
    if (name != "." && name != "..") names.emplace_back(name);
  }
}

void remove_in(int folder, const std::string& name, const std::string& path) {
  if (unlinkat(folder, name.c_str(), 0) == 0 || errno == ENOENT) return;
  if (errno != EISDIR) throw_errno("cannot remove " + path);
  const FileDescriptor inner = open_in(folder, name, path, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  if (!inner) return;
  for (const std::string& each : names_in(inner.get(), path))
    remove_in(inner.get(), each, path + "/" + each);
  if (unlinkat(folder, name.c_str(), AT_REMOVEDIR) < 0 && errno != ENOENT)
    throw_errno("cannot remove " + path);
}

/// Whoever can write to a file of ours could have moved or linked it into a folder, until `claim`
/// closed that. This is asked only then, so that a later `chmod -R` does not end a running job.
bool may_hold_forgeries(const FileDescriptor& folder) {
  constexpr mode_t kOthersEnter = S_IXGRP | S_IXOTH;
  const mode_t mode = status_of(folder).st_mode;
  if (!(mode & kOthersEnter)) return false;
  if (mode & kOthersWrite) return true;  // It is sticky.
  return std::ranges::any_of(names_in(folder.get(), folder.name()), [&](const std::string& name) {
    struct stat entry;
    if (fstatat(folder.get(), name.c_str(), &entry, AT_SYMLINK_NOFOLLOW) < 0)
      return errno != ENOENT;
    return (entry.st_mode & (S_ISDIR(entry.st_mode) ? kOthersEnter : kOthersWrite)) != 0;
  });
}

}  // namespace

OwnFolder::OwnFolder(FileDescriptor folder, bool is_suspect)
    : folder_(std::move(folder)), is_suspect_(is_suspect && may_hold_forgeries(folder_)) {}

OwnFolder OwnFolder::make(const std::string& path, mode_t mode) {
  FileDescriptor folder = claim(walk(path, mode), path);
  if (!folder) throw_absent(path);
  return OwnFolder(std::move(folder));
}

std::optional<OwnFolder> OwnFolder::find(const std::string& path) {
  FileDescriptor folder = claim(walk(path, std::nullopt), path);
  if (!folder) return std::nullopt;
  return OwnFolder(std::move(folder));
}

OwnFolder OwnFolder::make_folder(const std::string& name, mode_t mode) const {
  FileDescriptor folder = claim(walk(name, mode, folder_.get(), path()), path(name));
  if (!folder) throw_absent(path(name));
  return OwnFolder(std::move(folder), is_suspect_);
}

std::optional<OwnFolder> OwnFolder::find_folder(const std::string& name) const {
  FileDescriptor folder = claim(walk(name, std::nullopt, folder_.get(), path()), path(name));
  if (!folder) return std::nullopt;
  return OwnFolder(std::move(folder), is_suspect_);
}

FileDescriptor OwnFolder::open(const std::string& name, int flags, mode_t mode) const {
  FileDescriptor file = open_own(folder_.get(), name, path(name), flags, mode, is_suspect_);
  if (!file) throw_absent(path(name));
  return file;
}

std::optional<FileDescriptor> OwnFolder::open_if_present(const std::string& name, int flags) const {
  FileDescriptor file = open_own(folder_.get(), name, path(name), flags & ~O_CREAT, 0, is_suspect_);
  if (!file) return std::nullopt;
  return file;
}

std::optional<std::string> OwnFolder::read(const std::string& name) const {
  const std::optional<FileDescriptor> file = open_if_present(name, O_RDONLY);
  if (!file) return std::nullopt;
  return file->read_to_end();
}

bool OwnFolder::has(const std::string& name) const {
  return bool(open_in(folder_.get(), name, path(name), O_PATH | O_NOFOLLOW));
}

std::vector<std::string> OwnFolder::names() const { return names_in(folder_.get(), path()); }

void OwnFolder::replace(const std::string& name, std::string_view contents, Durability durability,
                        mode_t mode) const {
  const std::string draft = fmt::format("{}.{}.partial", name, unique_suffix());
  const FileDescriptor file = open(draft, O_WRONLY | O_CREAT | O_EXCL, mode);
  try {
    file.write(contents);
    if (durability == Durability::synced) file.sync();
    rename(draft, name);
  } catch (...) {
    unlinkat(folder_.get(), draft.c_str(), 0);
    throw;
  }
  if (durability == Durability::synced) sync();
}

void OwnFolder::rename(const std::string& from, const std::string& to) const {
  if (renameat(folder_.get(), from.c_str(), folder_.get(), to.c_str()) < 0)
    throw_errno("cannot replace " + path(to));
}

void OwnFolder::remove(const std::string& name) const {
  remove_in(folder_.get(), name, path(name));
}

void OwnFolder::sync() const {
  // Some network file systems refuse, because their directories are always synced.
  if (TEMP_FAILURE_RETRY(fsync(folder_.get())) < 0 && errno != EINVAL)
    throw_errno("cannot sync " + path());
}

bool OwnFolder::is_at_its_path() const {
  struct stat there;
  if (stat(path().c_str(), &there) < 0) {
    if (errno == ENOENT || errno == ENOTDIR) return false;
    throw_errno("cannot examine " + path());
  }
  const struct stat own = status_of(folder_);
  return own.st_dev == there.st_dev && own.st_ino == there.st_ino;
}

std::optional<FileDescriptor> open_own_file(const std::string& path, int flags, mode_t mode) {
  FileDescriptor file = open_own(AT_FDCWD, path, path, flags, mode, /*is_suspect=*/false);
  if (!file) return std::nullopt;
  return file;
}

FileDescriptor Way::open(int flags, mode_t mode) const {
  if (!folder || rest.has_parent_path()) {
    errno = error;
    return {};
  }
  if (!detours.empty() || !is_in_proc(folder)) flags |= O_NOFOLLOW;
  const char* name = rest.empty() ? "." : rest.c_str();
  return FileDescriptor(TEMP_FAILURE_RETRY(openat(folder.get(), name, flags | O_CLOEXEC, mode)));
}

Way way_to(const std::string& path, int start, const std::string& shown) {
  // O_DIRECTORY makes an automounter mount the folder.
  constexpr int kFolder = O_PATH | O_DIRECTORY | O_CLOEXEC;
  Way way{FileDescriptor(openat(start, path.starts_with('/') ? "/" : ".", kFolder), shown)};
  if (!way.folder) way.error = errno;
  if (path.empty()) return {.error = ENOENT};
  std::deque<fs::path> steps;
  put_first(path, steps);
  std::map<std::size_t, std::size_t> steps_after;  // By detour, until it has been followed.
  for (int links = 0; way.folder;) {
    std::erase_if(steps_after, [&](const auto& detour) {
      if (detour.second != steps.size()) return false;
      way.detours[detour.first].destination = open_in(way.folder.get(), ".", path, O_PATH);
      return true;
    });
    if (steps.empty()) break;
    const fs::path name = steps.front(), so_far = way.folder.name() / name;
    const auto open_step = [&](int flags) {
      const int number = TEMP_FAILURE_RETRY(openat(way.folder.get(), name.c_str(), flags));
      if (number < 0) way.error = errno;
      return FileDescriptor(number, so_far);
    };
    FileDescriptor step = open_step(kFolder | O_NOFOLLOW);
    if (!step && way.error == ENOTDIR && way.detours.empty() && is_in_proc(way.folder)) {
      step = open_step(kFolder);
    } else if (!step && way.error == ENOTDIR) {
      struct stat status;
      const FileDescriptor link =
          open_and_examine(way.folder.get(), name, O_PATH | O_NOFOLLOW, status, so_far);
      if (!link) way.error = errno;
      if (!link || !S_ISLNK(status.st_mode)) break;
      way.error = ELOOP;
      if (++links > kMostLinks) break;
      steps.pop_front();
      if (!has_trusted_owner(status)) {
        steps_after[way.detours.size()] = steps.size();
        way.detours.push_back({so_far, status});
      }
      put_first(target_of(link), steps);
      continue;
    }
    if (!step) break;
    way.folder = std::move(step);
    steps.pop_front();
  }
  for (const fs::path& step : steps) way.rest /= step;
  return way;
}

bool has_trusted_owner(const struct stat& status) {
  // In a container the administrator may not be 0.
  static const uid_t administrator = status_of(FileDescriptor::open("/", O_PATH)).st_uid;
  return status.st_uid == geteuid() || status.st_uid == administrator;
}

FileDescriptor open_safe_folder(const std::string& path) {
  std::error_code error;
  const fs::path whole = fs::canonical(path, error);
  if (error) throw WorldError(fmt::format("cannot open {}: {}", path, error.message()));
  FileDescriptor step = FileDescriptor::open("/", O_PATH);
  for (const fs::path& part : whole) {
    const std::string so_far = fs::path(step.name()) / part;
    step = open_in(step.get(), part, so_far, O_PATH | O_DIRECTORY | O_NOFOLLOW);
    if (!step) throw_absent(so_far);
    const struct stat status = status_of(step);
    if (!has_trusted_owner(status)) throw Untrusted(so_far + " belongs to another user");
    // In a sticky folder, such as /tmp, others cannot touch what is ours.
    if ((status.st_mode & kOthersWrite) && !(status.st_mode & S_ISVTX))
      throw Untrusted("others can write to " + so_far);
  }
  return step;
}

}  // namespace tessel

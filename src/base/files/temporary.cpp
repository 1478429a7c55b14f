#include "base/files/temporary.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <cstdio>
#include <map>
#include <random>
#include <system_error>
#include <thread>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/fingerprint.h"
#include "base/files/writers_watch.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Until it is told otherwise, a process is a job of its own.
std::string process_job = unique_suffix(), process_mark = process_job;

std::string name_of(const std::string& path) { return fs::path(path).filename(); }

std::string hidden_prefix(const std::string& target) {
  return fmt::format(".{}.partial-", name_of(target));
}

[[noreturn]] void refuse(const std::string& target, std::string_view why) {
  throw UserError(fmt::format("cannot write {}: {}", target, why));
}

[[noreturn]] void cannot_write(const std::string& target, int error) {
  const std::string why = std::generic_category().message(error);
  for (const int lasting : {EACCES, EPERM, EROFS, ENOENT, ENOTDIR, EISDIR, EEXIST, ENAMETOOLONG})
    if (error == lasting) refuse(target, why);
  throw WorldError(fmt::format("cannot write {}: {}", target, why));
}

/// Of the directory's entry itself. Nothing if there is none.
std::optional<struct stat> status_of(const std::string& path) {
  // Opening a file makes NFS forget what it had cached about it.
  const FileDescriptor opened(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat status;
  if (lstat(path.c_str(), &status) == 0) return status;
  if (errno != ENOENT) cannot_write(path, errno);
  return std::nullopt;
}

bool is_unchanged(const std::optional<struct stat>& a, const std::optional<struct stat>& b) {
  if (!a || !b) return !a && !b;
  return a->st_ino == b->st_ino && a->st_size == b->st_size &&
         a->st_mtim.tv_sec == b->st_mtim.tv_sec && a->st_mtim.tv_nsec == b->st_mtim.tv_nsec;
}

/// The old file's status, if there is one. Refuses whatever may not be replaced.
std::optional<struct stat> expect_replaceable(const std::string& target) {
  const std::optional<struct stat> old = status_of(target);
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

/// Gives a private file the old one's permissions, or fewer where they cannot be had.
void inherit_permissions(const FileDescriptor& file, const std::string& target,
                         const struct stat& old) {
  const std::string acl = acl_of(target);
  mode_t mode = old.st_mode & ACCESSPERMS;
  // Only the administrator can give a file away.
  const bool has_group =
      fchown(file.get(), old.st_uid, old.st_gid) == 0 || fchown(file.get(), -1, old.st_gid) == 0;
  if (!acl.empty()) {
    struct stat heir;
    if (fstat(file.get(), &heir) < 0) cannot_write(target, errno);
    const std::string kept = acl_for_heir(acl, old, heir);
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

void copy_contents(const FileDescriptor& from, const FileDescriptor& to) {
  for (off_t done = 0;;) {
    const ssize_t bytes = TEMP_FAILURE_RETRY(sendfile(to.get(), from.get(), &done, 1 << 30));
    if (bytes < 0) throw_errno("cannot copy " + from.name());
    if (bytes == 0) return;
  }
}

/// A hidden file's maker holds this, as a read lock, for as long as it lives.
struct flock sign_of_life(short type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_len = 1};
}

void show_life(const FileDescriptor& file, short type = F_RDLCK) {
  struct flock lock = sign_of_life(type);
  fcntl(file.get(), F_OFD_SETLK, &lock);
}

bool may_be_in_use(const std::string& hidden) {
  const FileDescriptor file(open(hidden.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file) return errno == EACCES;  // A colleague's.
  struct flock lock = sign_of_life(F_WRLCK);
  return fcntl(file.get(), F_OFD_GETLK, &lock) < 0 || lock.l_type != F_UNLCK;
}

/// The other hidden files of one target, watched over time.
class Rivals {
 public:
  Rivals(const std::string& target, const std::string& own)
      : directory_(directory_of(target)),
        prefix_(hidden_prefix(target)),
        own_(fs::path(own).filename()) {}

  std::vector<fs::path> list() const {
    std::vector<fs::path> paths = all_paths_in(directory_);
    std::erase_if(paths, [&](const fs::path& path) {
      return !path.filename().string().starts_with(prefix_) || path.filename() == own_;
    });
    return paths;
  }

  /// Whether one of them is another job's, and is still being written.
  bool any_is_busy(const std::vector<fs::path>& paths) {
    return std::ranges::any_of(paths, [&](const fs::path& path) {
      if (path.filename().string().starts_with(prefix_ + process_job)) return false;
      const std::optional<struct stat> status = status_of(path);
      return status && !is_strangers(path, *status) && may_be_in_use(path) && !is_stuck(*status);
    });
  }

 private:
  /// Whether it has not changed for longer than syncing it could take.
  bool is_stuck(const struct stat& status) {
    auto& [seen, since] = watched_[status.st_ino];
    if (!is_unchanged(seen, status)) seen = status, since = Clock::now();
    return Clock::now() - since > 60s + status.st_blocks * 512 / (10 << 20) * 1s;
  }

  std::string directory_, prefix_, own_;
  std::map<ino_t, std::pair<std::optional<struct stat>, Clock::time_point>> watched_;
};

/// The HDF5 library locks a file that it writes exclusively. A shared lock keeps it out, and is in
/// the way of neither its readers nor a later epoch. Its locking may be off, so this also waits
/// for any other writer that can be seen.
void keep_library_out(const FileDescriptor& file) {
  const auto give_up = Clock::now() + 10s;
  while ((flock(file.get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK) ||
         (is_on_own_disk(file) && has_writer(file) == true)) {
    if (Clock::now() > give_up)
      throw WorldError(
          fmt::format("cannot write {}: another program has it open for writing", file.name()));
    std::this_thread::sleep_for(20ms);
  }
}

/// The library opens a file and then locks it. One that opened this before it was replaced must
/// still find it locked, or it would write where nobody will look. It then closes the file.
void outlast_writers(const FileDescriptor& replaced) {
  const bool can_tell = is_on_own_disk(replaced) && has_writer(replaced).has_value();
  // A program counts as a writer only once its `open` is nearly done.
  std::this_thread::sleep_for(can_tell ? 2ms : 100ms);
  const auto give_up = Clock::now() + 10s;
  while (can_tell && has_writer(replaced) == true && Clock::now() < give_up)
    std::this_thread::sleep_for(2ms);
}

}  // namespace

std::string target_of(const std::string& path) {
  constexpr int kMostLinks = 40;  // As in Linux.
  fs::path target = path;
  for (int links = 0; links < kMostLinks; ++links) {
    // Through one descriptor, so that the link which is read is the one which was tested.
    const FileDescriptor link(open(target.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (!link && is_absence(errno)) break;
    struct stat status;
    if (!link || fstat(link.get(), &status) < 0) throw_errno("cannot examine " + target.string());
    if (!S_ISLNK(status.st_mode) || !has_trusted_owner(status)) break;
    char text[PATH_MAX];
    const ssize_t length = readlinkat(link.get(), "", text, sizeof text);
    if (length < 0) throw_errno("cannot read the link " + target.string());
    target = target.parent_path() / std::string(text, length);
  }
  return target;
}

bool is_strangers(const std::string& path, const struct stat& status) {
  struct stat directory;
  return !has_trusted_owner(status) && stat(directory_of(path).c_str(), &directory) == 0 &&
         (directory.st_mode & S_ISVTX) && directory.st_uid != geteuid();
}

FileDescriptor open_draft(const std::string& path, int flags) {
  FileDescriptor file = open_output(path, flags | O_NONBLOCK);
  if (!file) throw_errno("cannot open " + path);
  return file;
}

Temporary::Temporary(const std::string& path, bool anonymous, const std::string& permissions_of)
    : target_(target_of(path)),
      model_(!permissions_of.empty() && status_of(permissions_of) ? permissions_of : target_) {
  const fs::path directory = fs::absolute(directory_of(target_));
  folder_ = make_output_folder(directory);
  if (!folder_) cannot_write(target_, errno);
  old_ = expect_replaceable(target_);
  hidden_ = directory / (hidden_prefix(target_) + new_suffix());

  if (anonymous) {
    file_ = FileDescriptor(openat(folder_.get(), ".", O_TMPFILE | O_RDWR | O_CLOEXEC, first_mode()),
                           target_);
    path_ = fmt::format("/proc/{}/fd/{}", getpid(), file_.get());
    if (file_ && access(path_.c_str(), W_OK) == 0) {
      show_life(file_);  // It has a hidden name for a moment, as it is published.
      return;
    }
  }
  create_named();
}

/// For giving names: whatever has since been done to the path, nothing is replaced elsewhere.
std::string Temporary::in_folder(const std::string& path) const {
  return path_to(folder_) + "/" + name_of(path);
}

void Temporary::create_named() {
  path_ = hidden_;
  const int number = open(hidden_.c_str(), O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC, first_mode());
  if (number < 0) cannot_write(target_, errno);
  file_ = FileDescriptor(number, target_);
  show_life(file_);
}

Temporary::~Temporary() { unlink(hidden_.c_str()); }

void Temporary::expect_allowed(const std::string& path) {
  expect_no_bait(directory_of(target_of(path)));
  expect_replaceable(target_of(path));
}

void Temporary::mark_all(std::string job, std::string mark) {
  process_job = job.empty() ? mark : std::move(job);
  process_mark = std::move(mark);
}

std::string Temporary::new_suffix() { return process_mark + unique_suffix(); }

void Temporary::remove_marked(const std::string& directory, const std::string& mark) {
  std::error_code ignored;
  struct stat status;
  for (const fs::path& path : paths_in(directory))
    if (path.filename().string().find(".partial-" + mark) != std::string::npos &&
        lstat(path.c_str(), &status) == 0 && status.st_uid == geteuid())
      S_ISDIR(status.st_mode) ? fs::remove_all(path, ignored) : unlink(path.c_str());
}

bool Temporary::is_living_rivals(const std::string& path) {
  const std::string name = name_of(path);
  if (name.find(".partial-") == name.npos || name.find(".partial-" + process_job) != name.npos)
    return false;
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct flock lock = sign_of_life(F_WRLCK);
  return file && fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

void Temporary::take_turn() {
  Rivals rivals(target_, hidden_);
  if (is_anonymous()) {
    if (!rivals.list().empty()) Temporary(target_, /*anonymous=*/false).take_turn();
    return;
  }
  std::minstd_rand random(std::random_device{}());
  for (int most_ms = 20;; most_ms = std::min(2 * most_ms, 1000)) {
    // Each makes its file before it looks for others', so of any two at least one sees the other.
    const std::vector<fs::path> others = rivals.list();
    if (!rivals.any_is_busy(others) && status_of(hidden_)) {
      for (const fs::path& other : others) unlink(other.c_str());
      return;
    }
    unlink(hidden_.c_str());
    do std::this_thread::sleep_for(random() % most_ms * 1ms);
    while (rivals.any_is_busy(rivals.list()));
    old_ = expect_replaceable(target_);
    create_named();
  }
}

void Temporary::lock() {
  TESSEL_CHECK(!is_anonymous(), "an anonymous file cannot be a lock");
  while (true) {
    take_turn();
    old_file_ = FileDescriptor(
        open(target_.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC), target_);
    if (!old_file_ && errno != ENOENT) cannot_write(target_, errno);
    if (old_file_) keep_library_out(old_file_);
    const bool is_private = std::exchange(old_, expect_replaceable(target_)).has_value();
    if (is_private || !old_) break;
    unlink(hidden_.c_str());
    create_named();
  }
  is_locked_ = true;
}

void Temporary::copy(const std::string& from) const {
  const FileDescriptor source = open_input(from, O_RDONLY | O_NONBLOCK);
  if (!source && errno != ENOENT) throw_errno("cannot copy " + from);
  if (source) copy_contents(source, file_);
}

void Temporary::forget_cached_pages() const {
  if (is_on_own_disk(file_)) return;
  file_.sync();
  posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  show_life(file_);  // That was only advice. Taking a lock is the way that nfs(5) documents.
}

bool Temporary::link_as(const std::string& name) const {
  const int follow = is_anonymous() ? AT_SYMLINK_FOLLOW : 0;
  return linkat(AT_FDCWD, path_.c_str(), AT_FDCWD, in_folder(name).c_str(), follow) == 0;
}

/// A link cannot replace a file, but a rename can.
void Temporary::link_as_second(const std::string& second_name) const {
  const std::string twin = hidden_ + "-twin";
  if (!link_as(twin)) {  // Some file systems have no links.
    const FileDescriptor source = open_draft(path_, O_RDONLY);
    const FileDescriptor copy = FileDescriptor::open(twin, O_WRONLY | O_CREAT | O_EXCL, 0600);
    copy_contents(source, copy);
    copy.sync();
  }
  if (std::rename(in_folder(twin).c_str(), in_folder(second_name).c_str()) < 0)
    throw_errno("cannot write " + second_name);
}

void Temporary::complete(const std::string& second_name) {
  // By name, because a library may have put another file in our descriptor's place.
  const FileDescriptor finished = open_draft(path_, O_RDONLY);
  const std::optional<struct stat> now = expect_replaceable(model_);
  if (now || old_) inherit_permissions(finished, model_, now ? *now : *old_);
  // Not only the contents, as `sync` does, but the permissions too.
  if (TEMP_FAILURE_RETRY(fsync(finished.get())) < 0) throw_errno("cannot write " + target_);
  if (!second_name.empty()) link_as_second(second_name);
}

void Temporary::keep_as(const std::string& second_name) {
  complete(second_name);
  sync_directory(directory_of(target_));
}

/// Or the next write would be kept out for as long as this process stayed frozen after the rename.
void Temporary::stop_writing() {
  FileDescriptor for_reading = open_draft(path_, O_RDONLY);
  show_life(for_reading);
  show_life(file_, F_UNLCK);
  file_ = std::move(for_reading);
}

void Temporary::publish(const std::string& second_name) {
  if (is_locked_) stop_writing();
  complete(second_name);
  if (old_file_) keep_library_out(old_file_);  // One without locks may have come meanwhile.
  if (is_locked_ && !is_unchanged(old_, status_of(target_)))
    throw WorldError(fmt::format(
        "cannot write {}: another program changed it meanwhile, and it is left as it is", target_));

  const bool named = !is_anonymous();
  if (named || !link_as(target_)) {
    if ((!named && !link_as(hidden_)) ||
        std::rename(in_folder(hidden_).c_str(), in_folder(target_).c_str()) < 0)
      throw_errno("cannot write " + target_);
  }
  show_life(file_, F_UNLCK);
  sync_directory(directory_of(target_));
  if (old_file_) outlast_writers(old_file_);
  old_file_.close();
  // Once is enough, and a job may write at every iteration.
  thread_local std::string last_directory;
  if (last_directory != directory_of(target_)) sync_ancestors(directory_of(target_));
  last_directory = directory_of(target_);
}

PrivateFolder::PrivateFolder(const std::string& path) {
  const fs::path directory = fs::absolute(directory_of(target_of(path)));
  if (!make_output_folder(directory)) cannot_write(path, errno);
  path_ = directory / (".partial-" + Temporary::new_suffix());
  if (mkdir(path_.c_str(), S_IRWXU) < 0) cannot_write(path, errno);
}

PrivateFolder::~PrivateFolder() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

}  // namespace tessel::files

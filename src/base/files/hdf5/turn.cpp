#include "base/files/hdf5/turn.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include <chrono>
#include <thread>

#include "base/errors.h"
#include "base/files/file_server.h"
#include "base/files/fingerprint.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/files/writers_watch.h"
#include "base/hash.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr int kCareful = O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC;
constexpr std::string_view kReplaced = ".replaced-";

std::string turn_path(const std::string& target) {
  return fmt::format("{}/.{}.turn", directory_of(target), shortened(file_name_of(target)));
}

/// In a sticky directory only its owner and the file's can.
bool could_replace(const struct stat& his, const std::string& target) {
  const std::optional<struct stat> directory = status_if_present(directory_of(target));
  const std::optional<struct stat> file = fresh_status(target);
  return has_trusted_owner(his) || !directory || !(directory->st_mode & S_ISVTX) ||
         his.st_uid == directory->st_uid || (file && his.st_uid == file->st_uid);
}

enum class Locking {
  done,
  busy,
  unsure,  // Nobody is seen to hold it, but a holder on another machine would not be.
};

Locking try_to_lock(const FileDescriptor& file, const std::string& path) {
  struct flock whole = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  const bool is_locked = fcntl(file.get(), F_OFD_SETLK, &whole) == 0;
  if (!is_locked && (errno == EAGAIN || errno == EACCES)) return Locking::busy;
  // Its last holder removes it before letting go.
  struct stat opened;
  const std::optional<struct stat> named = fresh_status(path);
  if (fstat(file.get(), &opened) < 0 || !named || named->st_ino != opened.st_ino)
    return Locking::busy;
  return is_on_own_disk(file) || (is_locked && has_common_locks(file)) ? Locking::done
                                                                       : Locking::unsure;
}

}  // namespace

std::uint64_t lasting_stamp(const struct stat& status) {
  const std::int64_t facts[] = {std::int64_t(status.st_ino), status.st_size, status.st_mtim.tv_sec,
                                status.st_mtim.tv_nsec};
  return hash_bytes(std::as_bytes(std::span(facts)));
}

Turn::Turn(const std::string& target) : path_(turn_path(target)) {
  constexpr std::int64_t kLeastBytesPerSecond = 10 << 20;
  std::optional<struct stat> old;
  Clock::time_point since;
  // Each look is a dozen requests to a file server, which the holder needs for its own work.
  const auto pause = [began = Clock::now()] {
    std::this_thread::sleep_for(
        std::clamp<Clock::duration>((Clock::now() - began) / 2, 10ms, 250ms));
  };
  for (std::uint64_t holder = 0;; pause()) {
    const std::optional<struct stat> held = fresh_status(path_);
    if (held && (!S_ISREG(held->st_mode) || !could_replace(*held, target))) return;
    old = fresh_status(target);
    FileDescriptor file(
        open(path_.c_str(), O_RDWR | kCareful | (held ? 0 : O_CREAT | O_EXCL), 0600), path_);
    const int error = file ? 0 : errno;
    if (!file && !held && error != EEXIST) cannot_write(target, error);
    Locking locking = file ? try_to_lock(file, path_) : Locking::busy;
    // Without common locks the turn is its maker's, though a waiter may be trying the lock just
    // now.
    if (file && !held && !has_common_locks(file)) locking = Locking::unsure;
    if (locking == Locking::done || (locking == Locking::unsure && !held)) {
      // So whoever may write to the file can tell when this process has gone.
      old = fresh_status(target);
      if (!held && old) inherit_permissions(file, target, *old);
      lock_ = std::move(file);
      return;
    }
    const std::uint64_t stamp = held ? lasting_stamp(*held) : 0;
    if (std::exchange(holder, stamp) != stamp || !held) since = Clock::now();
    if (Clock::now() - since < 60s + (old ? old->st_size : 0) / kLeastBytesPerSecond * 1s) continue;
    // One that cannot be opened or locked never shows that its holder has gone.
    if ((error != EACCES && locking != Locking::unsure) ||
        (unlink(path_.c_str()) < 0 && errno != ENOENT))
      throw WorldError(fmt::format(
          "cannot write {}: another run has been writing to it for too long; is it suspended?",
          target));
  }
}

Turn::~Turn() {
  if (lock_) unlink(path_.c_str());
}

void Turn::remove_abandoned(const std::string& target) {
  const std::string path = turn_path(target);
  const FileDescriptor file(open(path.c_str(), O_RDWR | kCareful));
  if (file && try_to_lock(file, path) == Locking::done) unlink(path.c_str());
}

std::optional<OldHdf5File> OldHdf5File::find(const std::string& path) {
  if (!fresh_status(path)) return std::nullopt;
  FileDescriptor file(open(path.c_str(), O_RDONLY | kCareful), path);
  if (!file && errno != ENOENT) cannot_write(path, errno);
  if (!file) return std::nullopt;
  return OldHdf5File(std::move(file));
}

std::optional<OldHdf5File> OldHdf5File::lock(const std::string& path) {
  std::optional<OldHdf5File> old = find(path);
  if (old) old->keep_library_out();
  return old;
}

struct stat OldHdf5File::status() const {
  struct stat status;
  if (fstat(file_.get(), &status) < 0) throw_errno("cannot examine " + file_.name());
  return status;
}

bool OldHdf5File::shows_writers() const {
  return is_on_own_disk(file_) && has_writer(file_).has_value();
}

/// The superblock lies at 0, or after a user block of 512 bytes times a power of two.
bool OldHdf5File::is_marked_as_open() const {
  std::string block(24, '\0');
  for (std::int64_t at = 0; at + std::ssize(block) <= file_.size();
       at = std::max<std::int64_t>(512, 2 * at)) {
    file_.read_at(at, std::as_writable_bytes(std::span(block)));
    const char version = block[8], flags = block[version < 2 ? 20 : 11];
    if (block.starts_with("\x89HDF\r\n\x1a\n")) return (flags & 1) != 0;
  }
  return false;
}

/// The library locks a file that it writes exclusively. A shared lock keeps it out, and is not in
/// the way of its readers. Its locking may be off, so this also waits for any writer that shows.
void OldHdf5File::keep_library_out() const {
  const auto give_up = Clock::now() + 10s;
  while ((flock(file_.get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK) ||
         (is_on_own_disk(file_) && has_writer(file_) == true)) {
    if (Clock::now() > give_up)
      throw WorldError(
          fmt::format("cannot write {}: another program has it open for writing", file_.name()));
    std::this_thread::sleep_for(20ms);
  }
}

void OldHdf5File::expect_untouched(std::uint64_t stamp) const {
  keep_library_out();  // One without locks may have come meanwhile.
  const std::optional<struct stat> now = fresh_status(file_.name());
  if (!now || lasting_stamp(*now) != stamp)
    throw WorldError(fmt::format(
        "cannot write {}: another program changed it meanwhile, and it is left as it is",
        file_.name()));
}

/// The library opens a file and then locks it. One that opened this before it was replaced should
/// still find it locked. It then closes the file, and its user can try again.
bool OldHdf5File::has_late_writer(std::uint64_t stamp,
                                  const std::function<void()>& before_waiting) const {
  const bool shows = shows_writers();
  // A program counts as a writer only once its `open` is nearly done.
  std::this_thread::sleep_for(shows ? 2ms : 100ms);
  const auto give_up = Clock::now() + 10s;
  while (shows && has_writer(file_) == true) {
    before_waiting();
    if (Clock::now() > give_up) return true;
    std::this_thread::sleep_for(2ms);
  }
  return lasting_stamp(status()) != stamp;
}

std::string aside_name(const std::filesystem::path& target, std::optional<std::uint64_t> stamp) {
  return fmt::format(
      "{}{}{}{}", shortened(target.stem()), kReplaced,
      stamp ? fmt::format("{:08x}", std::uint32_t(*stamp)) : unique_suffix().substr(0, 8),
      target.extension().string());
}

void remove_cleared_asides(const std::string& directory) try {
  // An NFS client may open the old file by its old name for a minute, and keep a write for half.
  constexpr std::int64_t kSeconds = 300;
  const std::optional<struct stat> folder = fresh_status(directory + "/.");
  const auto is_old = [&](const std::optional<struct stat>& file) {
    return file && folder && folder->st_mtime - file->st_ctime > kSeconds;
  };
  for (const std::filesystem::path& path : paths_in(directory)) {
    const std::string name = path.filename();
    const std::size_t mark = name.rfind(kReplaced);
    if (mark == std::string::npos || !is_old(status_if_present(path))) continue;
    const std::string target =
        path.parent_path() / (name.substr(0, mark) + path.extension().string());
    const std::optional<struct stat> kept = fresh_status(path);
    if (kept && is_old(kept) && name == aside_name(target, lasting_stamp(*kept)) &&
        fresh_status(target))
      unlink(path.c_str());
  }
} catch (const std::runtime_error&) {
  // A later run will.
}

}  // namespace tessel::files

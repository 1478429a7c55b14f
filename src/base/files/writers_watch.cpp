#include "base/files/writers_watch.h"

#include <fcntl.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <utility>

namespace tessel::files {
namespace {

bool has_no_writer(const FileDescriptor& file) {
  struct stat status;
  // The maker of a file that never had a name (memfd) does not count as a writer.
  if (fstat(file.get(), &status) < 0 || status.st_nlink == 0) return false;
  return has_writer(file) == false;
}

}  // namespace

std::optional<bool> has_writer(const FileDescriptor& file) {
  // A writer who comes during the lease would send SIGIO, which kills. This one is ignored.
  if (fcntl(file.get(), F_SETSIG, SIGURG) == 0 && fcntl(file.get(), F_SETLEASE, F_RDLCK) == 0 &&
      fcntl(file.get(), F_SETLEASE, F_UNLCK) == 0)
    return false;
  if (errno == EAGAIN) return true;
  return std::nullopt;
}

bool WritersWatch::has_had_none(const std::string& path) {
  if (!events_) events_ = FileDescriptor(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!events_ || !file) return false;
  const int number = inotify_add_watch(events_.get(), path_to(file).c_str(), IN_CLOSE_WRITE);
  // In this order, since a writer's event is queued before it stops counting as one.
  const bool has_none_now = has_no_writer(file);
  read_events();
  const auto [last, is_new] = quiet_.try_emplace(path, number);
  return std::exchange(last->second, number) == number && number >= 0 && !is_new && has_none_now;
}

/// Any event counts for all the files, and so does a failure.
void WritersWatch::read_events() {
  alignas(inotify_event) char events[4096];
  while (read(events_.get(), events, sizeof events) > 0) quiet_.clear();
  if (errno != EAGAIN) quiet_.clear();
}

}  // namespace tessel::files

#include "base/files/mounts.h"

#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <filesystem>
#include <map>
#include <set>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/mount_table.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

/// What is mounted on each point, hidden or not. An automounter's trigger does not count.
using Layers = std::map<std::string, std::set<std::pair<std::string, std::string>>>;

Layers layers() {
  Layers all;
  for (const Mount& mount : mount_table())
    if (mount.type != "autofs") all[mount.point].emplace(mount.device, mount.root);
  return all;
}

bool has_point_below(const Layers& all, const std::string& folder) {
  const auto next = all.lower_bound(folder + "/");
  return next != all.end() && next->first.starts_with(folder + "/");
}

std::size_t depth(const Layers& all, const std::string& point) {
  const auto found = all.find(point);
  return found == all.end() ? 0 : found->second.size();
}

/// A lock could be held at a fork, so each thread has its own, which begins with the process's.
class Watch {
 public:
  static inline Layers at_start;

  /// The points that have fewer layers than when they were first seen, or more. A remount changes
  /// a layer's device, so only their number tells.
  const std::set<std::string>& gone() {
    pollfd change{.fd = table_, .events = POLLPRI};
    if (process_ != getpid()) {
      process_ = getpid();
      // The descriptor of a parent would share its news, and may have been closed since.
      table_ = ::open(kMountTable, O_RDONLY | O_CLOEXEC);
    } else if (poll(&change, 1, 0) == 0) {
      return gone_;
    }
    const Layers now = layers();
    if (now.empty()) return gone_;  // It could not be read.
    // A new mount above one that is still there hides it.
    Layers staying;
    for (const auto& point : now)
      if (seen_.contains(point.first)) staying.insert(point);
    for (const auto& point : now)
      if (!has_point_below(staying, point.first)) seen_.insert(point);
    gone_.clear();
    for (const Layers* some : {&now, &std::as_const(seen_)})
      for (const auto& [point, unused] : *some)
        if (depth(now, point) != depth(seen_, point)) gone_.insert(point);
    return gone_;
  }

  Watch() = default;
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() {
    if (process_ == getpid() && table_ >= 0) close(table_);
  }

 private:
  Layers seen_ = at_start;
  std::set<std::string> gone_;
  pid_t process_ = 0;
  int table_ = -1;
};

/// Empty if there is none.
std::string lost_mount_of(const std::string& path) {
  thread_local Watch watch;
  if (Watch::at_start.empty() || watch.gone().empty()) return {};
  const Way way = way_to(path);  // This makes an automounter bring back one that has expired.
  if (!way.folder) return {};
  const std::string reached = (real_path(way.folder) / way.rest).string() + "/";
  for (const std::string& point : watch.gone())
    if (reached.starts_with(point + "/")) return point;
  return {};
}

}  // namespace

void remember_mounts() { Watch::at_start = layers(); }

bool await_mount(const std::string& path) {
  using namespace std::chrono_literals;
  const int error = errno;
  const std::string point = lost_mount_of(path);
  if (!point.empty()) {
    std::fputs(fmt::format("tessel: waiting for {} to be mounted as it was\n", point).c_str(),
               stderr);
    const auto end = std::chrono::steady_clock::now() + 10min;
    while (!lost_mount_of(path).empty()) {
      if (std::chrono::steady_clock::now() > end)
        throw WorldError(
            fmt::format("cannot reach {}: {} is no longer mounted as it was", path, point));
      std::this_thread::sleep_for(100ms);
    }
  }
  errno = error;
  return !point.empty();
}

}  // namespace tessel::files

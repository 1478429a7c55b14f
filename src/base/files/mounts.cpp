#include "base/files/mounts.h"

#include <fmt/core.h>
#include <mntent.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <climits>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <set>
#include <thread>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

constexpr char kTable[] = "/proc/self/mounts";

std::set<std::string> mount_points() {
  std::set<std::string> points;
  const std::unique_ptr<FILE, int (*)(FILE*)> table(setmntent(kTable, "re"), endmntent);
  mntent entry{};
  std::array<char, 2 * PATH_MAX> text{};
  while (table && getmntent_r(table.get(), &entry, text.data(), text.size()) != nullptr)
    points.insert(entry.mnt_dir);
  return points;
}

/// A lock could be held at a fork, so each thread has its own, which begins with the process's.
class Watch {
 public:
  static inline std::set<std::string> at_start;

  const std::set<std::string>& gone() {
    pollfd change{.fd = table_, .events = POLLPRI};
    if (process_ != getpid()) {
      process_ = getpid();
      // The descriptor of a parent would share its news, and may have been closed since.
      table_ = ::open(kTable, O_RDONLY | O_CLOEXEC);
    } else if (poll(&change, 1, 0) == 0) {
      return gone_;
    }
    const std::set<std::string> now = mount_points();
    if (now.empty()) return gone_;  // It could not be read.
    seen_.insert(now.begin(), now.end());
    gone_.clear();
    std::ranges::set_difference(seen_, now, std::inserter(gone_, gone_.end()));
    return gone_;
  }

  Watch() = default;
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() {
    if (process_ == getpid() && table_ >= 0) close(table_);
  }

 private:
  std::set<std::string> seen_ = at_start, gone_;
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

void remember_mounts() { Watch::at_start = mount_points(); }

bool await_mount(const std::string& path) {
  using namespace std::chrono_literals;
  const int error = errno;
  const std::string point = lost_mount_of(path);
  if (!point.empty()) {
    std::fputs(fmt::format("tessel: waiting for {} to be mounted again\n", point).c_str(), stderr);
    const auto end = std::chrono::steady_clock::now() + 10min;
    while (!lost_mount_of(path).empty()) {
      if (std::chrono::steady_clock::now() > end)
        throw WorldError(fmt::format("cannot reach {}: {} is no longer mounted", path, point));
      std::this_thread::sleep_for(100ms);
    }
  }
  errno = error;
  return !point.empty();
}

}  // namespace tessel::files

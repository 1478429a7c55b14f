#include "base/files/file_server.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/files/fingerprint.h"
#include "base/files/mount_table.h"
#include "base/files/mounts.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

/// A client drops the names in a folder once it learns that the folder has changed. Unlike opening
/// the folder, this needs no right to read it. Returns the mode, or 0.
mode_t ask_server_about(const fs::path& path) {
  struct statx status {};
  const int flags = AT_STATX_FORCE_SYNC | AT_SYMLINK_NOFOLLOW;
  return statx(AT_FDCWD, path.c_str(), flags, STATX_TYPE | STATX_MODE, &status) == 0
             ? status.stx_mode
             : 0;
}

void walk(fs::path reached, const fs::path& steps, int& links_left) {
  for (const fs::path& step : steps) {
    const fs::path folder = std::exchange(reached, reached / step);
    const mode_t mode = ask_server_about(reached);
    if (mode == 0) return;
    std::error_code ignored;
    if (S_ISLNK(mode) && links_left-- > 0)
      walk(folder, fs::read_symlink(reached, ignored), links_left);
  }
}

}  // namespace

void look_afresh(const std::string& path) {
  await_mount(path);
  const int error = errno;
  int links_left = 40;  // As in Linux.
  walk({}, fs::path(".") / path, links_left);
  errno = error;
}

void again_if_stale(const std::function<void()>& look) {
  for (int tries_left = 20;; --tries_left) {
    try {
      return look();
    } catch (const WorldError& error) {
      if (tries_left == 0 || !std::string_view(error.what()).ends_with(std::strerror(ESTALE)))
        throw;
    }
  }
}

bool has_common_locks(const FileDescriptor& file) {
  if (is_on_own_disk(file)) return true;
  struct stat status {};
  if (fstat(file.get(), &status) < 0) return false;
  const std::string device = fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev));
  for (const Mount& mount : mount_table())
    if (mount.device == device)
      return mount.option("local_lock") == "none" || mount.option("flock");
  return false;
}

int create_striped(const std::string& path, unsigned mode, double bytes) {
  // These are of Lustre's lustre_user.h, which few machines have.
  constexpr long kLustre = 0x0BD00BD0;
  constexpr int kDelayLayout = O_NOCTTY | O_ASYNC;
  constexpr double kMostServers = 2000, kBytesAServer = 256 << 20;
  struct {
    std::uint32_t version = 0x0BD10BD0, pattern = 1;  // Striping without redundancy.
    std::uint64_t object[2] = {};
    std::uint32_t stripe_bytes = 4 << 20;
    std::uint16_t servers = 0, first_server = UINT16_MAX;  // Lustre chooses it.
  } layout;
  layout.servers = std::uint16_t(std::min(bytes / kBytesAServer, kMostServers));
  struct statfs system;
  const bool stripes = layout.servers >= 4 && statfs(directory_of(path).c_str(), &system) == 0 &&
                       system.f_type == kLustre;
  const int file = open(path.c_str(),
                        O_CREAT | O_EXCL | O_RDWR | O_CLOEXEC | (stripes ? kDelayLayout : 0), mode);
  if (file < 0 || !stripes || ioctl(file, _IOW('f', 154, long), &layout) == 0) return file;
  close(file);  // Without a layout it cannot be written, so it is made again as the site would.
  unlink(path.c_str());
  return create_striped(path, mode, 0);
}

void expect_writes_accepted(const FileDescriptor& file) {
  if (!is_on_own_disk(file)) file.sync();
}

}  // namespace tessel::files

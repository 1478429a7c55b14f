#include "cluster/checkpoint/medium.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>

#include <algorithm>
#include <sstream>

#include "base/file.h"
#include "base/files/mount_table.h"

namespace tessel::checkpoint {
namespace {

// As statfs(2) names them. Only some are in the kernel's headers.
constexpr std::uint32_t kInMemory[] = {TMPFS_MAGIC, RAMFS_MAGIC, HUGETLBFS_MAGIC};
constexpr std::uint32_t kOnAServer[] = {
    0x6969,      // NFS
    0x517b,      // SMB
    0xfe534d42,  // SMB2
    0xff534d42,  // CIFS
    0x0bd00bd0,  // Lustre
    0x47504653,  // GPFS
    0x19830326,  // BeeGFS
    0x00c36400,  // Ceph
    0xaad7aaea,  // PanFS
    0x18031977,  // WekaFS
    0x20030528,  // OrangeFS
    0x5346414f,  // OpenAFS
    0x6b414653,  // kAFS
    0x01161970,  // GFS2
    0x7461636f,  // OCFS2
    0xbeefdead,  // StorNext
};
constexpr std::uint32_t kFuse = 0x65735546, kPlan9 = 0x01021997;
constexpr std::string_view kFuseOnAServer[] = {"fuse.sshfs", "fuse.glusterfs", "fuse.ceph-fuse",
                                               "fuse.daos",  "fuse.s3fs",      "fuse.rclone"};

using files::Mount;

/// Empty if /proc does not say.
Mount mount_of(const std::filesystem::path& directory) {
  const FileDescriptor opened(::open(directory.c_str(), O_PATH | O_CLOEXEC));
  std::istringstream facts(read_or_nothing(fmt::format("/proc/self/fdinfo/{}", opened.get())));
  std::string word, number;
  while (facts >> word && word != "mnt_id:") continue;
  facts >> number;
  for (const Mount& mount : files::mount_table())
    if (mount.id == number) return mount;
  return {};
}

Medium medium_of_device(const std::filesystem::path& directory) {
  struct stat status;
  if (::stat(directory.c_str(), &status) != 0) return Medium::unknown;
  std::error_code has_no_device;
  const std::string device =
      std::filesystem::read_symlink(
          fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)),
          has_no_device)
          .filename();
  return device.starts_with("zram") || device.starts_with("ram") ? Medium::memory
                                                                 : Medium::own_disk;
}

Medium medium_of_layer(const std::filesystem::path& directory, bool is_upper) {
  struct statfs system;
  if (::statfs(directory.c_str(), &system) != 0) return Medium::unknown;
  const std::uint32_t kind = system.f_type;
  if (std::ranges::count(kInMemory, kind)) return Medium::memory;
  if (std::ranges::count(kOnAServer, kind)) return Medium::file_server;
  if (kind == kFuse || kind == kPlan9) {
    return std::ranges::count(kFuseOnAServer, mount_of(directory).type) ? Medium::file_server
                                                                        : Medium::unknown;
  }
  if (kind != OVERLAYFS_SUPER_MAGIC) return medium_of_device(directory);

  // Writes go to an overlay's upper layer, which is never an overlay itself.
  if (is_upper) return Medium::unknown;
  const Mount mount = mount_of(directory);
  if (mount.option("volatile") || mount.option("fsync") == "volatile") return Medium::memory;
  const std::string upper = mount.option("upperdir").value_or("");
  return upper.starts_with('/') ? medium_of_layer(upper, true) : Medium::unknown;
}

}  // namespace

Medium medium_of(const std::filesystem::path& directory) {
  return medium_of_layer(directory, false);
}

bool may_be_shared(const std::filesystem::path& directory) {
  struct statfs system;
  if (::statfs(directory.c_str(), &system) != 0) return true;
  const std::uint32_t kind = system.f_type;
  return std::ranges::count(kOnAServer, kind) > 0 || kind == kFuse || kind == kPlan9;
}

}  // namespace tessel::checkpoint

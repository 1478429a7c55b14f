#include "base/files/publishing/signs.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "base/files/paths.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

/// Zeros if there is no such directory.
std::pair<std::uint64_t, std::uint64_t> mount_of(const std::string& directory) {
  struct statx status {};
  statx(AT_FDCWD, directory.c_str(), 0, STATX_MNT_ID, &status);
  return {std::uint64_t(status.stx_dev_major) << 32 | status.stx_dev_minor, status.stx_mnt_id};
}

std::string identity_of(const FileDescriptor& file) {
  struct stat status;
  if (fstat(file.get(), &status) < 0) throw_errno("cannot examine " + file.name());
  return fmt::format("{}\n", status.st_ino);
}

/// A copy has another inode, and if its dates were kept, it has changed since it was written.
std::optional<std::string> read_unless_copied(const std::string& path) try {
  const std::optional<FileDescriptor> file = open_own_file(path, O_RDONLY);
  struct stat status;
  if (!file || fstat(file->get(), &status) < 0 || status.st_mtim.tv_sec != status.st_ctim.tv_sec ||
      status.st_mtim.tv_nsec != status.st_ctim.tv_nsec)
    return std::nullopt;
  const std::string text = file->read_to_end(), identity = identity_of(*file);
  if (!text.starts_with(identity)) return std::nullopt;
  return text.substr(identity.size());
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

std::string Signs::path_in(const std::string& directory) const {
  return fs::path(directory) / fmt::format(".tessel-{}-sign", job_);
}

void Signs::sign(const std::string& directory) const try {
  if (has_sign(directory)) return;
  const std::string path = path_in(directory);
  unlink(path.c_str());
  const FileDescriptor sign = FileDescriptor::open(path, O_WRONLY | O_CREAT | O_EXCL, 0600);
  sign.write(identity_of(sign));
} catch (const WorldError&) {
  // Workers then need the submitter's own word.
}

bool Signs::has_sign(const std::string& directory) const {
  return read_unless_copied(path_in(directory)) == "";
}

bool Signs::is_signed(const std::string& directory) const {
  const auto mount = mount_of(directory);
  for (fs::path place = directory; mount_of(place) == mount; place = place.parent_path()) {
    if (has_sign(place)) return true;
    if (place == place.parent_path()) break;
  }
  return false;
}

void Signs::unsign(const std::string& directory) const {
  if (unlink(path_in(directory).c_str()) == 0) sync_removals(directory);
}

}  // namespace tessel::files

#include "base/files/paths.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <climits>

#include "base/errors.h"
#include "base/files/file_server.h"
#include "base/own_folder.h"

namespace tessel::files {

namespace fs = std::filesystem;

std::string target_of(const std::string& path) {
  constexpr int kMostLinks = 40;  // As in Linux.
  look_afresh(path);
  fs::path target = path;
  for (int links = 0; links < kMostLinks; ++links) {
    // Through one descriptor, so that the link which is read is the one which was tested.
    struct stat status;
    const FileDescriptor link =
        open_and_examine(AT_FDCWD, target, O_PATH | O_NOFOLLOW, status, target);
    if (!link && is_absence(errno)) break;
    if (!link) throw_errno("cannot examine " + target.string());
    if (!S_ISLNK(status.st_mode) || !has_trusted_owner(status)) break;
    char text[PATH_MAX];
    const ssize_t length = readlinkat(link.get(), "", text, sizeof text);
    if (length < 0) throw_errno("cannot read the link " + target.string());
    target = target.parent_path() / std::string(text, length);
  }
  return target;
}

std::string entry_of(const std::string& path) {
  constexpr int kMostLinks = 40;  // As in Linux, which then reports the loop.
  fs::path whole = fs::absolute(path);
  for (int links = 0; links < kMostLinks; ++links) {
    const std::optional<std::string> link = link_if_present(whole);
    if (!link) break;
    whole = whole.parent_path() / *link;
  }
  std::error_code error;
  const fs::path directory = fs::weakly_canonical(whole.parent_path(), error);
  if (error && !is_absence(error.value()))
    throw WorldError(fmt::format("cannot examine {}: {}", path, error.message()));
  return error ? whole.lexically_normal() : directory / whole.filename();
}

std::set<std::string> directories_of(const std::vector<std::string>& paths) {
  std::set<std::string> directories;
  for (const std::string& path : paths) {
    try {
      directories.insert(directory_of(entry_of(path)));
    } catch (const WorldError&) {
      directories.insert(directory_of(path));
    }
  }
  return directories;
}

std::string file_name_of(const std::string& path) { return fs::path(path).filename(); }

void sync_removals(const std::string& directory) {
  if (const FileDescriptor opened(open(directory.c_str(), O_RDONLY | O_CLOEXEC)); opened)
    fsync(opened.get());
}

std::string shortened(std::string name) {
  std::size_t kept = 200;
  if (name.size() <= kept) return name;
  while (kept > 0 && (name[kept] & 0xc0) == 0x80) --kept;
  return name.substr(0, kept);
}

}  // namespace tessel::files

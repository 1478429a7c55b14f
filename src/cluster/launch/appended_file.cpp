#include "cluster/launch/appended_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/files/temporary.h"

namespace tessel::launch {
namespace {

/// Such a link is the kernel's, and may lead to what has no path.
bool names_a_descriptor(const std::string& path) {
  return path.starts_with("/dev/std") || path.starts_with("/dev/fd/") || path.starts_with("/proc/");
}

}  // namespace

AppendedFile::AppendedFile(const std::filesystem::path& path) {
  if (path.empty()) return;
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
  try {
    constexpr int kFlags = O_WRONLY | O_CREAT | O_APPEND;
    file_ = names_a_descriptor(path)
                ? FileDescriptor::open(path, kFlags)
                : FileDescriptor::open(files::target_of(path), kFlags | O_NOFOLLOW);
  } catch (const WorldError& error) {
    if (std::filesystem::is_symlink(files::target_of(path), ignored))
      throw UserError(path.string() + " is another user's link. If you trust it, name the file");
    throw UserError(error.what());
  }
}

bool AppendedFile::append(std::string_view text) {
  if (!file_) return true;
  unwritten_ += text;
  while (!unwritten_.empty()) {
    const auto count =
        TEMP_FAILURE_RETRY(::write(file_.get(), unwritten_.data(), unwritten_.size()));
    if (count <= 0) return false;
    unwritten_.erase(0, count);
  }
  return true;
}

}  // namespace tessel::launch

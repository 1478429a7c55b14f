#include "cluster/launch/appended_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/files/audience.h"
#include "base/files/fingerprint.h"

namespace tessel::launch {

AppendedFile::AppendedFile(const std::filesystem::path& path) {
  if (path.empty()) return;
  files::make_output_folder(directory_of(path));
  file_ = files::open_output(path, O_WRONLY | O_CREAT | O_APPEND, DEFFILEMODE);
  if (!file_)
    throw UserError("cannot open " + path.string() + ": " + std::generic_category().message(errno));
  // After `--events /dev/stdout > file`, two positions in that file would overwrite one another.
  struct stat own, other;
  if (::fstat(file_.get(), &own) < 0 || !S_ISREG(own.st_mode)) return;
  for (const int standard : {STDOUT_FILENO, STDERR_FILENO}) {
    if (::fstat(standard, &other) == 0 && other.st_dev == own.st_dev &&
        other.st_ino == own.st_ino && ::dup3(standard, file_.get(), O_CLOEXEC) >= 0)
      return;
  }
}

bool AppendedFile::append(std::string_view text) {
  if (!file_) return true;
  unwritten_ += text;
  while (!unwritten_.empty()) {
    const auto count =
        TEMP_FAILURE_RETRY(::write(file_.get(), unwritten_.data(), unwritten_.size()));
    if (count <= 0) return false;
    // A full file server drops the bytes later, and only a sync says so.
    if (!files::is_on_own_disk(file_) && ::fdatasync(file_.get()) < 0 &&
        (errno == ENOSPC || errno == EDQUOT))
      return false;
    unwritten_.erase(0, count);
  }
  return true;
}

}  // namespace tessel::launch

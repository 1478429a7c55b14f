#include "cluster/launch/appended_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/files/audience.h"

namespace tessel::launch {

AppendedFile::AppendedFile(const std::filesystem::path& path) {
  if (path.empty()) return;
  files::make_output_folder(directory_of(path));
  file_ = files::open_output(path, O_WRONLY | O_CREAT | O_APPEND, DEFFILEMODE);
  if (!file_)
    throw UserError("cannot open " + path.string() + ": " + std::generic_category().message(errno));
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

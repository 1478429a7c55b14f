#include "cluster/launch/appended_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/errors.h"

namespace tessel::launch {

AppendedFile::AppendedFile(const std::filesystem::path& path) {
  if (path.empty()) return;
  std::error_code ignored;
  std::filesystem::create_directories(path.parent_path(), ignored);
  try {
    file_ = FileDescriptor::open(path, O_WRONLY | O_CREAT | O_APPEND);
  } catch (const WorldError& error) {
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

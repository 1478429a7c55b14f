#include "base/files/publishing/counts.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/files/paths.h"
#include "base/own_folder.h"
#include "base/sealed.h"

namespace tessel::files {

std::string count_path(const std::string& directory, const std::string& job) {
  return std::filesystem::path(directory) / (".tessel-" + job + "-count");
}

std::optional<std::int64_t> read_count(const std::string& path) try {
  const std::optional<FileDescriptor> file = open_own_file(path, O_RDONLY);
  if (!file) return std::nullopt;
  return decode_sealed<std::int64_t>(file->read_to_end()).value_or(0);
} catch (const std::runtime_error&) {
  return 0;
}

bool write_count(const std::string& path, std::int64_t count) try {
  const std::optional<FileDescriptor> file = open_own_file(path, O_WRONLY | O_CREAT);
  if (file) file->write(encode_sealed(count));
  return file.has_value();
} catch (const std::runtime_error&) {
  return false;
}

void remove_count(const std::string& directory, const std::string& job) {
  if (::unlink(count_path(directory, job).c_str()) == 0) sync_removals(directory);
}

}  // namespace tessel::files

#include "cluster/checkpoint/stripes.h"

#include <unistd.h>

#include <cerrno>
#include <climits>

#include "cluster/checkpoint/folders.h"

namespace tessel::checkpoint {

std::vector<std::filesystem::path> files_of_copy(const std::filesystem::path& file) {
  std::vector files{file};
  const std::optional<OwnFolder> folder = find_folder(directory_of(file));
  while (folder) {
    const std::filesystem::path link = link_to_disk(file, files.size());
    char target[PATH_MAX];
    const ssize_t length =
        ::readlinkat(folder->descriptor().get(), link.filename().c_str(), target, sizeof target);
    if (length < 0 && errno != ENOENT) throw_errno("cannot read the link " + link.string());
    if (length < 0) break;
    files.emplace_back(std::string(target, length));
    if (files.back().filename() != file.filename())
      throw WorldError(link.string() + " does not lead to a part of its copy");
  }
  return files;
}

}  // namespace tessel::checkpoint

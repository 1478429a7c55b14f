#include "cluster/launch/unpublished.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <map>

#include "base/files/audience.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/files/publishing/stage.h"

namespace tessel::launch {

std::string show_unpublished(const std::vector<job::Output>& writes) {
  std::map<std::string, OwnFolder> folders;  // By the directory that holds each.
  std::string lines;
  for (const job::Output& write : job::last_writes(writes)) {
    try {
      const std::optional<files::Stage> stage = files::Stage::find(write.file);
      // A file that names pieces can be read only at its destination.
      if (!stage || !stage->size_of(write.file.name) || write.is_in_pieces) continue;
      const std::string directory = directory_of(stage->target());
      if (!folders.contains(directory)) {
        const std::string path = files::name_for_unpublished(files::real_path(stage->directory()));
        folders.emplace(directory, OwnFolder::make(path));
        lines += fmt::format("\nWhat it wrote and did not publish is in {}.", path);
      }
      // Each dataset has a file to itself.
      const std::string name =
          write.dataset.empty()
              ? files::file_name_of(stage->target())
              : files::staged_name(fmt::format("{}-", write.number), stage->target());
      files::link_or_copy(FileDescriptor::open(stage->path(write.file.name), O_RDONLY),
                          folders.at(directory).descriptor(), name);
    } catch (const std::runtime_error& error) {
      return lines + "\nNot all that it wrote can be shown: " + error.what();
    }
  }
  return lines;
}

}  // namespace tessel::launch

// `tessel demo`: the main job, on data that it makes. Its files are compiled in.
#include <fmt/core.h>
#include <unistd.h>

#include "base/embedded.h"
#include "base/file.h"
#include "base/process.h"
#include "tools/cli/commands.h"

namespace tessel {
std::span<const EmbeddedFile> demo_files();
}

namespace tessel::cli {

ExitStatus run_demo(const DemoOptions& options) {
  namespace fs = std::filesystem;
  const fs::path folder = options.directory;
  if (fs::exists(folder) && !(fs::is_directory(folder) && fs::is_empty(folder)))
    throw UserError(
        fmt::format("{} is there already. Remove it, or name a new folder: tessel demo FOLDER",
                    options.directory));
  fs::create_directories(folder);
  for (const EmbeddedFile& file : demo_files())
    write_file_atomically(folder / fs::path(file.name).filename(), file.text, Durability::cached);
  ::setenv("TESSEL", own_program().c_str(), /*overwrite=*/1);
  fs::current_path(folder);
  const std::string script(demo_files().front().text);
  ::execl("/bin/sh", "sh", "-c", script.c_str(), nullptr);
  throw_errno("cannot start /bin/sh");
}

}  // namespace tessel::cli

#include "cluster/checkpoint/store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <ranges>
#include <thread>

#include "base/encoding.h"
#include "base/errors.h"
#include "cluster/checkpoint/stripes.h"

namespace tessel::checkpoint {
namespace {

void make_directory(const std::filesystem::path& directory) {
  std::error_code ignored;
  std::filesystem::create_directories(directory.parent_path(), ignored);
  if (::mkdir(directory.c_str(), 0700) < 0 && errno != EEXIST)
    throw_errno("cannot make " + directory.string());
  sync_ancestors(directory);
}

}  // namespace

Store::Store(std::filesystem::path directory)
    : directory_(std::move(directory)),
      hard_states_(directory_ / "pledge"),
      commits_(directory_ / "commit") {
  hard_state_ =
      encoding::decode<HardState>(hard_states_.value().value_or("")).value_or(HardState{});
  auto committed = encoding::decode<CheckpointId>(commits_.value().value_or(""));
  if (committed && hard_state_.record) hard_state_.record->advance(*committed);
}

std::filesystem::path Store::directory_of(const std::filesystem::path& scratch,
                                          const std::string& job_name) {
  return scratch / ("job-" + job_name);
}

FileDescriptor Store::occupy(const std::filesystem::path& directory) {
  try {
    make_directory(directory);
    FileDescriptor lock = FileDescriptor::open(directory, O_RDONLY);
    // A node that has just been killed or dismissed may take a moment to go.
    for (int attempt = 0; attempt < 1000; ++attempt) {
      if (::flock(lock.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return lock;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  } catch (const WorldError& error) {
    throw UserError(fmt::format("{}; choose another --scratch", error.what()));
  }
  throw UserError(fmt::format("another node of this job uses {}; give each its own --scratch",
                              directory.string()));
}

std::vector<Holding> Store::holdings() const {
  std::vector<Holding> holdings;
  for (const CopyName& name : copies_in(directory_)) {
    for (const Superblock& superblock : read_copy(directory_ / name.file_name())->superblocks()) {
      holdings.push_back({superblock.checkpoint, name.tiles});
    }
  }
  return holdings;
}

void Store::write(const HardState& hard_state) {
  make_directory(directory_);  // It may have been erased under a running node.
  hard_states_.write(encoding::encode(hard_state));
}

void Store::commit(const CheckpointId& checkpoint) { commits_.write(encoding::encode(checkpoint)); }

void prune(const std::filesystem::path& directory, Epoch kept, Epoch current) {
  for (const CopyName& name : copies_in(directory)) {
    if (name.epoch >= current || name.epoch == kept) continue;
    const std::vector<std::filesystem::path> files = files_of_copy(directory / name.file_name());
    // Backwards, so that whatever a crash leaves can still be found.
    for (const std::filesystem::path& file : files | std::views::reverse) {
      std::error_code is_no_link;
      const std::filesystem::path target = read_symlink(file, is_no_link);
      if (!is_no_link) ::unlink(target.c_str());
      ::unlink(file.c_str());
    }
  }
}

bool is_only_memory(const std::filesystem::path& directory) {
  struct statfs system;
  return ::statfs(directory.c_str(), &system) == 0 &&
         (system.f_type == TMPFS_MAGIC || system.f_type == RAMFS_MAGIC);
}

}  // namespace tessel::checkpoint

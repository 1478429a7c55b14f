#include "cluster/checkpoint/store.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <thread>

#include "base/encoding.h"
#include "base/errors.h"
#include "cluster/checkpoint/folders.h"
#include "cluster/checkpoint/stripes.h"

namespace tessel::checkpoint {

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

OwnFolder Store::occupy(const std::filesystem::path& directory) {
  try {
    OwnFolder lock = make_folder(directory);
    // A node that has just been killed or dismissed may take a moment to go.
    for (int attempt = 0; attempt < 1000; ++attempt) {
      if (::flock(lock.descriptor().get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK)
        return lock;
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  } catch (const WorldError& error) {
    const bool is_ailing = errno == EIO || errno == ENOSPC || errno == EDQUOT || errno == ESTALE;
    if (is_ailing) throw;
    throw UserError(fmt::format("{}; choose another --scratch", error.what()));
  }
  // It may be this machine's earlier node, frozen or cut off.
  throw WorldError(
      fmt::format("another node of this job uses {}. Unless that is an earlier one of "
                  "this machine, give each its own --scratch",
                  directory.string()));
}

bool Store::is_foreign() const {
  return hard_states_.value() && !encoding::decode<HardState>(*hard_states_.value());
}

std::vector<Holding> Store::holdings() const {
  std::vector<Holding> holdings;
  for (const CopyName& name : copies_in(directory_)) {
    for (const Superblock& superblock : read_copy(directory_ / name.file_name())->superblocks()) {
      if (superblock.checkpoint().epoch == name.epoch)
        holdings.push_back({superblock.checkpoint(), name.tiles});
    }
  }
  return holdings;
}

/// A cleaner may remove the folder before the write or during it, which is no fault of the disk.
void Store::put(SlotPair& pair, const std::string& value) {
  constexpr int kMostAttempts = 3;
  for (int attempt = 1;; ++attempt) {
    std::optional<OwnFolder> folder = find_folder(directory_);
    if (!folder) folder = make_folder(directory_);
    try {
      return pair.write(value);
    } catch (const WorldError&) {
      const auto status = status_if_present(path_to(folder->descriptor()));
      if (attempt == kMostAttempts || !status || status->st_nlink > 0) throw;
    }
  }
}

void Store::write(const HardState& hard_state) {
  // Its name must be synced, whoever has made it.
  synced_folder_ = make_folder(directory_, synced_folder_);
  // A lock may not reach other machines. But a node writes this at least twice before it holds a
  // copy, and of two that share the store only one can find its own value there the second time.
  if (hard_states_.has_another_writer()) {
    throw WorldError(fmt::format("another machine writes to {} too; give each its own --scratch",
                                 directory_.string()));
  }
  put(hard_states_, encoding::encode(hard_state));
}

void Store::commit(const CheckpointId& checkpoint) {
  if (const std::string value = encoding::encode(checkpoint); !commits_.overwrite(value))
    put(commits_, value);
  mend();  // A commit means nothing without the hard state.
}

void Store::mend() {
  for (SlotPair* pair : {&hard_states_, &commits_}) {
    if (pair->is_removed()) put(*pair, std::string(*pair->value()));
  }
}

void remove_copy(const std::filesystem::path& file,
                 std::span<const std::filesystem::path> other_disks) {
  // Backwards, so that whatever a crash leaves can still be found.
  for (const std::filesystem::path& other : other_disks) remove_if_present(other / file.filename());
  for (std::size_t disk = files_of_copy(file).size(); --disk > 0;)
    remove_if_present(link_to_disk(file, disk));
  remove_if_present(file);
}

void prune(const std::filesystem::path& directory,
           std::span<const std::filesystem::path> other_disks, Epoch first, Epoch end) try {
  for (const CopyName& name : copies_in(directory)) {
    if (first <= name.epoch && name.epoch < end)
      remove_copy(directory / name.file_name(), other_disks);
  }
} catch (const WorldError&) {
  // What is left only takes room, and the next epoch tries again.
}

}  // namespace tessel::checkpoint

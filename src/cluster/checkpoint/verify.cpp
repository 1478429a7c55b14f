#include "cluster/checkpoint/verify.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/errors.h"
#include "cluster/checkpoint/store.h"
#include "cluster/checkpoint/stripes.h"

namespace tessel::checkpoint {
namespace {

struct Findings {
  std::set<int> intact, damaged;
  std::uint64_t optional_bytes = 0;
};
using AllFindings = std::map<CheckpointId, Findings>;

void check_copy(CopyReader& reader, const CopyName& name, const CheckpointId& recorded,
                AllFindings& found) {
  std::vector<std::byte> buffer(kMaxPartBytes);
  std::vector<Superblock> superblocks = reader.superblocks();
  // The later one first, because a running job overwrites it last.
  std::ranges::sort(superblocks, std::greater{}, &Superblock::checkpoint);
  // A record that is behind its copy may name a checkpoint whose place two later ones have taken.
  const bool is_overtaken = superblocks.size() == 2 && superblocks.back().checkpoint() > recorded;
  if (recorded.iteration > 0 && recorded.epoch == name.epoch && !is_overtaken &&
      !std::ranges::count(superblocks, recorded, &Superblock::checkpoint)) {
    for (int tile = name.tiles.begin; tile < name.tiles.end; ++tile)
      found[recorded].damaged.insert(tile);
  }
  for (const Superblock& superblock : superblocks) {
    if (superblock.checkpoint().epoch != name.epoch) continue;  // The file has been adopted.
    std::optional<Manifest> manifest = reader.manifest(superblock);
    Findings& findings = found[superblock.checkpoint()];
    for (int tile = name.tiles.begin; tile < name.tiles.end; ++tile) {
      auto is_intact = [&](const Part& part) {
        const bool is_read = reader.read_part(part, buffer);
        if (is_read && part.is_optional()) findings.optional_bytes += part.unpacked_bytes;
        return is_read || part.is_optional();
      };
      bool intact = manifest && std::ranges::all_of(manifest->parts_of(tile), is_intact);
      (intact ? findings.intact : findings.damaged).insert(tile);
    }
  }
}

nlohmann::json describe(const std::string& job, const Record& record) {
  return {{"job", job},
          {"epoch", record.epoch.number},
          {"iteration", record.checkpoint.iteration},
          {"voters", record.configurations.empty() ? 0 : record.configurations.back().size()}};
}

/// If the store has been copied, they may be the original's.
std::set<std::string> other_disks_of(const std::filesystem::path& directory) {
  std::set<std::string> folders;
  for (const CopyName& name : copies_in(directory)) {
    std::error_code error;
    const auto link = [&](std::size_t disk) {
      return std::filesystem::read_symlink(link_to_disk(directory / name.file_name(), disk), error);
    };
    for (std::size_t disk = 1; !link(disk).empty(); ++disk)
      folders.insert(link(disk).parent_path());
  }
  return folders;
}

void verify_store(const std::filesystem::path& directory, nlohmann::json& result) {
  constexpr int kAttempts = 20;
  std::optional<Record> record;
  AllFindings found;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    record = Store(directory).hard_state().record;
    found.clear();
    for (const CopyName& name : copies_in(directory)) {
      check_copy(*read_copy(directory / name.file_name()), name,
                 record ? record->checkpoint : CheckpointId(), found);
    }
    // If the record has moved on, what seems damaged may just have been overwritten.
    std::optional<Record> later = Store(directory).hard_state().record;
    if (!record || !later || later->version() == record->version()) break;
  }

  std::string job = directory.filename().string().substr(std::size("job-") - 1);
  if (Store(directory).is_foreign()) result["other_builds"].push_back(job);
  for (const std::string& folder : other_disks_of(directory)) result["also_read"].push_back(folder);
  if (record) result["records"].push_back(describe(job, *record));
  for (const auto& [checkpoint, findings] : found) {
    result["checkpoints"].push_back({{"job", job},
                                     {"epoch", checkpoint.epoch.number},
                                     {"iteration", checkpoint.iteration},
                                     {"interim", checkpoint.interim},
                                     {"recorded", record && record->checkpoint == checkpoint},
                                     {"tiles", findings.intact},
                                     {"damaged", findings.damaged},
                                     {"kept_input_bytes", findings.optional_bytes}});
  }
}

}  // namespace

std::set<std::filesystem::path> own_stores_in(const std::filesystem::path& scratch) {
  std::error_code error;
  std::filesystem::directory_iterator entries(scratch, error);
  if (error) {
    throw UserError(
        fmt::format("cannot read the scratch directory {}: {}", scratch.string(), error.message()));
  }
  std::set<std::filesystem::path> stores;
  for (const auto& entry : entries) {
    struct stat status;
    const bool is_anothers =
        ::lstat(entry.path().c_str(), &status) == 0 && status.st_uid != ::geteuid();
    if (entry.path().filename().string().starts_with("job-") && entry.is_directory() &&
        !is_anothers)
      stores.insert(entry.path());
  }
  return stores;
}

nlohmann::json verify(const std::filesystem::path& scratch) {
  nlohmann::json result{{"checkpoints", nlohmann::json::array()},
                        {"records", nlohmann::json::array()}};
  for (const auto& store : own_stores_in(scratch)) {
    try {
      verify_store(store, result);
    } catch (const OtherFormat& other) {
      result["other_formats"][store.filename().string()] = other.what();
    }
  }
  return result;
}

}  // namespace tessel::checkpoint

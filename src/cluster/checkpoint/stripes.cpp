#include "cluster/checkpoint/stripes.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

#include "cluster/checkpoint/copy.h"
#include "cluster/checkpoint/folders.h"

namespace tessel::checkpoint {
namespace {

/// The last folder in a link that has been turned. That was a guess, since only the order of the
/// disks says which has which stripes.
constexpr char kTurned[] = ".";

bool was_written_in(const std::filesystem::path& file, const std::filesystem::path& store) {
  std::error_code ignored;
  return file.parent_path().filename() != kTurned &&
         std::filesystem::equivalent(store, file.parent_path(), ignored);
}

}  // namespace

void make_link_to_disk(const std::filesystem::path& file, std::size_t disk,
                       const std::filesystem::path& target) {
  const std::filesystem::path link = link_to_disk(file, disk);
  const OwnFolder folder = make_folder(link.parent_path());
  if (::symlinkat(target.c_str(), folder.descriptor().get(), link.filename().c_str()) != 0 &&
      errno != EEXIST)
    throw_errno("cannot make " + link.string());
}

std::vector<std::filesystem::path> files_of_copy(const std::filesystem::path& file) {
  std::vector files{file};
  const std::optional<OwnFolder> folder = find_folder(directory_of(file));
  while (folder) {
    const std::filesystem::path link = link_to_disk(file, files.size());
    char target[PATH_MAX];
    const ssize_t length =
        ::readlinkat(folder->descriptor().get(), link.filename().c_str(), target, sizeof target);
    if (length < 0 && errno == EINVAL) {  // It was copied by a program that follows links.
      files.push_back(link);
      continue;
    }
    if (length < 0 && errno != ENOENT) throw_errno("cannot read the link " + link.string());
    if (length < 0) break;
    files.emplace_back(std::string(target, length));
    if (files.back().filename() != file.filename())
      throw WorldError(link.string() + " does not lead to a part of its copy");
  }
  return files;
}

bool is_own_stripe(const std::filesystem::path& file, std::size_t disk,
                   std::span<const std::filesystem::path> other_disks) {
  if (disk == 0) return true;
  const std::vector<std::filesystem::path> files = files_of_copy(file);
  return disk < files.size() && disk <= other_disks.size() &&
         was_written_in(files[disk], other_disks[disk - 1]) && open_to_read(files[disk]);
}

void turn_links_to(std::span<const std::filesystem::path> other_disks,
                   const std::filesystem::path& store) try {
  if (other_disks.empty()) return;
  for (const CopyName& name : copies_in(store)) {
    const std::vector<std::filesystem::path> files = files_of_copy(store / name.file_name());
    for (std::size_t disk = 1; disk < files.size() && disk <= other_disks.size(); ++disk) {
      const std::filesystem::path& place = other_disks[disk - 1];
      const auto has_these = [&](const auto& other) { return was_written_in(files[disk], other); };
      const auto lies_there = [&](const auto& file) { return was_written_in(file, place); };
      if (std::ranges::any_of(other_disks, has_these) || std::ranges::any_of(files, lies_there))
        continue;
      const std::filesystem::path own = place / kTurned / name.file_name();
      if (own == files[disk] || !open_to_read(own)) continue;
      const OwnFolder folder = make_folder(store);
      const std::string link = link_to_disk(name.file_name(), disk), draft = link + ".new";
      folder.remove(draft);
      if (::symlinkat(own.c_str(), folder.descriptor().get(), draft.c_str()) != 0)
        throw_errno("cannot make " + folder.path(draft));
      folder.rename(draft, link);
    }
  }
} catch (const WorldError&) {
  // Such a copy is read where its links lead, or else the partner's is.
}

}  // namespace tessel::checkpoint

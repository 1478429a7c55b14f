#include "cluster/checkpoint/folders.h"

#include <map>
#include <mutex>

#include <fcntl.h>

namespace tessel::checkpoint {
namespace {

std::filesystem::path needed_file;

auto as_trouble(auto work) {
  try {
    return work();
  } catch (const Untrusted& error) {
    throw WorldError(error.what());
  }
}

}  // namespace

std::optional<OwnFolder> find_folder(const std::filesystem::path& directory) {
  return as_trouble([&] { return OwnFolder::find(directory); });
}

void make_folders_only_with(const std::filesystem::path& file) { needed_file = file; }

OwnFolder make_folder(const std::filesystem::path& directory,
                      const std::optional<OwnFolder>& earlier) {
  if (!needed_file.empty() && !status_if_present(needed_file))
    throw WorldError(needed_file.string() + " has been removed");
  OwnFolder folder = as_trouble([&] { return OwnFolder::make(directory); });
  if (!earlier || !is_same_file(path_to(earlier->descriptor()), path_to(folder.descriptor())))
    sync_ancestors(directory);
  return folder;
}

void sync_names(const std::filesystem::path& directory,
                std::chrono::steady_clock::time_point then) {
  struct LastSync {
    std::mutex mutex;
    std::chrono::steady_clock::time_point began;
  };
  static std::mutex mutex;
  // It is never destroyed, since a thread may wait for a disk while the process exits.
  static auto& all = *new std::map<std::filesystem::path, LastSync>;
  std::unique_lock lock(mutex);
  LastSync& last = all[directory];
  lock = std::unique_lock(last.mutex, std::defer_lock);
  lock.lock();
  if (last.began > then) return;
  const auto now = std::chrono::steady_clock::now();
  sync_directory(directory);
  last.began = now;
}

std::vector<std::string> names_in(const std::filesystem::path& directory) {
  const std::optional<OwnFolder> folder = find_folder(directory);
  return folder ? folder->names() : std::vector<std::string>();
}

std::optional<FileDescriptor> open_to_read(const std::filesystem::path& file) {
  const std::optional<OwnFolder> folder = find_folder(directory_of(file));
  if (!folder) return std::nullopt;
  return as_trouble([&] { return folder->open_if_present(file.filename(), O_RDONLY); });
}

FileDescriptor open_to_write(const std::filesystem::path& file) {
  const std::optional<OwnFolder> folder = find_folder(directory_of(file));
  if (!folder) throw WorldError(directory_of(file) + " was removed while it was in use");
  return as_trouble([&] { return folder->open(file.filename(), O_WRONLY | O_CREAT); });
}

bool is_same_file(const std::filesystem::path& one, const std::filesystem::path& other) {
  const auto first = status_if_present(one), second = status_if_present(other);
  return first && second && first->st_dev == second->st_dev && first->st_ino == second->st_ino;
}

void remove_if_present(const std::filesystem::path& file_or_folder) {
  if (const std::optional<OwnFolder> folder = find_folder(directory_of(file_or_folder)))
    folder->remove(file_or_folder.filename());
}

}  // namespace tessel::checkpoint

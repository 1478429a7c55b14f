// Stores and archives lie in folders that other users can add to, so every file of theirs is
// reached through an OwnFolder. That is opened anew each time, since a disk may be erased under a
// running node. To a job, what another user has put in its way is trouble like any of that disk's,
// so all of these throw only WorldErrors.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/own_folder.h"

namespace tessel::checkpoint {

std::optional<OwnFolder> find_folder(const std::filesystem::path& directory);
/// Its name is synced, unless it is still the folder that an `earlier` call gave.
OwnFolder make_folder(const std::filesystem::path& directory,
                      const std::optional<OwnFolder>& earlier = std::nullopt);
/// From now on this process makes no folder unless that file is there. A node whose scratch is in
/// its job's directory would otherwise undo `rm -r` of that. Call it before any thread starts.
void make_folders_only_with(const std::filesystem::path& file);
/// Syncs the names that the folder had at that time, unless another call has done so.
void sync_names(const std::filesystem::path& directory, std::chrono::steady_clock::time_point then);
/// None if there is no such folder.
std::vector<std::string> names_in(const std::filesystem::path& directory);

/// Nothing if there is no such file.
std::optional<FileDescriptor> open_to_read(const std::filesystem::path& file);
/// Makes the file if need be, but not its folder.
FileDescriptor open_to_write(const std::filesystem::path& file);
/// Follows links. False if either is missing.
bool is_same_file(const std::filesystem::path& one, const std::filesystem::path& other);
void remove_if_present(const std::filesystem::path& file_or_folder);

}  // namespace tessel::checkpoint

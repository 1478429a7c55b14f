// A user may move or remove published files, but a directory that has been put back from a backup
// lacks them unnoticed. So a job that can resume keeps a **count** in each directory in which it
// publishes: a hidden file with a number that only rises. One that has fallen gives the backup
// away.
//
// Counts are not synced. One that a power cut sets back matters only if a file is gone too.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tessel::files {

std::string count_path(const std::string& directory, const std::string& job);
/// Nothing if it is missing, and 0 if it is damaged.
std::optional<std::int64_t> read_count(const std::string& path);
/// False if it cannot be written.
bool write_count(const std::string& path, std::int64_t count);
void remove_count(const std::string& directory, const std::string& job);

}  // namespace tessel::files

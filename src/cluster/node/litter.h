// The stores that jobs leave in scratch, and which of them nothing can resume.
//
// A directory that is not at its path proves nothing. It may have been moved, copied to another
// file system or packed into a tar file, and resumes from any of those. So a store is dead only if
// its node saw the job finish, or if the user says so.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/own_folder.h"
#include "cluster/node/job_directory.h"

namespace tessel::node {

/// False for a copy of only the keys and addresses, which says nothing of whether the job exists.
bool is_job_directory(const OwnFolder& folder);

/// These two leave notes in a store for a later `clean`. They do nothing if the disk fails.
void note_job_directory(const OwnFolder& store, const std::filesystem::path& directory);
void note_finished(const OwnFolder& store);
/// Comes before a node uses a store, since a finished job may be run again. Throws a WorldError.
void note_unfinished(const OwnFolder& store);

/// If a cleaner has taken the store's note, leaves it again. If it took the folder, returns the
/// lock of the new one, once there is one. `directory` is empty if this machine does not see it.
std::optional<OwnFolder> occupy_again(const OwnFolder& store,
                                      const std::filesystem::path& directory);
/// Removes the stores beside this one of earlier jobs that had the same keys.
void remove_earlier_stores(const OwnFolder& store, const JobDirectory& job);

struct FoundStore {
  enum class Job {
    running,  // A node has the store.
    finished,
    exists,   // Its directory is where the node last saw it.
    missing,  // It is not, or this machine has never seen it.
  };
  std::filesystem::path path, job_directory;
  Job job = Job::missing;
  std::uintmax_t bytes = 0;
  bool is_path_reused = false;  // Another job has since been in `job_directory`.
};

/// This user's stores in `scratch` and in the folders right below it.
std::vector<FoundStore> find_stores(const std::filesystem::path& scratch);
/// False, and removes nothing, if its job is no longer as it was found.
bool remove_store(const FoundStore& store);

}  // namespace tessel::node

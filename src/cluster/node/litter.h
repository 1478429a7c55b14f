// The stores that jobs leave in scratch, and which of them nothing can resume.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/own_folder.h"

namespace tessel::node {

/// False for a copy of only the keys and addresses, which says nothing of whether the job exists.
bool is_job_directory(const OwnFolder& folder);
/// Whether it has been removed, and not just renamed.
bool is_removed(const OwnFolder& folder);
/// Tells a later `clean` where to look for the store's job. It does nothing if the disk fails.
void note_job_directory(const OwnFolder& store, const std::filesystem::path& directory);

struct FoundStore {
  enum class Job {
    running,  // A node has the store.
    exists,
    unknown,  // This machine has never seen its directory, or cannot just now.
    gone,
  };
  std::filesystem::path path, job_directory;
  Job job = Job::unknown;
  std::uintmax_t bytes = 0;
};

enum class Cleaning {
  none,
  of_gone_jobs,
  also_of_unknown_jobs,
};
bool removes(Cleaning cleaning, FoundStore::Job job);

/// Lists this user's stores in `scratch` and in the folders right below it, and removes some.
std::vector<FoundStore> clean(const std::filesystem::path& scratch, Cleaning cleaning);

}  // namespace tessel::node

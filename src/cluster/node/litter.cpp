#include "cluster/node/litter.h"

#include <sys/file.h>

#include <algorithm>
#include <cerrno>

#include "cluster/checkpoint/store.h"
#include "cluster/node/job_directory.h"

namespace tessel::node {
namespace {

namespace fs = std::filesystem;
using Job = FoundStore::Job;

constexpr char kNote[] = "job";

/// Throws if that cannot be told.
bool is_directory_of(const fs::path& directory, const fs::path& store) {
  if (!status_if_present(directory / "keys" / net::kCertificateFile)) return false;
  const JobDirectory job(open_job_folder(directory));
  return checkpoint::Store::directory_of(store.parent_path(), job.job_name()) == store;
}

Job judge(const fs::path& directory, const fs::path& store) try {
  if (directory.empty()) return Job::unknown;
  if (is_directory_of(directory, store)) return Job::exists;
  // Its file system may not be mounted here.
  if (!status_if_present(directory.parent_path())) return Job::unknown;
  for (const fs::path& renamed : all_paths_in(directory.parent_path())) {
    const auto status = status_if_present(renamed);
    if (status && has_trusted_owner(*status) && is_directory_of(renamed, store)) return Job::exists;
  }
  return Job::gone;
} catch (const std::runtime_error&) {
  return Job::unknown;
}

std::optional<FoundStore> visit(const fs::path& path, Cleaning cleaning) try {
  const std::optional<OwnFolder> store = OwnFolder::find(path);
  if (!store || !(store->has(kNote) || store->has("pledge.0") || store->has("pledge.1")))
    return std::nullopt;
  FoundStore found{path, store->read(kNote).value_or("")};
  // The lock also keeps a node from starting there meanwhile.
  const bool is_free = ::flock(store->descriptor().get(), LOCK_EX | LOCK_NB) == 0;
  found.job = is_free ? judge(found.job_directory, path) : Job::running;
  for (const std::string& name : store->names()) {
    if (const auto status = status_if_present(store->path(name), LastLink::kept))
      found.bytes += status->st_size;
  }
  std::error_code error;
  if (removes(cleaning, found.job)) fs::remove_all(path, error);
  if (error) throw WorldError("cannot remove " + path.string() + ": " + error.message());
  return found;
} catch (const Untrusted&) {
  return std::nullopt;  // It is another user's.
}

}  // namespace

bool is_job_directory(const OwnFolder& folder) { return folder.has("job.json"); }

bool is_removed(const OwnFolder& folder) {
  struct stat status;
  return ::fstat(folder.descriptor().get(), &status) == 0 && status.st_nlink == 0;
}

void note_job_directory(const OwnFolder& store, const fs::path& directory) try {
  if (store.read(kNote) != directory.string())
    store.replace(kNote, directory.string(), Durability::cached);
} catch (const std::runtime_error&) {
}

bool removes(Cleaning cleaning, Job job) {
  return job == Job::gone ? cleaning != Cleaning::none
                          : job == Job::unknown && cleaning == Cleaning::also_of_unknown_jobs;
}

std::vector<FoundStore> clean(const fs::path& scratch, Cleaning cleaning) {
  const auto is_store = [](const fs::path& path) {
    const auto status = path.filename().string().starts_with("job-")
                            ? status_if_present(path, LastLink::kept)
                            : std::nullopt;
    return status && S_ISDIR(status->st_mode);
  };
  std::vector<fs::path> paths = all_paths_in(scratch);
  for (const fs::path& machine : std::vector(paths)) {
    if (!is_store(machine)) std::ranges::copy(paths_in(machine), std::back_inserter(paths));
  }
  std::ranges::sort(paths);
  std::vector<FoundStore> stores;
  for (const fs::path& path : paths) {
    if (auto found = is_store(path) ? visit(path, cleaning) : std::nullopt)
      stores.push_back(*found);
  }
  return stores;
}

}  // namespace tessel::node

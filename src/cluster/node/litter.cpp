#include "cluster/node/litter.h"

#include <sys/file.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "cluster/checkpoint/store.h"
#include "cluster/node/job_directory.h"

namespace tessel::node {
namespace {

namespace fs = std::filesystem;
using Job = FoundStore::Job;

constexpr char kNote[] = "job";  // The identity of the folder around the directory, and its path.

/// Throws if that cannot be told.
bool is_directory_of(const fs::path& directory, const fs::path& store) {
  if (!status_if_present(directory / "keys" / net::kCertificateFile)) return false;
  const JobDirectory job(open_job_folder(directory));
  return checkpoint::Store::directory_of(store.parent_path(), job.job_name()) == store;
}

/// Tells a folder from the empty mount point that stands in its place while it is not mounted.
std::string identity_of(const fs::path& folder) {
  const auto status = status_if_present(folder);
  struct statfs system;
  if (!status || ::statfs(folder.c_str(), &system) != 0) return "";
  return std::to_string(system.f_type) + ":" + std::to_string(status->st_ino);
}

/// Looks for the store's job in this user's folders below `top`, the nearest first.
Job search(const fs::path& top, const fs::path& store, std::size_t most_folders) {
  std::vector<fs::path> folders{top};
  for (std::size_t next = 0; next < folders.size(); ++next) {
    if (next == most_folders) return Job::unknown;
    for (const fs::path& path : all_paths_in(folders[next])) {
      const auto status = status_if_present(path, LastLink::kept);
      if (!status || !S_ISDIR(status->st_mode) || status->st_uid != ::geteuid()) continue;
      if (is_directory_of(path, store)) return Job::exists;
      folders.push_back(path);
    }
  }
  return Job::gone;
}

/// Looks from further up, as far as the folders are this user's alone. Those may be vast, and every
/// machine does this, so it gives up soon.
bool is_nearby(fs::path folder, const fs::path& store) try {
  for (int steps = 0; steps < 2 && (folder = folder.parent_path()).has_relative_path(); ++steps) {
    const auto status = status_if_present(folder);
    if (!status || status->st_uid != ::geteuid() || (status->st_mode & S_IWOTH)) break;
    if (const Job job = search(folder, store, 2'000); job != Job::gone) return job == Job::exists;
  }
  return false;
} catch (const std::runtime_error&) {
  return false;
}

Job judge(const fs::path& directory, const std::string& identity, const fs::path& store) try {
  if (directory.empty()) return Job::unknown;
  if (is_directory_of(directory, store)) return Job::exists;
  if (identity.empty() || identity != identity_of(directory.parent_path())) return Job::unknown;
  const Job job = search(directory.parent_path(), store, 100'000);
  return job == Job::gone && is_nearby(directory.parent_path(), store) ? Job::exists : job;
} catch (const std::runtime_error&) {
  return Job::unknown;
}

std::optional<FoundStore> visit(const fs::path& path, Cleaning cleaning) try {
  const std::optional<OwnFolder> store = OwnFolder::find(path);
  if (!store || !(store->has(kNote) || store->has("pledge.0") || store->has("pledge.1")))
    return std::nullopt;
  const std::string note = store->read(kNote).value_or("");
  const std::size_t space = std::min(note.find(' '), note.size());
  FoundStore found{path, note.substr(std::min(space + 1, note.size()))};
  // The lock also keeps a node from starting there meanwhile.
  const bool is_free = ::flock(store->descriptor().get(), LOCK_EX | LOCK_NB) == 0;
  found.job = is_free ? judge(found.job_directory, note.substr(0, space), path) : Job::running;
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
  const std::string note = identity_of(directory.parent_path()) + " " + directory.string();
  if (store.read(kNote) != note) store.replace(kNote, note, Durability::cached);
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

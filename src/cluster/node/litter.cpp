#include "cluster/node/litter.h"

#include <sys/file.h>

#include <algorithm>
#include <regex>

#include "cluster/checkpoint/store.h"
#include "cluster/node/job_directory.h"

namespace tessel::node {
namespace {

namespace fs = std::filesystem;
using Job = FoundStore::Job;

constexpr char kDirectoryNote[] = "job", kFinishedNote[] = "finished";

/// It lies beside the store, since a node writes in no other job's.
fs::path note_of_reuse(const fs::path& store) {
  return store.parent_path() / (".path-reused." + store.filename().string());
}

bool has_name_of_store(const fs::path& path) {
  static const std::regex kName("job-[0-9a-f]{16}");
  return std::regex_match(path.filename().string(), kName);
}

bool is_directory_of(const fs::path& directory, const fs::path& store) try {
  if (directory.empty() || !status_if_present(directory / "keys" / net::kCertificateFile))
    return false;
  const JobDirectory job(open_job_folder(directory));
  return checkpoint::Store::directory_of(store.parent_path(), job.job_name()) == store;
} catch (const std::runtime_error&) {
  return false;
}

/// Locks the store if it can, which keeps a node from starting there until it is closed.
FoundStore examine(const OwnFolder& store) {
  FoundStore found{store.path(), store.read(kDirectoryNote).value_or("")};
  if (::flock(store.descriptor().get(), LOCK_EX | LOCK_NB) != 0)
    found.job = Job::running;
  else if (store.has(kFinishedNote))
    found.job = Job::finished;
  else if (is_directory_of(found.job_directory, found.path))
    found.job = Job::exists;
  const auto reuse = open_own_file(note_of_reuse(found.path), O_RDONLY, 0);
  found.is_path_reused = reuse && reuse->read_to_end() == found.job_directory.string();
  for (const std::string& name : store.names()) {
    if (const auto status = status_if_present(store.path(name), LastLink::kept))
      found.bytes += status->st_size;
  }
  return found;
}

std::optional<FoundStore> visit(const fs::path& path) try {
  const std::optional<OwnFolder> store = OwnFolder::find(path);
  const auto is_a_nodes = [](const std::string& name) {
    return name == kDirectoryNote || name == kFinishedNote || name.starts_with("pledge.") ||
           name.ends_with(".copy");
  };
  if (!store || std::ranges::none_of(store->names(), is_a_nodes)) return std::nullopt;
  return examine(*store);
} catch (const Untrusted&) {
  return std::nullopt;  // It is another user's.
}

/// The job that reuses the path may leave no store to show that it did.
void note_if_reused(const fs::path& path, const fs::path& directory) try {
  const std::optional<OwnFolder> store = OwnFolder::find(path);
  if (store && store->read(kDirectoryNote) == directory.string())
    write_file_atomically(note_of_reuse(path), directory.string(), Durability::cached, 0600);
} catch (const std::runtime_error&) {
  // It is another user's.
}

}  // namespace

bool is_job_directory(const OwnFolder& folder) { return folder.has("job.json"); }

void note_job_directory(const OwnFolder& store, const fs::path& directory) try {
  if (store.read(kDirectoryNote) == directory.string()) return;
  for (const fs::path& other : paths_in(fs::path(store.path()).parent_path()))
    if (has_name_of_store(other)) note_if_reused(other, directory);
  store.replace(kDirectoryNote, directory.string(), Durability::cached);
} catch (const std::runtime_error&) {
}

void note_finished(const OwnFolder& store) try {
  store.open(kFinishedNote, O_WRONLY | O_CREAT);
} catch (const std::runtime_error&) {
}

void note_unfinished(const OwnFolder& store) {
  if (!store.has(kFinishedNote)) return;
  store.remove(kFinishedNote);
  store.sync();
}

std::optional<OwnFolder> occupy_again(const OwnFolder& store, const fs::path& directory) try {
  std::optional<OwnFolder> fresh;
  if (!status_if_present(store.path())) return fresh;
  if (!store.is_at_its_path()) fresh = checkpoint::Store::occupy(store.path());
  if (!directory.empty()) note_job_directory(fresh ? *fresh : store, directory);
  return fresh;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

void remove_earlier_stores(const OwnFolder& store, const JobDirectory& job) try {
  const fs::path scratch = fs::path(store.path()).parent_path();
  for (int restarts = 0; restarts < job.restarts(); ++restarts) {
    const auto found = visit(checkpoint::Store::directory_of(scratch, job.name_after(restarts)));
    if (found && found->job != Job::running) remove_store(*found);
  }
} catch (const std::runtime_error&) {
  // They are left for `clean`.
}

bool remove_store(const FoundStore& store) {
  const std::optional<OwnFolder> folder = OwnFolder::find(store.path);
  if (folder && examine(*folder).job != store.job) return false;
  std::error_code error;
  fs::remove_all(store.path, error);
  if (error) throw WorldError("cannot remove " + store.path.string() + ": " + error.message());
  fs::remove(note_of_reuse(store.path), error);
  return true;
}

std::vector<FoundStore> find_stores(const fs::path& scratch) {
  const auto is_store = [](const fs::path& path) {
    const auto status =
        has_name_of_store(path) ? status_if_present(path, LastLink::kept) : std::nullopt;
    return status && S_ISDIR(status->st_mode);
  };
  std::vector<fs::path> paths = all_paths_in(scratch);
  for (const fs::path& machine : std::vector(paths)) {
    if (!is_store(machine)) std::ranges::copy(paths_in(machine), std::back_inserter(paths));
  }
  std::ranges::sort(paths);
  std::vector<FoundStore> stores;
  for (const fs::path& path : paths) {
    if (auto found = is_store(path) ? visit(path) : std::nullopt) stores.push_back(*found);
  }
  return stores;
}

}  // namespace tessel::node

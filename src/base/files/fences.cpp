#include "base/files/fences.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cstdio>
#include <map>

#include "base/files/originals.h"
#include "base/files/temporary.h"
#include "base/own_folder.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

std::multimap<job::Tenure, std::string> fences_in(const std::string& job,
                                                  const std::string& directory) {
  const std::string start = hidden_prefix(job, "") + "fence-";
  std::multimap<job::Tenure, std::string> fences;
  for (const fs::path& path : all_paths_in(directory)) {
    const std::string name = path.filename();
    job::Tenure tenure;
    if (!name.starts_with(start) ||
        std::sscanf(&name[start.size()], "%u-%u-%u-", &tenure.generation, &tenure.epoch,
                    &tenure.tag) != 3)
      continue;
    const std::optional<struct stat> status = status_if_present(path, LastLink::kept);
    if (status && status->st_uid == geteuid()) fences.emplace(tenure, path);
  }
  return fences;
}

/// Zeros if there is no such directory.
std::pair<std::uint64_t, std::uint64_t> mount_of(const std::string& directory) {
  struct statx status {};
  statx(AT_FDCWD, directory.c_str(), 0, STATX_MNT_ID, &status);
  return {std::uint64_t(status.stx_dev_major) << 32 | status.stx_dev_minor, status.stx_mnt_id};
}

}  // namespace

std::string identity_of(const FileDescriptor& file) {
  struct stat status;
  if (fstat(file.get(), &status) < 0) throw_errno("cannot examine " + file.name());
  return fmt::format("{}\n", status.st_ino);
}

/// A copy has another inode, and if its dates were kept, it has changed since it was written.
std::optional<std::string> read_unless_copied(const std::string& path) try {
  const std::optional<FileDescriptor> file = open_own_file(path, O_RDONLY);
  struct stat status;
  if (!file || fstat(file->get(), &status) < 0 || status.st_mtim.tv_sec != status.st_ctim.tv_sec ||
      status.st_mtim.tv_nsec != status.st_ctim.tv_nsec)
    return std::nullopt;
  const std::string text = file->read_to_end(), identity = identity_of(*file);
  if (!text.starts_with(identity)) return std::nullopt;
  return text.substr(identity.size());
} catch (const std::runtime_error&) {
  return std::nullopt;
}

bool has_fallen(const std::string& fence) {
  return !fence.empty() && !FileDescriptor(open(fence.c_str(), O_RDONLY | O_CLOEXEC));
}

void expect_unfenced(const std::string& fence) {
  if (has_fallen(fence)) throw Superseded();
}

std::string Fences::put_up(const std::string& directory, const job::Tenure& tenure) const {
  std::error_code error;
  fs::create_directories(directory, error);
  const std::string fence =
      fmt::format("{}fence-{}-{}-{}-{}", hidden_prefix(job_, directory), tenure.generation,
                  tenure.epoch, tenure.tag, unique_suffix());
  if (!error && FileDescriptor(open(fence.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)))
    return fence;
  if (!error) error = {errno, std::generic_category()};
  for (const int lasting : {EACCES, EPERM, EROFS, ENOENT, ENOTDIR, EEXIST, ENAMETOOLONG, ELOOP})
    if (error.value() == lasting) return "";  // The write itself will say what is wrong.
  throw WorldError(fmt::format("cannot write in {}: {}", directory, error.message()));
}

void Fences::take_over(const std::string& directory, const job::Tenure& tenure) const {
  const auto fences = fences_in(job_, directory);
  for (const auto& [other, path] : fences) expect_not_before(tenure, other);
  for (const auto& [other, path] : fences) {
    if (other < tenure && unlink(path.c_str()) < 0 && errno != ENOENT)
      throw_errno("cannot remove " + path);
  }
  Temporary::remove_marked(directory, job_);
}

job::Tenure Fences::latest_in(const std::string& directory) const {
  const auto fences = fences_in(job_, directory);
  return fences.empty() ? job::Tenure{} : fences.rbegin()->first;
}

void Fences::sign(const std::string& directory) const try {
  if (has_sign(directory)) return;
  const std::string path = hidden_prefix(job_, directory) + "sign";
  unlink(path.c_str());
  const FileDescriptor sign = FileDescriptor::open(path, O_WRONLY | O_CREAT | O_EXCL, 0600);
  sign.write(identity_of(sign));
} catch (const WorldError&) {
  // Workers then need the submitter's own word.
}

bool Fences::has_sign(const std::string& directory) const {
  return read_unless_copied(hidden_prefix(job_, directory) + "sign") == "";
}

bool Fences::is_signed(const std::string& directory) const {
  const auto mount = mount_of(directory);
  for (fs::path place = directory; mount_of(place) == mount; place = place.parent_path()) {
    if (has_sign(place)) return true;
    if (place == place.parent_path()) break;
  }
  return false;
}

void Fences::unsign(const std::string& directory) const {
  if (unlink((hidden_prefix(job_, directory) + "sign").c_str()) == 0) sync_removals(directory);
}

void Fences::clear(const std::string& directory) const {
  remove_prefixed(hidden_prefix(job_, directory) + "fence-");
  Temporary::remove_marked(directory, job_);
  sync_removals(directory);
}

}  // namespace tessel::files

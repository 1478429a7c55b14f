#include "base/files/publishing/stage.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <set>

#include "base/files/audience.h"
#include "base/files/file_server.h"
#include "base/files/fingerprint.h"
#include "base/files/hdf5/turn.h"
#include "base/files/own_names.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/files/publishing/temporary.h"
#include "base/hash.h"
#include "base/hmac.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStart = ".tessel-", kMiddle = "-stage-", kAside = "aside.";

std::string prefix_of(const std::string& job) {
  return fmt::format("{}{}{}", kStart, job, kMiddle);
}

std::uint32_t own_boot() { return hash_text(read_or_nothing("/proc/sys/kernel/random/boot_id")); }

/// Process ids mean the same only within one of these.
std::uint32_t own_namespace() {
  std::error_code ignored;
  return hash_text(fs::read_symlink("/proc/self/ns/pid", ignored).string());
}

/// This user's folders whose names start so.
std::vector<fs::path> own_folders_in(const std::string& directory, std::string_view prefix) {
  std::vector<fs::path> paths = paths_in(directory);
  std::erase_if(paths, [&](const fs::path& path) {
    struct stat status;
    return !path.filename().string().starts_with(prefix) || lstat(path.c_str(), &status) < 0 ||
           !S_ISDIR(status.st_mode) || status.st_uid != geteuid();
  });
  return paths;
}

std::optional<OwnFolder> open_stage(const fs::path& path) {
  return OwnFolder::find(fs::canonical(path.parent_path()) / path.filename());
}

void clear_up_after_run(const fs::path& path) try {
  const std::optional<OwnFolder> stage = open_stage(path);
  if (!stage) return;
  // The finisher's datasets are older than this run's, so they must go in first.
  if (const auto log = stage->open_if_present(kFinisherLog, O_WRONLY))
    TEMP_FAILURE_RETRY(flock(log->get(), LOCK_EX));
  if (std::ranges::none_of(stage->names(), is_note)) return remove_stage(path);
  stage->remove(kFinisherLog);
  if (const auto shown = reveal_stage(path))
    fmt::print(stderr,
               "tessel: an earlier run was killed before it had added all its datasets to an HDF5 "
               "file. They are in {}, a file for each write\n",
               *shown);
} catch (const std::runtime_error&) {
}

/// A run and its finisher both keep the finisher's log locked.
bool has_lost_its_finisher(const fs::path& path) try {
  const std::optional<OwnFolder> stage = open_stage(path);
  if (!stage || std::ranges::none_of(stage->names(), is_note)) return false;
  const auto log = stage->open_if_present(kFinisherLog, O_WRONLY);
  // A run that is alive removes its notes before it lets go.
  return log && has_common_locks(*log) && flock(log->get(), LOCK_EX | LOCK_NB) == 0 &&
         std::ranges::any_of(stage->names(), is_note);
} catch (const std::runtime_error&) {
  return false;
}

/// Of a publisher that was killed just after its rename.
void rescue_if_written_to(const fs::path& file) {
  const std::string name = file.filename();
  const std::string aside = name.substr(name.find('-') + 1);
  const auto status = name.starts_with(kAside) ? fresh_status(file) : std::nullopt;
  if (status && status->st_nlink == 1 && name != name_while_aside(aside, lasting_stamp(*status)))
    fs::rename(file, file.parent_path().parent_path() / aside);
}

/// On a file server, another boot may be another machine's.
void remove_abandoned(const FileDescriptor& opened, const std::string& directory) {
  for (const fs::path& path : own_folders_in(directory, ".")) {
    const std::string name = path.filename();
    if (!name.starts_with(".tessel-run.") && !name.starts_with(".partial-run.")) continue;
    unsigned boot = 0, space = 0;
    int pid = 0;
    if (std::sscanf(name.c_str(), ".%*[a-z]-run.%x.%x.%d.", &boot, &space, &pid) != 3) continue;
    const bool is_gone = boot == own_boot() ? space == own_namespace() && pid > 0 &&
                                                  kill(pid, 0) < 0 && errno == ESRCH
                                            : is_on_own_disk(opened) || has_lost_its_finisher(path);
    if (is_gone) clear_up_after_run(path);
  }
  remove_cleared_asides(directory);
}

}  // namespace

std::string name_for_own_run() {
  return fmt::format("run.{:x}.{:x}.{}.{}", own_boot(), own_namespace(), getpid(),
                     unique_suffix().substr(0, 8));
}

std::string stage_name(const std::string& job, const std::string& secret, const std::string& path) {
  const std::string place = link_if_present(path) ? path : directory_of(path);
  return prefix_of(job) + hmac_text(secret, place).substr(0, 12);
}

bool is_stage_of(const std::string& job, const std::string& name) {
  return name.starts_with(prefix_of(job)) && name.find('/') == name.npos;
}

std::string staged_name(const std::string& start, const std::string& path) {
  constexpr std::size_t kKeptLetters = 80;
  const std::string name = file_name_of(path);
  return start + name.substr(name.size() - std::min(name.size(), kKeptLetters));
}

std::string name_while_aside(const std::string& aside, std::uint64_t stamp) {
  return fmt::format("{}{:x}-{}", kAside, stamp, file_name_of(aside));
}

Stage Stage::make(const job::StagedFile& file) {
  std::string target = fs::absolute(target_of(file.path));
  FileDescriptor directory = make_output_folder(directory_of(target), kUnpublishedFolder);
  if (!directory) cannot_write(file.path, errno);
  if (mkdirat(directory.get(), file.stage.c_str(), S_IRWXU) < 0 && errno != EEXIST)
    cannot_write(file.path, errno);
  thread_local std::set<std::string> swept;
  if (swept.insert(directory_of(target)).second) remove_abandoned(directory, directory_of(target));
  OwnFolder folder = OwnFolder::make(real_path(directory) / file.stage);
  return {std::move(target), std::move(directory), std::move(folder)};
}

std::optional<Stage> Stage::find(const job::StagedFile& file) {
  std::string target = fs::absolute(target_of(file.path));
  FileDescriptor directory = open_output(directory_of(target), O_PATH | O_DIRECTORY);
  if (!directory && !is_absence(errno)) throw_errno("cannot open " + directory_of(target));
  if (!directory) return std::nullopt;
  std::optional<OwnFolder> folder = OwnFolder::find(real_path(directory) / file.stage);
  if (!folder) return std::nullopt;
  return Stage(std::move(target), std::move(directory), std::move(*folder));
}

std::string Stage::path(const std::string& name) const {
  return fs::path(directory_of(target_)) / file_name_of(folder_.path()) / name;
}

std::optional<std::int64_t> Stage::size_of(const std::string& name) const {
  const std::optional<struct stat> status =
      fresh_status(path_to(folder_.descriptor()) + "/" + name);
  if (!status || !S_ISREG(status->st_mode) || !has_trusted_owner(*status)) return std::nullopt;
  return status->st_size;
}

void Stage::remove(const std::string& name) const {
  unlinkat(folder_.descriptor().get(), name.c_str(), 0);
}

void Stage::remove_if_empty() const {
  unlinkat(directory_.get(), file_name_of(folder_.path()).c_str(), AT_REMOVEDIR);
}

/// Every staged write has a dash in its name.
bool is_note(const std::string& name) {
  return name.ends_with(kNoteEnding) && name.find('-') == name.npos;
}

void remove_stage(const fs::path& path) try {
  const std::optional<OwnFolder> folder = open_stage(path);
  if (!folder) return;
  for (const std::string& name : folder->names()) {
    rescue_if_written_to(path / name);
    unlinkat(folder->descriptor().get(), name.c_str(), 0);
  }
  rmdir(path.c_str());
} catch (const std::runtime_error&) {
}

std::string name_for_unpublished(const fs::path& directory) {
  return directory / ("unpublished-" + unique_suffix().substr(0, 8));
}

std::optional<std::string> reveal_stage(const fs::path& path) {
  const fs::path shown = name_for_unpublished(path.parent_path());
  if (std::rename(path.c_str(), shown.c_str()) != 0) return std::nullopt;
  for (const fs::path& file : paths_in(shown))
    if (is_note(file.filename())) unlink(file.c_str());
  return shown;
}

void remove_stages(const std::string& directory, const std::string& job) {
  const std::vector<fs::path> stages = own_folders_in(directory, prefix_of(job));
  for (const fs::path& path : stages) remove_stage(path);
  if (!stages.empty()) {
    remove_cleared_asides(directory);
    sync_removals(directory);
  }
  remove_if_unused(directory);
}

void remove_staged_drafts(const std::string& directory, const std::string& job,
                          const std::string& mark) {
  for (const fs::path& path : own_folders_in(directory, prefix_of(job)))
    Temporary::remove_marked(path, mark);
}

void remove_empty_stages(const std::string& directory, const std::string& job) {
  for (const fs::path& path : own_folders_in(directory, prefix_of(job)))
    if (rmdir(path.c_str()) == 0) sync_removals(directory);
}

std::string reveal_stages(const std::string& directory, const std::string& job) {
  remove_staged_drafts(directory, job, job);
  remove_empty_stages(directory, job);
  std::string lines;
  for (const fs::path& path : own_folders_in(directory, prefix_of(job))) {
    if (const auto shown = reveal_stage(path))
      lines += fmt::format("\nWhat it wrote is in {}, a file for each write.", *shown);
  }
  return lines;
}

bool has_stages_of_others(const std::string& directory, const std::string& own_stage) {
  const std::string own = own_stage.substr(0, own_stage.rfind('-'));
  return std::ranges::any_of(own_folders_in(directory, kStart), [&](const fs::path& path) {
    const std::string name = path.filename();
    return name.find(kMiddle) != name.npos && !name.starts_with(own);
  });
}

}  // namespace tessel::files

#include "base/kept_build.h"

#include <fmt/core.h>
#include <link.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <thread>

#include "base/own_folder.h"
#include "base/process.h"
#include "base/version.h"

namespace tessel {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr char kJobs[] = ".jobs";
constexpr char kDraft[] = "draft.";
constexpr char kMissed[] = ".missed";
constexpr char kSelf[] = "/proc/self/exe";
/// That of 0.2.0, which kept no note of finished jobs that have left a checkpoint.
constexpr char kBuildWithoutAllNotes[] = "54fb6f412330";
constexpr auto kPatience = 20s;

fs::path builds_path() {
  const auto from = [](const char* variable, const char* rest) {
    const char* value = std::getenv(variable);
    return value && *value ? fs::absolute(value) / rest : fs::path();
  };
  for (const fs::path& path : {from("TESSEL_BUILDS", ""), from("XDG_DATA_HOME", "tessel/builds/"),
                               from("HOME", ".local/share/tessel/builds/")})
    if (!path.empty()) return path.parent_path();
  throw WorldError("neither HOME nor TESSEL_BUILDS is set");
}

std::string id_in(const std::string& version) {
  constexpr std::string_view kBefore = "(build ";
  const std::size_t at = version.find(kBefore);
  if (at == std::string::npos) return "";
  const std::string rest = version.substr(at + kBefore.size());
  return rest.substr(0, rest.find_first_not_of("0123456789abcdef"));
}

/// Where this process was started from.
class Installation {
 public:
  Installation() {
    const char* launcher = std::getenv(kLauncherVariable);
    std::error_code ignored;
    command_ = launcher ? launcher : fs::read_symlink(kSelf, ignored);
    if (launcher) libraries_ = command_.parent_path().parent_path() / "lib/tessel";
    stamp_ = stamp_now();
  }

  const fs::path& command() const { return command_; }
  bool is_bundle() const { return !libraries_.empty(); }
  const fs::path& libraries() const { return libraries_; }
  bool is_replaced() const { return (stamp_.empty() && !is_bundle()) || stamp_now() != stamp_; }

 private:
  /// Empty if it is gone, as it may be before this process first looks.
  std::string stamp_now() const {
    struct stat status {};
    if (::stat((is_bundle() ? libraries_ / "tessel" : command_).c_str(), &status) != 0) return "";
    return fmt::format("{} {} {}", status.st_ino, status.st_size, status.st_mtime);
  }

  fs::path command_, libraries_;
  std::string stamp_;
};
const Installation kInstallation;

/// Only what the loader reads. The rest is for debuggers, and is ten times as large.
void copy_own_program(const FileDescriptor& to) {
  const FileDescriptor from = FileDescriptor::open(kSelf, O_RDONLY);
  ElfW(Ehdr) header{};
  from.read_at(0, std::as_writable_bytes(std::span(&header, 1)));
  std::vector<ElfW(Phdr)> segments(header.e_phnum);
  from.read_at(header.e_phoff, std::as_writable_bytes(std::span(segments)));
  std::int64_t end = 0;
  for (const auto& segment : segments)
    end = std::max<std::int64_t>(end, segment.p_offset + segment.p_filesz);
  copy_range(from, 0, to, 0, end);
  header.e_shoff = header.e_shnum = header.e_shstrndx = 0;
  to.write_at(0, std::as_bytes(std::span(&header, 1)));
  to.sync();
}

FileDescriptor new_program(const OwnFolder& folder, const std::string& name) {
  return folder.open(name, O_WRONLY | O_CREAT | O_EXCL, S_IRWXU);
}

void copy_into(const OwnFolder& folder, const std::string& name, const fs::path& path) {
  if (fs::is_directory(path)) {
    const OwnFolder inner = folder.make_folder(name);
    for (const fs::path& entry : all_paths_in(path)) copy_into(inner, entry.filename(), entry);
  } else {
    const FileDescriptor from = FileDescriptor::open(path, O_RDONLY);
    const FileDescriptor to = new_program(folder, name);
    copy_range(from, 0, to, 0, from.size());
    to.sync();
  }
  folder.sync();
}

void copy_build(const OwnFolder& builds, const std::string& id) {
  for (const std::string& name : builds.names())
    if (name.starts_with(kDraft)) builds.remove(name);
  const std::string name = kDraft + unique_suffix();
  try {
    const OwnFolder draft = builds.make_folder(name);
    const OwnFolder bin = draft.make_folder("bin");
    if (kInstallation.is_bundle()) {
      copy_into(bin, "tessel", kInstallation.command());
      copy_into(draft.make_folder("lib"), "tessel", kInstallation.libraries());
      if (kInstallation.is_replaced()) throw WorldError("another has been installed over it");
    } else {
      copy_own_program(new_program(bin, "tessel"));
    }
    bin.sync();
    draft.sync();
    builds.rename(name, id);
  } catch (const std::runtime_error&) {
    builds.remove(name);
    throw;
  }
  builds.sync();
  sync_ancestors(builds.path());
}

/// A directory that is missing may only have been moved, so its job is given a year from when that
/// is first noticed.
void forget_if_abandoned(const OwnFolder& jobs, const std::string& job) {
  constexpr std::time_t kYear = std::time_t{366} * 24 * 3600;
  const std::string note = job + kMissed;
  if (status_if_present(jobs.read(job).value_or("") + "/job.json")) return jobs.remove(note);
  const auto missed = status_if_present(jobs.path(note));
  if (!missed) return jobs.replace(note, "");
  if (std::time(nullptr) - missed->st_mtime <= kYear) return;
  jobs.remove(note);
  jobs.remove(job);
}

void remove_unneeded_builds(const OwnFolder& builds, const std::string& own_id) {
  for (const std::string& name : builds.names()) {
    const std::string id = fs::path(name).stem();
    if (!name.ends_with(kJobs) || id == own_id || id == kBuildWithoutAllNotes) continue;
    const OwnFolder jobs = builds.make_folder(name);
    for (const std::string& job : jobs.names())
      if (!job.ends_with(kMissed)) forget_if_abandoned(jobs, job);
    // It goes with the drafts, since half a build must not be left under its own name.
    if (::unlinkat(builds.descriptor().get(), name.c_str(), AT_REMOVEDIR) != 0 || !builds.has(id))
      continue;
    const std::string draft = kDraft + unique_suffix();
    builds.rename(id, draft);
    if (builds.has(name)) builds.rename(draft, id);  // A job has just come, and has seen it.
  }
}

bool is_kept(const OwnFolder& builds, const std::string& id) {
  return builds.has(id + "/bin/tessel");
}

/// Of this build. A cleaner of old files may have taken some of a bundle's.
bool has_whole_copy(const OwnFolder& builds, const std::string& id) {
  if (!is_kept(builds, id)) return false;
  if (!kInstallation.is_bundle() || kInstallation.is_replaced()) return true;
  const fs::path& libraries = kInstallation.libraries();
  const fs::path copy = builds.path(id + "/lib/tessel");
  const auto is_copied = [&](const fs::directory_entry& entry) {
    return status_if_present(copy / entry.path().lexically_relative(libraries)).has_value();
  };
  return std::ranges::all_of(fs::recursive_directory_iterator(libraries), is_copied);
}

/// A backup may come to lie where the job once was, and must not be taken for its original.
void forget_places_left(const OwnFolder& jobs, const std::string& job) {
  for (const std::string& name : jobs.names()) {
    if (name == job || fs::path(name).stem() != fs::path(job).stem()) continue;
    const std::string place = jobs.read(name).value_or("");
    if (!place.empty() && !status_if_present(place + "/job.json")) jobs.replace(name, "");
  }
}

void keep(const fs::path& path, const std::string& id, const std::string& job,
          const std::string& directory) {
  // Whatever the umask, nobody else may write in a folder that is made on the way.
  fs::path above;
  for (const fs::path& part : path)
    if (!status_if_present(above /= part)) OwnFolder::make(above);
  const OwnFolder builds = OwnFolder::make(path);
  const OwnFolder jobs = builds.make_folder(id + kJobs);
  if (!jobs.has(job) || (!directory.empty() && jobs.read(job) != directory))
    jobs.replace(job, directory);
  jobs.remove(job + kMissed);
  forget_places_left(jobs, job);
  open_safe_folder(path);  // Or the copy would never be run.
  if (has_whole_copy(builds, id)) return;
  // Thousands of nodes may share this folder, and one copy serves them all.
  const FileDescriptor lock = builds.open("lock", O_RDWR | O_CREAT);
  ::flock(lock.get(), LOCK_EX);
  if (has_whole_copy(builds, id)) return;
  builds.remove(id);
  remove_unneeded_builds(builds, id);
  copy_build(builds, id);
}

}  // namespace

std::optional<std::string> kept_command(const std::string& version) try {
  const std::string id = id_in(version);
  const std::optional<OwnFolder> builds = OwnFolder::find(builds_path());
  if (id.empty() || !builds || !builds->find_folder(id) || !is_kept(*builds, id))
    return std::nullopt;
  return open_safe_folder(builds->path(id)).name() + "/bin/tessel";
} catch (const std::runtime_error&) {
  return std::nullopt;
}

std::string command_of_this_build() {
  const std::string installed = kInstallation.command();
  return kInstallation.is_replaced() ? kept_command(version()).value_or(installed) : installed;
}

std::string kept_command_in_shell() {
  return "\"${TESSEL_BUILDS:-${XDG_DATA_HOME:-$HOME/.local/share}/tessel/builds}\"/" +
         id_in(version()) + "/bin/tessel";
}

std::vector<std::string> held_directories(const std::string& prefix) try {
  std::vector<std::string> directories;
  if (const auto jobs = OwnFolder::find(builds_path() / (id_in(version()) + kJobs)))
    for (const std::string& name : jobs->names())
      if (name.starts_with(prefix)) directories.push_back(jobs->read(name).value_or(""));
  return directories;
} catch (const std::runtime_error&) {
  return {};
}

std::string command_for_local_node() {
  const auto kept = kInstallation.is_bundle() ? kept_command(version()) : std::nullopt;
  return kept && ::access(kept->c_str(), X_OK) == 0 ? *kept : command_of_this_build();
}

std::string command_for_child() {
  return kInstallation.is_bundle() ? command_of_this_build() : kSelf;
}

BuildHold::BuildHold(std::string job, const std::string& directory) : job_(std::move(job)) {
  auto copying = std::make_unique<std::promise<void>>();  // Its end is the signal.
  copied_ = copying->get_future();
  std::promise<std::string> trouble;
  trouble_ = trouble.get_future();
  std::packaged_task<void()> task([id = id_in(version()), job = job_, directory,
                                   copying = std::move(copying),
                                   trouble = std::move(trouble)]() mutable {
    try {
      // Nobody need wait for the note's sync.
      if (kept_command(version()) && has_whole_copy(OwnFolder::make(builds_path()), id))
        copying.reset();
      keep(builds_path(), id, job, directory);
      trouble.set_value("");
    } catch (const std::runtime_error& error) {
      trouble.set_value(
          fmt::format("this build is not kept, so do not replace it: {}", error.what()));
    }
    copying.reset();
  });
  kept_ = task.get_future();
  std::thread(std::move(task)).detach();  // A home directory may hang.
}

void BuildHold::await_copy() const { copied_.wait_for(kPatience); }

std::optional<std::string> BuildHold::new_trouble() {
  if (!trouble_.valid() || trouble_.wait_for(0s) != std::future_status::ready) return std::nullopt;
  const std::string trouble = trouble_.get();
  return trouble.empty() ? std::nullopt : std::optional(trouble);
}

void BuildHold::leave(Job job) {
  if (kept_.wait_for(kPatience) != std::future_status::ready || job == Job::may_resume) return;
  try {
    if (const auto jobs = OwnFolder::find(builds_path() / (id_in(version()) + kJobs)))
      jobs->remove(job_);
  } catch (const std::runtime_error&) {
    // The build is kept for longer than it need be.
  }
}

}  // namespace tessel

// The commands for a job that has been started, and for its machines.
#include <fmt/format.h>
#include <grp.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/file.h"
#include "base/process.h"
#include "base/version.h"
#include "cluster/checkpoint/verify.h"
#include "cluster/launch/allocation.h"
#include "cluster/launch/launchers.h"
#include "cluster/launch/ledger.h"
#include "cluster/launch/reception.h"
#include "cluster/launch/status.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/node.h"
#include "tools/cli/hand_over.h"
#include "tools/cli/program.h"

namespace tessel::cli {
namespace {

std::string node_name(const NodeOptions& options) {
  if (!options.name.empty()) return options.name;
  const char* slurm_name = std::getenv("SLURMD_NODENAME");
  return slurm_name ? slurm_name : net::host_name();
}

/// What the job asks of all its nodes. It lies with the keys, so that a copy has it too.
std::string rule_of(const OwnFolder& job, const char* name) {
  const auto keys = job.find_folder("keys");
  return keys ? keys->read(name).value_or("") : "";
}

void require_same_build(const OwnFolder& job, const std::string& name) {
  const std::string wanted = rule_of(job, "version");
  if (wanted.empty() || wanted == version()) return;
  throw UserError(fmt::format("the job is run by Tessel {}, but {} has {}; install the same build",
                              wanted, name, version()));
}

/// The administrator may ask after any user's job, but believes its directory only as that user.
void become_owner_if_root(const std::string& directory) {
  struct stat status;
  if (::geteuid() != 0 || ::stat(directory.c_str(), &status) < 0 || status.st_uid == 0) return;
  if (::setgroups(0, nullptr) < 0 || ::setgid(status.st_gid) < 0 || ::setuid(status.st_uid) < 0)
    throw_errno("cannot act as the owner of " + directory);
}

launch::Json status_by_jobs_build(const std::string& directory) {
  const std::optional<std::string> other = jobs_build("status", {directory});
  if (!other) {
    become_owner_if_root(directory);
    return launch::status_of(directory);
  }
  ::unsetenv(kLauncherVariable);
  const auto answer = answer_of({.words = {*other, "status", directory, "--json"}});
  launch::Json status = launch::Json::parse(answer.value_or(""), nullptr, false);
  if (!status.is_object())
    throw WorldError("the build that began the job gave no status; ask without --field to see why");
  return status;
}

/// A field that is absent gets an empty line.
void show_fields(const DirectoryOptions& options) {
  // A batch script asks for `checkpoints` when time is short, so that waits for no machine.
  const bool needs_status =
      std::ranges::any_of(options.fields, [](auto& name) { return name != "checkpoints"; });
  launch::Json status =
      needs_status ? status_by_jobs_build(options.directory) : launch::Json::object();
  become_owner_if_root(options.directory);
  if (const auto saves = has_checkpoints(options.directory)) status["checkpoints"] = *saves;
  for (const std::string& name : options.fields) {
    const launch::Json value = status.value(name, launch::Json(""));
    fmt::print("{}\n", value.is_string() ? value.get<std::string>() : value.dump());
  }
}

}  // namespace

std::string default_scratch_path() { return fmt::format("/var/tmp/tessel-{}", ::getuid()); }

std::string default_scratch() {
  const std::string path = default_scratch_path();
  ::mkdir(path.c_str(), 0700);
  struct stat status;
  if (::lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
      status.st_uid != ::getuid()) {
    throw UserError(path + " cannot be made, or is someone else's; name a disk with --scratch");
  }
  return path;
}

ExitStatus run_node(const NodeOptions& options) {
  const std::string name = node_name(options);
  const node::JobFolder job = node::open_job_folder(options.job_directory);
  launch::Ledger(job).require_format();
  require_same_build(*job, name);
  if (const char* closings = std::getenv(node::JobDirectory::kClosingsVariable);
      closings != nullptr && node::JobDirectory(job).has_ended(std::atoll(closings)))
    return ExitStatus::done;
  const std::string ports = options.ports.empty() ? rule_of(*job, "ports") : options.ports;
  std::vector<std::filesystem::path> scratch;
  for (std::string path : options.scratch) {
    if (const auto mark = path.rfind("%n"); mark != std::string::npos) path.replace(mark, 2, name);
    const std::filesystem::path whole = full_path(path);
    if (!std::ranges::count(scratch, whole)) scratch.push_back(whole);
  }
  if (scratch.empty()) scratch.push_back(default_scratch());
  return node::run({.job_directory = full_path(options.job_directory),
                    .scratch = scratch.front(),
                    .more_scratch = {scratch.begin() + 1, scratch.end()},
                    .name = name,
                    .domain = options.domain.empty() ? launch::slurm_switches() : options.domain,
                    .interface = options.interface,
                    .ports = launch::ports_for_nodes(net::PortRange::parse(ports)),
                    .slots = options.slots,
                    .room = launch::room_of(node_name(options)),
                    .simulated = options.simulated,
                    .allow_memory_scratch = options.allow_memory_scratch,
                    .tidy = options.scratch.empty(),
                    .patience = std::chrono::seconds(options.patience_s)});
}

ExitStatus show_status(const DirectoryOptions& options) {
  if (!options.fields.empty()) {
    show_fields(options);
    return ExitStatus::done;
  }
  become_owner_if_root(options.directory);
  const launch::Json status = launch::status_of(options.directory);
  fmt::print("{}", options.json ? launch::to_line(status) : launch::status_text(status));
  return ExitStatus::done;
}

ExitStatus stop_job(const DirectoryOptions& options) {
  become_owner_if_root(options.directory);
  complain(ExitStatus::done, launch::stop(options.directory));
  return ExitStatus::done;
}

ExitStatus verify_scratch(const DirectoryOptions& options) {
  if (checkpoint::own_stores_in(options.directory).empty()) become_owner_if_root(options.directory);
  const nlohmann::json found = checkpoint::verify(options.directory);
  if (options.json) {
    fmt::print("{}", launch::to_line(found));
    return ExitStatus::done;
  }
  const auto foreign = found.value("other_builds", std::set<std::string>());
  for (const std::string& job : foreign)
    fmt::print("job {} is another build's, and only that can tell what is saved\n", job);
  for (const nlohmann::json& each : found["checkpoints"]) {
    const bool may_be_saved = each["recorded"] || foreign.contains(each["job"]);
    fmt::print("job {}, iteration {}: {} tiles intact, {} damaged{}\n", each.value("job", ""),
               each["iteration"].dump(), each["tiles"].size(), each["damaged"].size(),
               may_be_saved ? "" : " (not recorded as saved)");
  }
  for (const std::string& folder : found.value("also_read", std::set<std::string>()))
    fmt::print("parts were read from {}, and from no copy of that\n", folder);
  const auto unread = found.value("other_formats", std::map<std::string, std::string>());
  for (const auto& [store, why] : unread) fmt::print("{}: {}\n", store, why);
  if (found["checkpoints"].empty() && unread.empty()) {
    fmt::print(
        "no checkpoints of yours, if this is one machine's scratch as `tessel status` names it. "
        "Nothing deeper has been looked at: no other machine's folder, and no archive\n");
  }
  return ExitStatus::done;
}

}  // namespace tessel::cli

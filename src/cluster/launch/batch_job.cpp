#include "cluster/launch/batch_job.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/hash.h"
#include "cluster/launch/display.h"
#include "cluster/launch/ledger.h"
#include "cluster/launch/restart/points.h"
#include "cluster/life/changes.h"
#include "cluster/life/refusal.h"

namespace tessel::launch {
namespace {

std::optional<Json> job_with_checkpoints(const Request& request) {
  if (request.job_directory.empty() || !Ledger::is_in(request.job_directory)) return std::nullopt;
  std::optional<Json> job = Ledger::find(request.job_directory).description();
  if (job && !job->value("checkpoints", false)) job.reset();
  return job;
}

bool names_machines(const std::string& word) {
  const std::string option = word.substr(0, word.find('='));
  return option == "--hosts" || option == "--machines" || option == "--simulate-machines";
}

// An empty file `SLURM_JOB.VALUES.N.REQUEUES` in this folder says that the Slurm job, after so many
// requeues, has given a command with those values for the Nth time since the last.
constexpr char kBatchValues[] = "batch-values";

/// Each note holds these, to tell which run its command belonged to.
std::string first_values_in(const Json& job) { return job.at("parameters").dump(); }

}  // namespace

bool join_batch_job(Request& request) {
  const std::optional<Json> job = job_with_checkpoints(request);
  if (!job || !Ledger::find(request.job_directory).has_keeper() ||
      std::ranges::any_of(job->at("command").get<std::vector<std::string>>(), names_machines))
    return false;
  request.joins_batch_job = true;
  request.machines.launcher = Launcher::user;
  request.machines.count = job->at("machines");
  if (request.machines.spares == 0) request.machines.spares = job->at("spares");
  if (request.archive.empty()) request.archive = job->at("archive");
  return true;
}

void keep_changes_if_requeued(Request& request) {
  const char* const batch_job = std::getenv("SLURM_JOB_ID");
  if (request.tunables.empty() || batch_job == nullptr || request.job_directory.empty()) return;
  const char* const count = std::getenv("SLURM_RESTART_COUNT");
  const std::string requeues = count != nullptr ? count : "0";
  const std::optional<Ledger> ledger = Ledger::is_in(request.job_directory)
                                           ? std::optional(Ledger::find(request.job_directory))
                                           : std::nullopt;
  const std::optional<OwnFolder> folder =
      ledger ? ledger->folder()->find_folder(kBatchValues) : std::nullopt;
  const std::vector<std::string> notes = folder ? folder->names() : std::vector<std::string>();
  std::string command;
  for (int nth = 1; command.empty() || std::ranges::count(notes, command + requeues) > 0; ++nth)
    command =
        fmt::format("{}.{:016x}.{}.", batch_job, hash_text(encoding::encode(request.tuned)), nth);
  request.batch_note = command + requeues;

  const std::optional<Json> job = ledger ? ledger->description() : std::nullopt;
  if (!job || std::ranges::none_of(
                  notes, [&](const std::string& note) { return note.starts_with(command); }))
    return;
  // A script may also try one value after another. Those commands do not go on with the same job.
  if (job->at("output") != request.job.output_directory ||
      (!job->value("checkpoints", false) && !RestartPoints::is_one_in(*ledger->folder())))
    return;
  // On one machine a later command may have begun a run of its own, from other first values.
  const bool has_other_commands = std::ranges::any_of(notes, [&](const std::string& note) {
    return note.starts_with(fmt::format("{}.", batch_job)) && !note.starts_with(command);
  });
  const bool is_its_run = std::ranges::any_of(notes, [&](const std::string& note) {
    return note.starts_with(command) &&
           read_or_nothing(folder->path(note)) == first_values_in(*job);
  });
  if (has_other_commands && !is_its_run && !job->value("checkpoints", false)) {
    throw Refusal(fmt::format(
        "the job was requeued, and {} now holds the unfinished run of a later command. Give that "
        "command to finish it. To try several values in one script, give each its own --job",
        request.job_directory.string()));
  }
  const life::Values latest =
      life::latest_values(job->at("parameters"), life::changes_in(ledger->book()));
  for (const auto& value : life::new_values(request.tuned, latest)) {
    request.tuned.erase(value.first);
    Display(request).say(fmt::format(
        "the job was requeued, so `{}` keeps its later value, and does not go back to {}",
        value.first, value.second));
  }
}

void note_batch_values(const Request& request) {
  if (request.batch_note.empty()) return;
  const std::optional<Json> job = Ledger(request.job_folder).description();
  request.job_folder->make_folder(kBatchValues)
      .replace(request.batch_note, job ? first_values_in(*job) : "");
  request.job_folder->sync();
}

}  // namespace tessel::launch

#include "cluster/launch/batch_job.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/hash.h"
#include "cluster/launch/display.h"
#include "cluster/launch/tuning.h"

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

constexpr char kBatchValues[] = "batch-values";

/// The empty file in `kBatchValues` which says that this Slurm job has given a tunable this value.
std::string name_of_note(const Values::value_type& value) {
  return fmt::format("{}.{}.{:016x}", std::getenv("SLURM_JOB_ID"), value.first,
                     hash_text(value.second));
}

}  // namespace

bool join_batch_job(Request& request) {
  const std::optional<Json> job = job_with_checkpoints(request);
  if (!job || !Ledger::find(request.job_directory).has_keeper() ||
      std::ranges::any_of(job->at("command").get<std::vector<std::string>>(), names_machines))
    return false;
  request.machines.launcher = Launcher::user;
  request.machines.count = job->at("machines");
  if (request.machines.spares == 0) request.machines.spares = job->at("spares");
  if (request.archive.empty()) request.archive = job->at("archive");
  return true;
}

void keep_changes_if_requeued(Request& request) {
  const char* const requeues = std::getenv("SLURM_RESTART_COUNT");
  if (request.tuned.empty() || !requeues || requeues == std::string_view("0")) return;
  if (!std::getenv("SLURM_JOB_ID") || request.job_directory.empty() ||
      !Ledger::is_in(request.job_directory))
    return;
  const Ledger ledger = Ledger::find(request.job_directory);
  const std::optional<Json> job = ledger.description();
  const std::optional<OwnFolder> notes = ledger.folder()->find_folder(kBatchValues);
  if (!job || !notes) return;
  const auto first = job->at("parameters").get<Values>();
  for (const auto& value : new_values(request.tuned, first, changes_in(ledger))) {
    if (!notes->has(name_of_note(value))) continue;
    request.tuned.erase(value.first);
    Display(request).say(fmt::format(
        "the job was requeued, so `{}` keeps its later value, and does not go back to {}",
        value.first, value.second));
  }
}

void note_batch_values(const Request& request) {
  if (request.tuned.empty() || !request.job_folder || !std::getenv("SLURM_JOB_ID")) return;
  const OwnFolder notes = request.job_folder->make_folder(kBatchValues);
  for (const auto& value : request.tuned) notes.replace(name_of_note(value), "");
  request.job_folder->sync();
}

}  // namespace tessel::launch

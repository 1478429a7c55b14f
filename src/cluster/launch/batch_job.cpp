#include "cluster/launch/batch_job.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/encoding.h"
#include "base/hash.h"
#include "cluster/launch/display.h"
#include "cluster/launch/ledger.h"
#include "cluster/launch/reuse.h"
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

// A file `SLURM_JOB.VALUES.N.REQUEUES` in this folder says that the Slurm job, after so many
// requeues, has given a command with those values for the Nth time since the last.
constexpr char kBatchValues[] = "batch-values";

struct Note {
  std::string name;
  std::size_t order = 0;
  life::Values values;      // All that had been set once the command had made its change.
  bool has_joined = false;  // It steered a running job, whose command then had its values too.
};

/// In the order in which they were made.
std::vector<Note> notes_of(const std::string& batch_job, const Ledger& ledger) {
  std::vector<Note> notes;
  const std::optional<OwnFolder> folder = ledger.folder()->find_folder(kBatchValues);
  if (!folder) return notes;
  for (const std::string& name : folder->names()) {
    if (!name.starts_with(batch_job + ".")) continue;
    const Json note = Json::parse(folder->read(name).value_or(""), nullptr, false);
    notes.push_back(note.is_object()
                        ? Note{name, note.at("order"), note.at("values"), note.at("joined")}
                        : Note{name});
  }
  std::ranges::sort(notes, {}, &Note::order);
  return notes;
}

life::Values latest_values_in(const Json& job, const Ledger& ledger) {
  return life::latest_values(job.at("parameters"), life::changes_in(ledger.book()));
}

/// For a command whose script went on to other values. Whether that uses each command's result or
/// only the last cannot be told, so the command must not end well with `values` that it never had.
void require_own_values(const Request& request, const Note& own, const life::Values& values) {
  life::Values others = life::new_values(values, own.values);
  std::erase_if(others, [&](const auto& one) { return !request.tunables.contains(one.first); });
  if (others.empty()) return;
  throw Refusal(fmt::format(
      "the job was requeued, and a later command of its script has changed {} to {}, so this one "
      "cannot give its own result. Give that command to go on. Have the script skip the commands "
      "that have finished, or give each its own --job",
      request.job_directory.string(), life::describe_values(others)));
}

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
  const std::vector<Note> notes = ledger ? notes_of(batch_job, *ledger) : std::vector<Note>();
  const std::string alike =
      fmt::format("{}.{:016x}.", batch_job, hash_text(encoding::encode(request.tuned)));
  std::string command;
  for (int nth = 1;
       command.empty() || std::ranges::count(notes, command + requeues, &Note::name) > 0; ++nth)
    command = fmt::format("{}{}.", alike, nth);
  request.batch_note = command + requeues;

  const std::optional<Json> job = ledger ? ledger->description() : std::nullopt;
  const auto own = std::find_if(notes.rbegin(), notes.rend(),
                                [&](const Note& note) { return note.name.starts_with(command); });
  if (!job || own == notes.rend()) return;
  const auto later = std::find_if(notes.rbegin(), own, [&](const Note& note) {
    return !note.has_joined && !note.name.starts_with(alike) && note.values != own->values;
  });
  // The script has got past that one since its requeue, so this is a further stage.
  if (later != own && later->name.ends_with("." + requeues)) return;

  // A script may also try one value after another. Those commands do not go on with the same job.
  const bool goes_on =
      job->at("output") == request.job.output_directory && is_taken_for_life(*ledger, *job);
  const life::Values latest = latest_values_in(*job, *ledger);
  const job::Change asked{goes_on ? life::Values() : request.tuned};
  if (later != own) require_own_values(request, *own, life::latest_values(latest, {&asked, 1}));
  if (!goes_on) return;
  for (const auto& value : life::new_values(request.tuned, latest)) {
    request.tuned.erase(value.first);
    Display(request).say(fmt::format(
        "the job was requeued, so `{}` keeps its later value, and does not go back to {}",
        value.first, value.second));
  }
}

void note_batch_values(const Request& request, bool has_joined) {
  if (request.batch_note.empty()) return;
  const Ledger ledger(request.job_folder);
  const std::optional<Json> job = ledger.description();
  const OwnFolder folder = request.job_folder->make_folder(kBatchValues);
  const Json note = {{"order", folder.names().size()},
                     {"joined", has_joined},
                     {"values", job ? latest_values_in(*job, ledger) : life::Values()}};
  if (!folder.has(request.batch_note)) folder.replace(request.batch_note, note.dump());
  request.job_folder->sync();
}

}  // namespace tessel::launch

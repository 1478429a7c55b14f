#include "cluster/launch/reuse.h"

#include <fmt/format.h>

#include "base/version.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/publishing.h"
#include "cluster/launch/renaming.h"
#include "cluster/launch/restart/points.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/moves.h"
#include "cluster/node/original.h"
#include "cluster/node/output_places.h"

namespace tessel::launch {
namespace {

/// Only an end that the machines have reported tells that they saved nothing.
bool may_have_checkpoint(const Ledger& ledger) {
  const RunState run = ledger.state().value_or(RunState{});
  if (!run.ended || (run.state != JobState::finished && run.state != JobState::failed)) return true;
  return run.has_saved() || !has_used_keys(ledger) ||
         node::JobDirectory(ledger.folder()).book().state().last_save().point() > 0;
}

bool has_same_inputs(const Request& request) try {
  const Ledger ledger(request.job_folder);
  const std::optional<job::Summary> summary = ledger.summary();
  require_unchanged_inputs(request, /*has_results=*/summary.has_value());
  require_no_new_matches(ledger, summary.value_or(job::Summary{}));
  return true;
} catch (const Refusal&) {
  return false;
}

/// Whether a finished job's results lack the form or the profile that the command asks for.
bool asks_for_more(const Request& request, const Json& earlier) {
  const std::optional<job::Summary> summary = Ledger(request.job_folder).summary();
  return summary && (earlier.value("pieces", false) != request.job.pieces ||
                     (request.job.profile && summary->steps.empty()));
}

/// The next command but one could otherwise apply a program to its own result.
void require_first_inputs(const Request& request) {
  const Ledger ledger(request.job_folder);
  if (!ledger.finished_as()) return;
  job::Inputs results =
      changed_among(replaced_inputs(ledger, ledger.summary().value_or(job::Summary{})), request);
  results.merge(unchanged_among(lengthened_inputs(ledger)));
  if (results.empty()) return;
  throw Refusal(
      fmt::format("the job finished earlier, and replaced {}. Put the first one back, or choose "
                  "another --job to run on the file as it is now",
                  results.begin()->second.description()));
}

}  // namespace

bool has_used_keys(const Ledger& ledger) {
  const auto keys = ledger.folder()->find_folder("keys");
  return keys && keys->has("version");
}

std::set<std::string> known_places(const Request& request) {
  std::set<std::string> places = request.output_places;
  places.insert(request.job.output_directory);
  return places;
}

bool is_taken_for_life(const Ledger& ledger, const Json& earlier) {
  const life::JobState facts = ledger.book().state();
  if (!facts.tunings.empty() || facts.has_damaged_change ||
      facts.outputs == life::JobState::Outputs::waiting)
    return true;
  const bool is_same_build = earlier.value("version", "") == version();
  if (earlier.value("checkpoints", false)) return !is_same_build || may_have_checkpoint(ledger);
  // Not every build notes that a finished job has had a restart point.
  return RestartPoints::has_had_one(*ledger.folder()) ||
         (!is_same_build && !has_used_keys(ledger) && ledger.folder()->has("summary.json"));
}

bool is_for_earlier_job(Request& request, const Json& earlier) {
  const Ledger ledger(request.job_folder);
  const bool is_for_life = is_taken_for_life(ledger, earlier);
  const bool saves = earlier.value("checkpoints", false);
  if (!saves && (!request.keeps_points() || has_used_keys(ledger))) {
    if (!is_for_life) return false;
    throw Refusal(
        fmt::format("{} holds a job that ran on one machine, and this command cannot go on with "
                    "that. Give the job's own command, or choose another --job",
                    ledger.directory().string()));
  }
  Request same = request;
  try {
    settle(same, earlier);
  } catch (const std::runtime_error&) {
    if (is_for_life) throw;
    return false;
  }
  if (saves) node::require_no_original(*ledger.folder(), earlier.value("job", ""));
  node::note_places(*ledger.folder(), places_in(earlier), places_after_move(same, earlier));
  // With other first values for its tunables, a new job would give other results than this one.
  const bool must_repeat =
      same.job.parameters == request.job.parameters && asks_for_more(same, earlier);
  if (!is_for_life && (must_repeat || !has_same_inputs(same))) return false;
  request = std::move(same);
  return true;
}

void begin_another_job(Request& request, const std::optional<Json>& earlier, bool are_waiting) {
  const Ledger ledger(request.job_folder);
  const bool is_same_build = earlier && earlier->value("version", "") == version();
  settle(request);
  if (!earlier && !has_used_keys(ledger) && ledger.book().state().run == 0) return;
  if (earlier && earlier->value("checkpoints", false))
    node::require_no_original(*ledger.folder(), earlier->value("job", ""));
  request.require_sound_files();
  if (is_same_build) {
    node::note_places(*ledger.folder(), places_in(*earlier), places_after_move(request, *earlier));
    require_first_inputs(request);
  }
  // Without job.json it may be what is left of a copy, and list the places of its original.
  if (!earlier) node::OutputPlaces(ledger.folder()).clear();
  if (!earlier && has_used_keys(ledger))
    node::OutputPlaces(ledger.folder()).add(request.job.output_directory);
  if (!has_used_keys(ledger)) forget_outputs(ledger.folder(), "", known_places(request));
  RestartPoints::forget(*ledger.folder());
  ledger.clear();
  // Nodes compare builds only when they start.
  const bool may_be_copied = is_same_build && request.machines.launcher == Launcher::user;
  if (!are_waiting && may_be_copied) forget_earlier_run(request);
  if (!is_same_build || (!are_waiting && !may_be_copied)) forget_keys(request);
}

}  // namespace tessel::launch

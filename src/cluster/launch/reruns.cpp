#include "cluster/launch/reruns.h"

#include <fmt/format.h>

#include "base/files/paths.h"
#include "cluster/launch/display.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/kept_writes.h"
#include "cluster/launch/publishing.h"
#include "cluster/launch/restart/points.h"
#include "cluster/launch/tuning.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/moves.h"

namespace tessel::launch {
namespace {

using life::LostOutputs;
using life::Rerun;

/// Whether its nodes have removed the last checkpoint. They keep it in a scratch of the user's
/// choosing, for pieces or tunables, and if an output was lost before the job's end.
bool is_scratch_cleared(const Request& request, const job::Summary& summary) {
  return request.machines.scratch.empty() && !request.machines.simulated && !summary.has_pieces &&
         request.tunables.empty() && node::book_in(request.job_folder).state().is_finished();
}

/// A user's nodes may have been given another scratch.
bool may_have_checkpoint(const Request& request, const job::Summary& summary) {
  return !is_scratch_cleared(request, summary) || request.machines.launcher == Launcher::user ||
         !request.archive.empty();
}

/// The keeper may have died before it could.
bool publish_late(const Request& request) {
  return publish_the_rest(request, [&](const std::string& text) { Display(request).say(text); });
}

/// One machine does not hash its outputs, so this goes by their stamps.
bool are_as_published(const Ledger& ledger, const job::Summary& summary) {
  files::UserFiles files([](const std::string&) {});
  PublishedLog log(ledger.folder());
  files::Publisher publisher(files, log);
  return std::ranges::all_of(
      summary.outputs, [&](const std::string& path) { return publisher.is_as_published(path); });
}

bool has_same_inputs(const Request& request, const job::Summary& summary) try {
  require_unchanged_inputs(request, /*has_results=*/true);
  require_no_new_matches(Ledger(request.job_folder), summary);
  return true;
} catch (const Refusal&) {
  return false;
}

}  // namespace

Verdict judge_rerun(const Request& request, const Json& finished) {
  const Ledger ledger(request.job_folder);
  const job::Summary summary = ledger.summary().value_or(job::Summary{});
  const bool has_just_ended = publish_late(request);
  const Values coming = coming_values(request, ledger);
  const bool has_change = !coming.empty();
  const Values late = late_values(request, ledger);
  const bool is_late = !late.empty();
  const bool has_same_output = node::relocation_in(*ledger.folder())(finished.value(
                                   "output", "")) == describe(request).value("output", "");
  Results results{.lost = LostOutputs::earlier};
  if (ledger.summary() && has_same_output)
    results = has_just_ended && !has_change ? Results{} : results_of(summary);
  if (!has_change && !ledger.has_whole_log()) results.lost = LostOutputs::earlier;
  const bool has_own_files = !summary.reads_own_files || has_kept_writes(ledger);
  const Rerun rerun = life::rerun_of(
      {results.lost, has_change, is_late, has_own_files && may_have_checkpoint(request, summary)});
  // The workers would notice too, but by then the job would no longer count as finished.
  require_unchanged_inputs(request, /*has_results=*/rerun == Rerun::show_log);
  if (!has_just_ended) require_no_new_matches(ledger, summary);
  if (const auto missing = missing_input(ledger); missing && rerun == Rerun::from_the_start) {
    throw Refusal(fmt::format(
        "the job finished earlier, but not all its outputs are as it left them. It would have to "
        "run from the start, and {} is not here. Put that back, or if only its machines have it, "
        "remove {} to run it afresh",
        missing->description(), ledger.directory().string()));
  }
  if (rerun == Rerun::show_log && finished.value("pieces", false) != request.job.pieces) {
    throw Refusal(fmt::format(
        "the job finished earlier {} --pieces, and its outputs stand as it wrote them. Undo that "
        "change to see its log, or remove {} to run it afresh",
        request.job.pieces ? "without" : "with", ledger.directory().string()));
  }
  if (rerun != Rerun::show_log) remember_outputs(ledger, summary);
  std::set<std::string> places = files::directories_of(summary.outputs);
  places.insert({finished.value("output", ""), request.job.output_directory});
  forget_outputs(ledger.folder(), node::JobDirectory(ledger.folder()).job_name(), places);
  if (rerun == Rerun::repeat_end && summary.reads_own_files) stage_kept_writes(ledger);
  // With late values they are of another history, so no later change need follow them.
  if (is_late)
    for (job::Output& write : results.standing) write.iteration = -1;
  const std::string reason =
      !has_same_output ? "with another --output"
      : is_late
          ? fmt::format("other iterations followed the loop that `{}` ends", late.begin()->first)
          : "its files have changed";
  return {rerun, std::move(results.standing), reason, late};
}

void consent_to_recompute(Request& request) {
  const std::optional<job::Summary> summary = Ledger(request.job_folder).summary();
  request.consent.given = true;
  if (summary && is_scratch_cleared(request, *summary))
    request.consent.named = std::max(request.consent.named, std::optional(summary->iterations));
}

/// Whether it is the same job but for its size, and that has values which the command does not
/// repeat.
static bool would_lose_values(Request request, const Json& earlier) try {
  if (request.tunables.empty() || !request.keeps_points()) return false;
  const Values own = request.job.parameters;
  request.allow_resize = true;
  request.job.processes = 0;
  settle(request, earlier);
  return request.job.parameters != own || History::in(*request.job_folder).has_value();
} catch (const std::runtime_error&) {
  return false;
}

bool takes_up_history(Request& command, const Json& unfinished) {
  if (!would_lose_values(command, unfinished)) return false;
  settle(command, unfinished);
  return History::in(*command.job_folder) &&
         new_values(command.tuned, unfinished.at("parameters").get<Values>(), {}).empty();
}

LocalRerun judge_local_rerun(Request& command, const Json& finished) {
  Request request = command;
  const Ledger ledger(request.job_folder);
  try {
    settle(request, finished);
  } catch (const std::runtime_error&) {
    // Another job would leave this one's inputs half replaced.
    if (ledger.book().state().outputs == life::JobState::Outputs::waiting) throw;
    // As another job it would lose its tunables' values, unannounced.
    if (would_lose_values(command, finished)) throw;
    return LocalRerun::another_job;
  }
  node::note_places(*ledger.folder(), places_in(finished), places_in(describe(request)));
  const bool has_just_ended = publish_late(request);
  const job::Summary summary = ledger.summary().value_or(job::Summary{});
  const bool has_change =
      !new_values(request.tuned, finished.at("parameters").get<Values>(), {}).empty();
  const bool stands = ledger.book().state().is_finished() &&
                      (has_just_ended || are_as_published(ledger, summary)) &&
                      finished.value("pieces", false) == request.job.pieces &&
                      ledger.has_whole_log();
  const bool lacks_profile = request.job.profile && summary.steps.empty();
  const LostOutputs lost = stands && !lacks_profile ? LostOutputs::none : LostOutputs::earlier;
  const bool is_same = !has_change && has_same_inputs(request, summary);
  if (is_same && life::rerun_of({lost}) == Rerun::show_log) return LocalRerun::show_log;
  command.job.parameters = request.job.parameters;
  const job::Inputs replaced = changed_among(replaced_inputs(ledger, summary), request);
  if (replaced.empty()) return is_same ? LocalRerun::same_history : LocalRerun::another_job;
  throw Refusal(
      fmt::format("the job finished earlier, and replaced {}. It would have to run from the start, "
                  "and that file is no longer what it began with. "
                  "Put the first one back, or remove {} to run it on the file as it is now",
                  replaced.begin()->second.description(), ledger.directory().string()));
}

}  // namespace tessel::launch

#include "cluster/launch/records.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/files/fingerprint.h"
#include "base/files/paths.h"
#include "cluster/launch/display.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/kept_writes.h"
#include "cluster/launch/log_file.h"
#include "cluster/launch/own_results.h"
#include "cluster/launch/renaming.h"
#include "cluster/launch/restart/points.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/moves.h"

namespace tessel::launch {
namespace {

using life::Course;

/// Whether its nodes have removed the last checkpoint. They keep it in a scratch of the user's
/// choosing, for pieces or tunables, and if an output was lost before the job's end.
bool is_scratch_cleared(const Request& request, const job::Summary& summary) {
  return request.machines.scratch.empty() && !request.machines.simulated && !summary.has_pieces &&
         request.tunables.empty() && node::book_in(request.job_folder).state().is_finished();
}

}  // namespace

void Records::set_first_values(const life::Values& values) {
  request_.job.parameters = values;
  Json description = ledger_.description().value_or(Json());
  description["parameters"] = Json::parse(to_line(values));
  ledger_.describe(description);
}

void Records::shorten_log(const life::Lasting& length) {
  const LogLength now = ledger_.log_length();
  // A viewer that has yet to see the end keeps the old file. On NFS that needs a name.
  if (const OwnFolder& folder = *ledger_.folder();
      ledger_.has_viewers() && folder.has(Ledger::kPrinted)) {
    const FileDescriptor old = folder.open(Ledger::kPrinted, O_RDONLY);
    link_or_copy(old, folder.descriptor(), Ledger::kEarlierPrinted);
    folder.replace(Ledger::kPrinted, old.read_to_end());
  }
  if (now.lines <= length.lines || LogFile(ledger_.folder(), now).written_bytes() < now.bytes)
    return;
  const std::string log = ledger_.folder()->read(Ledger::kPrinted).value_or("");
  const LogLength shorter{length.lines, length.bytes, hash_text(log.substr(0, length.bytes))};
  ledger_.folder()->replace(Ledger::kLogLength, shorter.text());
}

bool Records::has_all_inputs() {
  return !missing_input(ledger_) && outdated_inputs(request_).empty() &&
         changed_among(ledger_.inputs().read(), request_).empty();
}

bool Records::has_restart_point() { return RestartPoints::is_one_in(*ledger_.folder()); }

void Records::say(const std::string& text) { Display(request_).say(text); }

bool Records::publish_the_rest() {
  has_just_ended_ = launch::publish_the_rest(request_, std::bind_front(&Records::say, this));
  return has_just_ended_;
}

bool Records::has_same_output() const {
  return node::relocation_in(*ledger_.folder())(finished_.value("output", "")) ==
         describe(request_).value("output", "");
}

life::Results Records::results(bool are_fresh) {
  // On one machine a command gets its profile or its pieces, even if that takes the whole run.
  const bool asks_for_more =
      request_.keeps_points() &&
      (!has_same_pieces() || (request_.job.profile && summary_.steps.empty()));
  if (!ledger_.summary() || !has_same_output() || asks_for_more)
    return {.lost = life::LostOutputs::earlier};
  if (are_fresh) return {};
  return life::Results::of(summary_.contents, files::no_longer_held(summary_.contents),
                           summary_.iterations);
}

std::string Records::word_of_loss() {
  if (!has_same_output()) return "with another --output";
  return request_.keeps_points() ? "not all that is asked for is there" : "its files have changed";
}

bool Records::may_have_checkpoint() {
  if (request_.keeps_points()) return RestartPoints::can_repeat_end(request_, summary_.iterations);
  if (summary_.reads_own_files && !has_kept_writes(ledger_)) return false;
  // A user's nodes may have been given another scratch.
  return !is_scratch_cleared(request_, summary_) || request_.machines.launcher == Launcher::user ||
         !request_.archive.empty();
}

void Records::require_use_of_point() {
  RestartPoints::require_use(request_);
  const job::Inputs changed = changed_among(RestartPoints::later_inputs(request_), request_);
  if (changed.empty()) return;
  if (ledger_.state().value_or(RunState{}).state != JobState::failed)
    throw RestartPoints::refusal(*ledger_.folder(),
                                 changed.begin()->second.description() + " has changed");
}

void Records::require_inputs(Course course) {
  const bool writes_again = course == Course::resume
                                ? request_.keeps_points() && !has_restart_point()
                                : course != Course::show_log && has_same_output();
  if (writes_again) OwnResults(request_, describe(request_)).require_unchanged_matches();
  if (request_.keeps_points()) {
    // With other inputs it would have counted as another job.
    if (course == Course::resume && RestartPoints::is_one_in(*ledger_.folder()))
      require_use_of_point();
    if (course != Course::resume && course != Course::show_log)
      OwnResults(request_, describe(request_)).require_first_inputs();
    if (course == Course::from_the_start) request_.require_sound_files();
    return;
  }
  if (course == Course::resume) {
    // A checkpoint lists its own inputs, so a user may mend a bad one that nothing else has come
    // of.
    if (ledger_.state().value_or(RunState{}).state == JobState::failed) doubt_inputs(ledger_);
    // The workers check only what they read again, but the user may have meant a new file to count.
    if (!takes_over_) require_unchanged_inputs(request_, /*has_results=*/false);
    return;
  }
  require_unchanged_inputs(request_, /*has_results=*/course == Course::show_log);
  if (!has_just_ended_) require_no_new_matches(ledger_, summary_);
  if (const auto missing = missing_input(ledger_); missing && course == Course::from_the_start) {
    throw Refusal(fmt::format(
        "the job finished earlier, but not all its outputs are as it left them. It would have to "
        "run from the start, and {} is not here. Put that back, or if only its machines have it, "
        "remove {} to run it afresh",
        missing->description(), ledger_.directory().string()));
  }
  if (course == Course::show_log && !has_same_pieces()) {
    throw Refusal(fmt::format(
        "the job finished earlier {} --pieces, and its outputs stand as it wrote them. Undo that "
        "change to see its log, or remove {} to run it afresh",
        request_.job.pieces ? "without" : "with", ledger_.directory().string()));
  }
}

void Records::forget_outputs() const {
  std::set<std::string> places = files::directories_of(summary_.outputs);
  places.insert({finished_.value("output", ""), request_.job.output_directory});
  launch::forget_outputs(ledger_.folder(), name_of_job(request_), places);
}

void Records::reopen(Course course, const std::vector<job::Output>& standing) {
  const bool repeats_end = course == Course::repeat_end;
  remember_outputs(ledger_, summary_);
  if (request_.keeps_points() && finished_.empty()) name_leftovers(request_);
  remember_versions(ledger_.folder(),
                    has_same_output() ? summary_.contents : std::vector<job::Output>());
  forget_outputs();
  if (request_.keeps_points() && repeats_end)
    RestartPoints::recall_last(*ledger_.folder());
  else if (request_.keeps_points())
    RestartPoints::remove(*ledger_.folder());
  else if (!repeats_end)
    forget_earlier_run(request_);
  else if (summary_.reads_own_files)
    stage_kept_writes(ledger_);
  published_.start_with(standing);
}

void consent_to_recompute(Request& request) {
  const std::optional<job::Summary> summary = Ledger(request.job_folder).summary();
  request.consent.given = true;
  if (summary && is_scratch_cleared(request, *summary))
    request.consent.named = std::max(request.consent.named, std::optional(summary->iterations));
}

void name_leftovers(const Request& request) {
  const std::vector<std::string> paths = written_so_far(Ledger(request.job_folder)).outputs;
  if (paths.empty()) return;
  Display(request).say(
      fmt::format("an unfinished run wrote to {}. What this one does not write again stays",
                  files::name_several(paths)));
}

}  // namespace tessel::launch

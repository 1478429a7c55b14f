#include "cluster/launch/records.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/files/fingerprint.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "cluster/launch/display.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/kept_writes.h"
#include "cluster/launch/log_file.h"
#include "cluster/launch/restart/points.h"
#include "cluster/node/job_directory.h"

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

void Records::shorten_log(const life::Lasting& length) {
  const LogLength now = ledger_.log_length();
  // A viewer that has yet to see the end keeps the old file. On NFS that needs a name.
  if (const OwnFolder& folder = *ledger_.folder();
      ledger_.has_viewers() && folder.has(Ledger::kPrinted)) {
    const FileDescriptor old = folder.open(Ledger::kPrinted, O_RDONLY);
    files::link_or_copy(old, folder.descriptor(), Ledger::kEarlierPrinted);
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

void Records::say(const std::string& text) { Display(request_).say(text); }

bool Records::publish_the_rest() {
  has_just_ended_ = launch::publish_the_rest(request_, std::bind_front(&Records::say, this));
  return has_just_ended_;
}

life::Results Records::results(bool are_fresh) {
  if (are_fresh) return {};
  return {job::last_writes(summary_.contents), files::no_longer_held(summary_.contents)};
}

std::optional<life::LastSave> Records::last_save() {
  if (request_.keeps_points()) return RestartPoints::last_of(request_);
  const job::Point point = node::JobDirectory(ledger_.folder()).book().state().last_save().point();
  if (point == 0) return life::LastSave{};
  // The checkpoint may read such a write back, or an earlier one to the same file.
  const auto may_be_needed = [&](const job::Output& write) {
    return write.is_kept && (write.iteration < point.next_end() || write.revision > 0);
  };
  if (std::ranges::any_of(summary_.contents, may_be_needed) && !has_kept_writes(ledger_))
    return std::nullopt;
  // A user's nodes may have been given another scratch.
  if (is_scratch_cleared(request_, summary_) && request_.machines.launcher != Launcher::user &&
      request_.archive.empty())
    return std::nullopt;
  life::LastSave save{point};
  if (has_kept_writes(ledger_))
    for (const job::Output& write : summary_.contents)
      if (write.is_kept) save.kept_writes.insert(write.number);
  return save;
}

void Records::require_inputs_to_resume() {
  if (RestartPoints::is_one_in(*ledger_.folder())) RestartPoints::require_use(request_);
  // A save lists its own inputs, so a user may mend a bad one that nothing else has come of.
  if (ledger_.state().value_or(RunState{}).state == JobState::failed) {
    if (request_.keeps_points()) return ledger_.inputs().clear();
    doubt_inputs(ledger_);
  }
  // The workers check only what they read again, but the user may have meant a new file to count.
  if (!takes_over_) require_unchanged_inputs(request_, /*has_results=*/false);
}

/// For a finished job that would have to read them all again, from this machine's disks.
void Records::require_inputs_here() const {
  const std::optional<job::Input> missing = missing_input(ledger_);
  if (!missing) return;
  throw Refusal(
      fmt::format("the job finished earlier, and cannot go on without {}. Put that back, or start "
                  "a new job with another --job",
                  missing->description()));
}

void Records::require_inputs(Course course) {
  if (course == Course::resume) return require_inputs_to_resume();
  require_unchanged_inputs(request_, /*has_results=*/course == Course::show_log);
  if (!has_just_ended_) require_no_new_matches(ledger_, summary_);
  if (course == Course::repeat_end && RestartPoints::is_any_in(*ledger_.folder()))
    RestartPoints::require_use(request_);
  const Launcher launcher = request_.machines.launcher;
  if (course == Course::repeat_end &&
      (launcher == Launcher::none || launcher == Launcher::simulated) &&
      last_save().value_or(life::LastSave{}).point == 0)
    require_inputs_here();
  if (course == Course::show_log && finished_.value("pieces", false) != request_.job.pieces) {
    throw Refusal(fmt::format(
        "the job finished earlier {} --pieces, and its outputs stand as it wrote them. Undo that "
        "change to see its log, or start a new job with another --job",
        request_.job.pieces ? "without" : "with"));
  }
}

void Records::forget_outputs() const {
  std::set<std::string> places = files::directories_of(summary_.outputs);
  places.insert({finished_.value("output", ""), request_.job.output_directory});
  launch::forget_outputs(ledger_.folder(), name_of_job(request_), places);
}

void Records::reopen(const std::vector<job::Output>& standing) {
  remember_outputs(ledger_, summary_);
  PublishedLog(ledger_.folder()).add_earlier_results(job::last_writes(summary_.contents));
  forget_outputs();
  if (request_.keeps_points())
    RestartPoints::recall_last(*ledger_.folder());
  else if (summary_.reads_own_files && has_kept_writes(ledger_))
    stage_kept_writes(ledger_);
  PublishedLog(ledger_.folder()).start_with(standing);
}

}  // namespace tessel::launch

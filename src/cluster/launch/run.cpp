#include "cluster/launch/run.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>
#include <thread>

#include "base/files/paths.h"
#include "base/version.h"
#include "cluster/launch/batch_job.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/inquiry.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/keeper.h"
#include "cluster/launch/local_run.h"
#include "cluster/launch/log_file.h"
#include "cluster/launch/publishing.h"
#include "cluster/launch/reception.h"
#include "cluster/launch/records.h"
#include "cluster/launch/restart/points.h"
#include "cluster/launch/reuse.h"
#include "cluster/launch/status.h"
#include "cluster/launch/viewer.h"
#include "cluster/life/changes.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/mesh.h"
#include "cluster/node/moves.h"
#include "cluster/node/original.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

void make_keys(const Request& request, const Ledger& ledger) {
  const OwnFolder keys = ledger.folder()->make_folder("keys");
  net::make_keys(keys);
  for (const auto& [name, text] : {std::pair<std::string, std::string>{"version", version()},
                                   {"ports", request.machines.ports}})
    if (keys.read(name).value_or("") != text) keys.replace(name, text, Durability::cached);
}

/// Every line of a finished job. The user's copy is mended on the way.
std::string finished_log(const Ledger& ledger) {
  LogFile(ledger.folder(), ledger.log_length()).settle_copy();
  return ledger.folder()->read(Ledger::kPrinted).value_or("");
}

/// `--accept-older` answers the pause that the user has seen, if there is one.
void complete_consent(protocol::Consent& consent, const RunState& last,
                      const std::optional<protocol::Status>& live) {
  if (consent.given && live && !live->machines.empty()) {
    consent.named = live->at_stake;
  } else if (consent.given && last.at_stake >= 0) {
    consent.named = last.at_stake;
  }
}

bool has_pulse(const Ledger& ledger) {
  return ledger.folder()->has("pulse") && node::JobDirectory(ledger.folder()).has_pulse();
}

/// Waits for another process to get out of the way, which takes seconds unless it is frozen.
void wait_for(const char* whom, const Ledger& ledger, const std::function<bool()>& is_done) {
  for (int tries = 0; !is_done(); ++tries) {
    if (tries == 6000) {
      const RunState state = ledger.state().value_or(RunState{});
      throw Refusal(fmt::format(
          "{} has not answered for a minute; is it suspended? The job was last kept by process {} "
          "on {}",
          whom, state.pid, state.host));
    }
    std::this_thread::sleep_for(10ms);
  }
}

/// Returns the keeper's lock, or nothing if there is a keeper at work. It is for a new run, unless
/// the command `takes_over` from a keeper that it has seen die.
FileDescriptor lock_unless_running(Request& request, const Ledger& ledger, bool takes_over) {
  FileDescriptor lock;
  RunState state;
  const auto is_settled = [&] {
    request.run = ledger.book().state().run_to_keep(takes_over);
    lock = ledger.lock_as_keeper(request.run);
    if (!lock) state = ledger.state().value_or(RunState{.ended = true});
    return lock || !state.ended;
  };
  wait_for("the job's keeper", ledger, is_settled);
  if (lock || takes_over || state.state == JobState::starting || !state.workers.empty() ||
      live_status(ledger))
    return lock;

  // No node answers here. A command that could resume the job offers to, and the keeper decides.
  if (const auto earlier = ledger.description(); earlier && earlier->value("checkpoints", false)) {
    Request trial = request;
    settle(trial, earlier);
  }
  const std::int64_t offer = ledger.book().ask(life::Wish::leave);
  try {
    wait_for("the job's keeper", ledger, [&] {
      return is_settled() && (lock || ledger.book().state().last_answered >= offer);
    });
  } catch (const Refusal&) {
    ledger.book().ask(life::Wish::revive);  // That takes the offer back.
    throw;
  }
  if (!lock) wait_for("the job's keeper", ledger, is_settled);
  return lock;
}

/// False if the run is stopped meanwhile. Other commands wait a minute for this one.
bool await_network(const Request& request, const Ledger& ledger) {
  const Launcher launcher = request.machines.launcher;
  if (launcher == Launcher::none || launcher == Launcher::simulated ||
      !request.machines.interface.empty() || !ledger.book().state().is_on_network ||
      ledger.finished_as())
    return true;
  return node::await_network(45s, [&] { return ledger.book().state().is_stop_asked(request.run); });
}

/// Each run on one machine writes its log anew, beginning with the lines of its restart point.
void prepare_run_here(const Request& request) {
  const Ledger ledger(request.job_folder);
  if (const life::JobState facts = ledger.book().state(); facts.finish)
    ledger.reopen(facts.run, facts.turn + 1);
  ledger.clear_log();
}

/// One command's visit to a job's directory. Nothing is changed until it is sure not to be refused.
class Visit {
 public:
  explicit Visit(Request& request) : request_(request), ledger_(request.job_folder) {}

  Outcome run() {
    constexpr int kMostKeepers = 10;
    for (int keepers = 0; keepers < kMostKeepers; ++keepers) {
      if (const auto outcome = follow_one_keeper()) return *outcome;
      request_.consent = {};  // It was for the job as the user found it, not for a later pause.
    }
    throw WorldError(fmt::format("the process that keeps the job's records keeps dying; see {}",
                                 ledger_.node_logs().path("keeper.log")));
  }

 private:
  /// Nothing if the keeper went without ending the run.
  std::optional<Outcome> follow_one_keeper() {
    const Outcome kGone{ExitStatus::try_later,
                        "the job's directory has been removed, or given to another job"};
    if (viewer_ && !viewer_->is_same_job()) return kGone;
    wait_for("another command for this job", ledger_,
             [&] { return bool(door_ = ledger_.lock_door()); });
    if (viewer_ && !viewer_->is_same_job()) return kGone;
    lock_ = lock_unless_running(request_, ledger_, /*takes_over=*/viewer_.has_value());
    if (lock_ && viewer_ && !ledger_.book().state().may_take_over()) {
      viewer_->read_log();
      return Outcome{ExitStatus::try_later, ledger_.state().value_or(RunState{}).reason};
    }
    if (lock_ && has_come_too_late_ && is_stopped_short_of_a_change())
      return Outcome{ExitStatus::try_later,
                     "stopped at the job's end, before a change to its tunables was made; the same "
                     "command makes it",
                     true};
    // Its keeper could start no node, and would stand in the way of the next allocation's.
    if (lock_ && request_.joins_batch_job && !live_status(ledger_) &&
        !(viewer_ && ledger_.finished_as())) {
      if (viewer_) viewer_->read_log();
      return Outcome{ExitStatus::try_later,
                     "the batch job has gone; submit it again, unless it has been requeued"};
    }
    std::optional<Json> earlier = ledger_.description();
    if (!lock_ && !earlier) return kGone;
    if (!lock_) {
      attach(*earlier);
      tune();
      if (request_.allow_resize) ledger_.book().ask(life::Wish::allow_resize);
      ledger_.book().ask(request_.consent.given ? life::Wish::accept_older : life::Wish::revive);
    } else if (const auto outcome = prepare(earlier)) {
      return outcome;
    } else if (request_.machines.launcher == Launcher::none) {
      return run_here();
    }
    if (!viewer_) viewer_.emplace(request_, shown_bytes_);
    FileDescriptor keeper;
    if (lock_)
      keeper = start_keeper(request_, was_resumed_ ? earlier : std::nullopt, std::move(lock_));
    viewer_->open();
    door_.close();
    const std::optional<Outcome> outcome = viewer_->follow(keeper.get());
    if (!outcome) return std::nullopt;
    const bool is_done = outcome->status == ExitStatus::done && viewer_->is_same_job();
    if (const auto standing = viewer_->ended_before(awaited_changes_); standing && is_done) {
      leave_after(*standing);
      return std::nullopt;
    }
    if (!is_done) return outcome;
    // Machines that did not answer at first may have been running all along.
    if (!has_attached_ && !viewer_->has_seen_start())
      require_unchanged_inputs(request_, /*has_results=*/true);
    return outcome;
  }

  /// Nothing if the job has finished before it came to a change. It is then taken up again.
  std::optional<Outcome> run_here() {
    const Outcome outcome = run_locally(request_, std::move(door_), shown_bytes_);
    const life::JobState facts = ledger_.book().state_if_readable().value_or(life::JobState{});
    if (outcome.status != ExitStatus::done || !facts.lasting ||
        facts.changes_made() == std::ssize(facts.tunings))
      return outcome;
    shown_bytes_ = facts.lasting->bytes;
    has_come_too_late_ = true;
    lock_.close();
    return std::nullopt;
  }

  /// A command asks only once, or taking over from a dead keeper would undo another's later change.
  void tune() {
    if (request_.tunables.empty() || viewer_) return;
    const life::Values values =
        life::ask_for(ledger_.book(), request_.job.parameters, request_.wishes());
    note_batch_values(request_, has_attached_);
    request_.has_tuned = true;
    if (request_.saves()) awaited_changes_ = std::ssize(life::changes_in(ledger_.book()));
    if (!values.empty()) Display(request_).say("changing to " + life::describe_values(values));
  }

  void leave_after(std::int64_t shown_bytes) {
    shown_bytes_ = shown_bytes;
    viewer_.reset();
    has_attached_ = false;
    has_come_too_late_ = true;
  }

  bool is_stopped_short_of_a_change() const {
    const life::JobState facts = ledger_.book().state();
    return facts.finish && facts.is_stop_asked(facts.run) &&
           facts.changes_made() < std::ssize(facts.tunings);
  }

  void attach(const Json& running) {
    settle(request_, running, Approach::attach);
    require_no_original(running);
    if (!request_.saves()) require_no_new_values();
    if (const std::string word = word_of_ignored_options(request_, running);
        !word.empty() && !viewer_)
      Display(request_).say(word);
    if (!viewer_) require_unchanged_inputs(request_, /*has_results=*/false);
    has_attached_ |= !viewer_;
  }

  /// Makes the directory ready for a new keeper, unless the command ends here.
  std::optional<Outcome> prepare(std::optional<Json>& earlier) {
    const bool saves = earlier && earlier->value("checkpoints", false);
    if (saves && !await_network(request_, ledger_)) {
      return Outcome{ExitStatus::try_later,
                     "stopped while waiting for the network; the same command resumes the job",
                     true};
    }
    auto live = earlier ? live_status(ledger_) : std::nullopt;
    if (live && has_missed_a_stop(ledger_, *live) && !has_same_terms(request_, *earlier)) {
      Request trial = request_;
      settle(trial, earlier);
      require_no_original(*earlier);
      stop_job(ledger_.folder());
      live = live_status(ledger_);
    }
    // Watching for a pulse takes seconds, and a job that is resumed as it was comes to no harm.
    const bool is_running =
        live ? live->state != JobState::waiting && !has_missed_the_end(ledger_, *live)
             : earlier && !(saves && has_same_terms(request_, *earlier)) && has_pulse(ledger_);
    const auto finished = earlier ? ledger_.finished_as() : std::nullopt;
    was_resumed_ = is_running || saves;
    if (is_running) {
      if (live) correct_settings(*earlier, request_, live->terms);
      attach(*earlier);
    } else if (viewer_ && !saves) {
      // It may have written files, and only the user can say that it may be run twice.
      viewer_->read_log();
      if (finished) {
        const job::Summary summary = ledger_.summary().value_or(job::Summary{});
        return Outcome{.summary = summary};
      }
      return Outcome{ExitStatus::try_later,
                     "the process that kept the job was killed, and no machine answers. Nothing "
                     "was saved, so the same command starts from the beginning"};
    } else if (earlier && goes_on(*earlier)) {
      if (saves && !finished) ledger_.log_length();  // A keeper would refuse it too late.
      if (!take_up_history()) return show_log(saves && live && live->state != JobState::waiting);
      if (!saves) prepare_run_here(request_);
      if (saves && !viewer_) request_.outdated_inputs = outdated_inputs(request_);
    } else {
      was_resumed_ = false;
      begin_another_job(request_, earlier, /*are_waiting=*/live && !saves);
      // Its user may have meant the tunables' values as a change to the earlier job.
      if (earlier && !request_.tuned.empty())
        Display(request_).say(
            "this is a new job: the one in its directory differs, and saved nothing");
    }
    complete_consent(request_.consent, ledger_.state().value_or(RunState{}), live);
    ledger_.describe(is_running ? describe_attached(request_, *earlier) : describe(request_));
    if (request_.machines.launcher != Launcher::none) make_keys(request_, ledger_);
    ledger_.keep_sources(request_);
    tune();
    return std::nullopt;
  }

  /// A command that has been following the job never begins another.
  bool goes_on(const Json& earlier) {
    if (!viewer_) return is_for_earlier_job(request_, earlier);
    settle(request_, earlier);
    return true;
  }

  /// False if nothing is left to compute.
  bool take_up_history() {
    ledger_.require_one_state();
    Records records(request_, /*takes_over=*/viewer_.has_value());
    const life::Command command{request_.wishes(), request_.limits, request_.tunables_in_trips};
    if (life::take_up(ledger_.book(), records, command) != life::Course::show_log) return true;
    note_batch_values(request_, has_attached_);
    // The last run may have died before it could do this.
    if (request_.keeps_points())
      RestartPoints::retire(request_);
    else
      records.forget_outputs();
    return false;
  }

  void require_no_new_values() const {
    const life::Values values = life::new_values(
        request_.wishes(),
        life::latest_values(request_.job.parameters, life::changes_in(ledger_.book())));
    if (values.empty()) return;
    throw Refusal(
        fmt::format("`{}` cannot change while this job runs, because a change takes effect at a "
                    "checkpoint, and the job has none. On one machine, stop it first: it then "
                    "goes on from its restart point",
                    values.begin()->first));
  }

  void require_no_original(const Json& description) const {
    node::require_no_original(*ledger_.folder(), description.value("job", ""));
  }

  /// For a user who was detached when the job finished.
  Outcome show_log(bool has_stragglers) {
    const job::Summary summary = ledger_.summary().value_or(job::Summary{});
    // The keeper may have died before it could do this.
    if (has_used_keys(ledger_)) {
      const node::JobDirectory directory(ledger_.folder());
      if (has_stragglers) directory.mark_end();
      remove_signs_and_drafts(ledger_.folder(), directory.job_name(),
                              files::directories_of(summary.outputs));
    } else {
      std::set<std::string> places = known_places(request_);
      places.merge(files::directories_of(summary.outputs));
      remove_hidden_files(ledger_.folder(), "", places);
    }
    const std::string log = finished_log(ledger_);
    lock_.close();
    door_.close();
    if (viewer_) {
      viewer_->read_log();
    } else {
      Display display(request_);
      display.print(log.substr(std::min<std::size_t>(shown_bytes_, log.size())));
      if (const auto missing = has_used_keys(ledger_) ? std::nullopt : missing_input(ledger_))
        display.say(fmt::format("these results rest on {}, which is no longer there",
                                missing->description()));
      display.say(fmt::format("the job finished earlier; remove {} to run it afresh",
                              ledger_.directory().string()));
    }
    return {.summary = summary};
  }

  Request& request_;
  Ledger ledger_;
  FileDescriptor door_, lock_;
  std::optional<Viewer> viewer_;      // Once it has followed a keeper.
  bool has_attached_ = false;         // To a job that was running when the command began.
  bool was_resumed_ = false;          // Nodes of an earlier run may still be at work.
  bool has_come_too_late_ = false;    // It has seen the job finish before a change was made.
  std::int64_t awaited_changes_ = 0;  // Its own, and all before that.
  std::int64_t shown_bytes_ = 0;      // Of the log, by an earlier viewer.
};

Outcome run_in_directory(Request& request) {
  request.job_folder = Ledger::make(request.job_directory).folder();
  return Visit(request).run();
}

/// Whether all that was printed has reached its reader or its disk.
bool is_output_out() {
  return std::fflush(stdout) == 0 && !std::ferror(stdout) &&
         (::fdatasync(STDOUT_FILENO) == 0 || errno == EINVAL || errno == EROFS);
}

/// The directory is where other machines are likely to see it, and is kept only if it is of use.
Outcome run_in_new_directory(Request& request) {
  const fs::path place = request.machines.launcher == Launcher::simulated
                             ? fs::path(request.job.output_directory)
                             : fs::current_path();
  request.job_directory = place / ("tessel-job-" + unique_suffix().substr(0, 8));
  request.is_unnamed = true;
  const std::string directory = request.job_directory;
  Outcome outcome;
  try {
    outcome = run_in_directory(request);
  } catch (const WorldError& error) {
    if (!request.job_folder) throw;
    outcome = {ExitStatus::try_later, error.what()};
  }
  const bool is_done = outcome.status == ExitStatus::done;
  if (!is_output_out()) {
    if (is_done) outcome = {ExitStatus::try_later, "the job has finished"};
    outcome.message += fmt::format(
        "\nNot all of the standard output could be written; is its disk full? The lines are in "
        "{}/log",
        directory);
  }
  const bool has_failed_unsaved =
      outcome.status == ExitStatus::mistake && is_output_out() &&
      !Ledger(request.job_folder).state().value_or(RunState{.saved = 1}).has_saved() &&
      !Ledger(request.job_folder).book().state().finish;
  if (outcome.status == ExitStatus::done || has_failed_unsaved) {
    if (has_failed_unsaved && request.job_folder->has("keys"))
      forget_outputs(request.job_folder, node::JobDirectory(request.job_folder).job_name(),
                     known_places(request));
    std::error_code ignored;
    fs::remove_all(directory, ignored);
  } else if (!is_done || request.saves()) {
    if (outcome.message.ends_with('\n')) outcome.message.pop_back();
    outcome.message += fmt::format("\nTo resume, add: --job {}", directory);
  }
  return outcome;
}

}  // namespace

Outcome run(Request request) {
  if (!request.job_directory.empty()) return run_in_directory(request);
  settle(request);
  if (request.machines.launcher != Launcher::none) return run_in_new_directory(request);
  return run_locally(request);
}

}  // namespace tessel::launch

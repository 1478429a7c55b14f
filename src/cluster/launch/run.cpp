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
#include "cluster/launch/renaming.h"
#include "cluster/launch/reruns.h"
#include "cluster/launch/restart/points.h"
#include "cluster/launch/status.h"
#include "cluster/launch/tuning.h"
#include "cluster/launch/viewer.h"
#include "cluster/node/job_directory.h"
#include "cluster/node/mesh.h"
#include "cluster/node/moves.h"
#include "cluster/node/original.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

/// Keys that no job has used yet may be put in a new directory, for machines that have them too.
bool has_used_keys(const Ledger& ledger) {
  const auto keys = ledger.folder()->find_folder("keys");
  return keys && keys->has("version");
}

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

std::set<std::string> known_places(const Request& request) {
  std::set<std::string> places = request.output_places;
  places.insert(request.job.output_directory);
  return places;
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
    std::optional<Json> earlier = ledger_.description();
    if (!lock_ && !earlier) return kGone;
    if (!lock_) {
      attach(*earlier);
      tune();
      ledger_.book().ask(request_.consent.given ? life::Wish::accept_older : life::Wish::revive);
    } else if (const auto outcome = prepare(earlier)) {
      return outcome;
    } else if (request_.machines.launcher == Launcher::none) {
      return run_locally(request_, std::move(door_));
    }
    if (!viewer_) viewer_.emplace(request_, shown_bytes_);
    FileDescriptor keeper;
    if (lock_)
      keeper = start_keeper(request_, was_resumed_ ? earlier : std::nullopt, std::move(lock_));
    viewer_->open();
    door_.close();
    const std::optional<Outcome> outcome = viewer_->follow(keeper.get());
    if (!outcome || outcome->status != ExitStatus::done || !viewer_->is_same_job()) return outcome;
    if (awaits_change_ && ledger_.book().state().lasting && has_unapplied_change(ledger_)) {
      go_on_after_end();
      return std::nullopt;
    }
    // Machines that did not answer at first may have been running all along.
    if (!has_attached_ && !viewer_->has_seen_start())
      require_unchanged_inputs(request_, /*has_results=*/true);
    return outcome;
  }

  /// A command asks only once, or taking over from a dead keeper would undo another's later change.
  void tune() {
    if (request_.tunables.empty() || viewer_) return;
    const Values values = new_values(request_, ledger_);
    ask_for(values, ledger_);
    if (request_.saves()) note_batch_values(request_);
    request_.has_tuned = true;
    awaits_change_ = has_unapplied_change(ledger_);
    if (!values.empty()) Display(request_).say("changing to " + describe_values(values));
  }

  /// The job has finished before a change could be made. Its closing lines will be taken back, so
  /// other viewers must have read them.
  void go_on_after_end() {
    shown_bytes_ = ledger_.book().state().lasting.value_or(life::Lasting{}).bytes;
    viewer_.reset();
    wait_for("another command for this job", ledger_, [&] { return !ledger_.has_viewers(); });
    has_attached_ = false;
  }

  void attach(const Json& running) {
    settle(request_, running, Approach::attach);
    require_no_original(running);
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
    Values late;
    const bool has_finished_here =
        finished && !is_running && !viewer_ && request_.keeps_points() && !has_used_keys(ledger_);
    LocalRerun local =
        has_finished_here ? judge_local_rerun(request_, *finished) : LocalRerun::another_job;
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
    } else if (saves && finished) {
      settle(request_, earlier, Approach::rerun);
      require_no_original(*earlier);
      node::note_places(*ledger_.folder(), places_in(*earlier),
                        places_after_move(request_, *earlier));
      const Verdict verdict = judge_rerun(request_, *finished);
      if (verdict.rerun == life::Rerun::show_log)
        return show_log(live && live->state != JobState::waiting);
      if (verdict.rerun == life::Rerun::from_the_start) start_again(verdict.reason);
      PublishedLog(ledger_.folder()).start_with(verdict.standing);
      late = verdict.late;
      if (!late.empty()) shown_bytes_ = 0;
    } else if (saves) {
      settle(request_, earlier);
      require_no_original(*earlier);
      ledger_.log_length();  // A keeper would refuse it too late.
      node::note_places(*ledger_.folder(), places_in(*earlier), places_in(describe(request_)));
    } else if (local == LocalRerun::show_log) {
      ledger_.folder()->remove(RestartPoints::kFolder);
      return show_log(/*has_stragglers=*/false);
    } else if (!take_up_restart_point(earlier, finished.has_value())) {
      // There is nothing to resume, so the directory may be used for any other job. Nodes that are
      // already waiting must keep their keys, and they have no records.
      if (earlier && !finished && takes_up_history(request_, *earlier))
        local = LocalRerun::same_history;
      settle(request_);

      if (earlier || has_used_keys(ledger_) || ledger_.book().state().run > 0) {
        if (earlier && !finished && !has_used_keys(ledger_)) leave_unfinished_run(*earlier);
        if (!has_used_keys(ledger_)) forget_outputs(ledger_.folder(), "", known_places(request_));
        ledger_.folder()->remove(SavedOutputs::kFolder);
        if (local == LocalRerun::same_history)
          Display(request_).say(
              "the job finished earlier, but not all that is asked for is there, so it runs from "
              "the start");
        else
          ledger_.folder()->remove(History::kName);
        ledger_.clear();
        // Nodes compare builds only when they start.
        const bool is_same_build = earlier && earlier->value("version", "") == version();
        const bool may_be_copied = is_same_build && request_.machines.launcher == Launcher::user;
        if (!live && may_be_copied) forget_earlier_run(request_);
        if (!is_same_build || (!live && !may_be_copied)) forget_keys(request_);
      }
    }
    const RunState last = ledger_.state().value_or(RunState{});
    complete_consent(request_.consent, last, live);
    if (saves && finished && !missing_input(ledger_)) consent_to_recompute(request_);
    // A checkpoint lists its own inputs, so a user may mend a bad one that nothing else has come
    // of.
    if (saves && last.state == JobState::failed && ledger_.folder()->read(Ledger::kPrinted) == "")
      doubt_inputs(ledger_);
    if (saves && !is_running && !viewer_) request_.outdated_inputs = outdated_inputs(request_);
    // The workers check only what they read again, but the user may have meant a new file to count.
    if (saves && !finished && !is_running && !viewer_)
      require_unchanged_inputs(request_, /*has_results=*/false);
    if (saves && !is_running) put_outputs_back(!coming_values(request_, ledger_).empty());
    ledger_.describe(is_running ? describe_attached(request_, *earlier) : describe(request_));
    if (request_.machines.launcher != Launcher::none) make_keys(request_, ledger_);
    ledger_.keep_sources(request_);
    tune();
    if (saves && !is_running) make_room_for_changes(ledger_, late);
    for (const auto& [name, value] : late) request_.job.parameters[name] = value;
    if (!late.empty()) ledger_.describe(describe(request_));
    return std::nullopt;
  }

  void require_no_original(const Json& description) const {
    node::require_no_original(*ledger_.folder(), description.value("job", ""));
  }

  void put_outputs_back(bool has_change) {
    SavedOutputs::put_back(ledger_.folder(), has_change,
                           [this](const std::string& text) { Display(request_).say(text); });
  }

  /// For one on this machine that cannot be resumed. The next may not write the same files.
  void leave_unfinished_run(const Json& earlier) {
    if (earlier.value("version", "") != version()) return;
    node::note_places(*ledger_.folder(), places_in(earlier), places_after_move(request_, earlier));
    Json terms = earlier;

    for (const auto& [name, value] : request_.tuned) terms["parameters"][name] = value;
    if (has_same_terms(request_, terms) && !has_same_terms(request_, earlier))
      put_outputs_back(/*has_change=*/true);
    if (const std::string names = names_of_published(ledger_.folder()); !names.empty())
      Display(request_).say(fmt::format(
          "an unfinished run wrote to {}. What this one does not write again stays", names));
  }

  /// False if there is none to go on from. A command for another job is refused.
  bool take_up_restart_point(const std::optional<Json>& earlier, bool has_finished) {
    const OwnFolder& folder = *ledger_.folder();
    if (!RestartPoints::is_one_in(folder)) return false;
    if (!request_.keeps_points()) {
      throw Refusal(
          fmt::format("{} holds the restart point of a run on one machine, and this command cannot "
                      "go on from that. "
                      "To go on, run it on this machine, without --checkpoint off. To start from "
                      "the beginning, choose another --job or remove {}",
                      folder.path(), folder.path(RestartPoints::kFolder)));
    }
    Request resumed = request_;
    settle(resumed, earlier);
    node::note_places(folder, places_in(earlier.value()), places_in(describe(resumed)));
    const std::optional<std::string> reason =
        has_finished ? "an output was lost" : RestartPoints::why_useless(resumed);
    if (reason) {
      Display(request_).say(
          fmt::format("starting from the beginning, since {}. The restart point is kept as {}",
                      *reason, RestartPoints::set_aside(folder)));
      request_.job.parameters = resumed.job.parameters;
      return false;
    }
    request_ = std::move(resumed);
    put_outputs_back(RestartPoints::has_new_values(request_));
    ledger_.inputs().clear();
    ledger_.clear_log();
    return true;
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
      display.say(fmt::format("the job finished earlier; remove {} to run it afresh",
                              ledger_.directory().string()));
    }
    return {.summary = summary};
  }

  /// No checkpoint may be resumed, wherever it lies. The job stays finished until its workers
  /// start.
  void start_again(const std::string& reason) {
    Display(request_).say(
        fmt::format("the job finished earlier, but {}, so it runs from the start", reason));
    forget_earlier_run(request_);
    was_resumed_ = false;
  }

  Request& request_;
  Ledger ledger_;
  FileDescriptor door_, lock_;
  std::optional<Viewer> viewer_;  // Once it has followed a keeper.
  bool has_attached_ = false;     // To a job that was running when the command began.
  bool was_resumed_ = false;      // Nodes of an earlier run may still be at work.
  bool awaits_change_ = false;    // One was not made yet when the command began.
  std::int64_t shown_bytes_ = 0;  // Of the log, by an earlier viewer.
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

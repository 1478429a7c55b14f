#include "cluster/launch/run.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/files/fingerprint.h"
#include "base/files/originals.h"
#include "base/version.h"
#include "base/wording.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/keeper.h"
#include "cluster/launch/local_run.h"
#include "cluster/launch/status.h"
#include "cluster/launch/viewer.h"
#include "cluster/node/delivery.h"
#include "cluster/node/job_directory.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;

void check_attachment(Request& request, const Json& running) {
  settle(request, running);
  if (running.at("processes") == request.job.processes) return;
  throw Refusal(
      fmt::format("the job is running on {} processes; to resize it, first: tessel stop {}",
                  running.at("processes").dump(), request.job_directory.string()));
}

/// New keys make a new job, which takes nothing on any machine's disk for its own.
void forget(const Ledger& ledger) {
  ledger.clear();
  for (const char* name : {"keys", "addresses", "witness", "vote", "ended"})
    ledger.folder()->remove(name);
  ledger.folder()->sync();
}

/// Keys that no job has used yet may be put in a new directory, for machines that have them too.
bool has_used_keys(const Ledger& ledger) {
  const auto keys = ledger.folder()->find_folder("keys");
  return keys && keys->has("version");
}

void make_keys(const Ledger& ledger) {
  const OwnFolder keys = ledger.folder()->make_folder("keys");
  net::make_keys(keys);
  if (keys.read("version") != version()) keys.replace("version", version(), Durability::cached);
}

/// Whether a finished job has left no checkpoint to repeat its end from. The default scratch is
/// cleared, and so are the versions of its own files that a checkpoint would read.
bool is_spent(const Request& request, const job::Summary& summary) {
  const Machines& machines = request.machines;
  const bool cleared = machines.scratch.empty() && !machines.simulated;
  return cleared || !summary.leftovers.empty();
}

/// Whether a finished job's outputs are where they are wanted.
bool outputs_stand(const Request& request, const job::Summary& summary, const Json& earlier) {
  return earlier.value("output", "") == request.job.output_directory &&
         std::ranges::all_of(summary.outputs, [](auto& path) { return fs::exists(path); });
}

/// The inputs that the job itself has replaced, by name.
std::set<std::string> replaced_inputs(const job::Inputs& inputs, const job::Summary& summary) {
  std::set<std::string> written, replaced;
  for (const std::string& path : summary.outputs) written.insert(files::entry_of(path));
  for (const auto& [name, input] : inputs)
    for (const std::string& entry : files::Originals("").follow(input.path).entries)
      if (written.contains(entry)) replaced.insert(name);
  return replaced;
}

/// The workers would notice too, but by then the job would no longer count as finished.
void require_unchanged(const job::Input& input, bool is_replaced, const Ledger& ledger) {
  // This machine's own system libraries need not be those of the job's machines.
  const bool is_systems = input.path.starts_with("/lib") || input.path.starts_with("/usr/lib");
  if ((input.kind == job::Input::Kind::library && is_systems) || !files::has_changed(input)) return;
  throw Refusal(fmt::format(
      "refusing to run the finished job in {} again, because {} has changed since the job read "
      "it{}. Put the old file back, or start afresh with another --job",
      ledger.directory().string(), input.description(),
      is_replaced ? " (the job itself wrote to it)" : ""));
}

/// Shows a spent job's log if its results stand, for a user who was detached when it finished.
/// Otherwise the job runs again, and finds that it must do so from the start.
std::optional<Outcome> recall(Request& request, const Ledger& ledger) {
  const std::optional<Json> earlier = ledger.description();
  const auto state = ledger.state();
  const auto summary = ledger.summary();
  if (!earlier || !earlier->value("checkpoints", false) || !state ||
      state->state != JobState::finished || !summary)
    return std::nullopt;
  settle(request, earlier);
  const job::Inputs inputs = ledger.inputs().read();
  const std::set<std::string> replaced = replaced_inputs(inputs, *summary);
  const bool stands = is_spent(request, *summary) && outputs_stand(request, *summary, *earlier) &&
                      std::ranges::none_of(replaced, [&](const std::string& name) {
                        return ledger.changed_since_end(inputs.at(name).path);
                      });
  for (const auto& [name, input] : inputs)
    if (!stands || !replaced.contains(name))
      require_unchanged(input, replaced.contains(name), ledger);
  if (!is_spent(request, *summary)) return std::nullopt;
  Display display(request);
  if (!stands) {
    display.say("the job finished earlier, but its files have changed, so it runs from the start");
    return std::nullopt;
  }
  ledger.remove_leftovers(*summary);  // The keeper may have died before it could.
  display.print(ledger.folder()->read(Ledger::kLog).value_or(""));
  display.say(fmt::format("the job finished earlier; remove {} to run it afresh",
                          ledger.directory().string()));
  return Outcome{.summary = *summary};
}

/// `--accept-older` answers the pause that the user has seen, if there is one.
void complete_consent(protocol::Consent& consent, const RunState& last,
                      const std::optional<protocol::Status>& live) {
  if (consent.given && live && !live->machines.empty()) {
    consent.named = live->at_stake;
  } else if (consent.given && last.at_stake >= 0) {
    consent.named = last.at_stake;
  }
  // Whatever is left of a finished job will do, since running it again cannot lose anything.
  consent.given |= last.state == JobState::finished;
}

/// A job without checkpoints has nothing to resume, so its directory may be used for any other.
void prepare(Request& request, const Ledger& ledger) {
  std::optional<Json> earlier = ledger.description();
  const bool is_described = earlier.has_value();
  const auto live = earlier ? live_status(ledger) : std::nullopt;
  if (live && live->state != JobState::waiting) {
    check_attachment(request, *earlier);
  } else {
    if (earlier && !earlier->value("checkpoints", false)) earlier.reset();
    settle(request, earlier);
  }
  // Nodes that are already waiting must keep their keys. Without checkpoints they have no records.
  if (!earlier && (is_described || has_used_keys(ledger))) {
    if (live) {
      ledger.clear();
    } else {
      forget(ledger);
    }
  }
  complete_consent(request.consent, ledger.state().value_or(RunState{}), live);
  ledger.take_order();
  // A checkpoint lists its own inputs, so a user may mend a bad one that nothing else has come of.
  if (const auto state = ledger.state();
      state && state->state == JobState::failed && ledger.folder()->read(Ledger::kLog) == "")
    ledger.inputs().clear();
  ledger.describe(describe(request));
  if (request.machines.launcher != Launcher::none) make_keys(ledger);
  ledger.folder()->replace("program.tsl", request.program_text, Durability::cached);
}

/// Returns the keeper's lock, or nothing if there is a keeper at work.
FileDescriptor lock_unless_running(const Ledger& ledger) {
  for (bool asked_to_leave = false;; std::this_thread::sleep_for(std::chrono::milliseconds(10))) {
    if (FileDescriptor lock = ledger.lock_as_keeper()) return lock;
    const auto state = ledger.state();
    if (!state || state->ended || asked_to_leave) continue;
    if (state->state == JobState::starting || !state->workers.empty() || live_status(ledger))
      return {};
    ledger.give(KeeperOrder::leave);
    asked_to_leave = true;
  }
}

/// Whoever starts afresh after such a job may not know that the inputs are no longer what they
/// were.
void warn_of_replaced_inputs(const Request& request) {
  const std::vector<std::string> originals = files::originals_left_in(request.job.input_directory);
  if (originals.empty()) return;
  Display(request).say(
      fmt::format("a job that has not finished has replaced {} in the input directory, and this "
                  "one takes them as they are now. The originals are hidden files, such as {}",
                  counted(originals.size(), "file"), originals.front()));
}

Outcome run_in_directory(Request& request) {
  constexpr int kMostKeepers = 10;
  const Ledger ledger = Ledger::make(request.job_directory);
  request.job_folder = ledger.folder();
  if (!ledger.description()) warn_of_replaced_inputs(request);
  std::optional<Viewer> viewer;
  for (int keepers = 0; keepers < kMostKeepers; ++keepers) {
    FileDescriptor lock = lock_unless_running(ledger), keeper;
    if (lock && viewer && request.machines.launcher == Launcher::none) {
      return {ExitStatus::try_later,
              "the command that ran the job was killed, and the job with it"};
    }
    if (const auto outcome = lock && !viewer ? recall(request, ledger) : std::nullopt)
      return *outcome;
    if (lock) {
      prepare(request, ledger);
    } else {
      check_attachment(request, ledger.description().value());
    }
    if (lock && request.machines.launcher == Launcher::none) return run_locally(request);
    if (!lock) ledger.give(request.consent.given ? KeeperOrder::accept_older : KeeperOrder::revive);
    if (!viewer) viewer.emplace(request);
    if (lock) keeper = start_keeper(request, std::move(lock));
    if (const auto outcome = viewer->follow(keeper.get())) return *outcome;
    request.consent = {};  // It was for the job as the user found it, not for a later pause.
  }
  throw WorldError(fmt::format("the process that keeps the job's records keeps dying; see {}",
                               ledger.node_logs().path("keeper.log")));
}

/// For a job that can never be resumed.
void remove_hidden_files(const Request& request) {
  const files::Originals originals(node::JobDirectory(request.job_folder).job_name());
  for (const std::string& place : node::output_directories(request.job))
    files::remove_prefixed(originals.prefix_in(place));
}

/// The directory is where other machines are likely to see it, and is kept only if it is of use.
Outcome run_in_new_directory(Request& request) {
  const fs::path place = request.machines.launcher == Launcher::simulated
                             ? fs::path(request.job.output_directory)
                             : fs::current_path();
  request.job_directory = place / ("tessel-job-" + unique_suffix().substr(0, 8));
  Outcome outcome = run_in_directory(request);
  if (outcome.status == ExitStatus::try_later || outcome.status == ExitStatus::bug) {
    outcome.message += fmt::format("\nTo resume, add: --job {}", request.job_directory.string());
  } else {
    std::error_code ignored;
    if (outcome.status == ExitStatus::mistake) remove_hidden_files(request);
    fs::remove_all(request.job_directory, ignored);
  }
  return outcome;
}

}  // namespace

Outcome run(Request request) {
  if (!request.job_directory.empty()) return run_in_directory(request);
  settle(request, std::nullopt);
  if (request.machines.launcher != Launcher::none) return run_in_new_directory(request);
  warn_of_replaced_inputs(request);
  return run_locally(request);
}

}  // namespace tessel::launch

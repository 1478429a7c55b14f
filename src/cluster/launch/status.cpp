#include "cluster/launch/status.h"

#include <fmt/format.h>

#include <thread>

#include "base/version.h"
#include "cluster/launch/activity.h"
#include "cluster/launch/child.h"
#include "cluster/launch/client_disk.h"
#include "cluster/launch/inquiry.h"
#include "cluster/launch/reception.h"
#include "cluster/node/job_directory.h"

namespace tessel::launch {
namespace {

namespace fs = std::filesystem;

constexpr char kStopped[] = "stopped; the same `tessel run` resumes the job";

bool has_had_nodes(const Ledger& ledger) { return ledger.folder()->has("addresses"); }

/// And no rerun is under way.
bool is_finished(const Ledger& ledger) {
  const RunState run = ledger.state().value_or(RunState{});
  return run.ended && run.state == JobState::finished;
}

protocol::Status recorded_status(const Ledger& ledger) {
  const RunState run = ledger.state().value_or(RunState{});
  protocol::Status status{run.state, run.reason, run.iteration, run.saved};
  if (run.ended) return status;
  if (!ledger.has_keeper()) {
    status.state = JobState::stopped;
  } else if (!run.workers.empty()) {
    auto& machine = status.machines.emplace_back(protocol::Status::Machine{
        .name = run.host, .pid = run.pid, .coordinator = true, .stalls = run.stalls});
    for (const int pid : run.workers) machine.workers.push_back({int(machine.workers.size()), pid});
  } else if (run.state != JobState::starting) {
    status.state = JobState::paused;
    status.reason = "no machine answers";
  }
  return status;
}

/// Nodes that have no coordinator, or one that has just started, know less than was announced.
/// Returns false if they know of a later save, which must wait because it cannot be noted.
bool add_what_is_witnessed(protocol::Status& status, const Ledger& ledger, bool is_live) {
  const node::JobDirectory directory(ledger.folder());
  const protocol::Memory memory = recall_memory(directory);
  protocol::Witness saved = memory.witnessed;
  saved.include(memory.shown);
  if (saved.generation == 0) return true;  // No client has been here: the directory may be a copy.
  const protocol::Witness known = saved;
  if (is_live) saved.include({status.saved, 0, status.generation});
  status.iteration = std::max(status.iteration, saved.iteration);
  try {
    write_in_time(ledger.directory(), [&] { directory.book().make_lasting(saved, known); });
    status.saved = saved.iteration;
    return true;
  } catch (const WorldError& error) {
    status.saved = known.iteration;
    if (status.reason.empty())
      status.reason =
          fmt::format("later saves are not shown until they can be noted: {}", error.what());
    return false;
  }
}

/// Machines save while no client listens, and the directory may be an old one. So only machines
/// that are at work know the last save, unless the job has finished or never saves.
bool is_current(const protocol::Status& status, const Ledger& ledger, bool is_live) {
  const auto description = ledger.description();
  if (description && !description->value("checkpoints", false)) return true;
  return status.state == (is_live ? JobState::running : JobState::finished);
}

/// A job that has computed everything is called finished only once its outputs are in place.
void admit_missing_outputs(protocol::Status& status, const Ledger& ledger) {
  const life::JobState facts = ledger.book().lasting_state();
  if (facts.is_finished()) return;
  status.state = ledger.has_keeper() ? JobState::ending : JobState::paused;
  status.reason =
      facts.outputs == life::JobState::Outputs::waiting
          ? "it has computed everything, and the same `tessel run` puts the last outputs in place"
          : "an output was lost before it was in place, and the same `tessel run` computes it "
            "again";
}

/// Machines of another build may be at work, and not be understood.
void name_other_build(protocol::Status& status, const Ledger& ledger) {
  const std::string build =
      ledger.description().value_or(Json::object()).value("version", version());
  if (build == version()) return;
  status.reason += fmt::format("{}the job is of Tessel {}, and only that build can tell for sure",
                               status.reason.empty() ? "" : "; ", build);
}

Json health_json(const protocol::Health& health) {
  return {{"starved", health.starved},           {"loop_s", health.loop_s},
          {"disk_busy", health.disk_busy},       {"held", health.held},
          {"round_trip_s", health.round_trip_s}, {"wake_s", health.wake_s},
          {"lost_share", health.lost_share},     {"working", health.working}};
}

Json machine_json(const protocol::Status::Machine& machine) {
  Json workers = Json::array();
  for (const auto& [rank, pid] : machine.workers) workers.push_back({{"rank", rank}, {"pid", pid}});
  for (const protocol::Stall& stall : machine.stalls) {
    for (Json& worker : workers)
      if (stall.first_rank <= worker["rank"] && worker["rank"] < stall.end_rank)
        worker["stalled"] = {
            {"line", stall.line}, {"seconds", stall.seconds}, {"waits", stall.waits}};
  }
  return {{"name", machine.name},
          {"pid", machine.pid},
          {"scratch", machine.scratch},
          {"coordinator", machine.coordinator},
          {"workers", workers},
          {"address", machine.address},
          {"slow", machine.slowness ? name_of(machine.slowness->resource) : ""},
          {"evidence", machine.slowness ? machine.slowness->evidence : ""},
          {"cost_s", std::round(10 * machine.cost_s) / 10},
          {"gauges", machine.health ? health_json(*machine.health) : Json::object()}};
}

/// A line for each run of workers that are stalled alike.
std::string stalls_text(const Json& workers) {
  std::string text;
  for (auto first = workers.begin(), end = first; first != workers.end(); first = end) {
    const Json stall = first->value("stalled", Json());
    end = std::find_if(first, workers.end(),
                       [&](const Json& one) { return one.value("stalled", Json()) != stall; });
    if (stall.is_null()) continue;
    const int rank = first->at("rank");
    const std::string line = stall["line"];
    text += fmt::format("    {}: {} for {} s{}\n",
                        end - first > 1
                            ? fmt::format("workers {} to {}", rank, rank + (end - first) - 1)
                            : fmt::format("worker {}", rank),
                        stall["waits"] ? "waiting" : "busy", stall["seconds"].dump(),
                        line.empty() ? "" : " at " + line);
  }
  return text;
}

std::string forgetful_stop() {
  return fmt::format("{}. Any such may still run, but can no longer write its outputs",
                     protocol::kForgetfulStop);
}

/// Machines that do not answer may be frozen or cut off, and not dead.
std::string stop_unconfirmed(const Ledger& ledger, StopAnswer answer) {
  const RunState run = ledger.state().value_or(RunState{});
  const bool may_run = has_had_nodes(ledger) && ledger.description() &&
                       !(run.ended && run.state == JobState::stopped &&
                         !run.reason.starts_with(protocol::kUnconfirmedStop));
  if (is_finished(ledger) || (!may_run && answer == StopAnswer::none))
    return "the job is not running";
  if (may_run) {
    const node::JobDirectory directory(ledger.folder());
    directory.mark_end();
    remove_signs_and_drafts(ledger.folder(), directory.job_name());
  }
  if (answer == StopAnswer::forgetful) return forgetful_stop();
  throw WorldError(fmt::format(
      "{}: {}", protocol::kUnconfirmedStop,
      answer == StopAnswer::none
          ? "no machine answers, so it is not running or is out of reach. Machines may still run; "
            "they can no longer write its outputs, and leave when they next see its directory"
          : "too few of its machines have confirmed the stop, and any that are out of reach may "
            "still run"));
}

}  // namespace

std::optional<protocol::Status> live_status(const Ledger& ledger) {
  if (!has_had_nodes(ledger)) return std::nullopt;
  auto status = ask_status(ledger.folder());
  for (int tries = 0; status && status->state == JobState::ending && tries < 300; ++tries) {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    status = ask_status(ledger.folder());
  }
  return status;
}

bool has_missed_the_end(const Ledger& ledger, const protocol::Status& live) {
  const auto finished = ledger.finished_as();
  return finished && finished->value("checkpoints", false) && live.state != JobState::waiting &&
         live.state != JobState::ending && live.reason != protocol::kUnrecordedEnd;
}

bool has_missed_a_stop(const Ledger& ledger, const protocol::Status& live) {
  const RunState run = ledger.state().value_or(RunState{});
  if (!run.ended || run.state != JobState::stopped ||
      (live.state != JobState::recovering && live.state != JobState::paused))
    return false;
  const auto ceiling = node::JobDirectory(ledger.folder()).book().state().memory.ceiling;
  return ceiling && live.saved <= ceiling->iteration;
}

Json status_of(const fs::path& job_directory) {
  const Ledger ledger = Ledger::find(job_directory);
  auto live = has_had_nodes(ledger) ? ask_status(ledger.folder()) : std::nullopt;
  // Nodes that wait may have been started for an export.
  if (live && is_finished(ledger) &&
      (live->state == JobState::waiting || has_missed_the_end(ledger, *live)))
    live.reset();
  if (live && has_missed_a_stop(ledger, *live)) live.reset();
  protocol::Status status = live ? *live : recorded_status(ledger);
  if (!live && has_had_nodes(ledger) && !is_finished(ledger)) name_other_build(status, ledger);
  const bool is_noted =
      !has_had_nodes(ledger) || add_what_is_witnessed(status, ledger, live.has_value());
  if (status.state == JobState::finished) admit_missing_outputs(status, ledger);
  Json machines = Json::array();
  for (const auto& machine : status.machines) machines.push_back(machine_json(machine));
  Json said{{"state", status.state}, {"reason", status.reason}, {"iteration", status.iteration},
            {"saved", status.saved}, {"machines", machines},    {"joining", status.joining}};
  if (!is_noted || !is_current(status, ledger, live.has_value())) said["may_be_behind"] = true;
  if (status.saved == 0 && ledger.state().value_or(RunState{}).has_interim_save)
    said["partly_saved"] = true;
  if (has_had_nodes(ledger)) {
    const protocol::Witness last = recall_memory(node::JobDirectory(ledger.folder())).witnessed;
    if (last.iteration == status.saved && last.point().is_inside_a_trip())
      said["later_saves"] = last.interim;
  }
  said.update(activity_of(ledger, status));
  return said;
}

std::string status_text(const Json& status) {
  const std::int64_t saved = status["saved"];
  std::string text =
      fmt::format("{} at iteration {}; {}\n", status.value("state", ""), status["iteration"].dump(),
                  saved > 0                         ? fmt::format("iteration {} is saved", saved)
                  : status.contains("partly_saved") ? "part of the first is saved"
                                                    : "no iteration is saved");
  if (status["reason"] != "") text += status.value("reason", "") + "\n";
  if (status.contains("may_be_behind"))
    text += "that is the last known here; only machines at work can tell if it has got further\n";
  for (const Json& machine : status["machines"]) {
    const std::size_t workers = machine["workers"].size();
    text += fmt::format(
        "  {:<16} pid {:<8} {:<12} {:<12} {}\n", machine.value("name", ""), machine["pid"].dump(),
        workers ? fmt::format("{} worker{}", workers, workers > 1 ? "s" : "") : "idle",
        machine["coordinator"] ? "coordinator" : "", machine.value("scratch", ""));
    if (const double cost_s = machine.value("cost_s", 0.0); cost_s >= 1)
      text += fmt::format("    has cost the job {:.0f} s of late\n", cost_s);
    if (machine["slow"] != "") text += fmt::format("    slow: {}\n", machine.value("evidence", ""));
    text += stalls_text(machine["workers"]);
  }
  for (const std::string name : status["joining"]) text += fmt::format("  {:<16} joining\n", name);
  return text + activity_text(status);
}

std::string stop(const fs::path& job_directory) {
  const Ledger ledger = Ledger::find(job_directory);
  std::optional<node::JobDirectory> directory;
  if (has_had_nodes(ledger)) directory.emplace(ledger.folder());
  // The fact comes first, since this command or the keeper may die before the machines obey. A
  // viewer would put another keeper in that one's place.
  const std::optional<life::Run> locked = ledger.kept_run();
  const life::Run named = ledger.book().state().run_to_stop(locked);
  const auto ask = [&] {
    write_in_time(ledger.directory(),
                  [&] { ledger.book().add(named, life::StopAsked{}, Durability::cached); });
  };
  const bool is_attended = locked || ledger.has_viewers();
  bool is_writable = true;
  try {
    if (is_attended) ask();
  } catch (const WorldError&) {
    is_writable = false;
    // The machines must still be told.
  }
  const StopAnswer answer = directory ? stop_job(ledger.folder()) : StopAnswer::none;
  const bool stopped = answer == StopAnswer::confirmed;
  // A command that has come meanwhile holds the lock for a later run than the one named.
  if (!stopped && !is_attended)
    return ledger.has_keeper() ? stop(job_directory) : stop_unconfirmed(ledger, answer);
  if (!stopped) ask();
  for (int tries = 0; ledger.kept_run().value_or(named + 1) <= named; ++tries) {
    if (tries >= 500 && stopped && (!is_writable || directory->has_ended())) return kStopped;
    if (tries == 3000) throw WorldError("the job has not stopped yet; see `tessel status`");
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  if (ledger.book().state().run_to_stop(ledger.kept_run()) > named) {
    if (stopped || !directory || directory->has_ended()) return kStopped;
    throw WorldError("another command has resumed the job meanwhile; stop it again");
  }
  const RunState run = ledger.state().value_or(RunState{});
  if (run.state == JobState::finished) return "the job has finished";
  if (!stopped && !run.ended) return stop_unconfirmed(ledger, answer);  // The keeper has died.
  if (!stopped && run.reason.starts_with(protocol::kForgetfulStop)) return forgetful_stop();
  if (run.reason.starts_with(protocol::kUnconfirmedStop)) {
    if (!stopped) throw WorldError(run.reason);
    return kStopped;
  }
  return run.ended ? run.reason : kStopped;
}

}  // namespace tessel::launch

#include "cluster/launch/reuse.h"

#include <fmt/format.h>

#include "base/files/fingerprint.h"
#include "base/files/listing.h"
#include "base/files/paths.h"
#include "base/version.h"
#include "cluster/launch/display.h"
#include "cluster/launch/identity.h"
#include "cluster/launch/job_files.h"
#include "cluster/launch/own_results.h"
#include "cluster/launch/records.h"
#include "cluster/launch/renaming.h"
#include "cluster/launch/restart/points.h"
#include "cluster/node/moves.h"
#include "cluster/node/output_places.h"

namespace tessel::launch {
namespace {

bool has_same_inputs(const Request& request) try {
  const Ledger ledger(request.job_folder);
  require_unchanged_inputs(request, /*has_results=*/ledger.summary().has_value());
  require_no_new_matches(ledger, written_so_far(ledger));
  return true;
} catch (const Refusal&) {
  return false;
}

OwnResults::Inputs compare_inputs(const Request& request, const Json& earlier) {
  using enum OwnResults::Inputs;
  const Ledger ledger(request.job_folder);
  const files::Places places = places_after_move(request, earlier);
  if (places.input != request.job.input_directory) return other;
  const bool has_all = places.bindings == request.job.bindings && !missing_input(ledger);
  if (has_all && has_same_inputs(request)) return same;
  if (!ledger.finished_as()) return other;
  job::Inputs named = ledger.inputs().read();
  std::set<std::string> listed;
  for (const auto& [key, input] : named)
    if (input.kind == job::Input::Kind::listing)
      for (const std::string& name : files::names_in(input))
        listed.insert(files::entry_of(std::filesystem::path(input.path) / name));
  std::erase_if(named, [&](const auto& one) {
    return one.second.kind == job::Input::Kind::library ||
           listed.contains(files::entry_of(one.second.path));
  });
  return has_all && changed_among(named, request).empty() ? other : moved_on;
}

/// A run from the start has the last values throughout, and so would put another result in place of
/// one that came of a change. Only a raised limit gives the same either way.
void require_no_steered_result(const Request& request, const Json& earlier) {
  const Ledger ledger(request.job_folder);
  const job::Changes changes = life::changes_in(ledger.book());
  const life::Values first = earlier.at("parameters");
  const life::Values latest = life::latest_values(first, changes);
  const auto steered = std::ranges::find_if(changes, [&](const job::Change& change) {
    const std::span before(changes.data(), &change);
    const auto is_raise = [&](const auto& one) {
      return life::is_raised_limit(request.limits, first, before, one.first, one.second);
    };
    return change.applied.value_or(0) > 0 &&
           !std::ranges::all_of(life::new_values(change.values, life::latest_values(first, before)),
                                is_raise);
  });
  if (steered == changes.end() || !life::new_values(request.wishes(), latest).empty() ||
      places_in(earlier) != places_in(describe(request)) || !has_same_inputs(request))
    return;
  const std::vector<job::Output> writes = job::last_writes(written_so_far(ledger).contents);
  if (files::no_longer_held(writes).size() == writes.size()) return;
  throw Refusal(fmt::format(
      "the job finished earlier, after a change to {} at iteration {}. With another option or "
      "build "
      "it would run from the start without that history, and replace its results. Choose another "
      "--output, or remove {} to do that",
      life::describe_values(steered->values), steered->applied.value_or(0),
      ledger.folder()->path()));
}

void keep_tunables(Request& request, const Json& earlier) {
  life::Values kept = life::latest_values(earlier.at("parameters"),
                                          life::changes_in(node::book_in(request.job_folder)));
  std::erase_if(kept, [&](const auto& one) {
    return !request.tunables.contains(one.first) || request.tuned.contains(one.first);
  });
  if (kept.empty()) return;
  for (const auto& [name, value] : kept) request.job.parameters[name] = value;
  Display(request).say("running from the start, and keeping " + life::describe_values(kept));
}

/// For a directory whose list of inputs has been cleared.
void begin_with(const job::Inputs& listings, const OwnResults& results, const Request& request) {
  const Ledger ledger(request.job_folder);
  for (const auto& [name, listing] : listings)
    if (!ledger.inputs().add(listing))
      throw WorldError("cannot write the list of inputs in " + ledger.folder()->path());
  const std::vector paths(results.passed_over().begin(), results.passed_over().end());
  if (paths.empty()) return;
  ledger.inputs().sync();
  remember_outputs(ledger, {.outputs = paths});
  Display(request).say("`glob` and `exists` pass over what an earlier run of this job wrote: " +
                       files::name_several(paths));
}

/// For an unfinished job that has no restart point.
void publish_from_the_start(const Request& request) {
  PublishedLog log(request.job_folder);
  const std::vector<job::Output> standing = log.standing();
  if (standing.empty()) name_leftovers(request);
  remember_versions(request.job_folder);
  forget_outputs(request.job_folder, "", known_places(request));
  // The last run may have replaced some.
  log.start_with(life::Results::of(standing, files::no_longer_held(standing), 0).standing);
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

bool goes_on_here(Request& request, const Json& earlier) {
  const Ledger ledger(request.job_folder);
  const OwnFolder& folder = *ledger.folder();
  const bool has_point = RestartPoints::is_one_in(folder);
  if (has_point && !request.keeps_points()) {
    throw Refusal(
        fmt::format("{} holds the restart point of a run on one machine, and this command cannot "
                    "go on from that. "
                    "To go on, run it on this machine, without --checkpoint off. To start from "
                    "the beginning, choose another --job or remove {}",
                    folder.path(), folder.path(RestartPoints::kFolder)));
  }
  // Another job would leave this one's inputs half replaced.
  const bool has_outputs = ledger.book().state().outputs == life::JobState::Outputs::waiting;
  if (has_outputs && !request.keeps_points())
    throw Refusal(fmt::format(
        "the job in {} has yet to publish its outputs. Give its own command again", folder.path()));
  if (!request.keeps_points() || has_used_keys(ledger)) return false;
  Request same = request;
  try {
    settle(same, earlier);
  } catch (const std::runtime_error&) {
    if (has_point || has_outputs) throw;
    return false;
  }
  node::note_places(folder, places_in(earlier), places_in(describe(same)));
  const bool has_work = has_outputs || (has_point && !ledger.finished_as());
  if (!has_work && !has_same_inputs(same)) return false;
  request = std::move(same);
  return true;
}

void prepare_run_here(const Request& request) {
  const Ledger ledger(request.job_folder);
  const bool has_point = RestartPoints::is_one_in(*ledger.folder());
  OwnResults results(request, describe(request));
  const job::Inputs listings = has_point ? job::Inputs() : results.hand_on([&] {
    return missing_input(ledger) ? OwnResults::Inputs::other : OwnResults::Inputs::same;
  });
  if (const life::JobState facts = ledger.book().state(); facts.finish)
    ledger.reopen(facts.run, facts.turn + 1);
  else if (!has_point)
    publish_from_the_start(request);
  ledger.inputs().clear();
  begin_with(listings, results, request);
  ledger.clear_log();
}

void begin_another_job(Request& request, const std::optional<Json>& earlier, bool are_waiting) {
  const Ledger ledger(request.job_folder);
  const bool has_finished = earlier && ledger.finished_as();
  const bool is_same_build = earlier && earlier->value("version", "") == version();
  settle(request);
  if (!earlier && !has_used_keys(ledger) && ledger.book().state().run == 0) return;
  request.require_sound_files();
  std::optional<OwnResults> results;
  if (earlier) results.emplace(request, *earlier).require_first_inputs();
  const bool is_alike = earlier && is_same_computation(request, *earlier);
  if (is_alike && has_finished) require_no_steered_result(request, *earlier);
  if (is_alike) keep_tunables(request, *earlier);
  if (earlier && is_same_build && !has_used_keys(ledger))
    node::note_places(*ledger.folder(), places_in(*earlier), places_after_move(request, *earlier));
  const auto compare = [&] {
    return is_alike ? compare_inputs(request, *earlier) : OwnResults::Inputs::other;
  };
  const job::Inputs listings = results ? results->hand_on(compare) : job::Inputs();
  if (is_same_build && !has_finished && !has_used_keys(ledger)) name_leftovers(request);
  // Without job.json it may be what is left of a copy, and list the places of its original.
  if (!earlier) node::OutputPlaces(ledger.folder()).clear();
  if (!earlier && has_used_keys(ledger))
    node::OutputPlaces(ledger.folder()).add(request.job.output_directory);
  if (!has_used_keys(ledger)) forget_outputs(ledger.folder(), "", known_places(request));
  RestartPoints::remove(*ledger.folder());
  Attic(ledger.folder()).clear();
  ledger.clear();
  if (earlier) {
    Request old = request;
    old.job.parameters = earlier->at("parameters");
    Records records(old);
    life::forget_history(ledger.book(), records);
  }
  // Nodes compare builds only when they start.
  const bool may_be_copied = is_same_build && request.machines.launcher == Launcher::user;
  if (!are_waiting && may_be_copied) forget_earlier_run(request);
  if (!is_same_build || (!are_waiting && !may_be_copied)) forget_keys(request);
  if (results) begin_with(listings, *results, request);
}

}  // namespace tessel::launch

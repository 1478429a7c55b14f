#include "cluster/launch/job_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <ranges>
#include <set>

#include "base/files/fingerprint.h"
#include "cluster/node/job_directory.h"

namespace tessel::launch {
namespace {

/// This machine's own system libraries need not be those of the job's machines.
bool is_system_library(const job::Input& input) {
  return input.kind == job::Input::Kind::library &&
         (input.path.starts_with("/lib") || input.path.starts_with("/usr/lib"));
}

std::size_t count_overwritten(const job::Inputs& inputs) {
  return std::ranges::count(inputs | std::views::values, job::Input::Kind::overwritten,
                            &job::Input::kind);
}

/// Empty if all that were not confirmed are in place.
std::string name_missing_outputs(const job::Summary& summary) {
  std::set<std::string> paths;
  for (const job::Output& output : summary.contents) {
    if (output.is_unconfirmed && !paths.contains(output.path) &&
        files::hash_now(output) != output.hash)
      paths.insert(output.path);
  }
  if (paths.empty()) return "";
  std::string words =
      *paths.begin() + " here is not what it wrote while this machine was out of its reach";
  if (paths.size() > 1) words += fmt::format(" (nor are {} more of its outputs)", paths.size() - 1);
  return words;
}

/// Of the first that is, among those that were confirmed and written before that iteration.
std::string name_overwritten_output(const job::Summary& summary, std::int64_t before) {
  for (const job::Output& output : summary.contents) {
    if (!output.is_unconfirmed && output.iteration < before && files::is_overwritten(output))
      return to_string(files::Location{output.path, output.dataset}) +
             " has been overwritten since the job wrote it";
  }
  return "";
}

/// Empty if all the outputs are in order.
std::string complaint_about_outputs(const job::Summary& summary) {
  if (const std::string word = name_overwritten_output(summary, summary.iterations); !word.empty())
    return word + ". Its other results stand. The same command computes that again";
  if (const std::string missing = name_missing_outputs(summary); !missing.empty())
    return missing +
           ". If you have moved that away, nothing is amiss. If not, the same command computes it "
           "again";
  return "";
}

files::Originals originals_of(const Ledger& ledger) {
  if (!ledger.folder()->has("keys")) return {"", ""};
  const node::JobDirectory directory(ledger.folder());
  return {directory.job_name(), directory.job_secret()};
}

}  // namespace

void require_unchanged_inputs(const Ledger& ledger, bool has_results) {
  const job::Inputs inputs = ledger.inputs().read();
  if (inputs.empty()) return;
  const files::Originals originals = originals_of(ledger);
  std::vector<std::string> outputs = ledger.summary().value_or(job::Summary{}).outputs;
  std::set<std::string> left_out;
  if (has_results)
    for (const std::string& path : outputs) left_out.insert(files::entry_of(path));
  for (const auto& [name, input] : inputs) {
    if (input.kind != job::Input::Kind::overwritten) continue;
    outputs.push_back(input.path);
    left_out.insert(files::entry_of(input.path));
  }
  try {
    for (const auto& [name, input] : inputs)
      if (!is_system_library(input) && !left_out.contains(files::entry_of(input.path)))
        files::expect_unchanged(input, originals, outputs);
  } catch (const UserError& change) {
    // A job that is running may have overwritten it meanwhile.
    if (count_overwritten(ledger.inputs().read()) > count_overwritten(inputs))
      return require_unchanged_inputs(ledger, has_results);
    throw Refusal(
        fmt::format("{}. If the job has done with that input, moving the file away lets it go on",
                    change.what()));
  }
}

std::optional<job::Input> missing_input(const Ledger& ledger) {
  for (const auto& [name, input] : ledger.inputs().read()) {
    if (input.kind != job::Input::Kind::library && files::stamp_of(input.path).value == 0)
      return input;
  }
  return std::nullopt;
}

std::optional<job::Output> output_at_risk(const Ledger& ledger, const job::Summary& summary) {
  const std::int64_t saved = ledger.state().value_or(RunState{}).saved;
  for (const job::Output& output : summary.contents) {
    if (output.is_rewritten && output.iteration >= saved && files::stands(output)) return output;
  }
  return std::nullopt;
}

LostOutputs lost_outputs(const job::Summary& summary) {
  LostOutputs lost = LostOutputs::none;
  for (const job::Output& output : summary.contents) {
    if (files::stands(output)) continue;
    if (output.iteration < summary.iterations) return LostOutputs::earlier;
    lost = LostOutputs::last;
  }
  return lost;
}

void require_arrived_outputs(const job::Summary& summary) {
  std::string complaint = complaint_about_outputs(summary);
  if (complaint.empty()) return;
  if (const auto originals = originals_left_by(summary); !originals.empty()) {
    complaint +=
        ", once you have put back any input that the job has replaced. The originals are hidden "
        "files, such as " +
        *originals.begin();
  }
  throw Refusal("the job has finished, but " + complaint);
}

std::set<std::string> originals_left_by(const job::Summary& summary) {
  std::set<std::string> originals;
  if (summary.leftovers.empty()) return originals;
  for (const std::string& place : files::directories_of(summary.outputs)) {
    for (const std::filesystem::path path : files::originals_left_in(place))
      if (path.filename().string().starts_with(summary.leftovers)) originals.insert(path);
  }
  return originals;
}

std::set<std::string> originals_needed_by(const job::Summary& summary) {
  std::set<std::string> originals = originals_left_by(summary);
  try {
    if (!originals.empty() && complaint_about_outputs(summary).empty()) originals.clear();
  } catch (const std::runtime_error&) {
    // The command says why the outputs cannot be checked.
  }
  return originals;
}

std::string word_of_lost_outputs(const job::Summary& summary, ExitStatus status) try {
  std::string word = name_missing_outputs(summary);
  // A crash may have come between a write and its report.
  if (word.empty() && status == ExitStatus::mistake)
    word = name_overwritten_output(summary, std::numeric_limits<std::int64_t>::max());
  if (word.empty()) return "";
  return "The job had written outputs before that, but " + word +
         ". To compute that again, start afresh with another --job";
} catch (const std::runtime_error& error) {
  return fmt::format("The job's earlier outputs could not be checked: {}", error.what());
}

std::optional<std::string> HeardInputs::hear(const std::vector<job::Input>& inputs) {
  for (const job::Input& input : inputs) {
    if (const job::Input* earlier = job::contradiction(known_, input))
      return job::refusal_of(*earlier);
    if (known_.emplace(input.name(), input).second) unlisted_.push_back(input);
  }
  list_all();
  return std::nullopt;
}

bool HeardInputs::list_all() {
  std::erase_if(unlisted_, [&](const job::Input& input) { return list_.add(input); });
  return unlisted_.empty();
}

}  // namespace tessel::launch

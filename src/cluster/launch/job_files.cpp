#include "cluster/launch/job_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/encoding.h"
#include "base/files/fingerprint.h"
#include "base/files/listing.h"
#include "base/files/paths.h"

namespace tessel::launch {

namespace {

constexpr char kEarlierOutputs[] = "outputs.earlier";

files::Names outputs_of_all_runs(const Ledger& ledger, const job::Summary& summary) {
  const auto earlier =
      encoding::decode<files::Names>(ledger.folder()->read(kEarlierOutputs).value_or(""));
  files::Names latest = summary.outputs;
  std::ranges::sort(latest);
  return files::united(earlier.value_or(files::Names()), latest);
}

}  // namespace

void remember_outputs(const Ledger& ledger, const job::Summary& summary) {
  ledger.folder()->replace(kEarlierOutputs, encoding::encode(outputs_of_all_runs(ledger, summary)));
}

void require_unchanged_inputs(const Ledger& ledger, bool has_results) {
  const job::Inputs inputs = ledger.inputs().read();
  if (inputs.empty()) return;
  const std::vector<std::string> outputs = ledger.summary().value_or(job::Summary{}).outputs;
  std::set<std::string> replaced;
  if (has_results)
    for (const std::string& path : outputs) replaced.insert(files::entry_of(path));
  const auto is_replaced = [&](const std::string& path) {
    return replaced.contains(files::entry_of(path));
  };
  try {
    for (const auto& [name, input] : inputs) {
      if (input.is_system_library() || is_replaced(input.path)) continue;
      if (input.kind == job::Input::Kind::linked_dataset &&
          std::ranges::any_of(files::linked_files({input.path, input.chosen}), is_replaced))
        continue;
      files::expect_unchanged(input, outputs);
    }
  } catch (const UserError& change) {
    throw Refusal(
        fmt::format("{}. If the job has done with that input, moving the file away lets it go on",
                    change.what()));
  }
}

void require_no_new_matches(const Ledger& ledger, const job::Summary& summary) {
  std::optional<files::WrittenNames> outputs;
  for (const auto& [name, input] : ledger.inputs().read()) {
    if (input.kind != job::Input::Kind::listing) continue;
    if (!outputs) {
      outputs.emplace(input.path);
      for (const std::string& path : outputs_of_all_runs(ledger, summary)) outputs->add(path, 1);
    }
    const files::Names seen = files::united(files::names_in(input), outputs->find(input.dataset));
    for (const std::string& match : files::find_matches(input.path, input.dataset))
      if (!std::ranges::binary_search(seen, match))
        throw Refusal(fmt::format(
            "the job finished earlier without {}, which was not in {} when it looked. Its outputs "
            "are left as they are. To take that file in, start afresh with another --job",
            match, input.path));
  }
}

std::optional<job::Input> missing_input(const Ledger& ledger) {
  for (const auto& [name, input] : ledger.inputs().read()) {
    if (input.kind == job::Input::Kind::listing) continue;
    if (input.kind != job::Input::Kind::library && files::stamp_of(input.path).value == 0)
      return input;
  }
  return std::nullopt;
}

std::optional<job::Output> output_at_risk(const Ledger& ledger, const job::Summary& summary) {
  const std::int64_t saved = ledger.state().value_or(RunState{}).saved;
  for (const job::Output& output : job::last_writes(summary.contents)) {
    if (output.revision > 0 && output.iteration >= saved && files::no_longer_held({output}).empty())
      return output;
  }
  return std::nullopt;
}

LostOutputs lost_outputs(const job::Summary& summary) {
  LostOutputs lost = LostOutputs::none;
  for (const job::Output& output : files::no_longer_held(summary.contents)) {
    if (output.iteration < summary.iterations) return LostOutputs::earlier;
    lost = LostOutputs::last;
  }
  return lost;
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

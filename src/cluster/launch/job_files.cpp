#include "cluster/launch/job_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/encoding.h"
#include "base/files/fingerprint.h"
#include "base/files/footprint.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/listing.h"
#include "base/files/paths.h"
#include "base/files/write_table.h"
#include "base/sealed.h"
#include "cluster/launch/child.h"
#include "cluster/launch/publishing.h"
#include "cluster/node/moves.h"
#include "runtime/loaded_kernels.h"

namespace tessel::launch {

namespace {

constexpr char kEarlierOutputs[] = "outputs.earlier", kDoubtedInputs[] = "inputs.doubted",
               kLengthenedInputs[] = "inputs.lengthened";

/// The lines of a job that has failed, and the names of the inputs that it read after them.
constexpr char kLastInputs[] = "inputs.last";
using LastInputs = std::pair<std::int64_t, std::set<std::string>>;

files::Names outputs_of_all_runs(const Ledger& ledger, const job::Summary& summary) {
  const auto earlier =
      encoding::decode<files::Names>(ledger.folder()->read(kEarlierOutputs).value_or(""));
  const files::Relocation moved = node::relocation_in(*ledger.folder());
  std::set<std::string> all(summary.outputs.begin(), summary.outputs.end());
  for (const std::string& path : earlier.value_or(files::Names())) all.insert(moved(path));
  return {all.begin(), all.end()};
}

job::Inputs inputs_in(const OwnFolder& folder, const char* name) {
  return node::relocation_in(folder)(
      decode_sealed<job::Inputs>(folder.read(name).value_or("")).value_or(job::Inputs()));
}

using Libraries = std::map<std::string, std::string>;  // Their paths, by `Input::called`.

/// Those that a worker would load if it started here and now. There are none if it could not.
Libraries libraries_here(const job::Job& job) {
  const auto load = [&] {
    return encoding::encode(
        runtime::LoadedKernels(job, plan::decode(job.executable.plan)).libraries());
  };
  const std::optional<std::string> answer = answer_of_child(load, std::chrono::minutes(10));
  return encoding::decode<Libraries>(answer.value_or("")).value_or(Libraries());
}

/// What is wrong with each input that has changed, by its name. A library's name may lead to
/// another folder than it did.
std::map<std::string, std::string> changes_of(const job::Inputs& inputs, const Request& request,
                                              const std::vector<std::string>& outputs) {
  const bool runs_here = request.machines.launcher == Launcher::none ||
                         request.machines.launcher == Launcher::simulated;
  std::optional<Libraries> libraries;
  std::map<std::string, std::string> changes;
  for (const auto& [name, read] : inputs) {
    job::Input input = read;
    if (input.kind == job::Input::Kind::library) {
      if (read.is_system_library() && !runs_here) continue;
      if (!libraries) libraries = libraries_here(request.job);
      if (libraries->contains(name)) input.path = libraries->at(name);
      // Workers with checkpoints check those themselves.
      if (read.is_system_library() && input.is_system_library() && !request.keeps_points())
        continue;
    }
    try {
      files::expect_unchanged(input, outputs);
    } catch (const UserError& change) {
      changes[name] = change.what();
    }
  }
  return changes;
}

}  // namespace

void remember_outputs(const Ledger& ledger, const job::Summary& summary) {
  ledger.folder()->replace(kEarlierOutputs, encoding::encode(outputs_of_all_runs(ledger, summary)));
}

job::Inputs replaced_inputs(const Ledger& ledger, const job::Summary& summary) {
  job::Inputs inputs = ledger.inputs().read();
  if (inputs.empty()) return {};
  std::map<std::string, std::vector<std::string>> written;  // The datasets, by file.
  for (const job::Output& write : summary.contents)
    written[files::entry_of(write.file.path)].push_back(write.dataset);
  const auto is_written = [&](const std::string& path) {
    return written.contains(files::entry_of(path));
  };
  const auto is_replaced = [&](const job::Input& input) {
    if (input.kind == job::Input::Kind::linked_dataset &&
        std::ranges::any_of(files::linked_files({input.path, input.chosen}), is_written))
      return true;
    if (!is_written(input.path)) return false;
    const std::vector<std::string>& datasets = written.at(files::entry_of(input.path));
    const std::string name = (std::filesystem::path("/") / input.chosen).lexically_normal();
    if (!input.is_part_of_file() || datasets.front().empty() ||
        std::ranges::count(datasets, name) > 0)
      return true;
    try {
      return !files::aliases_among({input.path, name}, datasets).empty();
    } catch (const std::runtime_error&) {
      return false;  // It is gone, or has changed.
    }
  };
  std::erase_if(inputs, [&](const auto& entry) { return !is_replaced(entry.second); });
  return inputs;
}

job::Inputs lengthened_inputs(const Ledger& ledger) {
  return inputs_in(*ledger.folder(), kLengthenedInputs);
}

void note_lengthened_inputs(const Ledger& ledger, const std::vector<job::Output>& writes) {
  std::map<std::string, std::map<std::string, files::Shape>> shapes;  // By file and dataset.
  for (const job::Output& write : job::last_writes(writes))
    if (write.waits && !write.dataset.empty())
      shapes[files::entry_of(write.file.path)][write.dataset] =
          files::shape_of_dataset(write.placement);
  std::erase_if(shapes, [](const auto& file) {
    return !files::would_lengthen_a_dimension(file.first, file.second);
  });
  if (shapes.empty()) return;
  job::Inputs lengthened =
      lengthened_inputs(ledger);  // An earlier command may have published some.
  for (auto [name, input] : ledger.inputs().read()) {
    if (input.kind != job::Input::Kind::dataset) continue;
    const auto file = shapes.find(files::entry_of(input.path));
    if (file == shapes.end() || file->second.contains(files::full_name(input.chosen))) continue;
    files::Location padded{input.path, input.chosen};
    padded.grown = files::grown_shape(padded, file->second);
    if (padded.grown.empty() || unchanged_among({{name, input}}).empty()) continue;
    input.hash = files::hash_hdf5_values(padded, {});
    lengthened[name] = input;
  }
  ledger.folder()->replace(kLengthenedInputs, encode_sealed(lengthened));
}

job::Inputs unchanged_among(job::Inputs inputs) {
  std::erase_if(inputs, [](const auto& one) {
    const job::Input& input = one.second;
    return files::stamp_of(input.path).value == 0 ||
           files::hash_share(input, input.path, files::Acquaintance::itself) != input.hash;
  });
  return inputs;
}

job::Inputs changed_among(const job::Inputs& inputs, const Request& request) {
  job::Inputs changed;
  for (const auto& [name, what] : changes_of(inputs, request, {})) changed[name] = inputs.at(name);
  return changed;
}

void require_unchanged_inputs(const Request& request, bool has_results) {
  const Ledger ledger(request.job_folder);
  job::Inputs inputs = ledger.inputs().read();
  if (inputs.empty()) return;
  const job::Summary summary = ledger.summary().value_or(job::Summary{});
  if (has_results) {
    for (const auto& [name, input] : replaced_inputs(ledger, summary)) inputs.erase(name);
    for (const auto& [name, input] : unchanged_among(lengthened_inputs(ledger))) inputs.erase(name);
  }
  if (const auto changes = changes_of(inputs, request, outputs_of_all_runs(ledger, summary));
      !changes.empty())
    throw Refusal(changes.begin()->second +
                  ". If the job has done with that input, moving the file away lets it go on");
}

void doubt_inputs(const Ledger& ledger) {
  job::Inputs inputs = ledger.inputs().read();
  const std::int64_t lines = ledger.log_length().lines;
  job::Inputs firm = ledger.folder()->read(Ledger::kPrinted) == "" ? job::Inputs() : inputs;
  if (const auto last = decode_sealed<LastInputs>(ledger.folder()->read(kLastInputs).value_or(""));
      last && last->first == lines)
    for (const std::string& name : last->second) firm.erase(name);
  // A search stands unless the user has changed its answer.
  for (const auto& [name, input] : inputs)
    if (input.kind == job::Input::Kind::listing && !firm.contains(name) &&
        files::names_in(input) == files::find_matches(input.path, input.dataset))
      firm[name] = input;
  if (firm.size() == inputs.size()) return;
  inputs.merge(inputs_in(*ledger.folder(), kDoubtedInputs));
  ledger.folder()->replace(kDoubtedInputs, encode_sealed(inputs));
  ledger.inputs().clear();
  for (const auto& [name, input] : firm) ledger.inputs().add(input);
  ledger.inputs().sync();
}

job::Inputs outdated_inputs(const Request& request) {
  job::Inputs doubted = inputs_in(*request.job_folder, kDoubtedInputs);
  if (doubted.empty()) return {};
  for (const auto& [name, input] : Ledger(request.job_folder).inputs().read()) doubted.erase(name);
  return changed_among(doubted, request);
}

/// Each failure replaces that file, though perhaps with the same bytes.
std::uint64_t hash_of_doubts(const OwnFolder& job) {
  const auto status = status_if_present(job.path() + "/" + kDoubtedInputs);
  if (!status) return 0;
  return hash_text(
      fmt::format("{} {} {}", status->st_ino, status->st_mtim.tv_sec, status->st_mtim.tv_nsec));
}

void require_no_new_matches(const Ledger& ledger, const job::Summary& summary) {
  std::optional<files::Footprint> own;  // What `exists` missed, the job may have gone on to write.
  const auto is_own = [&](const job::Input& listing, const std::string& match) {
    if (!own) {
      own.emplace(listing.path, listing.path);
      // A file that has taken an output's place may be the one that the job was looking for.
      std::set<std::string> changed;
      for (const job::Output& write : files::no_longer_held(summary.contents))
        if (write.dataset.empty() && files::stamp_of(write.file.path).value != 0)
          changed.insert(write.file.path);
      for (const std::string& path : outputs_of_all_runs(ledger, summary))
        if (!changed.contains(path)) own->add_write(path, 1);
    }
    return own->first_write(match) != 0;
  };
  for (const auto& [name, input] : ledger.inputs().read()) {
    if (input.kind != job::Input::Kind::listing) continue;
    const files::Names first = files::names_in(input);
    for (const std::string& match : files::find_matches(input.path, input.dataset))
      if (!std::ranges::binary_search(first, match) && !is_own(input, match))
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

std::optional<std::string> HeardInputs::hear(const std::vector<job::Input>& inputs) {
  for (const job::Input& input : inputs) {
    if (const job::Input* earlier = job::contradiction(known_, input))
      return job::refusal_of(*earlier);
    if (const auto old = outdated_.find(input.name());
        old != outdated_.end() && old->second.hash == input.hash)
      return job::refusal_of(input);
    if (!known_.emplace(input.name(), input).second) continue;
    unlisted_.push_back(input);
    after_last_line_.insert(input.name());
  }
  list_all();
  return std::nullopt;
}

void HeardInputs::note_failure(const Ledger& ledger) const try {
  if (!after_last_line_.empty())
    ledger.folder()->replace(
        kLastInputs, encode_sealed(LastInputs(ledger.log_length().lines, after_last_line_)));
} catch (const WorldError&) {
  return;
}

bool HeardInputs::list_all() {
  std::erase_if(unlisted_, [&](const job::Input& input) { return list_.add(input); });
  return unlisted_.empty();
}

}  // namespace tessel::launch

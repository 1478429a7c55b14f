#include "simulator/histories/historian.h"

#include <algorithm>

#include "base/files/location.h"

namespace tessel::simulator {

void Historian::show_line(std::size_t number, std::uint64_t line) {
  if (number == known.lines.size()) known.lines.push_back(line);
  if (number < known.lines.size() && known.lines[number] != line)
    throw BrokenRule("a line that was shown came again with another value");
}

void Historian::publish(const std::string& path, const FakeFile& next) const {
  const life::JobState facts = project_.book.state();
  for (const auto& [dataset, version] : next.datasets)
    if (facts.outputs != life::JobState::Outputs::waiting && version.number > covered_writes_ &&
        project_.value_at(path, dataset) != version.value)
      throw BrokenRule("a write was published before a save covered it");
  // One that the user has removed is written afresh, by each replay.
  if (!known.results.contains(path) || removed.contains(path) || written_afresh_.contains(path))
    return;
  for (const auto& [dataset, version] : known.results.at(path).datasets) {
    if (project_.value_at(path, dataset) != version.value) continue;
    if (!next.datasets.contains(dataset) || next.datasets.at(dataset).value != version.value)
      throw BrokenRule("an earlier write replaced an intact result");
  }
}

void Historian::start(std::int64_t iteration) {
  if (!project_.has_first_model()) throw BrokenRule("the job was applied to its own result");
  if (iteration < known.saved) throw BrokenRule("saved work was thrown away");
  known.has_seen_end = false;
  const auto stands = [&](const auto& result) {
    const FakeFiles& files = project_.outputs.files;
    return files.contains(result.first) &&
           files.at(result.first).datasets == result.second.datasets;
  };
  if (std::exchange(known.is_finished, false) && std::ranges::all_of(known.results, stands))
    throw BrokenRule("a job whose results stand was computed again");
}

void Historian::succeed(const job::Changes& changes) {
  FakeProgram twin = project_.program();
  for (auto state = FakeProgram::State::iterating; state != FakeProgram::State::finished;
       state = twin.step()) {
    if (state == FakeProgram::State::failed) throw BrokenRule("the history that is recorded fails");
    twin.tune(changes);
  }
  if (twin.made() != changes) throw BrokenRule("the changes were not made where they are recorded");
  if (!std::ranges::includes(twin.values(), known.values))
    throw BrokenRule("a value was forgotten");
  if (twin.lines() != project_.directory.log) throw BrokenRule("the log is of another history");

  FakeFiles expected;
  for (const auto& [write, value] : twin.writes())
    expected[write.file.path].datasets[write.dataset] = {write.number, value};
  for (const auto& [path, file] : expected)
    for (const auto& [dataset, version] : file.datasets)
      if (project_.value_at(path, dataset) != version.value &&
          !((may_pass_for_the_users || removed.contains(path)) && is_named(path)))
        throw BrokenRule("status 0 without a result, in " + path);
  for (const auto& [path, file] : project_.outputs.files) {
    for (const auto& [dataset, version] : file.datasets) {
      const bool is_expected = expected.contains(path) && expected[path].datasets.contains(dataset);
      if (is_expected || version.number == 0 || disowned_.contains(version.value)) continue;
      if (!excused_.contains(version.value))
        throw BrokenRule("an output of another history stays, in " + path);
      if (!is_named(to_string(files::Location{path, dataset})))
        throw BrokenRule("an output of another history is not named, in " + path);
    }
  }
  known.results = expected;
  known.is_finished = known.has_seen_end = true;
  removed.clear();
  written_afresh_.clear();
}

std::set<std::uint64_t> Historian::values_of_outputs() const {
  std::set<std::uint64_t> values;
  for (const FakeFiles* files : {&project_.outputs.files, &project_.outputs.stage})
    for (const auto& [path, file] : *files)
      for (const auto& [dataset, version] : file.datasets) values.insert(version.value);
  return values;
}

bool Historian::is_named(const std::string& name) const {
  const std::string& word = project_.directory.missing_outputs;
  return word.find(name) != std::string::npos ||
         (removed.contains(name) && word.find(" more") != std::string::npos);
}

void Historian::forget_file(const std::string& path) { written_afresh_.insert(path); }

}  // namespace tessel::simulator

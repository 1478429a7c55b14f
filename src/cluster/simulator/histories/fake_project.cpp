#include "cluster/simulator/histories/fake_project.h"

#include <fmt/format.h>

#include "base/hash.h"
#include "cluster/life/refusal.h"

namespace tessel::simulator {
namespace {

using life::Course;

std::uint64_t hash_in(const FakeFiles& files, const std::string& name) {
  if (!files.contains(name)) return 0;
  std::uint64_t hash = 1;
  for (const auto& [dataset, version] : files.at(name).datasets)
    hash = hash_text(dataset, hash ^ version.value);
  return hash;
}

}  // namespace

void FakeFrontier::write(const job::Place& place, Durability durability) {
  directory_.frontier = place;
  between_("");
  if (durability == Durability::synced) directory_.synced_frontier = place;
  between_(
      fmt::format("sets the frontier to iteration {}, line {}", place.iterations, place.lines));
}

FakeProject::FakeProject(Clock& chance, Setting setting)
    : setting(std::move(setting)),
      shelf(std::make_shared<FakeShelf>(chance, this->setting.between)) {
  outputs.files[FakeProgram::kModel] = make_file("", {0, this->setting.model});
}

std::uint64_t FakeProject::value_at(const std::string& path, const std::string& dataset) const {
  const auto file = outputs.files.find(path);
  if (file == outputs.files.end() || !file->second.datasets.contains(dataset)) return 0;
  return file->second.datasets.at(dataset).value;
}

void FakeProject::keep_counts(files::Publisher& publisher) {
  if (!setting.is_on_one_machine)
    directory.name_of_counts = fmt::format("job-{}", directory.restarts);
  else if (directory.name_of_counts.empty())
    directory.name_of_counts = std::to_string(++stamps_);
  publisher.keep_counts(directory.name_of_counts, "out", /*are_lasting=*/true);
}

void FakeProject::finish(files::Publisher& publisher) {
  book.publish([&](const std::string& /*list*/) {
    publisher.finish(directory.summary.contents);
    directory.word_of_departed = publisher.word_of_departed(directory.summary.contents);
    if (!directory.word_of_departed.empty()) say(directory.word_of_departed);
  });
  clear();
  if (!setting.is_on_one_machine) return forget_outputs();
  outputs.stage.clear();
  outputs.counts.erase(directory.name_of_counts);
}

void FakeProject::forget_outputs() {
  book.abandon_outputs();
  outputs.stage.clear();
  outputs.counts.erase(std::exchange(directory.name_of_counts, {}));
  setting.between("removes the hidden files");
  directory.published.clear();
  directory.standing.clear();
}

void FakeProject::cut_power() {
  shelf->cut_power();
  directory.frontier = directory.synced_frontier;
}

void FakeProject::set_first_values(const life::Values& values) {
  directory.first = values;
  setting.between("begins with " + life::describe_values(values));
}

void FakeProject::shorten_log(const life::Lasting& length) {
  directory.synced_lines = std::min<std::size_t>(directory.synced_lines, length.lines);
  setting.between(fmt::format("shortens the log to {}", directory.synced_lines));
}

bool FakeProject::publish_the_rest() try {
  if (book.state().outputs != life::JobState::Outputs::waiting) return false;
  files::Publisher publisher(*this, *this);
  keep_counts(publisher);
  finish(publisher);
  return true;
} catch (const files::LostOutput&) {
  return false;
}

life::Results FakeProject::results(bool are_fresh) {
  if (are_fresh) return {};
  std::vector<job::Output> gone = directory.summary.contents;
  std::erase_if(gone, [&](const job::Output& write) { return holds(write); });
  return life::Results::of(directory.summary.contents, gone, directory.summary.iterations);
}

bool FakeProject::has_whole_log() {
  if (!has_lines_of_end()) return false;
  directory.synced_lines = directory.lines_at_end;
  return true;
}

bool FakeProject::may_have_checkpoint() {
  return !setting.is_on_one_machine || directory.restart_point;
}

void FakeProject::require_inputs(Course course) {
  if (course != Course::show_log && !has_first_model())
    throw life::Refusal("the model has changed");
}

void FakeProject::reopen(Course course, const std::vector<job::Output>& standing) {
  files::Publisher(*this, *this).remember_versions(directory.summary.contents);
  forget_outputs();
  setting.between("forgets what it has published");
  if (course == Course::from_the_start) {
    directory.restart_point.reset();
    ++directory.restarts;
    setting.between("forgets its checkpoints");
  }
  directory.standing = standing;
  setting.between("notes what stands");
}

std::string FakeProject::keep(const std::string& path) {
  if (!outputs.files.contains(path)) return "";
  return directory.attic.emplace(std::to_string(++stamps_), outputs.files.at(path)).first->first;
}

void FakeProject::restore(const std::string& name, const std::string& path) {
  outputs.files.erase(path);
  if (!name.empty()) outputs.files[path] = directory.attic.at(name);
  setting.between("puts back " + path);
}

std::uint64_t FakeProject::hash_at(const std::string& path) { return hash_in(outputs.files, path); }

std::uint64_t FakeProject::hash_of(const std::string& name) {
  return hash_in(directory.attic, name);
}

void FakeProject::write_record(const std::string& bytes) {
  directory.attics_record = bytes;
  setting.between("records the saved outputs");
}

void FakeProject::clear() {
  directory.attic.clear();
  if (std::exchange(directory.attics_record, std::nullopt))
    setting.between("forgets the saved outputs");
}

void FakeProject::append(const std::string& entry) {
  directory.published.push_back(entry);
  setting.between("");
}

void FakeProject::keep_first(std::size_t count) {
  directory.published.resize(count);
  setting.between("shortens the publisher's log");
}

void FakeProject::set_earlier_versions(const std::set<files::Version>& versions) {
  directory.earlier_versions = versions;
  setting.between("remembers what it has published");
}

std::optional<FakeProject::Look> FakeProject::look_at(const std::string& path) {
  if (!outputs.files.contains(path)) return std::nullopt;
  return Look{1, outputs.files.at(path).stamp};
}

bool FakeProject::holds(const job::Output& write) {
  return write.hash != 0 && value_at(write.file.path, write.dataset) == write.hash;
}

files::Candidate FakeProject::prepare(const Request& request) {
  const job::Output& last = *request.steps.back().write;
  files::Candidate candidate{.file = last.file,
                             .old_stamp = look_at(last.file.path).value_or(Look{}).stamp};
  if (!last.dataset.empty() || !request.may_use_up) {
    FakeFile copy = last.dataset.empty() || candidate.old_stamp == 0
                        ? FakeFile{}
                        : outputs.files.at(last.file.path);
    for (const auto [write, has_values] : request.steps)
      if (has_values)
        copy.datasets[write->dataset] =
            outputs.stage.at(write->file.name).datasets.at(write->dataset);
    copy.stamp = ++stamps_;
    candidate.file.name = fmt::format("copy-{}", copy.stamp);
    outputs.stage[candidate.file.name] = copy;
  }
  candidate.stamp = outputs.stage.at(candidate.file.name).stamp;
  return candidate;
}

void FakeProject::rename(const files::Candidate& candidate) {
  setting.on_rename(candidate.file.path, outputs.stage.at(candidate.file.name));
  outputs.files[candidate.file.path] = outputs.stage.extract(candidate.file.name).mapped();
  setting.between("publishes " + candidate.file.path);
}

std::optional<std::int64_t> FakeProject::count_in(const std::string& /*folder*/,
                                                  const std::string& job) {
  return outputs.counts.contains(job) ? std::optional(outputs.counts.at(job)) : std::nullopt;
}

bool FakeProject::set_count(const std::string& /*folder*/, const std::string& job,
                            std::int64_t count) {
  outputs.counts[job] = count;
  return true;
}

}  // namespace tessel::simulator

#include "simulator/histories/fake_project.h"

#include <fmt/format.h>

#include "cluster/life/refusal.h"

namespace tessel::simulator {

using life::Course;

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
    directory.name_of_counts = "job";
  else if (directory.name_of_counts.empty())
    directory.name_of_counts = std::to_string(++stamps_);
  publisher.keep_counts(directory.name_of_counts, "out", /*are_lasting=*/true);
}

void FakeProject::finish(files::Publisher& publisher) {
  book.publish([&](const std::string& /*list*/) {
    publisher.finish(directory.summary.contents);
    directory.missing_outputs = publisher.describe_missing(directory.summary.contents);
    if (!directory.missing_outputs.empty()) say(directory.missing_outputs);
  });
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
  return {directory.summary.contents, gone};
}

bool FakeProject::has_whole_log() {
  if (!has_lines_of_end()) return false;
  directory.synced_lines = directory.lines_at_end;
  return true;
}

std::optional<life::LastSave> FakeProject::last_save() {
  if (setting.is_on_one_machine && !directory.restart_point && directory.last_save > 0)
    return std::nullopt;
  life::LastSave save{directory.last_save};
  if (directory.restart_point)
    for (const auto& [name, file] : directory.restart_point->stage)
      save.kept_writes.insert(file.datasets.begin()->second.number);
  return save;
}

void FakeProject::require_inputs(Course course) {
  if (course != Course::show_log && !has_first_model())
    throw life::Refusal("the model has changed");
}

void FakeProject::reopen(const std::vector<job::Output>& standing) {
  std::ranges::copy(directory.summary.contents, std::back_inserter(directory.earlier_results));
  setting.between("remembers its results");
  forget_outputs();
  setting.between("forgets what it has published");
  directory.standing = standing;
  setting.between("notes what stands");
}

void FakeProject::append(const std::string& entry) {
  directory.published.push_back(entry);
  setting.between("");
}

void FakeProject::keep_first(std::size_t count) {
  directory.published.resize(count);
  setting.between("shortens the publisher's log");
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

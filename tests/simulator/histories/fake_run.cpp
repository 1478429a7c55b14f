#include "simulator/histories/fake_run.h"

#include <fmt/format.h>

#include "base/job/kinship.h"

namespace tessel::simulator {

FakeRun::End FakeRun::run(const life::Values& values) {
  run_ = book_.state().run_to_keep(/*takes_over=*/false);
  const life::JobState found = book_.begin(run_, chance_.draw(), /*is_on_network=*/false);
  turn_ = found.turn + 1;
  if (!is_on_one_machine_) directory_.log.resize(directory_.synced_lines);
  publisher_.recover();  // As in LocalOutputs, while the last run's stage is there.
  project_.keep_counts(publisher_);
  if (!resume(values)) return End::paused;
  if (found.finish) book_.add(run_, life::Reopened{turn_}, Durability::synced);
  project_.setting.between(fmt::format("starts at iteration {}", program_.iteration()));
  if (is_on_one_machine_) {
    directory_.log.clear();
    directory_.synced_lines = 0;
  }
  pass_on_lines();
  if (is_on_one_machine_)
    project_.outputs.stage =
        directory_.restart_point ? directory_.restart_point->stage : FakeFiles();
  publisher_.hear(program_.list());
  publish_saved();

  while (true) {
    make_due_changes();
    lines_by_iteration_ = std::ssize(program_.lines());
    const std::size_t writes = program_.writes().size();
    const FakeProgram::State state = program_.step();
    if (state == FakeProgram::State::finished)
      for (const auto& [write, value] : std::span(program_.writes()).subspan(writes))
        historian_.excuse(value);
    pass_on_lines();
    pass_on_writes(writes);
    const bool is_stopped = meddle_();
    if (state != FakeProgram::State::iterating)
      return end(state == FakeProgram::State::failed ? End::failed : End::done);
    if (is_stopped || chance_.one_in(3)) save();
    if (is_stopped) return end(End::stopped);
    if (!is_on_one_machine_ && chance_.one_in(4)) take_new_changes();
  }
}

/// The user gives up any checkpoint that is refused.
bool FakeRun::resume(const life::Values& values) {
  changes_ = life::changes_in(book_);
  shown_ = life::beyond_all_shown(frontier_, publisher_);
  if (!is_on_one_machine_) shown_ = shown_.after({0, std::ssize(directory_.log)});
  if (directory_.restart_point) program_ = directory_.restart_point->program;
  if (!project_.stores.empty()) program_ = project_.stores.back().program;
  const job::Kinship kinship =
      job::kinship(program_.made(), program_.iteration(), changes_, shown_);
  if (kinship == job::Kinship::foreign) {
    if (is_on_one_machine_) throw BrokenRule("a job's own restart point was refused");
    project_.stores.pop_back();
    return false;
  }
  if (kinship == job::Kinship::ahead) life::recall_changes(book_, {}, values, program_.made());
  historian_.start(program_.iteration());
  directory_.last_save = program_.iteration();
  saved_ = {program_.iteration(), std::ssize(program_.lines())};
  changes_ = life::place_changes(book_, shown_.after(saved_));
  return true;
}

void FakeRun::make_due_changes() {
  program_.tune(changes_);
  for (; reported_ < program_.made().size(); ++reported_) {
    job::Change& change = changes_.at(reported_);
    if (std::exchange(change.applied, program_.made()[reported_].applied)) continue;
    historian_.known.closing_from.reset();
    life::record_change(book_, reported_, change);
  }
}

void FakeRun::pass_on_lines() {
  const std::vector<std::uint64_t>& lines = program_.lines();
  if (lines.size() <= directory_.log.size()) return;
  frontier_.raise({0, std::ssize(lines)});
  for (std::size_t i = directory_.log.size(); i < lines.size(); ++i) {
    directory_.log.push_back(lines[i]);
    historian_.show_line(i, lines[i]);
  }
  if (chance_.one_in(3)) directory_.synced_lines = lines.size();
  project_.setting.between(fmt::format("has shown {} lines", lines.size()));
}

void FakeRun::pass_on_writes(std::size_t first) {
  for (auto& [write, value] : std::span(program_.writes()).subspan(first)) {
    const FakeFile file = project_.make_file(write.dataset, {write.number, value});
    write.hash = value;
    write.file.name = fmt::format("staged-{}", file.stamp);
    project_.outputs.stage[write.file.name] = file;
    shown_ = shown_.after({write.iteration + 1});
    publisher_.hear({write});
  }
}

void FakeRun::publish_saved() {
  historian_.cover(std::ssize(program_.writes()));
  publisher_.publish(saved_.iterations);
  if (!directory_.restart_point) return;
  std::erase_if(directory_.restart_point->stage,
                [&](const auto& one) { return !project_.outputs.stage.contains(one.first); });
}

void FakeRun::save() {
  saved_ = {program_.iteration(), std::ssize(program_.lines())};
  if (is_on_one_machine_)
    directory_.restart_point = {program_, project_.outputs.stage};
  else
    project_.stores.push_back({program_});
  directory_.last_save = saved_.iterations;
  historian_.save(saved_.iterations);
  project_.setting.between(fmt::format("saves iteration {}", saved_.iterations));
  publish_saved();
}

void FakeRun::take_new_changes() {
  if (book_.state().tunings.size() == changes_.size()) return;
  book_.sync();
  save();
  changes_ = life::place_changes(book_, shown_.after(saved_));
}

FakeRun::End FakeRun::end(End how) {
  const std::int64_t iteration = program_.iteration();
  const std::int64_t lasting = how == End::done ? lines_by_iteration_ : saved_.lines;
  if (how != End::stopped) historian_.let_stand(lasting);
  if (how == End::done) historian_.known.closing_from = lasting;
  directory_.synced_lines = directory_.log.size();
  const std::int64_t printed = std::ssize(program_.lines());
  if (how != End::stopped && (printed == lasting || printed == std::ssize(directory_.log)))
    book_.add(run_, life::Lasting{turn_, std::ssize(directory_.log) - (printed - lasting)},
              Durability::synced);
  if (how == End::done) {
    directory_.summary = {.iterations = iteration, .contents = program_.list()};
    directory_.lines_at_end = directory_.log.size();
    book_.add(run_, life::Finished{turn_, iteration, true}, Durability::synced, "the list");
    project_.finish(publisher_);
    return how;
  }
  book_.add(run_, life::Ended{turn_}, Durability::synced);
  publisher_.publish(saved_.iterations, files::Publisher::Merging::now);
  return how;
}

}  // namespace tessel::simulator

#include "runtime/export.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/job/kinship.h"
#include "base/large_stack.h"
#include "base/types/values.h"
#include "runtime/executor.h"
#include "runtime/file_steps.h"
#include "runtime/renumbering.h"
#include "runtime/saved_variables.h"
#include "runtime/snapshot.h"

namespace tessel::runtime {
namespace {

using State = SavedVariable::State;

/// While inputs are read it passes for the host of a job that saves, so their hashes are compared
/// with the checkpoint's.
class ExportHost final : public job::Host {
 public:
  explicit ExportHost(job::Host& local) : local_(local) {}

  void stop_reading() { is_reading_ = false; }

  bool saves() const override { return is_reading_; }
  void wrote(const std::vector<job::Output>& writes) override { local_.wrote(writes); }
  void drafts_in(const std::string& folder) override { local_.drafts_in(folder); }
  void print(std::int64_t number, const std::string& line) override { local_.print(number, line); }
  void finished(const job::Summary& summary) override { local_.finished(summary); }
  std::optional<std::vector<job::SavedImage>> restore() override { return std::nullopt; }
  void running(std::int64_t /*iteration*/) override {}
  void end_iteration(std::int64_t /*iteration*/, const std::function<job::Snapshot()>& /*snapshot*/,
                     const std::function<void()>& /*progress*/) override {}

 private:
  job::Host& local_;
  bool is_reading_ = true;
};

std::string why_not_saved(const SavedVariable& variable) {
  if (variable.state == State::lagging)
    return "an update was put off, which only the job's own build can make";
  return variable.state == State::changing
             ? "an `each`, a trip or a function that is under way is changing it"
             : "the job can go on without its values, so they are not saved";
}

class Exporter {
 public:
  Exporter(const job::Job& job, const Export& what, transport::Endpoint& endpoint, job::Host& host)
      : what_(what), host_(host), worker_(job, endpoint, host_) {}

  void run(std::span<const job::SavedImage> images) {
    inputs_ = restore_for_export(worker_, images);
    if (job::kinship(worker_.changes, worker_.progress.iterations, what_.changes) ==
        job::Kinship::foreign)
      throw UserError(
          fmt::format("the checkpoint of iteration {} that is within reach is of a history that "
                      "the job has given up, with "
                      "other changes to its tunables. Name the job's own disks with --scratch",
                      worker_.progress.iterations));
    step_ = plan::StepId(worker_.progress.next.value - 1);
    const bool is_shortcut = worker_.progress.point().is_shortcut();
    catch_up();
    undo_renumbering(worker_);
    const std::vector<SavedVariable> variables = chosen_variables();
    if (!what_.only_lists && !what_.names.empty())
      for (const SavedVariable& variable : variables)
        for (const SharedInstance& component : variable.components) read_if_input(component.get());
    host_.stop_reading();

    print(fmt::format("iteration {}{}", worker_.progress.iterations,
                      is_shortcut ? " and part of the next" : ""));
    std::size_t name_width = 0, type_width = 0;
    for (const SavedVariable& variable : variables) {
      name_width = std::max(name_width, variable.named->name.size());
      type_width = std::max(type_width, type_of(variable).size());
    }
    for (const SavedVariable& variable : variables)
      print(fmt::format("{:{}}  {:{}}  {}", variable.named->name, name_width, type_of(variable),
                        type_width, deliver(variable)));
    worker_.traps.check_now();  // So all have finished.
    if (worker_.team.rank() == 0) host_.finished({});
  }

 private:
  void print(const std::string& line) {
    if (worker_.team.rank() == 0 && !what_.is_silent) host_.print(lines_++, line);
  }

  void read_if_input(Instance* instance) {
    if (const auto input = inputs_.extract(instance)) input.mapped().load();
  }

  void catch_up() {
    const plan::Epilogue& epilogue = what_.epilogues.at(step_);
    if (!epilogue.entry) return;
    for (const plan::ArrayId id : epilogue.needed) read_if_input(worker_.instances.name(id).get());
    std::vector<PendingCall> callers = std::exchange(worker_.stack, {});
    worker_.progress.next = *epilogue.entry;
    Meter meter(worker_, Meter::Clock::now());
    Executor(worker_).run(meter);
    worker_.stack = std::move(callers);
  }

  std::vector<SavedVariable> chosen_variables() {
    std::vector<SavedVariable> all = saved_variables(worker_, what_.epilogues, step_), chosen;
    if (what_.names.empty()) return all;
    for (const std::string& name : what_.names) {
      const auto found =
          std::ranges::find(all, name, [](const SavedVariable& one) { return one.named->name; });
      if (found != all.end() && found->state == State::saved) {
        chosen.push_back(*found);
        continue;
      }
      std::vector<std::string> others;
      for (const SavedVariable& other : all)
        if (other.state == State::saved) others.push_back(other.named->name);
      throw UserError(fmt::format(
          "iteration {} has no `{}`: {}. It has {}", worker_.progress.iterations, name,
          found == all.end() ? "no array or number of that name is in scope there"
                             : why_not_saved(*found),
          others.empty() ? "no variables" : fmt::format("{}", fmt::join(others, ", "))));
    }
    return chosen;
  }

  static std::string type_of(const SavedVariable& variable) {
    const std::string type = to_string(variable.named->type);
    if (variable.named->slot) return type;
    if (variable.components.empty()) return "[...] " + type;
    return fmt::format("[{}] {}", fmt::join(dense::shape_of(variable.region()), ", "), type);
  }

  /// Writes it if it should be written, and says what has become of it.
  std::string deliver(const SavedVariable& variable) {
    if (variable.state != State::saved) return why_not_saved(variable);
    for (const SharedInstance& component : variable.components)
      if (const auto input = inputs_.find(component.get()); input != inputs_.end())
        return "as read from " + to_string(input->second);
    if (!what_.only_lists) return write(variable);
    constexpr std::size_t kMostBytesShown = 64;
    if (!variable.named->slot || variable.value.size() > kMostBytesShown) return "saved";
    return format_value(variable.named->type, variable.value.data());
  }

  std::string write(const SavedVariable& variable) {
    constexpr std::int64_t kVast = 1 << 27;
    const SharedInstance array = variable.as_array(worker_);
    const plan::Named& named = *variable.named;
    std::string ending = what_.ending;
    if (ending.empty()) {
      const bool is_vast = dense::checked_size(array->region).value_or(kVast) >= kVast;
      ending = array->is_sparse() && is_vast ? ".npz" : ".npy";
    }
    const files::Location location{
        .path = std::filesystem::path(worker_.job.output_directory) / (named.name + ending),
        .name = named.name};
    const std::vector<int> factors = named.components.size() == 1
                                         ? worker_.plan.arrays[named.components[0].array].factors
                                         : std::vector{array->region.rank};
    write_to(worker_, *array, location,
             {named.name, variable.element(), dense::shape_of(array->region), factors});
    return named.name + ending;
  }

  const Export& what_;
  ExportHost host_;
  Worker worker_;
  UnreadInputs inputs_;
  plan::StepId step_;  // The Iteration at which the checkpoint was taken.
  std::int64_t lines_ = 0;
};

}  // namespace

void export_checkpoint(const job::Job& job, const Export& what,
                       std::span<const job::SavedImage> images, transport::Endpoint& endpoint,
                       job::Host& host) {
  on_large_stack([&] { Exporter(job, what, endpoint, host).run(images); });
}

}  // namespace tessel::runtime

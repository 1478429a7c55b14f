#include "runtime/file_steps.h"

#include <filesystem>

#include "base/errors.h"
#include "data/sparse/array_files.h"
#include "runtime/survey.h"

namespace tessel::runtime {
namespace {

files::Location output_location(const Worker& worker, const plan::File& file) {
  const job::Job& job = worker.job;
  return file.name.empty() ? files::locate(worker.frame.format(file.path), job.output_directory)
                           : files::place_output(file.name, job.output_directory, job.bindings);
}

/// A path means the file that the program wrote there, if it has, and otherwise an input.
files::Location input_location(Worker& worker, const plan::File& file, plan::ArrayId array) {
  const job::Job& job = worker.job;
  files::Location location;
  if (file.name.empty()) {
    location = output_location(worker, file);
    if (!worker.written.find(location))
      location = files::locate(worker.frame.format(file.path), job.input_directory);
    location.name = worker.plan.arrays[array].name;
  } else {
    dense::together(worker.team, [&] {
      location = files::find_input(file.name, job.input_directory, job.bindings);
    });
  }
  return worker.written.find(location).value_or(location);
}

files::Declared describe(const plan::Array& array, files::Shape shape) {
  return {array.name, array.element, std::move(shape), array.factors, array.size_origins};
}

std::string name_of(const std::string& path) { return std::filesystem::path(path).filename(); }

/// Whether `file` might have the name of `other`, in whatever directory and whatever the values in
/// its path.
bool may_name(const Worker& worker, const plan::File& file, const files::Location& other) {
  const std::string name = name_of(other.path);
  if (!file.name.empty() && name.starts_with(file.name + ".")) return true;
  std::string known;  // How the path starts.
  for (const plan::TextPiece& piece : file.path) {
    known += piece.literal;
    if (!piece.value) continue;
    const auto has_slash = [](const plan::TextPiece& any) {
      return any.literal.find('/') != std::string::npos ||
             (any.value && any.type.kind == Type::Kind::string);
    };
    return std::ranges::any_of(file.path, has_slash) ||
           name.starts_with(name_of(files::locate(known).path));
  }
  return name == name_of(output_location(worker, file).path);
}

/// Whether some step of that kind might use the file.
template <class Action>
bool may_use(const Worker& worker, const files::Location& location) {
  return std::ranges::any_of(worker.plan.steps, [&](const plan::Step& step) {
    const auto* action = std::get_if<Action>(&step.action);
    return action && may_name(worker, action->file, location);
  });
}

files::DraftOptions note_write(Worker& worker, const files::Location& location) {
  constexpr std::int64_t kBeyondAnyRecovery = 100;  // Twice what a job may lose.
  const std::int64_t now = worker.progress.iterations;
  worker.written.forget_overwritten(now - kBeyondAnyRecovery, worker.team.rank() == 0);
  return worker.written.add(location.path,
                            worker.host.saves() && may_use<plan::Read>(worker, location), now);
}

/// Other inputs are used as dense arrays anyway, so their zeros are not counted.
bool may_be_sparse(const plan::Array& array, const files::Location& location) {
  if (array.storage != Storage::automatic) return array.storage == Storage::sparse;
  return files::lists_entries(files::format_of(location)) ||
         (array.is_operator && !array.keeps_zero_signs);
}

}  // namespace

void run_step(Worker& worker, const plan::Measure& measure) {
  worker.traps.settle();
  const plan::Array& array = worker.plan.arrays[measure.array];
  worker.frame.set(
      measure.result,
      worker.files.measure(input_location(worker, measure.file, measure.array),
                           describe(array, files::Shape(array.rank)), measure.dimension));
}

void read_into(Worker& worker, Instance& instance, const files::Location& location) {
  const plan::Array& array = worker.plan.arrays[instance.declared_as];
  const files::Declared declared = describe(array, dense::shape_of(instance.region));
  const bool can_be_read_again = worker.host.saves() &&
                                 !dense::WrittenFiles::is_version(location.path) &&
                                 !may_use<plan::Write>(worker, location);
  std::optional<sparse::Sorted> entries;
  if (may_be_sparse(array, location))
    entries = sparse::read_entries(worker.team, location, declared, instance.region, array.storage);
  if (may_be_sparse(array, location) || array.storage != Storage::automatic)
    worker.storage_reasons[instance.declared_as] = storage_reason(array, entries);
  if (entries) {
    worker.files.note_input(location);
    worker.instances.make_sparse(instance, std::move(*entries), can_be_read_again);
    if (array.is_queried && !array.is_operator) instance.sparse->keep_sorted(worker.team);
    if (array.is_operator) worker.products.prepare(instance);
  } else {
    instance.sparse.reset();
    worker.files.read(location, declared, worker.instances.for_writing(instance));
  }
  instance.version_read = instance.version();
  instance.origin.reset();
  if (can_be_read_again) instance.origin = {location, instance.version()};
}

void run_step(Worker& worker, const plan::Read& read) {
  worker.traps.settle();
  read_into(worker, worker.instances[read.array], input_location(worker, read.file, read.array));
}

void run_step(Worker& worker, const plan::Write& write) {
  worker.traps.settle();
  const files::Location location = output_location(worker, write.file);
  Instance& instance = worker.instances[write.array];
  const files::Declared declared =
      describe(worker.plan.arrays[write.array], dense::shape_of(instance.region));
  const files::DraftOptions options = note_write(worker, location);
  if (instance.is_sparse())
    sparse::write_entries(worker.files, location, declared, instance.sparse->sorted(worker.team),
                          options);
  else
    worker.files.write(location, declared, worker.instances.dense(instance), options);
}

}  // namespace tessel::runtime

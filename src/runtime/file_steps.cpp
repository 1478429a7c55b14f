#include "runtime/file_steps.h"

#include <filesystem>

#include "base/errors.h"
#include "sparse/array_files.h"

namespace tessel::runtime {
namespace {

files::Location input_location(Worker& worker, const plan::File& file) {
  const job::Job& job = worker.job;
  files::Location location;
  arrays::together(worker.team, [&] {
    location = file.name.empty()
                   ? files::locate(worker.frame.format(file.path), job.input_directory)
                   : files::find_input(file.name, job.input_directory, job.bindings);
  });
  return location;
}

files::Location output_location(const Worker& worker, const plan::File& file) {
  const job::Job& job = worker.job;
  return file.name.empty() ? files::locate(worker.frame.format(file.path), job.output_directory)
                           : files::place_output(file.name, job.output_directory, job.bindings);
}

files::Declared describe(const plan::Array& array, files::Shape shape) {
  return {array.name, array.element, std::move(shape), array.factors};
}

/// Whether any step of the program might write a file of that name, in whatever directory.
bool may_be_written(const Worker& worker, const files::Location& input) {
  const auto name_of = [](const std::string& path) {
    return std::filesystem::path(path).filename().string();
  };
  return std::ranges::any_of(worker.plan.steps, [&](const plan::Step& step) {
    const auto* write = std::get_if<plan::Write>(&step.action);
    if (!write) return false;
    std::string known;  // How the file's name starts, whatever the values in its path.
    for (const plan::TextPiece& piece : write->file.path) {
      known += piece.literal;
      if (piece.value && piece.type.kind == Type::Kind::string) return true;
      if (piece.value)
        return name_of(input.path).starts_with(name_of(known)) ||
               write->file.path.back().literal.find('/') != std::string::npos;
    }
    return name_of(output_location(worker, write->file).path) == name_of(input.path);
  });
}

/// Other inputs are used as dense arrays anyway, so their zeros are not counted.
bool may_be_sparse(const plan::Array& array, const files::Location& location) {
  if (array.storage != Storage::automatic) return array.storage == Storage::sparse;
  return array.is_operator || files::lists_entries(files::format_of(location));
}

}  // namespace

void run_step(Worker& worker, const plan::Measure& measure) {
  worker.faults.settle();
  const plan::Array& array = worker.plan.arrays[measure.array];
  worker.frame.set(measure.result, worker.files.measure(input_location(worker, measure.file),
                                                        describe(array, files::Shape(array.rank)),
                                                        measure.dimension));
}

void read_into(Worker& worker, Instance& instance, const files::Location& location) {
  const plan::Array& array = worker.plan.arrays[instance.declared_as];
  const files::Declared declared = describe(array, arrays::shape_of(instance.region));
  const bool can_be_read_again = worker.host.saves() && !may_be_written(worker, location);
  std::optional<sparse::Sorted> entries;
  if (may_be_sparse(array, location))
    entries = sparse::read_entries(worker.team, location, declared, instance.region, array.storage);
  if (entries) {
    worker.files.note_input(location);
    worker.instances.make_sparse(instance, std::move(*entries), can_be_read_again);
    if (array.is_operator) worker.products.prepare(instance);
  } else {
    instance.sparse.reset();
    worker.files.read(location, declared, worker.instances.for_writing(instance));
  }
  instance.origin.reset();
  if (can_be_read_again) instance.origin = {location, instance.version()};
}

void run_step(Worker& worker, const plan::Read& read) {
  worker.faults.settle();
  read_into(worker, worker.instances[read.array], input_location(worker, read.file));
}

void run_step(Worker& worker, const plan::Write& write) {
  worker.faults.settle();
  const files::Location location = output_location(worker, write.file);
  Instance& instance = worker.instances[write.array];
  const files::Declared declared =
      describe(worker.plan.arrays[write.array], arrays::shape_of(instance.region));
  if (instance.is_sparse())
    sparse::write_entries(worker.files, location, declared, instance.sparse->sorted(worker.team));
  else
    worker.files.write(location, declared, worker.instances.dense(instance));
}

}  // namespace tessel::runtime

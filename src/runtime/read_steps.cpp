// The reading half of file_steps.h.
#include <fcntl.h>
#include <fmt/core.h>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/files/audience.h"
#include "base/files/fingerprint.h"
#include "base/files/lender.h"
#include "base/files/mounts.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/files/reader.h"
#include "base/files/signatures.h"
#include "data/sparse/array_files.h"
#include "runtime/file_access.h"
#include "runtime/file_steps.h"
#include "runtime/members/member_files.h"
#include "runtime/retained.h"
#include "runtime/survey.h"

namespace tessel::runtime {
namespace {

/// For a step that takes `file` as an input.
template <class Step>
auto unless_one_machine_lacks(Worker& worker, const plan::File& file, Step step) {
  const auto has_it = [&] {
    const job::Job& job = worker.job;
    const files::Location location =
        file.name.empty() ? files::locate(worker.frame.format(file.path), job.input_directory)
                          : files::find_input(file.name, job.input_directory, job.bindings);
    return files::stamp_of(location.path).value != 0;
  };
  try {
    return unless_one_machine_is_unable(worker, has_it, step);
  } catch (const dense::SharedMistake&) {
    // A member cannot ask the other machines, so the job does when the member's turn comes.
    if (worker.member_files) worker.member_files->unread_input = worker.frame.format(file.path);
    throw;
  }
}

/// Calls `reading` with where an input lies, and again if a writer got in its way.
template <class Reading>
auto with_input(Worker& worker, const files::Location& location, const std::string& called,
                double bytes, Reading reading) {
  while (true) {
    const files::Location here = worker.inputs.open(location, called, bytes);
    try {
      return reading(here);
    } catch (const dense::SharedMistake&) {
      if (!worker.inputs.was_disturbed()) throw;
    }
  }
}

/// Where a path that the program gives leads, from the input directory.
files::Location input_location(const Worker& worker, const plan::File& file) {
  return files::for_array(files::locate(worker.frame.format(file.path), worker.job.input_directory),
                          file.subject);
}

/// Among this machine's files, the job's own and the submitter's.
files::Location find_named_input(Worker& worker, const std::string& name) {
  const job::Job& job = worker.job;
  files::Lender* const lender = job.submitter.addresses.empty() ? nullptr : worker.host.lender();
  if (files::bound_input(job.bindings, name))
    return files::find_input(name, job.input_directory, job.bindings, [&](const std::string& path) {
      return lender && lender->stamp_of(path).value != 0;
    });
  const auto is_written = [&](const std::string& path) {
    return !worker.caller && worker.written.has_written(path);
  };
  std::vector<std::string> found = files::files_named(name, job.input_directory, is_written);
  // This machine's copy of the directory may lack the file that is meant, or a rival of it.
  if (lender && (found.empty() || (!is_written(found[0]) &&
                                   lender->has_other_copy({.path = found[0], .called = name})))) {
    const std::vector<std::string> lent = lender->files_named(name);
    const bool gives_way = found == files::lesser_files_named(name, job.input_directory);
    if (lent.size() > 1 || (gives_way && !lent.empty())) found = lent;
  }
  if (!found.empty() && !is_written(found[0]) && worker.host.saves()) {
    // A finished job that goes on finds its own output beside the table that it read.
    for (const auto& [key, input] : worker.inputs.all())
      if (input.called == name && input.kind != job::Input::Kind::library &&
          files::entry_of(found[0]) ==
              files::entry_of(files::place_output(name, job.output_directory, job.bindings).path))
        return {.path = input.path, .name = name};
  }
  if (found.size() == 1) return {.path = found[0], .name = name};
  return files::find_input(name, job.input_directory, job.bindings, [&](const std::string& path) {
    return std::ranges::count(found, path) > 0;
  });
}

bool is_for_lines(const plan::File& file) { return file.name.empty() && file.subject.empty(); }

std::optional<std::string> given_by_caller(const Worker& worker, const plan::File& file) {
  return worker.caller ? worker.caller->name_of_input(file) : std::nullopt;
}

/// Other inputs are used as dense arrays anyway, so their zeros are not counted.
bool may_be_sparse(Worker& worker, const plan::Array& array, const files::Location& location) {
  if (array.storage != Storage::automatic) return array.storage == Storage::sparse;
  if (array.is_operator && !array.keeps_zero_signs) return true;
  if (location.memory >= 0) return files::describe(location).lists_entries;
  const std::string answer = dense::from_rank_0(worker.team, [&] {
    const files::Format format = files::format_of_input(location);
    const bool lists = format == files::Format::matlab ? files::holds_entries(location)
                                                       : files::lists_entries(format);
    return lists ? "lists" : "";
  });
  return !answer.empty();
}

files::Intake take_input(Worker& worker, Instance& instance, const files::Location& location,
                         const std::string& called) {
  const double bytes =
      double(instance.region.size()) * size_of(worker.plan.arrays[instance.declared_as].element);
  files::Intake intake =
      with_input(worker, location, called, bytes,
                 [&](const files::Location& here) { return read_into(worker, instance, here); });
  if (!worker.host.saves()) worker.inputs.report();
  worker.inputs.close();
  if (worker.host.saves() && location.grown.empty())
    instance.origin = {location, instance.version()};
  return intake;
}

std::int64_t extent_of(Worker& worker, const plan::Measure& measure, const FileToRead& file) {
  const plan::Array& array = worker.plan.arrays[measure.array];
  const auto extent_in = [&](const files::Location& location) {
    return worker.files.measure(location, describe(array, files::Shape(array.rank)),
                                measure.dimension);
  };
  const auto extent_in_input = [&] {
    return with_input(worker, file.location, file.called, 0, extent_in);
  };
  return file.is_input ? unless_one_machine_lacks(worker, measure.file, extent_in_input)
                       : extent_in(file.location);
}

/// A member's job has checked them.
dense::InputFiles::Libraries libraries_to_check(const Worker& worker) {
  if (worker.member_files) return {};
  if (worker.retained == nullptr) return {worker.kernels.libraries()};
  return {worker.kernels.libraries(), worker.retained->libraries.hashes()};
}

}  // namespace

FileToRead file_to_read(Worker& worker, const plan::File& file) {
  if (const auto name = given_by_caller(worker, file)) return {worker.caller->location_of(*name)};
  const std::string bytes = unless_one_machine_lacks(worker, file, [&] {
    return dense::from_rank_0(worker.team,
                              [&] { return encoding::encode(choose_file(worker, file)); });
  });
  FileToRead chosen = encoding::decode<FileToRead>(bytes).value();
  if (chosen.is_input || is_for_lines(file)) return chosen;
  dense::together(worker.team, [&] {
    files::await_mount(chosen.location.path);
    if (status_if_present(chosen.location.path)) return;
    throw UserError(fmt::format(
        "cannot read back {}, which the job wrote: it is not on {}. A program that reads its own "
        "files needs an output directory that all the machines share",
        chosen.asked, worker.host.machine()));
  });
  return chosen;
}

FileToRead choose_file(Worker& worker, const plan::File& file) {
  if (worker.member_files)
    return worker.member_files->choose({worker.frame.format(file.path), file.subject},
                                       output_location(worker, file), input_location(worker, file));
  const bool has_path = file.name.empty();
  const files::Location as_input =
      has_path ? input_location(worker, file) : find_named_input(worker, file.name);
  const auto meant =
      worker.written.meant_by(has_path ? output_location(worker, file) : as_input, as_input);
  if (meant.write == 0) {
    worker.written.note_input(as_input);
    FileToRead chosen{meant.location, true,
                      files::bound_input(worker.job.bindings, file.name) ? "" : file.name};
    for (const plan::Read* read : plan::reads_of(worker.plan))
      chosen.location.note_input(read->file.name.empty() ? read->file.subject : read->file.name);
    return chosen;
  }
  const std::string& path = meant.location.path;
  if (is_for_lines(file)) return {meant.location, false, "", path};  // `lines` refuses it.
  // It is read by another path, which shows none of the links on this one. Until it is published,
  // nobody else could read it, so only those links will do that it could be written through.
  if (!files::open_input(path, O_PATH)) files::expect_allowed_output(path);
  return {worker.written.begin_read(meant), false, "", path};
}

files::Declared describe(const plan::Array& array, files::Shape shape) {
  return {array.name, array.element, std::move(shape), array.factors, array.size_origins};
}

files::Intake read_into(Worker& worker, Instance& instance, const files::Location& location) {
  const plan::Array& array = worker.plan.arrays[instance.declared_as];
  const files::Declared declared = describe(array, dense::shape_of(instance.region));
  std::optional<sparse::Sorted> entries;
  files::Intake intake;
  const bool counts_zeros = may_be_sparse(worker, array, location);
  if (counts_zeros)
    entries = sparse::read_entries(worker.team, location, declared, instance.region, array.storage,
                                   unstored_zeros(array), &intake);
  if (counts_zeros || array.storage != Storage::automatic)
    worker.storage_reasons[instance.declared_as] = storage_reason(array, entries);
  if (entries) {
    worker.files.test_checksums(location);
    worker.instances.make_sparse(instance, std::move(*entries));
    if (array.is_operator) worker.products.prepare(instance);
  } else {
    worker.instances.before_change(instance);
    instance.sparse.reset();
    intake = worker.files.read(location, declared, worker.instances.for_writing(instance));
  }
  instance.version_read = instance.version();
  instance.origin.reset();
  return intake;
}

void start_files(Worker& worker) { worker.inputs.start({}, libraries_to_check(worker)); }

void resume_files(Worker& worker, job::Inputs inputs, dense::WrittenFiles::Inputs read,
                  const std::vector<std::string>& pages, const files::Relocation& moved) {
  // A job that may go back to an earlier checkpoint must learn now whether this one will do.
  if (worker.host.saves() && !worker.host.may_go_back() && !worker.member_files)
    worker.inputs.resume(std::move(inputs), libraries_to_check(worker));
  else
    worker.inputs.start(std::move(inputs), libraries_to_check(worker));
  dense::together(worker.team, [&] {
    if (worker.team.rank() != 0) return;
    worker.written.restore(std::move(read), pages, moved);
    if (!worker.inputs.is_behind()) worker.written.find_restored();
  });
}

bool may_use_files(const plan::Step& step) {
  return std::holds_alternative<plan::Measure>(step.action) ||
         std::holds_alternative<plan::Ask>(step.action) ||
         std::holds_alternative<plan::Read>(step.action) ||
         std::holds_alternative<plan::Write>(step.action) ||
         std::holds_alternative<plan::Members>(step.action);
}

void return_to_files(Worker& worker) {
  if (!worker.inputs.is_behind()) return;
  worker.inputs.catch_up();
  dense::together(worker.team, [&] {
    if (worker.team.rank() == 0) worker.written.find_restored();
  });
}

bool only_prepares_readings(const plan::Step& step) {
  return std::holds_alternative<plan::Measure>(step.action) ||
         std::holds_alternative<plan::Read>(step.action) ||
         std::holds_alternative<plan::Declare>(step.action) ||
         std::holds_alternative<plan::Scalars>(step.action) ||
         std::holds_alternative<plan::Settle>(step.action) ||
         std::holds_alternative<plan::Jump>(step.action) ||
         std::holds_alternative<plan::TestRoom>(step.action);
}

void run_step(Worker& worker, const plan::Measure& measure) {
  worker.traps.settle();
  const FileToRead file = file_to_read(worker, measure.file);
  const std::int64_t extent = extent_of(worker, measure, file);
  worker.frame.set(measure.result, extent);
  if (worker.host.takes_snapshots() && !worker.host.saves()) worker.inputs.report();
  worker.inputs.close_for_now([&worker, &measure, file, extent] {
    if (extent_of(worker, measure, file) != extent)
      throw WorldError(file.location.path + " was changed while the job read it");
    worker.inputs.close();
  });
  worker.written.end_read();
}

void read_input(Worker& worker, Instance& instance, const files::Location& location) {
  return_to_files(worker);
  take_input(worker, instance, location, "");
}

files::Names lines_of_input(Worker& worker, const std::string& path) {
  files::Names lines;
  unless_one_machine_lacks(worker, {"", {{path}}}, [&] {
    with_input(worker, files::locate(path, worker.job.input_directory), "", /*bytes=*/1,
               [&](const files::Location& here) {
                 dense::together(worker.team, [&] { lines = files::lines_of(here); });
               });
  });
  if (!worker.host.saves()) worker.inputs.report();
  worker.inputs.close();
  return lines;
}

void run_step(Worker& worker, const plan::Read& read) {
  worker.traps.settle();
  Instance& instance = worker.instances[read.array];
  if (const auto name = given_by_caller(worker, read.file))
    return worker.caller->read(
        *name, instance,
        describe(worker.plan.arrays[read.array], dense::shape_of(instance.region)));
  FileToRead file = file_to_read(worker, read.file);
  for (const plan::TextPiece& position : read.file.start)
    file.location.start.push_back(worker.frame.get<std::int64_t>(*position.value));
  const auto as_input = [&] { return take_input(worker, instance, file.location, file.called); };
  files::Intake intake = file.is_input ? unless_one_machine_lacks(worker, read.file, as_input)
                                       : read_into(worker, instance, file.location);
  worker.written.end_read();
  if (worker.member_files) worker.member_files->end_read();
  intake.is_own = !file.is_input;
  if (worker.team.rank() == 0)
    note_intake(worker, file.is_input ? file.location.path : file.asked, intake);
}

void note_intake(Worker& worker, const std::string& path, const files::Intake& intake) {
  if (worker.member_files) return worker.member_files->note_intake(path, intake);
  worker.written.note_intake(path, intake);
}

void blame_if_only_it_lacks(Worker& worker, Rank runner, const std::string& path,
                            const std::string& error) {
  try {
    unless_one_machine_lacks(worker, {"", {{path}}},
                             [&] { throw dense::SharedMistake(error, runner); });
  } catch (const dense::SharedMistake&) {
    return;  // It is the program's, and the caller reports it.
  }
}

}  // namespace tessel::runtime

#include "runtime/file_steps.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/files/audience.h"
#include "base/files/fingerprint.h"
#include "base/files/hdf5.h"
#include "base/files/reader.h"
#include "base/files/signatures.h"
#include "base/files/temporary.h"
#include "comm/collectives/setup.h"
#include "data/dense/pieces.h"
#include "data/sparse/array_files.h"
#include "runtime/survey.h"

namespace tessel::runtime {
namespace {

files::Location output_location(const Worker& worker, const plan::File& file) {
  const job::Job& job = worker.job;
  if (file.name.empty())
    return files::for_array(files::locate(worker.frame.format(file.path), job.output_directory),
                            file.subject);
  files::Location location = files::place_output(file.name, job.output_directory, job.bindings);
  if (job.pieces && !files::bound_output(job.bindings, file.name))
    location.path = std::filesystem::path(location.path).replace_extension(".h5");
  return location;
}

struct FileToRead {
  files::Location location;
  bool is_input = true;  // If not, the job wrote it.
  std::string called;    // As in job::Input.
  TESSEL_FIELDS(location, is_input, called)
};

/// Does a collective `step`. If the job is under way and can recover, a mistake is only trouble of
/// its machine if that is unable to do what the others can (`dense::is_the_machines_own`).
template <class Step>
auto unless_one_machine_is_unable(Worker& worker, const std::function<bool()>& is_able, Step step) {
  try {
    return step();
  } catch (const dense::SharedMistake& mistake) {
    if (worker.host.saves() && worker.progress.iterations > 0 &&
        dense::is_the_machines_own(worker.team, mistake, is_able))
      dense::blame(worker.team.rank() == mistake.origin, mistake.what());
    throw;
  }
}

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
  return unless_one_machine_is_unable(worker, has_it, step);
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

/// A path means the file that the program wrote there, if it has, and otherwise an input.
FileToRead choose_file(Worker& worker, const plan::File& file) {
  const job::Job& job = worker.job;
  dense::WrittenFiles& written = worker.written;
  files::Location location;
  if (file.name.empty()) {
    location = output_location(worker, file);
    if (!written.has_written(location.path))
      location = files::locate(worker.frame.format(file.path), job.input_directory);
    location = files::for_array(location, file.subject);
  } else {
    location = files::find_input(file.name, job.input_directory, job.bindings,
                                 [&](auto& path) { return written.is_from_lost_iterations(path); });
  }
  const bool is_own = written.has_written(location.path);
  // Then it may be read by another path, which shows none of the links on this one.
  if (is_own || worker.host.saves()) files::open_input(location.path, O_PATH);
  if (is_own) {
    const std::string own = written.begin_read(location);
    written.note_links(location, own);
    location.path = own;
    return {location, false};
  }
  written.note_input(location);
  return {location, true, files::bound_input(job.bindings, file.name) ? "" : file.name};
}

std::optional<std::string> given_by_caller(const Worker& worker, const plan::File& file) {
  return worker.caller ? worker.caller->name_of_input(file) : std::nullopt;
}

/// Rank 0 chooses for all, since machines may see different directories.
FileToRead file_to_read(Worker& worker, const plan::File& file) {
  if (const auto name = given_by_caller(worker, file)) return {worker.caller->location_of(*name)};
  const std::string bytes = unless_one_machine_lacks(worker, file, [&] {
    return dense::from_rank_0(worker.team,
                              [&] { return encoding::encode(choose_file(worker, file)); });
  });
  const FileToRead chosen = encoding::decode<FileToRead>(bytes).value();
  if (chosen.is_input) return chosen;
  dense::together(worker.team, [&] {
    if (status_if_present(chosen.location.path)) return;
    throw UserError(fmt::format(
        "cannot read back {}, which the job wrote: it is not on {}. A program that reads its own "
        "files needs an output directory that all the machines share",
        chosen.location.path, worker.host.machine()));
  });
  // Without versions, another machine may find its own old copy at that path.
  if (!worker.host.saves()) worker.inputs.open(chosen.location);
  return chosen;
}

files::Declared describe(const plan::Array& array, files::Shape shape) {
  return {array.name, array.element, std::move(shape), array.factors, array.size_origins};
}

std::string name_of(const std::string& path) { return std::filesystem::path(path).filename(); }

/// How the name of the file ends whatever the values in its path, or nothing if those decide that.
std::string ending_of(const plan::File& file) {
  std::string pattern;
  for (const plan::TextPiece& piece : file.path)
    pattern += piece.literal + (piece.value ? "*" : "");
  const std::string path = files::locate(pattern).path;
  const bool is_known = files::has_known_ending(path) && path.find(':') == path.npos;
  return is_known ? path.substr(path.rfind('.')) : "";
}

/// Whether `file`, which is read, might have the name of `other`, in whatever directory and
/// whatever the values in its path.
bool may_name(const Worker& worker, const plan::File& file, const files::Location& other) {
  const std::string name = name_of(other.path);
  if (!file.name.empty()) {
    const std::optional<std::string> bound = files::bound_input(worker.job.bindings, file.name);
    return bound ? name == name_of(files::locate(*bound).path) : name.starts_with(file.name + ".");
  }
  std::string known;  // How the path starts.
  for (const plan::TextPiece& piece : file.path) {
    known += piece.literal;
    if (!piece.value) continue;
    if (!name.ends_with(ending_of(file))) return false;
    const auto has_slash = [](const plan::TextPiece& any) {
      return any.literal.find('/') != std::string::npos ||
             (any.value && any.type.kind == Type::Kind::string);
    };
    return std::ranges::any_of(file.path, has_slash) ||
           name.starts_with(name_of(files::locate(known).path));
  }
  return name == name_of(output_location(worker, file).path);
}

bool may_be_read(const Worker& worker, const files::Location& location) {
  return std::ranges::any_of(worker.plan.steps, [&](const plan::Step& step) {
    const auto* read = std::get_if<plan::Read>(&step.action);
    return read && may_name(worker, read->file, location);
  });
}

/// Whether a checkpoint might be taken after this step.
bool may_iterate_again(const Worker& worker) {
  if (!worker.stack.empty()) return true;
  std::set<std::uint32_t> seen;
  for (std::vector<std::uint32_t> next{worker.progress.next.value}; !next.empty();) {
    const std::uint32_t at = next.back();
    next.pop_back();
    if (at >= worker.plan.steps.size() || !seen.insert(at).second) continue;
    const auto& action = worker.plan.steps[plan::StepId(at)].action;
    if (std::holds_alternative<plan::Iteration>(action) ||
        std::holds_alternative<plan::Call>(action))
      return true;
    const auto* jump = std::get_if<plan::Jump>(&action);
    if (jump && jump->unless) next.push_back(at + 1);
    if (!std::holds_alternative<plan::Return>(action))
      next.push_back(jump ? jump->target.value : at + 1);
  }
  return false;
}

/// HDF5 cannot be made to refuse a boolean from a missing piece (files/hdf5_pieces.h).
bool has_boolean(const Type& type) {
  return type == Type::boolean() || std::ranges::any_of(type.fields, has_boolean);
}

/// A piece is on one machine only, and a recovery must never need what is there. So a job that
/// saves writes pieces only if every recovery would write them again, or if they outlast their
/// machine.
bool goes_in_pieces(Worker& worker, const files::Location& location, const Instance& instance,
                    const files::Declared& declared) {
  constexpr std::int64_t kLeastBytes = 1 << 20;
  if (!worker.job.pieces || files::format_of(location) != files::Format::hdf5 ||
      files::is_netcdf(location) || instance.is_sparse() || has_boolean(declared.element) ||
      instance.region.size() <= kLeastBytes / std::max<std::int64_t>(1, size_of(declared.element)))
    return false;
  // Rank 0 has put up the fence in the submitter's directory, so whoever sees it shares that.
  const auto fence =
      encoding::decode<std::optional<std::string>>(dense::from_rank_0(worker.team, [&] {
        return encoding::encode(worker.written.fence());
      })).value();
  const bool is_shared = fence && (fence->empty() || access(fence->c_str(), F_OK) == 0);
  // Reading back needs every piece on every machine, and after a recovery their old values too.
  const bool is_unsafe = (may_be_read(worker, location) && (worker.host.saves() || !is_shared)) ||
                         (worker.host.saves() && (worker.written.was_input(location.path) ||
                                                  (!is_shared && may_iterate_again(worker))));
  return collectives::max_of_all(worker.team, is_unsafe) == 0;
}

void on_rank_0(Worker& worker, const std::function<void()>& action) {
  dense::together(worker.team, [&] {
    if (worker.team.rank() == 0) action();
  });
}

/// Other inputs are used as dense arrays anyway, so their zeros are not counted.
bool may_be_sparse(Worker& worker, const plan::Array& array, const files::Location& location) {
  if (array.storage != Storage::automatic) return array.storage == Storage::sparse;
  if (array.is_operator && !array.keeps_zero_signs) return true;
  if (location.memory >= 0) return files::describe(location).lists_entries;
  const std::string answer = dense::from_rank_0(worker.team, [&] {
    return files::lists_entries(files::format_of_input(location)) ? "lists" : "";
  });
  return !answer.empty();
}

void write_file(Worker& worker, Instance& instance, const files::Location& location,
                const files::Declared& declared) {
  files::DraftOptions options;
  on_rank_0(worker, [&] {
    worker.inputs.report_write(location.path);
    options = worker.written.begin_write(location.path, files::outline_of(location, declared),
                                         may_be_read(worker, location), worker.inputs.all(),
                                         worker.progress.iterations);
  });
  std::optional<dense::OldPieces> old_pieces;
  const bool is_in_pieces = goes_in_pieces(worker, location, instance, declared);
  if (is_in_pieces) worker.host.drafts_pieces_in(dense::folder_of_pieces(location, declared));
  if (is_in_pieces)
    old_pieces = dense::write_in_pieces(worker.team, location, declared,
                                        worker.instances.dense(instance), options);
  else if (instance.is_sparse())
    sparse::write_entries(worker.files, location, declared, instance.sparse->sorted(worker.team),
                          options);
  else
    worker.files.write(location, declared, worker.instances.dense(instance), options);
  // All wait for the delivery, since an error that any of them met next would end it.
  const std::string again = dense::from_rank_0(worker.team, [&] {
    const bool is_hdf5 = files::format_of(location) == files::Format::hdf5;
    const std::string dataset = is_hdf5 ? files::dataset_to_write(location, declared) : "";
    return worker.written.end_write(dataset, old_pieces.has_value()) ? "" : "again";
  });
  if (!again.empty()) return write_file(worker, instance, location, declared);
  if (!old_pieces) return;
  old_pieces->remove();
  collectives::barrier(worker.team);  // The next write would put a stop to that.
}

}  // namespace

void read_into(Worker& worker, Instance& instance, const files::Location& location,
               bool can_be_read_again) {
  const plan::Array& array = worker.plan.arrays[instance.declared_as];
  const files::Declared declared = describe(array, dense::shape_of(instance.region));
  std::optional<sparse::Sorted> entries;
  const bool counts_zeros = may_be_sparse(worker, array, location);
  if (counts_zeros)
    entries = sparse::read_entries(worker.team, location, declared, instance.region, array.storage);
  if (counts_zeros || array.storage != Storage::automatic)
    worker.storage_reasons[instance.declared_as] = storage_reason(array, entries);
  if (entries) {
    worker.files.test_checksums(location);
    worker.instances.make_sparse(instance, std::move(*entries), can_be_read_again);
    if (array.is_operator) worker.products.prepare(instance);
  } else {
    instance.sparse.reset();
    worker.files.read(location, declared, worker.instances.for_writing(instance));
  }
  instance.version_read = instance.version();
  instance.origin.reset();
}

void start_files(Worker& worker, job::Inputs inputs, dense::WrittenFiles::State written) {
  worker.inputs.start(std::move(inputs), worker.kernels.libraries());
  if (worker.progress.iterations > 0)
    on_rank_0(worker,
              [&] { worker.written.restore(std::move(written), worker.progress.iterations); });
}

void run_step(Worker& worker, const plan::Measure& measure) {
  worker.traps.settle();
  const plan::Array& array = worker.plan.arrays[measure.array];
  const FileToRead file = file_to_read(worker, measure.file);
  const auto extent_in = [&](const files::Location& location) {
    return worker.files.measure(location, describe(array, files::Shape(array.rank)),
                                measure.dimension);
  };
  const auto extent_in_input = [&] {
    return with_input(worker, file.location, file.called, 0, extent_in);
  };
  worker.frame.set(measure.result,
                   file.is_input ? unless_one_machine_lacks(worker, measure.file, extent_in_input)
                                 : extent_in(file.location));
  worker.inputs.close();
  worker.written.end_read();
}

void read_input(Worker& worker, Instance& instance, const files::Location& location,
                const std::string& called) {
  const double bytes =
      double(instance.region.size()) * size_of(worker.plan.arrays[instance.declared_as].element);
  with_input(worker, location, called, bytes, [&](const files::Location& here) {
    read_into(worker, instance, here, worker.host.saves());
  });
  if (!worker.host.saves()) worker.inputs.report();
  worker.inputs.close();
  if (worker.host.saves()) instance.origin = {location, instance.version()};
}

void run_step(Worker& worker, const plan::Read& read) {
  worker.traps.settle();
  Instance& instance = worker.instances[read.array];
  if (const auto name = given_by_caller(worker, read.file))
    return worker.caller->read(
        *name, instance,
        describe(worker.plan.arrays[read.array], dense::shape_of(instance.region)));
  const FileToRead file = file_to_read(worker, read.file);
  if (file.is_input)
    return unless_one_machine_lacks(
        worker, read.file, [&] { read_input(worker, instance, file.location, file.called); });
  read_into(worker, instance, file.location, /*can_be_read_again=*/false);
  worker.written.end_read();
}

void run_step(Worker& worker, const plan::Write& write) {
  worker.traps.settle();
  const files::Location location = output_location(worker, write.file);
  Instance& instance = worker.instances[write.array];
  const files::Declared declared =
      describe(worker.plan.arrays[write.array], dense::shape_of(instance.region));
  if (const auto name = worker.caller ? worker.caller->name_of_output(write.file) : std::nullopt)
    return worker.caller->write(*name, instance, declared);
  const auto can_write = [&] { return !files::PrivateFolder(location.path).path().empty(); };
  unless_one_machine_is_unable(worker, can_write,
                               [&] { write_file(worker, instance, location, declared); });
}

}  // namespace tessel::runtime

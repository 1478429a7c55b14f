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
#include "base/files/lender.h"
#include "base/files/paths.h"
#include "base/files/reader.h"
#include "base/files/replacing.h"
#include "base/files/signatures.h"
#include "base/files/temporary.h"
#include "comm/collectives/setup.h"
#include "data/dense/pieces.h"
#include "data/dense/streamed_output.h"
#include "data/sparse/array_files.h"
#include "runtime/members/member_files.h"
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

/// Among this machine's files and the job's own, or else the submitter's.
files::Location find_named_input(Worker& worker, const std::string& name) {
  const job::Job& job = worker.job;
  const auto is_written = [&](const std::string& path) { return worker.written.has_written(path); };
  std::vector<std::string> lent;
  if (!job.submitter.addresses.empty() && !files::bound_input(job.bindings, name) &&
      files::files_named(name, job.input_directory, is_written).empty())
    lent = worker.host.lender()->files_named(name);
  if (lent.size() == 1) return {.path = lent[0], .name = name};
  return files::find_input(name, job.input_directory, job.bindings, [&](const std::string& path) {
    return is_written(path) || std::ranges::count(lent, path) > 0;
  });
}

std::optional<std::string> given_by_caller(const Worker& worker, const plan::File& file) {
  return worker.caller ? worker.caller->name_of_input(file) : std::nullopt;
}

/// How the name of the file ends whatever the values in its path, or nothing if those decide that.
std::string ending_of(const plan::File& file) {
  std::string pattern;
  for (const plan::TextPiece& piece : file.path)
    pattern += piece.literal + (piece.value ? "*" : "");
  const std::string path = files::locate(pattern).path;
  const bool is_known = files::has_known_ending(path) && path.find(':') == path.npos;
  return is_known ? path.substr(path.rfind('.')) : "";
}

bool is_same_file(const std::string& a, const std::string& b) {
  return files::entry_of(a) == files::entry_of(b);
}

/// Whether `file`, an input without a path, would be looked for at `other`.
bool may_search_for(const Worker& worker, const plan::File& file, const files::Location& other) {
  const std::filesystem::path name = files::file_name_of(other.path);
  return !file.name.empty() && !files::bound_input(worker.job.bindings, file.name) &&
         name.stem() == file.name && is_same_file(worker.job.input_directory / name, other.path);
}

/// Whether `file`, which is read, might be `other`, whatever the values in its path.
bool may_name(const Worker& worker, const plan::File& file, const files::Location& other) {
  const std::string name = files::file_name_of(other.path);
  if (!file.name.empty()) {
    const std::optional<std::string> bound = files::bound_input(worker.job.bindings, file.name);
    return bound && is_same_file(files::locate(*bound).path, other.path);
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
           name.starts_with(files::file_name_of(files::locate(known).path));
  }
  return is_same_file(output_location(worker, file).path, other.path) ||
         is_same_file(files::locate(known, worker.job.input_directory).path, other.path);
}

dense::WrittenFiles::Readers readers_of(const Worker& worker, const files::Location& location) {
  dense::WrittenFiles::Readers readers;
  for (const plan::Read* read : reads_of(worker.plan)) {
    readers.may_search = readers.may_search || may_search_for(worker, read->file, location);
    readers.may_read = readers.may_read || may_name(worker, read->file, location);
  }
  return readers;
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

void on_rank_0(Worker& worker, const std::function<void()>& action) {
  dense::together(worker.team, [&] {
    if (worker.team.rank() == 0) action();
  });
}

template <class Ask>
auto ask_rank_0(Worker& worker, Ask ask) {
  const std::string bytes =
      dense::from_rank_0(worker.team, [&] { return encoding::encode(ask()); });
  return encoding::decode<decltype(ask())>(bytes).value();
}

/// Whether all the workers see the submitter's stage, in which the current write is to be.
bool all_share_the_stage(Worker& worker) {
  std::optional<files::Temporary> probe;
  const std::string path = dense::from_rank_0(worker.team, [&] {
    return worker.written.is_shared() ? probe.emplace(worker.written.current_path()).path() : "";
  });
  return collectives::max_of_all(worker.team, access(path.c_str(), F_OK) != 0) == 0;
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
  // A staged file could not be read back, since it names its pieces from its destination.
  if (ask_rank_0(worker, [&] { return worker.written.current().is_kept; })) return false;
  return !worker.host.saves() || !may_iterate_again(worker) || all_share_the_stage(worker);
}

dense::PieceOptions options_for_pieces(Worker& worker) {
  return ask_rank_0(worker, [&] {
    const job::Output& write = worker.written.current();
    dense::PieceOptions options{write.revision};
    if (!worker.written.is_shared())
      options.readers = worker.host.outlet()->readers_of(write.file.path);
    return options;
  });
}

/// For rank 0, of the file that has just been written, if that is wanted. Workers that see the file
/// share the work. Each opens it only now, after all have closed it.
std::uint64_t hash_of_written(Worker& worker) {
  if (!worker.host.saves() && worker.job.submitter.addresses.empty()) return 0;
  const std::string path = dense::from_rank_0(worker.team, [&] {
    return worker.written.wants_hash() ? worker.written.current_path() : "";
  });
  if (path.empty()) return 0;
  const bool is_hidden = collectives::max_of_all(worker.team, access(path.c_str(), R_OK) != 0);
  const files::Share share{worker.team.rank(), is_hidden ? 1 : worker.team.size()};
  std::uint64_t hash = 0;
  dense::together(worker.team, [&] {
    if (share.index < share.count) hash = files::hash_share(path, share);
  });
  return collectives::combine_all(worker.team, hash, std::plus());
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

/// Whether the file went straight from the workers to the submitter. One that is small is not worth
/// their connections, and they write side by side anyway where they have a folder in common.
bool was_streamed(Worker& worker, Instance& instance, const files::Location& location,
                  const files::Declared& declared, const files::DraftOptions& options) {
  constexpr double kLeastBytes = 8 << 20;
  if (worker.job.submitter.addresses.empty() || instance.is_sparse() ||
      !dense::can_be_streamed(files::format_of(location)) ||
      double(instance.region.size()) * size_of(declared.element) < kLeastBytes)
    return false;
  dense::WrittenFiles& written = worker.written;
  const std::string folder = dense::from_rank_0(
      worker.team, [&] { return written.is_shared() ? "" : directory_of(written.current_path()); });
  if (folder.empty() || !dense::first_rank_with(worker.team, access(folder.c_str(), F_OK) != 0))
    return false;
  const std::optional<std::uint64_t> hash =
      dense::stream_output(worker.team, worker.host, written.current(), location, declared,
                           worker.instances.dense(instance), options);
  if (hash) on_rank_0(worker, [&] { written.end_streamed_write(*hash); });
  return hash.has_value();
}

void write_file(Worker& worker, Instance& instance, const files::Location& location,
                const files::Declared& declared) {
  files::DraftOptions options;
  on_rank_0(worker, [&] {
    options = worker.written.begin_write(location, declared, readers_of(worker, location),
                                         worker.progress.iterations, worker.loops.leeway());
  });
  const bool is_in_pieces = goes_in_pieces(worker, location, instance, declared);
  if (!is_in_pieces && was_streamed(worker, instance, location, declared, options)) return;
  if (is_in_pieces) worker.host.drafts_in(dense::folder_of_pieces(location, declared));
  if (is_in_pieces)
    dense::write_in_pieces(worker.team, location, declared, worker.instances.dense(instance),
                           options_for_pieces(worker), options);
  else if (instance.is_sparse())
    sparse::write_entries(worker.files, location, declared, instance.sparse->sorted(worker.team),
                          options);
  else
    worker.files.write(location, declared, worker.instances.dense(instance), options);
  const std::uint64_t hash = hash_of_written(worker);
  const bool shares_pieces = is_in_pieces && all_share_the_stage(worker);
  // All wait for the delivery, since an error that any of them met next would end it.
  on_rank_0(worker, [&] { worker.written.end_write(is_in_pieces, shares_pieces, hash); });
}

}  // namespace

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
        chosen.asked, worker.host.machine()));
  });
  return chosen;
}

FileToRead choose_file(Worker& worker, const plan::File& file) {
  if (worker.member_files)
    return worker.member_files->choose({worker.frame.format(file.path), file.subject},
                                       output_location(worker, file));
  const job::Job& job = worker.job;
  dense::WrittenFiles& written = worker.written;
  files::Location location;
  if (file.name.empty()) {
    location = output_location(worker, file);
    if (!written.has_written(location.path))
      location = files::locate(worker.frame.format(file.path), job.input_directory);
    location = files::for_array(location, file.subject);
  } else {
    location = find_named_input(worker, file.name);
  }
  // It is read by another path, which shows none of the links on this one. Until it is published,
  // nobody else could read it, so only those links will do that it could be written through.
  if (written.has_written(location.path) && !files::open_input(location.path, O_PATH))
    files::expect_allowed_output(location.path);
  if (const std::optional<files::Location> own = written.begin_read(location))
    return {*own, false, "", location.path};
  written.note_input(location);
  return {location, true, files::bound_input(job.bindings, file.name) ? "" : file.name};
}

files::Declared describe(const plan::Array& array, files::Shape shape) {
  return {array.name, array.element, std::move(shape), array.factors, array.size_origins};
}

void read_into(Worker& worker, Instance& instance, const files::Location& location) {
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
    worker.instances.make_sparse(instance, std::move(*entries));
    if (array.is_operator) worker.products.prepare(instance);
  } else {
    instance.sparse.reset();
    worker.files.read(location, declared, worker.instances.for_writing(instance));
  }
  instance.version_read = instance.version();
  instance.origin.reset();
}

void start_files(Worker& worker, job::Inputs inputs) {
  if (worker.member_files)
    return worker.inputs.start(std::move(inputs), {});  // The job has checked.
  worker.inputs.start(std::move(inputs), worker.kernels.libraries());
}

void restore_writes(Worker& worker, dense::WrittenFiles::Inputs inputs,
                    const std::vector<std::string>& pages, const files::Relocation& moved) {
  on_rank_0(worker, [&] { worker.written.restore(std::move(inputs), pages, moved); });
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
  if (worker.host.takes_snapshots()) worker.inputs.report();
  worker.inputs.close();
  worker.written.end_read();
}

void read_input(Worker& worker, Instance& instance, const files::Location& location,
                const std::string& called) {
  const double bytes =
      double(instance.region.size()) * size_of(worker.plan.arrays[instance.declared_as].element);
  with_input(worker, location, called, bytes,
             [&](const files::Location& here) { read_into(worker, instance, here); });
  if (!worker.host.saves()) worker.inputs.report();
  worker.inputs.close();
  if (worker.host.saves()) instance.origin = {location, instance.version()};
}

files::Names lines_of_input(Worker& worker, const std::string& path) {
  files::Names lines;
  unless_one_machine_lacks(worker, {"", {{path}}}, [&] {
    with_input(worker, files::locate(path, worker.job.input_directory), "", 0,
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
  if (file.is_input)
    return unless_one_machine_lacks(
        worker, read.file, [&] { read_input(worker, instance, file.location, file.called); });
  read_into(worker, instance, file.location);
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
  if (!worker.member_files) return write_to(worker, instance, location, declared);
  files::expect_format_to_hold(location, declared.element, declared.shape.size());
  worker.member_files->write(
      {location, instance.region, {}, write.array.value, members::values_of(worker, instance)});
}

void write_to(Worker& worker, Instance& instance, const files::Location& location,
              const files::Declared& declared) {
  const auto can_write = [&] { return !files::PrivateFolder(location.path).path().empty(); };
  unless_one_machine_is_unable(worker, can_write,
                               [&] { write_file(worker, instance, location, declared); });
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

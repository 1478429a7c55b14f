// The writing half of file_steps.h.
#include <unistd.h>

#include <filesystem>
#include <set>

#include "base/encoding.h"
#include "base/file.h"
#include "base/files/audience.h"
#include "base/files/fingerprint.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/paths.h"
#include "base/files/publishing/temporary.h"
#include "comm/collectives/setup.h"
#include "data/dense/pieces.h"
#include "data/dense/streamed_output.h"
#include "data/sparse/array_files.h"
#include "runtime/file_access.h"
#include "runtime/file_steps.h"
#include "runtime/members/member_files.h"
#include "runtime/survey.h"

namespace tessel::runtime {
namespace {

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

/// HDF5 cannot be made to refuse a boolean from a missing piece (files/hdf5/pieces.h).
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
  const auto must_be_whole = [&] {
    const job::Output& write = worker.written.current();
    // A staged file could not be read back, since it names its pieces from its destination.
    return write.is_kept || files::would_lose_by_pieces(
                                worker.written.table().with_loan({write.file.path, write.dataset}));
  };
  if (ask_rank_0(worker, must_be_whole)) return false;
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

/// For rank 0, of the file that has just been written, if that is wanted. Unless its writers have
/// hashed it, workers that see the file share the work. Each opens it only now, after all have
/// closed it.
std::uint64_t hash_of_written(Worker& worker, std::optional<files::WrittenHash> written) {
  if (!worker.written.hashes()) return 0;
  const std::string path = dense::from_rank_0(worker.team, [&] {
    return worker.written.wants_hash() ? worker.written.current_path() : "";
  });
  if (path.empty()) return 0;
  const std::int64_t chunks =
      collectives::max_of_all(worker.team, written ? written->all_chunks() : 0);
  if (chunks > 0) {
    TESSEL_CHECK(
        collectives::sum_of_all(worker.team, written ? written->own_chunks() : 0) == chunks,
        "each byte of an output is written once");
    return dense::combine_together(
        worker.team, [&] { return written ? written->finish(path) : 0; }, std::plus());
  }
  const bool is_hidden = collectives::max_of_all(worker.team, access(path.c_str(), R_OK) != 0);
  const files::Share share{worker.team.rank(), is_hidden ? 1 : worker.team.size()};
  return dense::combine_together(
      worker.team, [&] { return share.index < share.count ? files::hash_share(path, share) : 0; },
      std::plus());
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
    worker.folder.expect_unsought(location.path);
    options = worker.written.begin_write(location, declared, readers_of(worker, location),
                                         worker.progress.iterations, worker.loops.leeway());
  });
  const bool is_in_pieces = goes_in_pieces(worker, location, instance, declared);
  if (!is_in_pieces && was_streamed(worker, instance, location, declared, options)) return;
  if (is_in_pieces) worker.host.drafts_in(dense::folder_of_pieces(location, declared));
  std::optional<files::WrittenHash> written;
  if (is_in_pieces)
    dense::write_in_pieces(worker.team, location, declared, worker.instances.dense(instance),
                           options_for_pieces(worker), options);
  else if (instance.is_sparse())
    sparse::write_entries(worker.files, location, declared, instance.sparse->sorted(worker.team),
                          options);
  else
    written =
        worker.files.write(location, declared, worker.instances.dense(instance), options,
                           worker.written.hashes() ? dense::Hashing::on : dense::Hashing::off);
  const std::uint64_t hash = hash_of_written(worker, std::move(written));
  const bool shares_pieces = is_in_pieces && all_share_the_stage(worker);
  // All wait for the delivery, since an error that any of them met next would end it.
  on_rank_0(worker, [&] { worker.written.end_write(is_in_pieces, shares_pieces, hash); });
}

}  // namespace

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
  worker.seals.note_write(location.path);
  const auto can_write = [&] { return !files::PrivateFolder(location.path).path().empty(); };
  unless_one_machine_is_unable(worker, can_write,
                               [&] { write_file(worker, instance, location, declared); });
}

}  // namespace tessel::runtime

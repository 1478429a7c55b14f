#include "data/dense/written_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "base/errors.h"
#include "base/files/fences.h"
#include "base/files/fingerprint.h"
#include "base/files/hdf5.h"

namespace tessel::dense {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kBeyondAnyRecovery = 100;  // Iterations: twice what a job may lose.

std::string full_name(const std::string& dataset) {
  return (fs::path("/") / dataset).lexically_normal();
}

}  // namespace

const WrittenFiles::State& WrittenFiles::snapshot(std::int64_t iteration) {
  last_snapshot_ = iteration;
  return state_;
}

void WrittenFiles::restore(State state, std::int64_t iteration) {
  state_ = std::move(state);
  last_snapshot_ = iteration;
  for (const std::string& path : state_.read) read_.emplace(files::entry_of(path), path);
  for (const auto& [path, named_by] : state_.linked)
    linked_.emplace(files::entry_of(path), named_by);
  for (std::size_t number = 0; number < state_.files.size(); ++number) {
    const File& file = state_.files[number];
    numbers_[files::entry_of(file.path)] = number;
    for (const auto& [dataset, part] : file.contents) host_.wrote(part);
    if (!file.may_be_read) continue;
    // A missing one may be with the submitter, or never be read.
    if (!host_.may_go_back() &&
        files::Originals::find_version(file.path, file.version.name).empty())
      continue;
    std::vector<std::string> datasets;
    for (const auto& [dataset, part] : file.contents)
      if (!dataset.empty()) datasets.push_back(dataset);
    try {
      find_intact(file, datasets);
      end_read();
    } catch (const files::Changed&) {
      host_.lacks(file.path);
      throw;
    }
  }
}

/// It is hashed once by these workers, and again if its stamp changes. A version is a link, so it
/// also gets what others add to an HDF5 file in place. Then the `datasets` that are wanted decide.
bool WrittenFiles::is_intact(const File& file, const std::string& kept,
                             const std::vector<std::string>& datasets) {
  const std::uint64_t stamp = files::stamp_of(kept).value;
  if (stamp == 0) return false;
  if (stamps_[file.path] == stamp || files::hash_of(kept) == file.version.hash) {
    stamps_[file.path] = stamp;
    return true;
  }
  return !datasets.empty() && std::ranges::all_of(datasets, [&](const std::string& dataset) {
    const auto own = file.contents.find(dataset);
    return own != file.contents.end() && files::hash_of_dataset(kept, dataset) == own->second.hash;
  });
}

std::optional<std::string> WrittenFiles::claim(const std::string& path) {
  if (host_.outlet()) return host_.outlet()->claim(path);
  host_.expect_wanted();
  return "";
}

/// A job that never saves may still be attached to from a machine that has other files.
bool WrittenFiles::hashes() const { return host_.saves() || !job_.submitter.addresses.empty(); }

std::string WrittenFiles::private_path(const std::string& path) {
  if (!folder_) folder_.emplace(path);
  return folder_->path() / fs::path(path).filename();
}

std::string WrittenFiles::begin_read(const files::Location& location) {
  const File& file = state_.files[numbers_.at(files::entry_of(location.path))];
  if (host_.saves() && file.version.name.empty())
    throw UserError(fmt::format(
        "cannot read {}: it is a link to {}, which the job wrote. Use one name for both, so that "
        "the file is kept for a recovery",
        location.path, file.path));
  return find_intact(file,
                     {full_name(location.dataset.empty() ? location.name : location.dataset)});
}

std::string WrittenFiles::find_intact(const File& file, const std::vector<std::string>& datasets) {
  const std::string kept = files::Originals::find_version(file.path, file.version.name);
  if (is_intact(file, kept, datasets)) return kept;
  const bool is_shared = claim(file.path).has_value();
  // It may have been written here for an earlier submitter.
  if (!host_.saves() && (is_shared || is_intact(file, file.path, datasets))) return file.path;
  if (!is_shared) {
    const std::string path = private_path(file.path);
    host_.outlet()->fetch(file.path, file.version, path);
    if (is_intact(file, path, datasets)) return path;
  }
  if (!host_.saves())
    throw UserError(fmt::format(
        "cannot read {}: the submitter's file is no longer what the job wrote", file.path));
  throw files::Changed::since_written(file.path);
}

bool WrittenFiles::is_from_lost_iterations(const std::string& path) const {
  return host_.saves() && originals_.is_made_by_job(path) && !has_written(path);
}

void WrittenFiles::note_input(const files::Location& location) {
  read_.emplace(files::entry_of(location.path), location.path);
  if (!host_.saves()) return;
  state_.read.insert(location.path);
  note_links(location, originals_.as_found(location.path));
}

void WrittenFiles::note_links(files::Location location, const std::string& file) {
  if (!host_.saves() || !links_followed_.insert(to_string(location) + ":" + location.name).second)
    return;
  const std::string named_by = std::exchange(location.path, file);
  if (!files::has_known_ending(file)) return;
  for (const std::string& path : files::linked_files(location)) {
    state_.linked.emplace(path, named_by);
    linked_.emplace(files::entry_of(path), named_by);
  }
}

files::DraftOptions WrittenFiles::begin_write(const std::string& path, std::uint64_t outline,
                                              bool may_be_read, const job::Inputs& inputs,
                                              std::int64_t iteration) {
  fence_ = claim(path);
  const std::string entry = files::entry_of(path);
  // The HDF5 library follows such a link by itself, and cannot be sent to the original.
  if (linked_.contains(entry))
    throw UserError(fmt::format(
        "cannot write {}: the job has read it through a link in {}, and could not do that again "
        "after a recovery. Read it by its own name, or write to another file",
        path, linked_.at(entry)));

  iteration_ = iteration;
  write_ = {.path = path,
            .merges = files::format_of({path}) == files::Format::hdf5,
            .may_be_read = may_be_read || read_.contains(entry),
            .is_input = read_.contains(entry),
            .number = 1,
            .outline = outline,
            .is_only_a_version = !ahead_.empty()};
  is_ahead_ = false;
  if (!ahead_.empty()) write_.obsolete.push_back({path, ahead_});
  if (write_.is_input && inputs.contains(read_.at(entry)))
    write_.input_hash = inputs.at(read_.at(entry)).hash;
  // The name is new in each replay, so a worker that was replaced never removes its successor's.
  if (host_.saves() && (write_.merges || write_.may_be_read))
    write_.next.name = originals_.new_name(path);
  if (numbers_.contains(entry)) {
    const File& file = state_.files[numbers_.at(entry)];
    write_.previous = file.version;
    write_.number = file.writes + 1;
    if (!file.version.name.empty() && file.iteration >= last_snapshot_)
      write_.obsolete.push_back({path, file.version.name});  // No snapshot has seen it.
  }
  const auto end = state_.superseded.lower_bound(iteration - kBeyondAnyRecovery);
  for (auto old = state_.superseded.begin(); old != end; ++old)
    write_.obsolete.push_back(old->second);

  if (!fence_) {
    job::Base fetched{private_path(path)};
    if (write_.merges) fetched = host_.outlet()->fetch_base(write_, fetched.path);
    is_ahead_ = fetched.is_ahead;
    // The submitter need not have a copy of an input, but its other datasets must be kept.
    if (write_.merges && read_.contains(entry) && !numbers_.contains(entry) &&
        !status_if_present(private_path(path)) && status_if_present(path)) {
      files::Temporary base(private_path(path), /*anonymous=*/false);
      base.copy(path);
      base.publish();
    }
    return {.instead = fetched.path, .earlier_contents = [fetched] { return fetched; }};
  }
  files::expect_unfenced(*fence_);
  const auto earlier_contents = [this] {
    const job::Base base = originals_.prepare(write_);
    is_ahead_ = base.is_ahead;
    return base;
  };
  return {.earlier_contents = earlier_contents,
          .before_publishing = std::bind_front(&WrittenFiles::before_publishing, this),
          .keeps_target = write_.is_only_a_version};
}

std::string WrittenFiles::before_publishing(const std::string& draft) {
  if (hashes()) write_.next.hash = files::hash_share(draft);
  files::expect_unfenced(*fence_);  // Whoever takes over after this will remove the draft.
  claim(write_.path);               // The job may have ended meanwhile.
  if (!write_.merges) originals_.prepare(write_);
  return originals_.announce(write_);
}

bool WrittenFiles::end_write(const std::string& dataset, bool is_in_pieces) {
  if (is_ahead_) write_.obsolete.clear();  // The previous version is still to be built on.
  if (fence_) {
    files::Originals::remove_obsolete(write_);
  } else {
    write_.next.hash = files::hash_share(private_path(write_.path));
    if (!host_.outlet()->deliver(write_, private_path(write_.path))) return false;
  }
  ahead_ = is_ahead_ ? write_.next.name : "";
  if (is_ahead_) return false;
  const auto [place, is_first] =
      numbers_.emplace(files::entry_of(write_.path), state_.files.size());
  File& file =
      is_first ? state_.files.emplace_back(File{write_.path}) : state_.files[place->second];
  state_.superseded.erase(state_.superseded.begin(),
                          state_.superseded.lower_bound(iteration_ - kBeyondAnyRecovery));
  if (!file.version.name.empty() && file.iteration < last_snapshot_)
    state_.superseded.emplace(iteration_, job::OldVersion{file.path, file.version.name});
  file.version = write_.next;
  file.iteration = iteration_;
  file.writes = write_.number;
  file.may_be_read = write_.may_be_read;
  stamps_.erase(file.path);
  if (hashes()) note_contents(file, dataset, is_in_pieces);
  folder_.reset();
  return true;
}

/// Others may add to an HDF5 file, so the job answers only for its own datasets, where it can.
void WrittenFiles::note_contents(File& file, const std::string& dataset, bool is_in_pieces) {
  const bool is_unconfirmed = fence_ && host_.outlet() && host_.outlet()->has_trusted_a_sign();
  job::Output part{.path = file.path,
                   .iteration = iteration_,
                   .is_in_pieces = is_in_pieces,
                   .is_unconfirmed = is_unconfirmed};
  if (!dataset.empty()) {
    part.dataset = full_name(dataset);
    const std::string whole = !fence_ ? private_path(write_.path)
                              : host_.saves()
                                  ? files::Originals::find_version(file.path, file.version.name)
                                  : file.path;
    part.hash = files::hash_now({.path = whole, .dataset = dataset, .is_in_pieces = is_in_pieces});
    const auto earlier = file.contents | std::views::keys;
    std::vector<std::string> names =
        files::aliases_among({whole, part.dataset}, {earlier.begin(), earlier.end()});
    names.push_back(part.dataset);
    for (const std::string& name : names) {
      part.dataset = name;
      part.is_rewritten = file.contents.contains(name);
      if (part.hash != 0)
        file.contents[name] = part;
      else
        file.contents.erase(name);
      host_.wrote(part);
    }
  }
  if (part.hash == 0 || write_.is_input || file.contents.contains("")) {
    // The rest of an HDF5 file may be from its first write.
    const bool is_rewritten = file.contents.contains(""), is_older = write_.merges && is_rewritten;
    file.contents[""] = {.path = file.path,
                         .hash = file.version.hash,
                         .iteration = is_older ? file.contents[""].iteration : iteration_,
                         .is_unconfirmed = is_unconfirmed,
                         .is_rewritten = is_rewritten};
    host_.wrote(file.contents[""]);
  }
}

void WrittenFiles::summarise(job::Summary& summary) const {
  for (const File& file : state_.files) {
    summary.outputs.push_back(file.path);
    for (const auto& [dataset, part] : file.contents) {
      summary.contents.push_back(part);
      summary.has_pieces |= part.is_in_pieces && host_.saves();
    }
    if (file.version.name.empty()) continue;
    summary.reads_own_files |= file.may_be_read;
    summary.leftovers = files::hidden_prefix(job_.name, "");
  }
}

}  // namespace tessel::dense

#include "data/dense/written_files.h"

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/errors.h"
#include "base/files/fingerprint.h"

namespace tessel::dense {
namespace {

constexpr std::int64_t kBeyondAnyRecovery = 100;  // Iterations: twice what a job may lose.

bool is_there(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

}  // namespace

void WrittenFiles::fence_off_earlier_workers() {
  const std::string prefix = originals_.fence_prefix_in(job_.output_directory);
  const auto give_up_if_ended = [&] {
    if (!host_.has_ended()) return;
    if (!fence_.empty()) unlink(fence_.c_str());
    throw WorldError("the job has ended already");
  };
  give_up_if_ended();
  files::remove_prefixed(prefix);
  std::error_code ignored;  // The directory need not be writable if all the outputs go elsewhere.
  std::filesystem::create_directories(job_.output_directory, ignored);
  const std::string fence = prefix + unique_suffix();
  if (std::ofstream(fence)) fence_ = fence;
  // The submitter marks the end and then removes fences, so one side or the other takes this away.
  give_up_if_ended();
}

/// Machines that the job went on without may begin an epoch long after its end, and make a fence of
/// their own. If they do not share the job's directory, only the submitter's absence stops them.
void WrittenFiles::expect_to_be_wanted() {
  if (!host_.saves() || std::exchange(has_asked_, !fence_.empty())) return;
  try {
    host_.expect_outputs_wanted();
  } catch (const WorldError&) {
    unlink(fence_.c_str());
    throw;
  }
}

const WrittenFiles::State& WrittenFiles::snapshot(std::int64_t iteration) {
  last_snapshot_ = iteration;
  state_.directory = job_.output_directory;
  return state_;
}

void WrittenFiles::restore(State state, std::int64_t iteration) {
  state_ = std::move(state);
  last_snapshot_ = iteration;
  for (const auto& [entry, version] : state_.versions) {
    if (version.path.empty()) continue;
    const std::uint64_t stamp = files::stamp_of(version.path).written;
    const bool has_moved = state_.directory != job_.output_directory;
    if (stamp != version.stamp || has_moved) host_.lacks(entry);
    if (has_moved)
      refuse(
          fmt::format("it may need {}, which it wrote. Use --output {}", entry, state_.directory));
    // A missing one may be on another machine, and never be read.
    if (stamp != 0 && stamp != version.stamp)
      refuse(fmt::format(
          "{} has changed since the job wrote it. Add --accept-older to compute it again", entry));
  }
}

void WrittenFiles::refuse(const std::string& why) {
  const std::string message = "the job cannot resume, because " + why;
  host_.refuse(message);
  throw UserError(message);
}

std::optional<files::Location> WrittenFiles::find(files::Location location) const {
  if (state_.versions.empty()) return std::nullopt;
  for (const std::string& entry : originals_.follow(location.path).entries) {
    const auto found = state_.versions.find(entry);
    if (found == state_.versions.end()) continue;
    if (!host_.saves()) return location;
    if (found->second.path.empty())
      throw UserError(fmt::format(
          "cannot read {}: it is a link to {}, which the job wrote. Use one name for both, so that "
          "the file is kept for a recovery",
          location.path, entry));
    location.path = found->second.path;
    return location;
  }
  return std::nullopt;
}

bool WrittenFiles::is_from_lost_iterations(const std::string& path) const {
  return host_.saves() && originals_.follow(path).file.empty() && !find({path});
}

void WrittenFiles::note_input(const files::Location& location) {
  if (!host_.saves()) return;
  const files::Originals::Trail trail = originals_.follow(location.path);
  state_.read.insert(trail.entries.begin(), trail.entries.end());
  note_links(location, trail.file);
}

void WrittenFiles::note_links(files::Location location, const std::string& file) {
  if (!host_.saves() || !links_followed_.insert(to_string(location) + ":" + location.name).second)
    return;
  const std::string named_by = std::exchange(location.path, file);
  if (!files::has_known_ending(file)) return;
  for (const std::string& path : files::linked_files(location))
    for (const std::string& entry : originals_.follow(path).entries)
      state_.linked.emplace(entry, named_by);
}

files::DraftOptions WrittenFiles::begin_write(const std::string& path, bool may_be_read,
                                              std::int64_t iteration) {
  files::DraftOptions options{.fence = fence_};
  files::expect_unfenced(options.fence);
  expect_to_be_wanted();
  const std::string entry = files::entry_of(path);
  // The HDF5 library follows such a link by itself, and cannot be sent to the original.
  if (state_.linked.contains(entry))
    throw UserError(fmt::format(
        "cannot write {}: the job has read it through a link in {}, and could not do that again "
        "after a recovery. Read it by its own name, or write to another file",
        path, state_.linked.at(entry)));
  const bool is_hdf5 = files::format_of({path}) == files::Format::hdf5;
  const bool keeps = host_.saves() && (may_be_read || is_hdf5 || state_.read.contains(entry));
  const auto [place, is_first] = state_.versions.try_emplace(entry);
  Version& version = place->second;
  if (is_first) state_.paths.push_back(path);
  if (keeps && (is_first || !is_there(version.path))) originals_.keep(entry);
  if (is_hdf5) options.earlier_contents = earlier_contents(path, is_first ? nullptr : &version);

  if (!version.path.empty() && version.iteration < last_snapshot_)
    state_.superseded.emplace(iteration, version.path);
  else
    unsaved_version_ = version.path;
  // The name is new in each replay, so a worker that was replaced never removes its successor's.
  version = {keeps ? originals_.hidden_name(entry, unique_suffix()) : "", iteration};
  options.second_name = version.path;
  return options;
}

/// The file whose other datasets a write to an HDF5 file keeps. Empty for none.
std::string WrittenFiles::earlier_contents(const std::string& path, const Version* previous) {
  if (previous && !host_.saves()) return path;
  if (previous && is_there(previous->path)) return previous->path;
  // The submitter may have datasets that this machine lacks: the user's, or another machine's.
  if (host_.fetch_output(path) || previous || !host_.saves()) return path;
  return originals_.follow(path).file;
}

void WrittenFiles::end_write(const std::string& path) {
  Version& version = state_.versions.at(files::entry_of(path));
  version.stamp = files::stamp_of(version.path).written;
  unlink(std::exchange(unsaved_version_, "").c_str());
  const auto end = state_.superseded.lower_bound(version.iteration - kBeyondAnyRecovery);
  for (auto old = state_.superseded.begin(); old != end; ++old) unlink(old->second.c_str());
  state_.superseded.erase(state_.superseded.begin(), end);
  host_.wrote(path, /*keep_original=*/!version.path.empty());
}

std::vector<std::string> WrittenFiles::hidden_prefixes() const {
  std::set<std::string> prefixes;
  for (const auto& [entry, version] : state_.versions)
    if (!version.path.empty()) prefixes.insert(originals_.prefix_in(directory_of(entry)));
  return {prefixes.begin(), prefixes.end()};
}

}  // namespace tessel::dense

#include "data/dense/written_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "base/encoding.h"
#include "base/errors.h"
#include "base/files/fingerprint.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/hdf5/turn.h"
#include "base/files/lender.h"
#include "base/files/old_contents.h"
#include "base/files/paths.h"
#include "base/files/publishing/replacing.h"
#include "base/files/publishing/stage.h"
#include "base/job/outlet.h"

namespace tessel::dense {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPageWrites = 256;

[[noreturn]] void refuse_second_name(const std::string& link, const std::string& written) {
  throw UserError(fmt::format(
      "cannot read {}: it is a link to {}, which the job wrote. Use one name for both, so that "
      "the file is kept for reading back",
      link, written));
}

}  // namespace

const std::vector<WrittenFiles::Page>& WrittenFiles::snapshot() {
  writes_in_snapshot_ = writes_;
  pages_.resize((list_.size() + kPageWrites - 1) / kPageWrites);
  for (const std::size_t page : std::exchange(changed_pages_, {})) {
    const auto rest = std::span(list_).subspan(page * kPageWrites);
    const std::vector<job::Output> writes(rest.begin(),
                                          rest.begin() + std::min(kPageWrites, rest.size()));
    pages_[page] = {std::uint64_t(writes_),
                    std::make_shared<std::string>(encoding::encode(writes))};
  }
  return pages_;
}

void WrittenFiles::restore(Inputs inputs, const std::vector<std::string>& pages,
                           const files::Relocation& moved) {
  inputs_ = {.first_paths = std::move(inputs.first_paths), .stamps = std::move(inputs.stamps)};
  for (auto& [identity, path] : inputs_.first_paths) path = moved(path);
  for (const auto& [path, identity] : inputs.identities) inputs_.identities[moved(path)] = identity;
  for (const std::string& path : inputs.paths) inputs_.paths.insert(moved(path));
  for (const auto& [path, intake] : inputs.intakes)
    inputs_.intakes.emplace_back(moved(path), intake);
  for (const std::string& page : pages)
    std::ranges::move(encoding::decode<std::vector<job::Output>>(page).value(),
                      std::back_inserter(list_));
  for (job::Output& write : list_) {
    write.file.path = moved(write.file.path);
    write.shown = moved(write.shown);
    writes_ = std::max(writes_, write.number);
  }
  for (std::size_t page = 0; page * kPageWrites < list_.size(); ++page) changed_pages_.insert(page);
  writes_in_snapshot_ = writes_;
  if (!host_.saves()) {
    // Each run on one machine has stages of its own, to which the files have been brought.
    for (job::Output& write : list_)
      write.file.stage = files::stage_name(job_.name, job_.secret, write.file.path);
  }
  if (!list_.empty()) host_.wrote(list_);
}

void WrittenFiles::find_restored() {
  for (const std::string& path : inputs_.paths) read_.insert(entry_of(path));
  for (const auto& [path, intake] : inputs_.intakes) table_.add(path, intake);
  const std::set<std::size_t> changed = changed_pages_;
  for (std::size_t place = 0; place < list_.size(); ++place) index(place);
  changed_pages_ = changed;
  // Otherwise a file that is missing may never be read.
  if (!host_.may_go_back()) return;
  for (const auto& [entry, file] : files_) {
    for (const auto& [dataset, place] : file.latest) {
      if (!list_[place].is_kept) continue;
      try {
        find_intact(list_[place]);
        end_read();
      } catch (const files::Changed&) {
        host_.lacks(file.path);
        throw;
      }
    }
  }
}

void WrittenFiles::index(std::size_t place) {
  const job::Output& write = list_[place];
  File& file = files_[entry_of(write.file.path)];
  file.path = write.file.path;
  file.latest[write.dataset] = place;
  const bool is_pending = write.waits && !write.dataset.empty();
  table_.add(
      write.file.path, write.dataset,
      {write.number, is_pending ? files::shape_of_dataset(write.placement) : files::Shape()});
  file.waits |= write.waits;
  if (!write.base.empty()) file.base = write.base;
  writes_ = std::max(writes_, write.number);
  changed_pages_.insert(place / kPageWrites);
}

/// A job that never saves may still be attached to from a machine that has other files, or be run
/// again on its own results.
bool WrittenFiles::hashes() const {
  return host_.takes_snapshots() || host_.lists_inputs() || !job_.submitter.addresses.empty();
}

bool WrittenFiles::is_lent(const std::string& path) const {
  return !job_.submitter.addresses.empty() && !status_if_present(path) &&
         host_.lender()->stamp_of(path).value != 0;
}

void WrittenFiles::identify(const std::string& path) {
  if (inputs_.identities.contains(path)) return;
  const std::uint64_t identity = host_.lender()->identity_of(path);
  inputs_.identities.emplace(path, identity);
  inputs_.first_paths.emplace(identity, path);
}

void WrittenFiles::identify_if_lent(const std::string& path) {
  if (inputs_.identities.contains(path) || !is_lent(path)) return;
  if (inputs_.identities.empty()) {
    for (const job::Output& write : list_) identify(write.file.path);
    files_.clear();
    table_.clear();
    for (const auto& [read, intake] : inputs_.intakes) table_.add(read, intake);
    for (std::size_t place = 0; place < list_.size(); ++place) index(place);
  }
  identify(path);
}

std::string WrittenFiles::entry_of(const std::string& path) const {
  const auto known = inputs_.identities.find(path);
  return files::entry_of(known == inputs_.identities.end() ? path
                                                           : inputs_.first_paths.at(known->second));
}

bool WrittenFiles::has_written(const std::string& path) const {
  return table_.find(path) != nullptr;
}

std::string WrittenFiles::private_path(const job::StagedFile& file) {
  if (!folder_) folder_.emplace(file.path);
  return folder_->path() / file.name;
}

files::WriteTable::Meant WrittenFiles::meant_by(const files::Location& as_output,
                                                const files::Location& as_input) {
  // A resident job's caller may have removed what it wrote.
  if (is_resident_ && files::stamp_of(as_output.path).value == 0) return {.location = as_input};
  if (!has_written(as_output.path) && !has_written(as_input.path)) identify_if_lent(as_input.path);
  files::WriteTable::Meant meant = table_.meant_by(as_output, as_input);
  table_.expect_found(meant);
  meant.location.grown = table_.grown_shape(meant.location);
  return meant;
}

files::Location WrittenFiles::begin_read(const files::WriteTable::Meant& meant) {
  const files::Location& location = meant.location;
  if (is_resident_) return location;
  const File& file = files_.at(entry_of(location.path));
  const job::Output* write =
      &list_[file.latest.at(file.latest.contains("") ? "" : location.named_dataset())];
  files::Location own = location;
  if (write->is_kept) {
    own.path = find_intact(*write);
  } else if (host_.outlet() || host_.takes_snapshots()) {
    refuse_second_name(location.path, file.path);
  } else if (const auto stage = files::Stage::find(write->file);
             stage && stage->size_of(write->file.name)) {
    own.path = stage->path(write->file.name);
  } else {
    own.path = write->file.path;
  }
  return own;
}

/// It is hashed once by these workers, and again if its stamp changes.
bool WrittenFiles::is_intact(const job::Output& write, const std::string& path) {
  const std::uint64_t stamp = files::stamp_of(path).value;
  if (stamp == 0 ||
      (hashes() && stamps_[write.series] != stamp && files::hash_now(write, path) != write.hash))
    return false;
  stamps_[write.series] = stamp;
  return true;
}

std::string WrittenFiles::find_intact(const job::Output& write) {
  const job::StagedFile& file = write.file;
  if (const auto stage = files::Stage::find(file);
      stage && is_intact(write, stage->path(file.name)))
    return stage->path(file.name);
  if (host_.outlet() && !host_.outlet()->shares_stage(file)) {
    const std::string path = private_path(file);
    host_.outlet()->fetch(file, path);
    if (is_intact(write, path)) return path;
  }
  const std::string trouble = fmt::format(
      "its own copy of {}, in the hidden folder {} beside that, has been changed or removed",
      file.path, file.stage);
  if (!host_.saves()) throw UserError("the job cannot read back what it wrote: " + trouble);
  throw files::Changed("the job cannot go on, because " + trouble +
                       ". Put that back, or add --accept-older to compute it again");
}

/// Of the file that a write to this input would replace, which is the submitter's if it has one.
std::uint64_t WrittenFiles::stamp_for_publisher(const files::Location& location) const {
  const std::string& path = location.path;
  if (is_lent(path)) return host_.lender()->lasting_stamp(path);
  const std::optional<struct stat> status = status_if_present(path);
  if (status && !job_.submitter.addresses.empty() && host_.lender()->has_other_copy({.path = path}))
    return host_.lender()->lasting_stamp(path);
  return status ? files::lasting_stamp(*status) : 0;
}

/// Since a resident job last used the file.
bool WrittenFiles::has_caller_changed(const std::string& path) {
  if (!is_resident_) return false;
  const std::uint64_t stamp = stamp_for_publisher({path});
  return std::exchange(left_as_[entry_of(path)], stamp) != stamp;
}

void WrittenFiles::note_intake(const std::string& path, files::Intake intake) {
  if (has_caller_changed(path)) {
    intake.is_own = false;
    table_.forget_intakes_unlike(path, intake);
  }
  if (table_.add(path, intake) && !is_resident_)
    inputs_.intakes.emplace_back(path, std::move(intake));
}

void WrittenFiles::note_input(const files::Location& location) {
  const std::string entry = entry_of(location.path);
  read_.insert(entry);
  if (is_resident_) return;
  if (const std::uint64_t stamp = host_.saves() ? 0 : stamp_for_publisher(location))
    inputs_.stamps[{entry, ""}] =
        inputs_.stamps[{entry, files::full_name(location.meant_dataset())}] = stamp;
  inputs_.paths.insert(location.path);
  refuse_links_to_written(location);
}

void WrittenFiles::expect_unwritten(const files::Location& input) {
  if (is_resident_) return;  // Its caller may have changed any file.
  identify_if_lent(input.path);
  if (table_.last_write_to(input) != 0)
    refuse_second_name(input.path, files_.at(entry_of(input.path)).path);
  refuse_links_to_written(input);
}

void WrittenFiles::refuse_links_to_written(const files::Location& location) {
  const std::string text = to_string(location) + ":" + location.name;
  if (hdf5_inputs_.emplace(text, location).second) unfollowed_.push_back(text);
  // That starts a process, which a job that only reads can do without.
  if (host_.takes_snapshots() || !files_.empty()) follow_links();
  for (auto [link, end] = linked_.equal_range(text); link != end; ++link)
    if (files_.contains(link->second))
      files::refuse_link_to_written(location, files_.at(link->second).path);
}

void WrittenFiles::follow_links() {
  for (const std::string& text : std::exchange(unfollowed_, {})) {
    const files::Location& location = hdf5_inputs_.at(text);
    for (const std::string& path : files::linked_files(location)) {
      const std::string entry = entry_of(path);
      inputs_.paths.insert(path);
      read_.insert(entry);
      linked_.emplace(text, entry);
    }
  }
}

files::DraftOptions WrittenFiles::begin_write(const files::Location& location,
                                              const files::Declared& declared, Readers readers,
                                              std::int64_t iteration, std::int64_t leeway) {
  files::expect_format_to_hold(location, declared.element, declared.shape.size());
  follow_links();
  if (!inputs_.identities.empty()) identify(location.path);
  const std::string entry = entry_of(location.path);
  const auto known = files_.find(entry);
  const File* file = known == files_.end() ? nullptr : &known->second;
  const std::string path = file ? file->path : location.path;
  write_ = {
      .file = {path, files::stage_name(job_.name, job_.secret, path),
               files::staged_name(fmt::format("{}-{}-", writes_ + 1, writer_), location.path)},
      .shown = to_string(location),
      .iteration = iteration,
      .number = writes_ + 1};
  if (files::format_of(location) == files::Format::hdf5)
    write_.dataset = files::full_name(files::dataset_to_write(location, declared));
  if (file && file->latest.contains("") != write_.dataset.empty())
    throw UserError(
        fmt::format("cannot write {}: it is {}, which the job has written in another format",
                    location.path, path));
  if (file && file->latest.contains(write_.dataset))
    write_.revision = list_[file->latest.at(write_.dataset)].revision + 1;
  if (files::format_of(location) == files::Format::npz) {
    write_.placement = location.name;
    if (file) files::expect_one_array_in_npz(location, list_[file->latest.at("")].placement);
  }
  if (!is_resident_) {
    // A read could otherwise find the other datasets of an HDF5 file before a merge, or after it.
    const bool may_read_the_rest = !file && readers.may_read && !write_.dataset.empty() &&
                                   (status_if_present(path) || is_lent(path));
    write_.waits =
        (file && file->waits) || read_.contains(entry) || readers.may_search || may_read_the_rest;
    write_.is_kept = write_.waits || readers.may_read;
    // Publishing it removes the earlier write, which a replay may read until it has come so far.
    if (file && write_.is_kept) write_.iteration += leeway;
  }

  if (const auto read = inputs_.stamps.find({entry, write_.dataset}); read != inputs_.stamps.end())
    write_.input_stamp = read->second;

  folder_.reset();
  if (!host_.outlet() || host_.outlet()->shares_stage(write_.file)) {
    files::expect_allowed_output(location.path);
    if (!host_.outlet()) host_.drafts_in(directory_of(entry));
    path_ = files::Stage::make(write_.file).path(write_.file.name);
  } else {
    path_ = private_path(write_.file);
    if (!file && !write_.dataset.empty() && read_.contains(entry)) write_.base = deliver_base();
  }
  if (file) write_.base = file->base;
  if (is_resident_) table_.forget_intakes_if_gone(location);
  // On one machine only the publisher's sync matters.
  return {.instead = path_,
          .durability = host_.outlet() && is_shared() ? Durability::synced : Durability::cached,
          .placement = &write_.placement,
          .earlier = write_.revision > 0 && !is_resident_
                         ? list_[file->latest.at(write_.dataset)].placement
                         : "",
          .old = old_file(entry),
          .intakes = table_.intakes_for(location),
          .is_read_back = write_.is_kept};
}

/// What the current write replaces, if that can be seen from here.
std::optional<files::Location> WrittenFiles::old_file(const std::string& entry) const {
  files::Location old{write_.file.path};
  const bool is_own = files_.contains(entry) && !write_.waits && !is_resident_;
  const bool is_segy = files::format_of(old) == files::Format::segy;
  if (is_own && !is_segy) return std::nullopt;
  if (is_segy && !is_shared() && !read_.contains(entry)) {
    // Only of an input is this machine's copy known to be the same as the submitter's.
    const files::Stamp stamp = host_.lender()->stamp_of(old.path);
    if (stamp.value == 0) return std::nullopt;
    old.loan = host_.lender()->open(old, stamp.bytes);
    return old;
  }
  if (!is_shared() && !read_.contains(entry) && !write_.is_kept) return std::nullopt;
  return is_shared() ? old : table_.with_loan(old);
}

/// The submitter need not have a copy of an input, but its other datasets must be kept.
std::string WrittenFiles::deliver_base() {
  job::StagedFile base = write_.file;
  base.name = "base-" + base.name;
  base.bytes = files::stamp_of(base.path).bytes;
  if (base.bytes == 0 || host_.outlet()->readers_of(base.path)) return "";
  host_.outlet()->deliver(base, base.path, "");
  return base.name;
}

void WrittenFiles::end_write(bool is_in_pieces, bool shares_pieces, std::uint64_t hash) {
  write_.is_in_pieces = is_in_pieces;
  write_.shares_pieces = shares_pieces;
  write_.hash = hashes() && !wants_hash() ? files::hash_now(write_, path_) : hash;
  record_write(/*is_delivered=*/false);
}

void WrittenFiles::end_streamed_write(std::uint64_t hash) {
  write_.hash = hash;
  record_write(/*is_delivered=*/true);
}

void WrittenFiles::record_write(bool is_delivered) {
  write_.file.bytes = files::stamp_of(path_).bytes;
  write_.series = write_.number;
  std::size_t place = list_.size();
  std::string obsolete;
  if (write_.revision > 0) {
    const std::size_t before = files_.at(entry_of(write_.file.path)).latest.at(write_.dataset);
    // A file that waits gets all its datasets at once, so its bytes never depend on timing.
    if (const job::Output& earlier = list_[before];
        write_.waits || write_.dataset.empty() || earlier.placement == write_.placement) {
      place = before;
      write_.series = earlier.series;
      // No checkpoint has it. The publisher removes the others, and needs an HDF5 series' first.
      if (earlier.number > writes_in_snapshot_ &&
          (earlier.dataset.empty() || earlier.number != earlier.series))
        obsolete = earlier.file.name;
    }
  }
  if (is_delivered)
    host_.outlet()->discard(write_.file, obsolete);
  else if (!is_shared())
    host_.outlet()->deliver(write_.file, path_, obsolete);
  list_.resize(std::max(list_.size(), place + 1));
  list_[place] = write_;
  index(place);
  stamps_.erase(write_.series);
  host_.wrote({write_});
  if (is_resident_) left_as_[entry_of(write_.file.path)] = stamp_for_publisher({write_.file.path});
  if (!obsolete.empty() && is_shared()) unlink(fs::path(path_).replace_filename(obsolete).c_str());
  folder_.reset();
}

void WrittenFiles::summarise(job::Summary& summary) const {
  summary.contents = list_;
  std::set<std::string> listed;
  for (const job::Output& write : list_) {
    if (listed.insert(write.file.path).second) summary.outputs.push_back(write.file.path);
    summary.has_pieces |= write.is_in_pieces && host_.saves();
    summary.reads_own_files |= write.is_kept && host_.saves();
  }
}

}  // namespace tessel::dense

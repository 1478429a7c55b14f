#include "base/files/write_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/files/file_server.h"
#include "base/files/hdf5/hdf5.h"
#include "base/files/lender.h"

namespace tessel::files {
namespace {

/// Where a name is no link itself, only a link among its groups can give it another.
std::vector<std::string> keys_that_end_as(const std::string& name, const auto& datasets) {
  std::vector<std::string> names;
  for (const auto& [dataset, value] : datasets)
    if (name.empty() ? dataset.empty()
                     : dataset.ends_with(std::string_view(name).substr(name.rfind('/'))))
      names.push_back(dataset);
  return names;
}

}  // namespace

std::string full_name(const std::string& dataset) {
  return (std::filesystem::path("/") / dataset).lexically_normal();
}

std::string part_written(const Location& output) {
  return format_of(output) == Format::hdf5 ? full_name(output.meant_dataset()) : "";
}

void refuse_link_to_written(const Location& input, const std::string& written) {
  throw UserError(fmt::format(
      "cannot read {}: it links to {}, which the job has written. Read that by its own name",
      input.path, written));
}

void WriteTable::add(const std::string& path, const std::string& part, Write write) {
  files_[entry_of_(path)].written[part] = std::move(write);
}

bool WriteTable::add(const std::string& path, const Intake& intake) {
  if (intake.format == Format::segy) segy_options_.insert(intake.options);
  const std::string holder =
      intake.linked_file.empty()
          ? path
          : (std::filesystem::path(directory_of(path)) / intake.linked_file).string();
  Intakes& known = files_[entry_of_(holder)].read[intake.dataset];
  const auto same = std::ranges::find_if(known, [&](const Intake& other) {
    return other.options == intake.options && other.part == intake.part &&
           other.element == intake.element && other.is_own == intake.is_own;
  });
  if (same != known.end()) return std::exchange(*same, intake) != intake;
  known.push_back(intake);
  return true;
}

void WriteTable::forget_intakes_if_gone(const Location& output) {
  auto& read = files_[entry_of_(output.path)].read;
  const std::string part = part_written(output);
  if (!is_there(output.path))
    read.clear();
  else if (!part.empty() && read.contains(part) && dataset_found_at({output.path, part}).empty())
    read.erase(part);
}

void WriteTable::forget_intakes_unlike(const std::string& path, const Intake& fresh) {
  std::erase_if(files_[entry_of_(path)].read[fresh.dataset], [&](const Intake& old) {
    return old.fields != fresh.fields || (old.options == fresh.options &&
                                          old.element == fresh.element && old.whole != fresh.whole);
  });
}

bool WriteTable::is_input(const std::string& path) const {
  const auto file = files_.find(entry_of_(path));
  return file != files_.end() &&
         !std::ranges::all_of(file->second.read | std::views::values | std::views::join,
                              &Intake::is_own);
}

WriteTable::File WriteTable::File::under(File later) const {
  std::int64_t highest = 0;
  for (const auto& [part, write] : written) highest = std::max(highest, write.number);
  for (const auto& [part, write] : written)
    later.written.emplace(part, Write{write.number - highest - 1, write.pending});
  for (const auto& [part, intakes] : read)
    later.read[part].insert(later.read[part].begin(), intakes.begin(), intakes.end());
  later.segy_options.insert(segy_options.begin(), segy_options.end());
  return later;
}

WriteTable::File WriteTable::file(const std::string& path) const {
  const auto known = files_.find(entry_of_(path));
  File file = known == files_.end() ? File() : known->second;
  file.segy_options = segy_options_;
  return file;
}

void WriteTable::set(const std::string& path, File file) {
  segy_options_.merge(file.segy_options);
  files_[entry_of_(path)] = std::move(file);
}

Intakes WriteTable::intakes_for(const Location& output) const {
  Intakes intakes;
  if (const auto file = files_.find(entry_of_(output.path)); file != files_.end()) {
    const auto& read = file->second.read;
    const std::string part = part_written(output);
    for (const std::string& name : names_for({output.path, part}, keys_that_end_as(part, read)))
      intakes.insert(intakes.end(), read.at(name).begin(), read.at(name).end());
  }
  if (std::ranges::all_of(intakes, &Intake::is_own)) intakes.clear();
  // It may be a copy of an input, with its line numbers in the same bytes.
  if (format_of(output) == Format::segy)
    for (const std::string& options : segy_options_)
      intakes.push_back({.format = Format::segy, .options = options});
  return intakes;
}

Shape WriteTable::grown_shape(const Location& location, std::int64_t after,
                              std::int64_t last) const {
  const Datasets* const written = find(location.path);
  if (!written) return {};
  const std::string name = full_name(location.meant_dataset());
  const auto pending_between = [&](std::int64_t low, std::int64_t high) {
    std::map<std::string, Shape> others;
    for (const auto& [dataset, write] : *written)
      if (dataset != name && !write.pending.empty() && low < write.number && write.number <= high)
        others[dataset] = write.pending;
    return others;
  };
  std::map<std::string, Shape> others = pending_between(after, last);
  if (others.empty() || !is_there(location.path)) return {};
  std::optional<PendingVariable> pending;
  if (const auto own = written->find(name); own != written->end() && !own->second.pending.empty())
    pending = {own->second.pending, pending_between(INT64_MIN, own->second.number)};
  return files::grown_shape(with_loan(location), std::move(others), std::move(pending));
}

bool WriteTable::has_changed(const Location& location, std::int64_t after,
                             std::int64_t last) const {
  const std::int64_t write = last_write_to(location);
  return (after < write && write <= last) || !grown_shape(location, after, last).empty();
}

Location WriteTable::with_loan(Location location) const {
  if (lender_ && !status_if_present(location.path) && is_there(location.path))
    location.loan = lender_->open(location, lender_->stamp_of(location.path).bytes);
  return location;
}

const WriteTable::Datasets* WriteTable::find(const std::string& path) const {
  const auto file = files_.empty() ? files_.end() : files_.find(entry_of_(path));
  return file == files_.end() || file->second.written.empty() ? nullptr : &file->second.written;
}

bool WriteTable::is_there(const std::string& path) const {
  return status_if_present(path) || (lender_ && lender_->stamp_of(path).value != 0);
}

/// As `aliases_among`, whether or not the file is there.
std::vector<std::string> WriteTable::names_for(const Location& location,
                                               std::vector<std::string> names) const {
  const std::vector<std::string> itself(std::ranges::count(names, location.dataset),
                                        location.dataset);
  if (names == itself || !is_there(location.path)) return itself;
  names = status_if_present(location.path) ? aliases_among(location, std::move(names))
                                           : lender_->aliases_among(location, std::move(names));
  return names.empty() ? itself : names;
}

/// In the file as it lies there, which may lack any of the writes. Empty if there is none.
std::string WriteTable::dataset_found_at(const Location& location) const {
  if (!is_there(location.path)) return "";
  const job::Input input = status_if_present(location.path)
                               ? input_at(location, location.path, Acquaintance::its_file)
                               : lender_->input_at(location, Acquaintance::its_file);
  return input.chosen.empty() ? "" : full_name(input.chosen);
}

std::optional<WriteTable::Meant> WriteTable::find_named(Location location) const {
  const Datasets* const written = find(location.path);
  if (!written) return std::nullopt;
  if (written->contains("")) return Meant{Meant::Kind::named, location, written->at("").number};
  const std::string name = full_name(location.meant_dataset());
  const auto all = std::views::keys(*written);
  const std::vector<std::string> names = names_for(
      {location.path, name}, written->contains(name) ? keys_that_end_as(name, *written)
                                                     : std::vector(all.begin(), all.end()));
  if (names.empty()) return std::nullopt;
  const std::string last =
      std::ranges::max(names, {}, [&](const std::string& one) { return written->at(one).number; });
  location.name_dataset(last);
  return Meant{Meant::Kind::named, location, written->at(last).number};
}

std::int64_t WriteTable::last_write_to(const Location& location) const {
  return find_named(location).value_or(Meant{}).write;
}

WriteTable::Meant WriteTable::meant_by(const Location& as_output, const Location& as_input) const {
  look_afresh(as_input.path);
  const bool has_written_input = find(as_input.path) != nullptr;
  const Datasets* const written = find(as_output.path);
  if (!written)
    return has_written_input ? meant_by(as_input, as_input) : Meant{.location = as_input};
  if (const std::optional<Meant> named = find_named(as_output)) return *named;
  if (has_written_input && find(as_input.path) != written) return meant_by(as_input, as_input);

  const std::string in_input = dataset_found_at(as_input);
  const bool may_stand_in = as_output.named_dataset().empty() && as_output.is_own_file;
  if (const auto& [dataset, write] = *written->begin();
      may_stand_in && written->size() == 1 && (in_input.empty() || in_input == dataset) &&
      (!is_there(as_output.path) || dataset_found_at(as_output) == dataset)) {
    Meant lone{Meant::Kind::lone, as_output, write.number};
    lone.location.name_dataset(dataset);
    return lone;
  }
  // A dataset that was the input's only one has company now.
  const bool has_lost_its_place =
      has_written_input && may_stand_in && in_input != full_name(as_input.name);
  if (has_lost_its_place || (in_input.empty() && (has_written_input || !is_there(as_input.path))))
    return {Meant::Kind::missing, as_output};
  return {.location = as_input};
}

void WriteTable::expect_found(const Meant& meant) const {
  if (meant.kind != Meant::Kind::missing) return;
  const Location& location = meant.location;
  throw UserError(
      fmt::format("cannot read {}: it has no dataset {}. The job has written {}", location.path,
                  full_name(location.meant_dataset()),
                  fmt::join(*find(location.path) | std::views::keys | std::views::take(20), ", ")));
}

}  // namespace tessel::files

#include "base/files/write_table.h"

#include <fmt/format.h>

#include <ranges>

#include "base/files/file_server.h"
#include "base/files/hdf5.h"
#include "base/files/lender.h"

namespace tessel::files {

std::string full_name(const std::string& dataset) {
  return (std::filesystem::path("/") / dataset).lexically_normal();
}

std::string part_written(const Location& output) {
  return format_of(output) == Format::hdf5 ? full_name(output.meant_dataset()) : "";
}

void WriteTable::add(const std::string& path, const std::string& part, std::int64_t number) {
  files_[entry_of_(path)][part] = number;
}

const WriteTable::Datasets* WriteTable::find(const std::string& path) const {
  const auto file = files_.empty() ? files_.end() : files_.find(entry_of_(path));
  return file == files_.end() ? nullptr : &file->second;
}

bool WriteTable::is_there(const std::string& path) const {
  return status_if_present(path) || (lender_ && lender_->stamp_of(path).value != 0);
}

std::vector<std::string> WriteTable::aliases(const Location& location,
                                             std::vector<std::string> names) const {
  if (names.empty() || !is_there(location.path)) return {};
  if (status_if_present(location.path)) return aliases_among(location, std::move(names));
  return lender_->aliases_among(location, std::move(names));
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
  if (written->contains("")) return Meant{Meant::Kind::named, location, written->at("")};
  const std::string name = full_name(location.meant_dataset());
  // Only a link among its groups gives a dataset another name by which it can be replaced.
  std::vector<std::string> names;
  for (const std::string ending = name.substr(name.rfind('/'));
       const auto& [dataset, number] : *written)
    if (dataset != name && dataset.ends_with(ending)) names.push_back(dataset);
  names = aliases({location.path, name}, std::move(names));
  if (written->contains(name)) names.push_back(name);
  if (names.empty()) return std::nullopt;
  const std::string last =
      std::ranges::max(names, {}, [&](const std::string& one) { return written->at(one); });
  location.name_dataset(last);
  return Meant{Meant::Kind::named, location, written->at(last)};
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
  if (const auto& [dataset, number] = *written->begin();
      may_stand_in && written->size() == 1 && (in_input.empty() || in_input == dataset) &&
      (!is_there(as_output.path) || dataset_found_at(as_output) == dataset)) {
    Meant lone{Meant::Kind::lone, as_output, number};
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

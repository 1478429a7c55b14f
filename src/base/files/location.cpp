#include "base/files/location.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/errors.h"
#include "base/file.h"
#include "base/files/file_server.h"

namespace tessel::files {
namespace {

namespace fs = std::filesystem;

constexpr std::pair<std::string_view, Format> kEndings[] = {
    {".npy", Format::npy},  {".npz", Format::npz},   {".mtx", Format::matrix_market},
    {".h5", Format::hdf5},  {".hdf5", Format::hdf5}, {".nc", Format::hdf5},
    {".nc4", Format::hdf5}, {".sgy", Format::segy},  {".segy", Format::segy},
    {".bin", Format::raw},  {".raw", Format::raw},   {".dat", Format::raw}};

/// Of these only the plain tables are written. A file that has one gives way to another of the same
/// name, which has usually been converted from it.
constexpr std::pair<std::string_view, Format> kInputEndings[] = {
    {".csv", Format::table},      {".tsv", Format::table},
    {".txt", Format::table},      {".su", Format::seismic_unix},
    {".csv.gz", Format::table},   {".tsv.gz", Format::table},
    {".txt.gz", Format::table},   {".mtx.gz", Format::matrix_market},
    {".npy.gz", Format::npy},     {".nc.gz", Format::hdf5},
    {".mat", Format::matlab},     {".sac", Format::sac},
    {".mseed", Format::miniseed}, {".miniseed", Format::miniseed},
    {".ms", Format::miniseed}};

constexpr auto kTableEndings = std::span(kInputEndings).first<3>();

std::string known_endings() {
  std::vector<std::string_view> endings;
  for (const auto& [ending, format] : kEndings) endings.push_back(ending);
  for (const auto& [ending, format] : kTableEndings) endings.push_back(ending);
  return fmt::format("{}", fmt::join(endings, " "));
}

std::string with_case(std::string text, int (*change)(int)) {
  for (char& letter : text) letter = char(change(static_cast<unsigned char>(letter)));
  return text;
}

std::optional<Format> format_by_ending(const std::string& path) {
  const std::string lower = with_case(path, std::tolower);
  for (const auto& [ending, format] : kEndings)
    if (lower.ends_with(ending)) return format;
  for (const auto& [ending, format] : kTableEndings)
    if (lower.ends_with(ending)) return format;
  return std::nullopt;
}

std::optional<std::string> first_bound(const Bindings& bound,
                                       std::initializer_list<std::string> keys) {
  for (const std::string& key : keys)
    if (bound.contains(key)) return bound.at(key);
  return std::nullopt;
}

/// Tries each ending, because listing a large shared directory from every process is slow.
std::vector<std::string> files_ending(const std::string& name, const std::string& directory,
                                      std::span<const std::pair<std::string_view, Format>> endings,
                                      const IsWritten& is_written = {}) {
  const fs::path stem = fs::path(directory) / name;
  std::vector<std::string> found;
  for (const auto& [ending, format] : endings) {
    if (format == Format::raw) continue;  // It cannot be read without being told its type.
    for (const auto change : {::tolower, ::toupper}) {
      const std::string path = stem.string() + with_case(std::string(ending), change);
      if (!status_if_present(path) && !(is_written && is_written(path))) continue;
      found.push_back(path);
      break;
    }
  }
  return found;
}

}  // namespace

std::vector<std::string> files_named(const std::string& name, const std::string& directory,
                                     const IsWritten& is_written) {
  look_afresh(directory);
  const std::vector<std::string> found = files_ending(name, directory, kEndings, is_written);
  return found.empty() ? files_ending(name, directory, kInputEndings, is_written) : found;
}

std::vector<std::string> lesser_files_named(const std::string& name, const std::string& directory) {
  return files_ending(name, directory, kInputEndings);
}

std::optional<Format> input_format_by_ending(const std::string& path) {
  const std::string lower = with_case(path, std::tolower);
  for (const auto& [ending, format] : kInputEndings)
    if (lower.ends_with(ending)) return format;
  return format_by_ending(path);
}

Location locate(const std::string& text, const std::string& directory,
                const std::function<bool(const std::string& path)>& is_lent) {
  Location location{.path = text};
  const auto is_file = [&](const std::string& path) {
    look_afresh(fs::path(directory) / path);
    std::error_code error;
    return fs::is_regular_file(fs::path(directory) / path, error) ||
           (is_lent && is_lent(fs::path(directory) / path));
  };
  for (auto colon = text.find(':'); colon != text.npos; colon = text.find(':', colon + 1)) {
    const std::string path = text.substr(0, colon);
    if (!input_format_by_ending(path) &&
        (input_format_by_ending(text) || is_file(text) || !is_file(path)))
      continue;
    location = {.path = path, .dataset = text.substr(colon + 1)};
    break;
  }
  location.path = (fs::path(directory) / location.path).string();
  return location;
}

Location for_array(Location location, const std::string& name) {
  location.is_own_file = fs::path(location.path).stem() == name;
  location.name = name;
  return location;
}

std::optional<std::string> bound_input(const Bindings& bound, const std::string& name) {
  return first_bound(bound, {"input:" + name, name});
}

std::optional<std::string> bound_output(const Bindings& bound, const std::string& name) {
  return first_bound(bound, {"output:" + name, name});
}

Location find_input(const std::string& name, const std::string& directory, const Bindings& bound,
                    const IsWritten& is_written) {
  if (const auto path = bound_input(bound, name))
    return for_array(locate(*path, "", is_written), name);
  const fs::path stem = fs::path(directory) / name;
  const std::vector<std::string> found = files_named(name, directory, is_written);
  if (found.size() == 1) return {.path = found[0], .name = name};
  if (!found.empty())
    throw UserError(
        fmt::format("the input `{0}` could be {1}. Remove one, or choose with --bind {0}=PATH",
                    name, fmt::join(found, " or ")));
  std::error_code error;
  const bool has_directory = directory.empty() || fs::is_directory(directory, error);
  throw UserError(
      fmt::format("the input `{0}` is missing: expected {1}.* with one of the endings {2} .su "
                  ".mat .sac .mseed, but found no such "
                  "{3}. Name its directory with --input DIR, or the file with --bind {0}=PATH",
                  name, stem.string(), known_endings(), has_directory ? "file" : "directory"));
}

Location place_output(const std::string& name, const std::string& directory,
                      const Bindings& bound) {
  if (const auto path = bound_output(bound, name)) return for_array(locate(*path), name);
  return {.path = (fs::path(directory) / (name + ".npy")).string(), .name = name};
}

Format format_of(const Location& location) {
  if (location.memory >= 0) return Format::memory;
  if (const auto format = format_by_ending(location.path)) return *format;
  throw UserError(fmt::format(
      "{}: expected a name that ends in one of {}, which tells the format{}", location.path,
      known_endings(),
      input_format_by_ending(location.path) ? ". This one is read, but not written" : ""));
}

bool has_known_ending(const std::string& path) { return format_by_ending(path).has_value(); }

char separator_for(const Location& location) {
  const std::string lower = with_case(location.path, std::tolower);
  return lower.ends_with(".csv") ? ',' : lower.ends_with(".tsv") ? '\t' : ' ';
}

bool is_netcdf(const Location& location) {
  const std::string lower = with_case(location.path, std::tolower);
  return lower.ends_with(".nc") || lower.ends_with(".nc4");
}

std::string to_string(const Location& location) {
  return location.dataset.empty() ? location.path : location.path + ":" + location.dataset;
}

}  // namespace tessel::files

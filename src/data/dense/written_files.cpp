#include "data/dense/written_files.h"

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>

namespace tessel::dense {
namespace {

constexpr std::string_view kPrefix = ".tessel-version-";

std::filesystem::path normal(const std::string& path) {
  return std::filesystem::absolute(path).lexically_normal();
}

}  // namespace

std::optional<files::Location> WrittenFiles::find(files::Location location) const {
  const auto found = versions_.find(normal(location.path));
  if (found == versions_.end()) return std::nullopt;
  if (!found->second.empty()) location.path = found->second;
  return location;
}

bool WrittenFiles::is_version(const std::string& path) {
  return std::filesystem::path(path).filename().string().starts_with(kPrefix);
}

files::DraftOptions WrittenFiles::add(const std::string& path, bool keep, std::int64_t iteration) {
  const std::filesystem::path whole = normal(path);
  if (!versions_.contains(whole)) paths_.push_back(path);
  std::string& version = versions_[whole];
  const std::string previous = std::exchange(version, "");
  if (!previous.empty()) overwritten_.emplace(iteration, previous);
  if (keep)
    version =
        whole.parent_path() / fmt::format("{}{}-{}", kPrefix, ++writes_, whole.filename().string());
  return {.second_name = version, .earlier_contents = previous};
}

void WrittenFiles::forget_overwritten(std::int64_t iteration, bool remove) {
  const auto end = overwritten_.lower_bound(iteration);
  for (auto version = overwritten_.begin(); remove && version != end; ++version)
    unlink(version->second.c_str());
  overwritten_.erase(overwritten_.begin(), end);
}

std::vector<std::string> WrittenFiles::current_versions() const {
  std::vector<std::string> current;
  for (const auto& [path, version] : versions_)
    if (!version.empty()) current.push_back(version);
  return current;
}

std::vector<std::string> WrittenFiles::all_versions() const {
  std::vector<std::string> all = current_versions();
  for (const auto& [iteration, version] : overwritten_) all.push_back(version);
  return all;
}

}  // namespace tessel::dense

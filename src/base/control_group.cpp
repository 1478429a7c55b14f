#include "base/control_group.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <vector>

#include "base/file.h"

namespace tessel {
namespace {

namespace fs = std::filesystem;

/// Of the groups that this process is in, and of all above them, where `controller` may act.
std::vector<fs::path> folders_of(const std::string& controller) {
  std::vector<fs::path> folders;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const std::string group = control_group_in(line);
    std::string controllers = line.substr(0, line.size() - group.size());
    std::ranges::replace(controllers, ':', ',');
    fs::path folder = "/sys/fs/cgroup";
    if (controllers.find("," + controller + ",") != std::string::npos)
      folder /= controller;
    else if (!line.starts_with("0::"))
      continue;
    folders.push_back(folder);
    for (const fs::path& step : fs::path(group).relative_path()) folders.push_back(folder /= step);
  }
  return folders;
}

void lower(std::optional<std::int64_t>& least, std::int64_t limit) {
  least = std::min(least.value_or(limit), limit);
}

}  // namespace

std::string control_group_in(const std::string& line) {
  return line.substr(line.find(':', line.find(':') + 1) + 1);
}

std::optional<std::int64_t> memory_of_control_group() {
  std::optional<std::int64_t> least;
  for (const fs::path& folder : folders_of("memory"))
    for (const char* file : {"memory.max", "memory.high", "memory.limit_in_bytes"})
      if (std::int64_t bytes = 0; std::ifstream(folder / file) >> bytes) lower(least, bytes);
  return least;
}

std::optional<std::int64_t> cores_of_control_group() {
  std::optional<std::int64_t> least;
  for (const fs::path& folder : folders_of("cpu")) {
    std::istringstream text(read_or_nothing(folder / "cpu.max") +
                            read_or_nothing(folder / "cpu.cfs_quota_us") +
                            read_or_nothing(folder / "cpu.cfs_period_us"));
    // No limit is written as "max" or -1.
    if (std::int64_t quota = 0, period = 0; text >> quota >> period && quota > 0 && period > 0)
      lower(least, (quota + period - 1) / period);
  }
  return least;
}

}  // namespace tessel

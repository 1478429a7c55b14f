#pragma once

#include <optional>
#include <string>
#include <vector>

namespace tessel::files {

inline constexpr char kMountTable[] = "/proc/self/mountinfo";

/// A line of the kernel's table.
struct Mount {
  std::string id;
  std::string device;  // As "8:1".
  std::string root;    // The folder of that device which is shown.
  std::string point;
  std::string type, options;  // Of the file system.

  /// "" for an option without a value.
  std::optional<std::string> option(const std::string& name) const;
};

/// This process's mounts, hidden ones too. Empty if /proc does not say.
std::vector<Mount> mount_table();

}  // namespace tessel::files

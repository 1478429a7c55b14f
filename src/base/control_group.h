// The limits that containers and batch systems set by Linux's control groups, of either version.
// Each is the least of this process's group and of those above it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tessel {

/// The path in a line of /proc/self/cgroup. It may have colons of its own.
std::string control_group_in(const std::string& line);

/// The bytes beyond which the group is killed, or slowed to a crawl.
std::optional<std::int64_t> memory_of_control_group();

/// The seconds of processor time that the group gets in a second, rounded up.
std::optional<std::int64_t> cores_of_control_group();

}  // namespace tessel

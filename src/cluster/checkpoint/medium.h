// What lies under a scratch directory, since "saved" means on two machines' own disks.
#pragma once

#include <filesystem>

namespace tessel::checkpoint {

enum class Medium {
  own_disk,
  memory,       // A power cut loses it.
  file_server,  // Other machines' scratch may lie there too.
  unknown,      // A layer hides it, as in a container.
};

Medium medium_of(const std::filesystem::path& directory);
/// Whether another machine might have it mounted too.
bool may_be_shared(const std::filesystem::path& directory);

}  // namespace tessel::checkpoint

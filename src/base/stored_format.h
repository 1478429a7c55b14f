// The one number for the formats of all that a job stores: its directory, its machines' stores and
// its archive. docs/stored-jobs.md has the layouts. Raise it in the first change to any of them
// after a release.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/errors.h"

namespace tessel {

/// Release 0.1.0 wrote no number, which reads as 0.
inline constexpr std::uint32_t kStoredFormat = 1;

/// Whoever meets this must leave what it has found as it is.
struct OtherFormat : WorldError {
  using WorldError::WorldError;
};

/// Throws OtherFormat, which says how to go on, unless `found` is this build's format.
void require_stored_format(std::uint64_t found, std::string_view what);

}  // namespace tessel

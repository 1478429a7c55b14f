// The numbers of the formats in which a job is stored. cluster/STORED.md has the layouts. Raise
// one in the first change to its files after a release.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/errors.h"

namespace tessel {

/// Of stores and archives. Release 0.1.0 wrote no number, which reads as 0.
inline constexpr std::uint32_t kStoredFormat = 1;
/// Of a job's directory. Those of the formats from `kStoredFormat` on can be read.
inline constexpr std::uint32_t kDirectoryFormat = 2;

/// Whoever meets this must leave what it has found as it is.
struct OtherFormat : WorldError {
  using WorldError::WorldError;
};

/// Throws OtherFormat, which says how to go on, unless `found` is this build's format.
void require_stored_format(std::uint64_t found, std::string_view what);

}  // namespace tessel

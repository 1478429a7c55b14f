// Where a running job is, for `tessel status`.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/fields.h"

namespace tessel::job {

/// A place in the user's own sources. It is one word, so a worker can show it without a lock.
struct alignas(8) SourceSpot {
  std::uint32_t file = 0;  // Counts from 1 among those. 0 is nowhere.
  std::uint32_t offset = 0;
  TESSEL_FIELDS(file, offset)
};

/// Of the outermost `each` that is under way, as some of the workers see it.
struct MembersProgress {
  struct Running {
    std::int64_t index = 0, iteration = 0;  // The member's own.
    SourceSpot spot;
    TESSEL_FIELDS(index, iteration, spot)
  };
  static constexpr std::size_t kMostListed = 16;

  /// Adds what other workers see.
  void add(const MembersProgress& other) {
    count = std::max(count, other.count);
    finished = std::max(finished, other.finished);
    running.insert(running.end(), other.running.begin(), other.running.end());
    std::ranges::sort(running, {}, &Running::index);
    running.resize(std::min(running.size(), kMostListed));
  }

  std::int64_t count = 0, finished = 0;  // Only rank 0 knows these.
  std::vector<Running> running;          // The lowest, which have run for longest.
  TESSEL_FIELDS(count, finished, running)
};

}  // namespace tessel::job

// When workers take a snapshot, and when they wait.
//
// Workers agree on the iteration to save without talking: the news that one checkpoint is saved
// names the next. None can have passed it, because none goes more than 50 iterations beyond the
// checkpoint before without that news, and two intervals together are at least 50.
#pragma once

#include <cstdint>

#include "base/fields.h"

namespace tessel::protocol {

inline constexpr std::int64_t max_unsaved_iterations = 50;
inline constexpr std::int64_t shortest_interval = (max_unsaved_iterations + 1) / 2;

/// What a machine's workers know of the saves.
struct Gate {
  std::int64_t saved = 0, next_save = 0;

  /// Whether a worker that has completed `iteration` may not begin another.
  bool holds(std::int64_t iteration) const;
  TESSEL_FIELDS(saved, next_save)
};

/// As the workers measured it.
struct Pace {
  double iteration_s = 0;  // Without waits for saves.
  double save_s = 0;       // From the snapshot to the news that it was saved. 0 if not yet known.
  TESSEL_FIELDS(iteration_s, save_s)
};

/// How many iterations should lie between one checkpoint and the next.
std::int64_t choose_interval(const Pace& pace);

}  // namespace tessel::protocol

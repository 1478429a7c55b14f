// Saves a long trip that a change of tunables may have to take again from its start.
//
// A **shortcut** is a checkpoint that keeps all the pieces of the last ordinary one, its **base**,
// and has the later state beside them. To lines, files and changes it is a save of the end of the
// last iteration, since a replay from the base leads there. The later state only spares work, and
// is dropped if a change falls before it, or an input may have been mended. A replay from the base
// repeats its writes, which the publisher ignores.
//
//   base          iteration N ends        shortcut
//     |------------------|--------------------|-----------> the trip
//                        ^ a change falls here
//
// See journal/shortcuts.md.
#pragma once

#include "base/job/tuning.h"
#include "cluster/checkpoint/stager.h"

namespace tessel::checkpoint {

/// The later state's pieces have keys from this to twice this, and so has the list of them.
inline constexpr std::uint64_t kFirstShortcutKey = std::uint64_t{1} << 57;
constexpr bool is_of_shortcut(std::uint64_t key) { return key / kFirstShortcutKey == 1; }

struct Shortcut {
  Point base;
  job::Place trip_start;
  std::uint64_t changes_made = 0;
  std::uint64_t doubts = 0;                       // As in job::Job.
  job::ClosingLines since_base, since_iteration;  // Only rank 0 has any.
  TESSEL_FIELDS(base, trip_start, changes_made, doubts, since_base, since_iteration)

  /// Whether a job with these changes and doubts still comes to the later state.
  bool is_on_the_way(std::span<const job::Change> changes, std::uint64_t its_doubts) const;
};

/// Where a worker whose last snapshot is `last` can make one, after so many iterations.
std::optional<Point> next_shortcut(Point last, std::int64_t iteration);

/// Leaves what `stager` must store beside the base.
void make_shortcut(job::Snapshot& snapshot, const Shortcut& shortcut, const Stager& stager);

// These take an image of a shortcut. The last two return the stored keys that they leave out.

Shortcut shortcut_in(const job::SavedImage& image);
std::vector<std::uint64_t> narrow_to_later_state(job::SavedImage& image);
std::vector<std::uint64_t> narrow_to_base(job::SavedImage& image);

}  // namespace tessel::checkpoint

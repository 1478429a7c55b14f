// Changes to a job's `tunable` parameters. A change passes through three stages:
//
//   asked     a command has given values, and added them to the job's facts
//   placed    a coordinator has fixed where it falls: beyond every line and write that is known
//   applied   the workers have come to that place
//
// A place never moves while a line or a file rests on it, so every replay makes the change at the
// same step. See journal/tunables.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/job/point.h"

namespace tessel::job {

/// The first end of a loop's trip, outside any `each`, by which the job has completed so many
/// iterations and printed so many lines. The job's start counts as such an end.
struct Place {
  std::int64_t iterations = 0, lines = 0;

  bool is_reached_at(const Place& now) const {
    return iterations <= now.iterations && lines <= now.lines;
  }
  /// The first place at which both are reached.
  Place after(const Place& other) const {
    return {std::max(iterations, other.iterations), std::max(lines, other.lines)};
  }
  /// Where a change falls that may be no earlier than this, if the job goes on from `saved`.
  Place from(Point saved) const { return after({saved.next_end()}); }
  bool operator==(const Place&) const = default;
  TESSEL_FIELDS(iterations, lines)
};

struct Change {
  std::map<std::string, std::string> values;  // As the user wrote them.
  bool is_placed = false;
  Place place;                          // Until it is placed, the earliest that it may be.
  std::optional<std::int64_t> applied;  // After this iteration.
  /// With mixed backups it may first have been made after its place, and a replay must do the same.
  bool is_due_at(const Place& now) const {
    return is_placed && place.is_reached_at(now) && now.iterations >= applied.value_or(0);
  }
  bool operator==(const Change&) const = default;
  TESSEL_FIELDS(values, is_placed, place, applied)
};
/// In the order in which they were asked for, and are made.
using Changes = std::vector<Change>;

/// How many at the start of the two lists have the same values at the same places.
inline std::size_t count_alike(std::span<const Change> some, std::span<const Change> others) {
  const auto are_alike = [](const Change& one, const Change& other) {
    return one.is_placed && other.is_placed && one.place == other.place &&
           one.values == other.values;
  };
  return std::ranges::mismatch(some, others, are_alike).in1 - some.begin();
}

/// What a change to a job that has ended must know of its last trip. An `each` counts as one trip.
struct LastTrip {
  /// If it was saved in mid-course and has not ended: the iteration after which it began.
  std::optional<std::int64_t> saved_since;
  bool has_left_loop = false;  // The last that has ended did so by `break` or `return`.
  bool operator==(const LastTrip&) const = default;
  TESSEL_FIELDS(saved_since, has_left_loop)
};

/// The last lines of a job that has ended, which a change takes back: those after its last
/// iteration if it has finished, and after its last save if it has failed.
struct ClosingLines {
  std::int64_t count = 0, bytes = 0;
  std::int64_t end = 0;  // The number after the last one's, if there are any.
  LastTrip trip;
  TESSEL_FIELDS(count, bytes, end, trip)
};

}  // namespace tessel::job

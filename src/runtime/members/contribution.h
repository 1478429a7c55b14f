// What a batch of members is given, and what it gives back.
#pragma once

#include <map>
#include <variant>

#include "base/encoding.h"
#include "base/job/inputs.h"
#include "runtime/file_steps.h"
#include "runtime/members/terms.h"

namespace tessel::runtime::members {

/// One tile's part of a batch's rows.
struct Rows {
  std::size_t array = 0;  // Among those of the Terms.
  dense::Box box;
  std::string bytes;
  TESSEL_FIELDS(array, cereal::binary_data(&box, sizeof box), bytes)
};

/// Only rank 0 knows which file a path means, since the job may have written one there.
struct Question {
  std::string path, subject;            // As in plan::File.
  std::optional<files::Search> search;  // In their place: which files are there?
  std::string record_of;  // Or: what has the job done with the file at this whole path?
  TESSEL_FIELDS(path, subject, search, record_of)
};
struct Answer {
  FileToRead file;
  std::string error;
  files::Found found;
  files::WriteTable::File record;
  TESSEL_FIELDS(file, error, found, record)
};

struct Printed {
  std::string line;
  TESSEL_FIELDS(line)
};
struct Opened {
  std::int64_t member = 0;
  files::Location location;              // As a write would spell it.
  std::optional<files::Intake> intake;   // If it has been read. The location is then only its path.
  std::optional<files::Location> input;  // What it was given, if that passed for the user's own.
  TESSEL_FIELDS(member, location, intake, input)
};
struct Searched {
  std::int64_t member = 0;
  std::string pattern;
  TESSEL_FIELDS(member, pattern)
};
struct Wrote {
  files::Location location;
  dense::Region region;
  /// The array, in the plan that these bodies lead to from the member's. The outermost is last.
  std::vector<std::uint32_t> bodies;
  std::uint32_t array = 0;
  Values values;  // Only rank 0 gets the bytes, in its Parcel.
  TESSEL_FIELDS(location, cereal::binary_data(&region, sizeof region), bodies, array, values)

  const plan::Array& array_in(const plan::Plan& body) const {
    const plan::Plan* plan = &body;
    for (auto inner = bodies.rbegin(); inner != bodies.rend(); ++inner)
      plan = &plan->bodies[*inner];
    return plan->arrays[plan::ArrayId(array)];
  }
};
struct Failed {
  std::string error;
  std::string unread_input;  // If that was the trouble: the path that the program gave.
  int origin = 0;            // And who could not read it, by rank within the team.
  TESSEL_FIELDS(error, unread_input, origin)
};
using Event = std::variant<Printed, Opened, job::Input, Wrote, Failed, Searched>;

inline void relocate(std::vector<Event>& events, const files::Relocation& moved) {
  for (Event& event : events) {
    if (auto* opened = std::get_if<Opened>(&event)) {
      opened->location.path = moved(opened->location.path);
      if (opened->input) opened->input->path = moved(opened->input->path);
    }
    if (auto* input = std::get_if<job::Input>(&event)) input->path = moved(input->path);
    if (auto* wrote = std::get_if<Wrote>(&event))
      wrote->location.path = moved(wrote->location.path);
  }
}

/// What one worker of a team has sent: a message to the owner of each of these tiles.
struct Dispatch {
  int first_tile = 0, end_tile = 0;
  std::int64_t most_bytes = 0;  // In one tile's parcel.
  TESSEL_FIELDS(first_tile, end_tile, most_bytes)
};

/// The part of a contribution that every worker gets. A batch ends with the first member that
/// writes a file or fails.
struct Report {
  Batch batch;
  int leader = 0;                    // Of the team that ran it.
  std::vector<Dispatch> dispatches;  // By rank within that.
  std::string totals;                // Of the values that are totals, member by member.
  std::vector<Event> events;
  std::int64_t iterations = 0;  // The most that any of the members made.
  std::int64_t entries = 0;     // That they store in sparse arrays.
  TESSEL_FIELDS(batch, leader, dispatches, totals, events, iterations, entries)

  bool has_failed() const {
    return !events.empty() && std::holds_alternative<Failed>(events.back());
  }
};

/// The part for one tile.
struct Parcel {
  std::string changes;             // See changes.h.
  std::vector<std::string> files;  // For tile 0: the bytes of each `Wrote`.
  TESSEL_FIELDS(changes, files)
};
using Parcels = std::map<int, Parcel>;  // By tile.

struct Contribution {
  Report report;
  Parcels parcels;
};

}  // namespace tessel::runtime::members

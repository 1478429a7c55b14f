// What a job's facts add up to. Nothing else reads them.
#pragma once

#include <set>
#include <vector>

#include <map>
#include "cluster/life/facts.h"

namespace tessel::life {

struct JobState {
  Run run = 0;               // The latest that has begun.
  Turn turn = 0;             // Of the latest keeper.
  std::uint64_t keeper = 0;  // That one. Of two that took the same turn, only one counts.
  Run stopped_run = -1;
  std::set<std::uint64_t> keepers;  // Of that run.
  bool is_on_network = false;
  std::optional<Fact> end;  // The latest keeper's `Ended` or `Finished`.
  std::int64_t closings = 0;

  enum class Outputs { in_place, waiting, abandoned };
  std::optional<Fact> finish;  // The `Finished` that stands, if any.
  Outputs outputs = Outputs::in_place;

  std::map<std::int64_t, Fact> tunings;  // The latest `Tuned` of each number.
  std::optional<Lasting> lasting;        // The latest.
  std::optional<Repeated> repeated;      // Likewise.
  std::optional<Trip> trip;              // Likewise.
  bool has_damaged_change = false;
  /// The `Tuned::list` that counts, and the highest that any `Tuned` has.
  std::int64_t list_of_changes = 0, last_list_begun = 0;

  std::vector<Asked> asked;  // In order.
  std::int64_t last_asked = 0, last_answered = 0;

  std::optional<Fact> vote;  // The latest `Voted`.
  bool has_whole_vote = false;
  protocol::Unheard notes;  // What the `Saved` add up to.
  protocol::Memory memory;  // The vote's, with those and the dismissals.
  std::vector<Fact> dismissals, last_words;
  bool has_unheard_stop = false;  // The machines were stopped in this run, as by a signal.

  /// The run for a new keeper. Unless that `takes_over` from a dead one, no stop names it yet.
  Run run_to_keep(bool takes_over) const;
  /// Whether a keeper may take a dead one's place, and go on with the latest run. If that has
  /// ended, only the user may begin another.
  bool may_take_over() const;
  /// The run that a stop names. `locked` is the one for which the keeper's lock is held, which may
  /// not have begun yet.
  Run run_to_stop(std::optional<Run> locked) const;
  /// Whether another keeper has begun since that one. It may then change nothing more.
  bool is_superseded(const Begun& begun) const;
  bool is_stop_asked(Run of) const;
  /// Whether all is computed, logged and in place.
  bool is_finished() const;
  protocol::Witness last_save() const;
  std::int64_t changes_made() const;
};

/// The order of the facts does not matter, nor do any that are `superseded`.
JobState fold(std::vector<Fact> facts, JobId job);

/// The names of those that say nothing beside the others. They may go once the others are synced.
std::vector<std::string> superseded(const std::vector<Fact>& facts);

}  // namespace tessel::life

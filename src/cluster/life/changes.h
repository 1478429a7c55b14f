// The changes to a job's tunables (base/job/tuning.h), as facts. With the values that the job began
// with they are its **history**: every replay repeats each change at its place.
#pragma once

#include "cluster/life/book.h"

namespace tessel::life {

using Values = std::map<std::string, std::string>;

/// Throws a Refusal if one is missing or damaged.
job::Changes changes_in(const Book& book);
bool has_unapplied_change(const Book& book);
/// Adds it, or its next revision, and syncs that.
void record_change(const Book& book, std::size_t number, const job::Change& change);

/// The `first` values, once the changes are made to them.
Values latest_values(Values first, std::span<const job::Change> changes);
/// Those of `values` that differ from the `known` ones.
Values new_values(Values values, const Values& known);
/// Adds a change with those of `values` that differ from what was last asked for, and returns them.
/// The caller holds the directory's door.
Values ask_for(const Book& book, const Values& first, const Values& values);

/// For a directory that is older than the checkpoint, which holds the changes `made`. Its list then
/// has those, whatever else it had, and the command's own `values`. Returns that. A crash leaves
/// the old list or the new one.
job::Changes recall_changes(const Book& book, const Values& first, const Values& values,
                            job::Changes made);

/// For a job on one machine, which has no coordinator to place its changes.
/// Gives those that have no place this one, and returns all.
job::Changes place_changes(const Book& book, const job::Place& place);

/// Such as "`limit` = 200, `step` = 0.5".
std::string describe_values(const Values& values);

}  // namespace tessel::life

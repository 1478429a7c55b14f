// The changes to a job's tunables (base/job/tuning.h), as facts in its directory.
//
// job.json keeps the values that the job began with, so a run from the start repeats every change.
#pragma once

#include "cluster/launch/ledger.h"

namespace tessel::launch {

using Values = std::map<std::string, std::string>;

job::Changes changes_in(const Ledger& ledger);
bool has_unapplied_change(const Ledger& ledger);
/// Adds it, or its next revision, and syncs that.
void record_change(const Ledger& ledger, std::size_t number, const job::Change& change);

/// Those of `values` that differ from the `first` ones, once the `changes` are made to these.
Values new_values(Values values, const Values& first, const job::Changes& changes);
/// Those of the command's tunables that differ from what was last asked for. Expects `settle`.
Values new_values(const Request& request, const Ledger& ledger);
/// Those, and the values of the changes that are yet to be made.
Values coming_values(const Request& request, const Ledger& ledger);
/// Those of these that come too late for a finished job's loops, unless it has had them throughout.
Values late_values(const Request& request, const Ledger& ledger);
/// Does nothing if there are none. The caller holds the directory's door.
void ask_for(const Values& values, const Ledger& ledger);

/// For a directory that is older than the checkpoint, which holds the changes `made`. Its list then
/// has those, whatever else it had, and the command's own values. Returns that.
job::Changes recall_changes(const Request& request, const Ledger& ledger, job::Changes made);

/// If the job has ended before a change was made, takes back its closing lines, so that the change
/// can fall before them. The `late` values hold from the start, so with any it takes back all
/// lines. The caller holds the keeper's lock.
void make_room_for_changes(const Ledger& ledger, const Values& late);

/// Such as "`limit` = 200, `step` = 0.5".
std::string describe_values(const Values& values);

}  // namespace tessel::launch

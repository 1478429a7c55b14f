// Whether a command is for the job that its directory holds, or for a new one.
#pragma once

#include "cluster/launch/ledger.h"

namespace tessel::launch {

/// Keys that no job has used yet may be put in a new directory, for machines that have them too.
bool has_used_keys(const Ledger& ledger);
/// The directories that the request is known to write in.
std::set<std::string> known_places(const Request& request);

/// Whether the directory is the `earlier` job's for life. It is once that job has saved or has
/// taken a change, and for as long as either is in doubt.
bool is_taken_for_life(const Ledger& ledger, const Json& earlier);

/// Whether the command is for the `earlier` job. It is then settled with that job's terms. Any
/// other is refused if the directory is taken for life.
bool is_for_earlier_job(Request& request, const Json& earlier);

/// For any other command: settles the request as a new job, and clears the directory of any
/// `earlier` one. Nodes that `are_waiting` keep their keys.
void begin_another_job(Request& request, const std::optional<Json>& earlier, bool are_waiting);

}  // namespace tessel::launch

// A directory whose job has no checkpoints may be used for another job, unless that would lose
// work.
#pragma once

#include "cluster/launch/ledger.h"

namespace tessel::launch {

/// Keys that no job has used yet may be put in a new directory, for machines that have them too.
bool has_used_keys(const Ledger& ledger);
/// The directories that the request is known to write in.
std::set<std::string> known_places(const Request& request);

/// Whether the command is that of the `earlier` job on one machine. It is then settled with that
/// job's terms. Throws a Refusal if it is not, while that job has a restart point or outputs to
/// publish.
bool goes_on_here(Request& request, const Json& earlier);

/// Comes after `life::take_up`. Each run on one machine writes its log and lists its inputs anew,
/// beginning with those of its restart point.
void prepare_run_here(const Request& request);

/// For any other command: settles the request as a new job, and clears the directory of any
/// `earlier` one. If that had the same program and `param`s, its tunables keep their values, and it
/// is never applied to its own result. Nodes that `are_waiting` keep their keys.
void begin_another_job(Request& request, const std::optional<Json>& earlier, bool are_waiting);

}  // namespace tessel::launch

// `tessel status` and `tessel stop`. A directory that is not a job's is a UserError.
#pragma once

#include "cluster/launch/ledger.h"

namespace tessel::launch {

/// Nothing if no node is alive. Those of a job that is just ending are waited for.
std::optional<protocol::Status> live_status(const Ledger& ledger);

/// Whether the machines that say so take a job that has finished for one that has not. A rerun
/// removes the summary before it lets any worker start, so they have missed the end.
bool has_missed_the_end(const Ledger& ledger, const protocol::Status& live);
/// The same for a stop that enough machines have confirmed. No epoch begins after one without a new
/// run.
bool has_missed_a_stop(const Ledger& ledger, const protocol::Status& live);

/// What the job's coordinator says, or if nothing is running, how the last run ended.
Json status_of(const std::filesystem::path& job_directory);

/// The same for a person.
std::string status_text(const Json& status);

/// Stops the job so that it can resume, waits until it has, and says what happened.
std::string stop(const std::filesystem::path& job_directory);

}  // namespace tessel::launch

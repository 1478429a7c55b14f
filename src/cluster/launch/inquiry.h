// Short visits to a running job, which need no port of their own.
#pragma once

#include <optional>

#include "cluster/node/job_folder.h"
#include "cluster/protocol/reports.h"

namespace tessel::launch {

/// Asks the coordinator. Nothing if no node is alive; at once if every address refuses, and
/// otherwise after 3 s, or up to 30 s more if a large job's coordinator has been named. While nodes
/// live but none coordinates, the job is `recovering`, or `waiting` if none of them has been given
/// it.
std::optional<protocol::Status> ask_status(const node::JobFolder& folder);

enum class StopAnswer {
  none,
  forgetful,  // Only machines that have lost their records answered, which is as good as none.
  unconfirmed,
  confirmed,
};
/// Asks the job to save and stop, and waits until it has. The wish is repeated to each coordinator
/// until no node is left.
StopAnswer stop_job(const node::JobFolder& folder);

}  // namespace tessel::launch

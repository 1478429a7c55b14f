// An output is written under a hidden name, which a worker that is killed leaves behind.
#pragma once

#include <string>

#include "base/job/job.h"

namespace tessel::node {

/// Removes the job's unfinished outputs whose mark starts with `mark`. A mark is the job's name and
/// then a node's own, so a client can remove all, and a node those of its own workers.
void remove_drafts(const job::Job& job, const std::string& mark);

}  // namespace tessel::node

// An output is written under a hidden name, which a worker that is killed leaves behind.
#pragma once

#include <set>
#include <string>

#include "base/job/job.h"

namespace tessel::node {

/// Those that are known before the job runs.
std::set<std::string> output_directories(const job::Job& job);

/// Removes the job's unfinished outputs whose mark starts with `mark`. A mark is the job's name and
/// then a node's own, so a client can remove all, and a node those of its own workers.
void remove_drafts(const job::Job& job, const std::string& mark);

}  // namespace tessel::node

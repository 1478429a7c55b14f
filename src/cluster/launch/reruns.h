// What becomes of a command that finds its job finished. life/history.h decides, from what is found
// here.
#pragma once

#include "cluster/launch/job_files.h"

namespace tessel::launch {

struct Verdict {
  life::Rerun rerun{};
  std::vector<job::Output> standing;  // As in `Results`.
  std::string reason;                 // Why it runs from the start, if it does.
  bool is_change_late = false;
};
/// For a job with checkpoints. It first publishes what is left. Throws a Refusal, or else leaves
/// the publisher's log empty.
Verdict judge_rerun(const Request& request, const Json& finished);

/// Whatever is left of a finished job will do, if it can compute all the rest again. No pause waits
/// for a machine that has probably cleared its scratch.
void consent_to_recompute(Request& request);

/// For a job on one machine, whose directory may be used for another once it has finished. True if
/// the command is that job's, and all its results stand. Throws a Refusal if running it from the
/// start would apply it to its own result.
bool has_finished_here(Request request, const Json& finished);

}  // namespace tessel::launch

// What becomes of a command that finds its job finished. life/history.h decides, from what is found
// here.
#pragma once

#include "cluster/launch/job_files.h"
#include "cluster/launch/tuning.h"

namespace tessel::launch {

struct Verdict {
  life::Rerun rerun{};
  std::vector<job::Output> standing;  // As in `Results`.
  std::string reason;                 // Why it runs from the start, if it does.
  Values late;                        // As from `late_values`.
};
/// For a job with checkpoints. It first publishes what is left. Throws a Refusal, or else leaves
/// the publisher's log empty.
Verdict judge_rerun(const Request& request, const Json& finished);

/// Whatever is left of a finished job will do, if it can compute all the rest again. No pause waits
/// for a machine that has probably cleared its scratch.
void consent_to_recompute(Request& request);

enum class LocalRerun { show_log, same_history, another_job };
/// For a job on one machine, which keeps nothing to go on from, and whose directory may be used for
/// another. If the command is that job's, it gets the tunables that it does not set. Throws a
/// Refusal if running it from the start would apply it to its own result.
LocalRerun judge_local_rerun(Request& command, const Json& finished);

/// For such a rerun that was killed before its first restart point. The same job's command gets the
/// values of its tunables, and unless it changes one, true.
bool takes_up_history(Request& command, const Json& unfinished);

}  // namespace tessel::launch

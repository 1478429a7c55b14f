// What the submitter checks of a job's inputs and outputs. All of it goes by their contents.
#pragma once

#include <optional>
#include <set>

#include "cluster/launch/ledger.h"
#include "cluster/node/input_list.h"

namespace tessel::launch {

/// Throws a Refusal if anything that the job has read is now different on this machine. The workers
/// look only when they start, so this is for a command that attaches or reruns. If the job
/// `has_results` that stand, the inputs that those have replaced are left out.
void require_unchanged_inputs(const Ledger& ledger, bool has_results);

/// Throws a Refusal if a finished job's `glob` or `exists` would now find another input.
void require_no_new_matches(const Ledger& ledger, const job::Summary& summary);
/// Comes before a finished job runs again. It may then write other files, but these stay its own.
void remember_outputs(const Ledger& ledger, const job::Summary& summary);

/// One that the job has read, and that this machine does not have. Only the machines may ever have.
std::optional<job::Input> missing_input(const Ledger& ledger);

/// One that stands, and that a run from the last checkpoint may first give earlier values.
std::optional<job::Output> output_at_risk(const Ledger& ledger, const job::Summary& summary);

/// Which of a finished job's outputs are no longer what it wrote.
enum class LostOutputs {
  none,
  last,     // Only some that it wrote after its last iteration, so any checkpoint will bring them.
  earlier,  // It must run from the start.
};
LostOutputs lost_outputs(const job::Summary& summary);

/// Lists the inputs of which the keeper hears.
class HeardInputs {
 public:
  explicit HeardInputs(const Ledger& ledger) : list_(ledger.inputs()), known_(list_.read()) {}

  /// Returns why the job must be refused, if an earlier epoch read something else.
  std::optional<std::string> hear(const std::vector<job::Input>& inputs);
  /// Tries again what a full disk refused. Until this is true, no line counts as logged.
  bool list_all();

 private:
  node::InputList list_;
  job::Inputs known_;
  std::vector<job::Input> unlisted_;
};

}  // namespace tessel::launch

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
void require_unchanged_inputs(const Request& request, bool has_results);
/// Those of `inputs` that are now different on this machine.
job::Inputs changed_among(const job::Inputs& inputs, const Request& request);
/// Those that are there, and the same. None may be a library.
job::Inputs unchanged_among(job::Inputs inputs);
/// Those that a finished job has read and then replaced.
job::Inputs replaced_inputs(const Ledger& ledger, const job::Summary& summary);
/// The NetCDF variables that it has read and then padded, by writing a longer one along their
/// dimension. Each has the hash that it was left with.
job::Inputs lengthened_inputs(const Ledger& ledger);
/// Comes before those writes are published.
void note_lengthened_inputs(const Ledger& ledger, const std::vector<job::Output>& writes);
/// For a job that has failed, whose user may mend a bad input. From now on the inputs that no line
/// has followed count only if a checkpoint lists them.
void doubt_inputs(const Ledger& ledger);
/// Those in doubt that have changed.
job::Inputs outdated_inputs(const Request& request);
/// As in job::Job.
std::uint64_t hash_of_doubts(const OwnFolder& job);

/// Throws a Refusal if a finished job's `glob` or `exists` would now find another input.
void require_no_new_matches(const Ledger& ledger, const job::Summary& summary);

/// Comes before a finished job runs again. It may then write other files, but these stay its own.
void remember_outputs(const Ledger& ledger, const job::Summary& summary);

/// One that the job has read, and that this machine does not have. Only the machines may ever have.
std::optional<job::Input> missing_input(const Ledger& ledger);

/// Lists the inputs of which the keeper hears.
class HeardInputs {
 public:
  HeardInputs(const Ledger& ledger, job::Inputs outdated)
      : list_(ledger.inputs()), known_(list_.read()), outdated_(std::move(outdated)) {}

  /// Returns why the job must be refused, if an earlier epoch read something else.
  std::optional<std::string> hear(const std::vector<job::Input>& inputs);
  /// Tries again what a full disk refused. Until this is true, no line counts as logged.
  bool list_all();
  void note_lines() { after_last_line_.clear(); }
  /// For `doubt_inputs`. It does nothing if the disk fails.
  void note_failure(const Ledger& ledger) const;

 private:
  node::InputList list_;
  job::Inputs known_, outdated_;
  std::vector<job::Input> unlisted_;
  std::set<std::string> after_last_line_;
};

}  // namespace tessel::launch

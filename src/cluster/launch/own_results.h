// A run from the start is never applied to what the same program, with the same `param`s, has left.
// It could meet such a result in two ways:
//
//   in place of an input      The run is refused, since the first input is gone.
//   by `glob` or `exists`     Those do not find the file until the run has written it again.
//                             If it has other values by now, the run is refused.
//
// A job with checkpoints has one list of inputs for life, which sees to both. Any other job's
// directory is cleared for each new run. So what its runs have left is kept in `job.results`, which
// outlasts other jobs too, such as that of a mistyped command. See journal/own-results.md.
#pragma once

#include "cluster/launch/ledger.h"

namespace tessel::launch {

class OwnResults {
 public:
  /// Comes before anything of the `earlier` job's is cleared.
  OwnResults(const Request& request, const Json& earlier);

  /// Throws a Refusal if the request would read one in place of an input.
  void require_first_inputs() const;
  /// Likewise if it would find one that has been changed, and so may be its user's data.
  void require_unchanged_matches() const { std::ignore = own_matches(); }

  /// How the inputs compare with those of the `earlier` job.
  enum class Inputs {
    same,
    other,
    moved_on,  // One that its results rest on is gone, or one that it names has changed.
  };
  /// Stores the record, and returns the lists of files that the run is to begin with. A pattern
  /// that matched no input is meant for the results, and so finds them unless the inputs are
  /// the same. Any other may be too if they have moved on, so this then throws a Refusal.
  job::Inputs hand_on(const std::function<Inputs()>& compare_inputs);

  /// The paths that those lists leave out.
  const std::set<std::string>& passed_over() const { return passed_over_; }

  /// What one run has left.
  struct Run {
    std::string terms;                // Those of its job.json that say what it computed, and where.
    job::Inputs replaced;             // As it read them.
    job::Inputs lengthened;           // As it left them.
    job::Inputs made;                 // For each pattern, the matches that only its writes added.
    std::vector<job::Output> writes;  // Those that its files may hold.
    std::set<std::string> for_results;  // The patterns that matched no input.
    TESSEL_FIELDS(terms, replaced, lengthened, made, writes, for_results)
  };

 private:
  class Comparison;
  using Matches = std::map<std::string, std::set<std::string>>;  // By pattern.
  std::vector<Comparison> runs_like_the_request() const;
  Matches own_matches() const;

  const Request* request_;
  std::vector<Run> runs_;  // The `earlier` job's is the last.
  std::set<std::string> passed_over_;
};

}  // namespace tessel::launch

// What a job is: the words that workers and their launchers share.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/job/inputs.h"

namespace tessel::job {

/// A compiled program, complete enough to run on a machine without a compiler.
struct Executable {
  std::string plan;                            // From plan::encode.
  std::map<std::string, std::string> kernels;  // A shared object for each processor level.
  TESSEL_FIELDS(plan, kernels)
};

/// Where the job was submitted, if that may not share a file system with its machines.
struct Submitter {
  std::vector<std::string> addresses;  // One of them takes output files, most likely the first.
  std::string inputs;                  // An encoded node::InputSample.
  TESSEL_FIELDS(addresses, inputs)
};

struct Job {
  Executable executable;
  std::map<std::string, std::string> parameters;  // Values as the user wrote them.
  std::string input_directory, output_directory;
  std::map<std::string, std::string> bindings;  // Paths that overrule those of named files.
  int processes = 1, tiles = 1, threads = 1;
  bool profile = false;
  bool keeps_inputs = true;  // With its checkpoints, where there is room.
  bool pieces = false;       // Large HDF5 outputs may be left in pieces on the machines.
  /// For `tessel explain`: stop after one iteration, having written and printed nothing but how the
  /// arrays are stored.
  bool survey = false;
  Submitter submitter;
  std::string name;         // No other job has it.
  std::string secret;       // For the names of files that no other user may foresee.
  Inputs inputs;            // What the submitter knows that earlier runs of the job have read.
  std::uint64_t terms = 0;  // A hash of all that makes it this job, which its checkpoints hold.
  Guests guests;
  bool is_tunable = false;  // It has tunables and checkpoints.
  bool may_go_on = false;   // And its directory outlasts its end.
  /// The period of saves in its first command. A replay must split iterations alike.
  std::int64_t first_period_s = 60;
  std::uint64_t doubts = 0;  // A hash of the inputs that its user has been free to mend.
  TESSEL_FIELDS(executable, parameters, input_directory, output_directory, bindings, processes,
                tiles, threads, profile, keeps_inputs, pieces, survey, submitter, name, secret,
                inputs, terms, guests, is_tunable, may_go_on, first_period_s, doubts)
};

}  // namespace tessel::job

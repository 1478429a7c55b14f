// A job's records name files by their full paths. When its project folder has been moved, nothing
// stored is rewritten: each reader translates the paths.
#pragma once

#include <span>

#include "base/job/inputs.h"
#include "base/job/job.h"

namespace tessel::files {

/// Where a job's command said that its files are.
struct Places {
  std::string input, output;
  std::map<std::string, std::string> bindings;

  static Places of(const job::Job& job) {
    return {job.input_directory, job.output_directory, job.bindings};
  }
  bool operator==(const Places&) const = default;
  TESSEL_FIELDS(input, output, bindings)
};

class Relocation {
 public:
  Relocation() = default;
  /// The last of the `history` is where the job is now.
  explicit Relocation(std::span<const Places> history);

  /// A path goes with the nearest of those folders that holds it. Any other stays as it is.
  std::string operator()(const std::string& path) const;
  job::Inputs operator()(const job::Inputs& inputs) const;

 private:
  std::map<std::string, std::string> folders_;
};

}  // namespace tessel::files

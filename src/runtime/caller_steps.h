// What reading and writing mean in a resident job, whose files are its caller's memory.
#pragma once

#include <optional>

#include "base/files/formats/members.h"
#include "base/job/caller.h"
#include "runtime/instances.h"

namespace tessel::runtime {

struct Worker;

/// Every call but the `name_of`s is collective.
class CallerSteps {
 public:
  CallerSteps(Worker& worker, job::Caller& caller);

  /// What the caller knows the file as, if it is the caller's: an input that it gave, an output
  /// that is bound to no path, or a path of job/caller.h.
  std::optional<std::string> name_of_input(const plan::File& file) const;
  std::optional<std::string> name_of_output(const plan::File& file) const;
  files::Location location_of(const std::string& name) const;

  /// An argument that does not fit is no reason to end the job. It is left unread, the program is
  /// told so, and the caller is told why.
  void read(const std::string& name, Instance& instance, const files::Declared& declared);
  void write(const std::string& name, Instance& instance, const files::Declared& declared);

 private:
  void take_request(Instance& instance);
  void fill(Instance& instance, const std::vector<std::int64_t>& numbers);
  void write_entries(const std::string& name, Instance& instance, const files::Declared& declared);

  Worker& worker_;
  job::Caller& caller_;
  files::Results results_;
  std::optional<job::Caller::Request> request_;  // None while the program's top level runs.
  std::string refusal_;
};

}  // namespace tessel::runtime

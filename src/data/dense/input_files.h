#pragma once

#include <map>
#include <string>

#include "base/files/location.h"
#include "base/files/originals.h"
#include "base/job/host.h"
#include "comm/collectives/team.h"

namespace tessel::dense {

/// Makes sure that every input is the same on every machine, and stays so for the job's whole life.
/// Every call is collective, and fails alike on all workers.
///
/// An input is hashed when it is first read, and again only if its size or times have changed. The
/// workers share that work, unless their machines have copies with different times: then each
/// machine hashes the whole of its own.
class InputFiles {
 public:
  /// Paths on this machine, by the libraries' file names.
  using Libraries = std::map<std::string, std::string>;

  InputFiles(collectives::Team& team, const job::Job& job, job::Host& host)
      : team_(team), job_(job), host_(host), originals_(job.name) {}

  /// Comes first. Refuses the job if anything has changed that it is known to have read: before the
  /// checkpoint that lists `saved`, or after it.
  void start(job::Inputs saved, Libraries libraries);

  /// To be called before each reading. Returns where the input's original is on this machine.
  files::Location open(const files::Location& location);

  const job::Inputs& all() const { return inputs_; }

 private:
  std::string path_here(const job::Input& input) const;
  bool is_linked(const files::Location& location);
  void check(const job::Input& input);
  std::uint64_t hash_as_one(const job::Input& input, const std::string& path);
  std::uint64_t hash_each_copy(const job::Input& input, const std::string& path, bool is_here);
  [[noreturn]] void refuse(const job::Input& input, const std::string& where);

  collectives::Team& team_;
  const job::Job& job_;
  job::Host& host_;
  files::Originals originals_;
  Libraries libraries_;
  job::Inputs inputs_;
  std::map<std::string, std::uint64_t> checked_;  // By name: all workers' stamps at the last check.
  std::map<std::string, bool> linked_;
};

}  // namespace tessel::dense

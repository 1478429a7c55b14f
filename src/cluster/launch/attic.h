// The folder `outputs.saved` of a job's directory, for life/saved_outputs.h:
//
//   record   a sealed `SavedOutputs::Record`
//   *        a second name, or else a copy, of each file that is kept
//
// What is set aside goes to `taken-back/HASH/NAME` in the job's directory.
#pragma once

#include "cluster/life/saved_outputs.h"
#include "cluster/node/job_folder.h"

namespace tessel::launch {

class Attic final : public life::Attic {
 public:
  explicit Attic(node::JobFolder folder) : folder_(std::move(folder)) {}

  std::string keep(const std::string& path) override;
  void drop(const std::string& name) override;
  bool set_aside(const std::string& path) override;
  void restore(const std::string& name, const std::string& path) override;
  std::uint64_t hash_at(const std::string& path) override;
  std::uint64_t hash_of(const std::string& name) override;
  std::optional<std::string> read_record() override;
  void write_record(const std::string& bytes) override;
  void clear() override;

 private:
  node::JobFolder folder_;
};

/// Gives an open file one more name, or if it cannot have that, copies it there.
void link_or_copy(const FileDescriptor& file, const FileDescriptor& folder,
                  const std::string& name);

}  // namespace tessel::launch

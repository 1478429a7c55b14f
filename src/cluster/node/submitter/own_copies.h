// The submitter's copies of inputs that the machines have too. The machines' may all be old.
//
// A program may compute any path, so these questions are not limited to the files that are lent.
// That is why their answers are only yes or no.
#pragma once

#include <mutex>
#include <set>

#include "cluster/node/submitter/messages.h"

namespace tessel::node {

/// Describes this machine's copy of `input`, for one of the two questions below.
Heading question_about_copy(Heading::Verb verb, const job::Input& input,
                            files::Acquaintance acquaintance = files::Acquaintance::none);

/// Hashes it on several threads.
std::uint64_t hash_here(const job::Input& input, const std::string& path,
                        files::Acquaintance acquaintance);

/// Whether the submitter has the input, in other files than the asker's. It reads no values.
bool has_other_copy(const Heading& question);

class OwnCopies {
 public:
  /// Whether the submitter's copy has the asker's hash. Each worker that runs a member of an `each`
  /// may ask, so a yes is remembered until the copy's stamp changes. Nothing for a linked dataset
  /// whose values cannot be read here: the pieces of an output may lie only on the machines.
  std::optional<bool> is_alike(const Heading& question);

 private:
  std::mutex mutex_;
  std::set<std::string> alike_;
};

}  // namespace tessel::node

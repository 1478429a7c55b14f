#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "runtime/hashed_blocks.h"

namespace tessel::runtime {

/// The checks that a thread which runs members owes, of its dense copies of outer arrays. The
/// thread that saves makes them, once for each save. A member may look up a few elements anywhere
/// in a large copy, and would take far longer to check that than to run. Either thread may call it.
class LentSeals {
 public:
  /// Adds to what is owed for that array. It and its hashes must stay until the next `check`.
  void lend(const dense::Array& array, const HashedBlocks& hashes, const Reads& reads,
            const std::string& name);

  /// Returns the name of an array that is damaged, if it has ever found one.
  std::optional<std::string> check(Threads& threads);

 private:
  struct Owed {
    const HashedBlocks* hashes = nullptr;
    Reads reads;
    std::string name;
  };

  std::mutex mutex_;
  std::map<const dense::Array*, Owed> owed_;
  std::optional<std::string> damaged_;
};

}  // namespace tessel::runtime

#pragma once

#include <map>

#include "cluster/protocol/messages.h"

namespace tessel::protocol {

/// Counts the failures since the job last got further, to tell bad luck from a crash loop.
class CrashLoopDetector {
 public:
  enum class Verdict {
    retry,
    pause,  // It may pass, as a full file system does, but not by trying again at once.
    give_up,
  };

  Verdict add(Fault::Kind kind);
  int count(Fault::Kind kind) const;
  /// Says why the job was given up after a fault of this kind, described by `what`.
  Outcome diagnose(Fault::Kind kind, const std::string& what, std::int64_t saved) const;
  bool empty() const { return counts_.empty(); }

 private:
  std::map<Fault::Kind, int> counts_;
};

}  // namespace tessel::protocol

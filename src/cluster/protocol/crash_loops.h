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

  /// `reached` is the furthest iteration that is known to be complete.
  Verdict add(Fault::Kind kind, std::int64_t reached);
  /// The job has saved more than ever before. True if that ends a run of failures. Saves may also
  /// creep up to an iteration that fails each time, so it must lie beyond the first of them, or
  /// follow more interim saves than would repeat the lost work.
  bool note_save(job::Point saved);
  int count(Fault::Kind kind) const;
  /// Says why the job was given up after a fault of this kind, described by `what`.
  Outcome diagnose(Fault::Kind kind, const std::string& what, std::int64_t saved) const;

 private:
  std::map<Fault::Kind, int> counts_;
  std::int64_t first_reached_ = 0, last_reached_ = 0;
  bool has_saved_ = false;  // Since the last failure.
  int interim_saves_ = 0;   // Likewise.
};

}  // namespace tessel::protocol

#include "cluster/protocol/crash_loops.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tessel::protocol {

CrashLoopDetector::Verdict CrashLoopDetector::add(Fault::Kind kind, std::int64_t reached) {
  constexpr int kMostCrashes = 3, kMostKills = 10, kMostTroubles = 5;
  if (std::exchange(has_saved_, false) && reached > last_reached_ + 1) counts_.clear();
  if (counts_.empty()) first_reached_ = last_reached_ = reached;
  last_reached_ = std::max(last_reached_, reached);
  interim_saves_ = 0;
  int count = ++counts_[kind];
  if (kind == Fault::Kind::bug && count >= kMostCrashes) return Verdict::give_up;
  if (kind == Fault::Kind::killed && count >= kMostKills) return Verdict::give_up;
  if (kind == Fault::Kind::trouble && count >= kMostTroubles) return Verdict::pause;
  return Verdict::retry;
}

bool CrashLoopDetector::note_save(job::Point saved) {
  if (counts_.empty()) return false;
  has_saved_ = true;
  constexpr int kEnoughInterimSaves = 3;
  if (saved.interim > 0) ++interim_saves_;
  if (saved.iteration <= first_reached_ + 1 && interim_saves_ < kEnoughInterimSaves) {
    if (counts_.contains(Fault::Kind::killed)) counts_[Fault::Kind::killed] = 0;
    return false;
  }
  counts_.clear();
  return true;
}

int CrashLoopDetector::count(Fault::Kind kind) const {
  auto found = counts_.find(kind);
  return found == counts_.end() ? 0 : found->second;
}

Outcome CrashLoopDetector::diagnose(Fault::Kind kind, const std::string& what,
                                    std::int64_t saved) const {
  bool crashed = kind == Fault::Kind::bug;
  return {.status = crashed ? ExitStatus::bug : ExitStatus::try_later,
          .message = fmt::format(
              "the job failed {} times in a row in the {} iterations after iteration {}, so it was "
              "given up. The last time, {}. {}",
              count(kind), kMaxUnsavedIterations, saved, what,
              crashed ? "A crash that keeps recurring is a bug in Tessel or in an `extern fn`, "
                        "unless it is always on one machine that no spare could replace"
                      : "Workers that keep being killed have usually run out of memory; run on "
                        "more machines, with --allow-resize")};
}

}  // namespace tessel::protocol

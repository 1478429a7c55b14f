#pragma once

#include <map>
#include <optional>

#include "base/job/host.h"

namespace tessel::runtime::members {

/// How much of a loop's work is saved, as one worker knows it. It owns no socket or clock.
class SaveWatch {
 public:
  /// What a snapshot holds.
  struct Work {
    /// Members. The iterations before the loop that it lacks count against them.
    std::int64_t finished = 0;
    std::map<std::int64_t, job::Point> under_way;  // This worker's, by member.
  };

  explicit SaveWatch(Work saved) : saved_(std::move(saved)) {}

  void note_snapshot(job::Point point, Work work) { unsaved_[point] = std::move(work); }
  /// Returns whether that is news.
  bool note_saved(job::Point point) {
    const auto end = unsaved_.upper_bound(point);
    if (end == unsaved_.begin()) return false;
    saved_ = std::move(std::prev(end)->second);
    unsaved_.erase(unsaved_.begin(), end);
    return true;
  }

  const Work& saved() const { return saved_; }
  bool awaits_save() const { return !unsaved_.empty(); }

 private:
  Work saved_;
  std::map<job::Point, Work> unsaved_;
};

}  // namespace tessel::runtime::members

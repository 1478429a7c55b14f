// `each`, as the rest of the runtime sees it. README.md says how it works.
#pragma once

#include <memory>
#include <span>

#include "base/files/relocation.h"
#include "base/job/host.h"
#include "compiler/plan/plan.h"

namespace tessel::runtime {
struct Worker;
}

namespace tessel::runtime::members {

class MemberFiles;

/// A worker's `each` loops, of which at most one is under way.
class Loops {
 public:
  explicit Loops(Worker& worker);
  Loops(const Loops&) = delete;
  ~Loops();

  /// Collective.
  void run_step(const plan::Members& step);
  /// Whether that step has stopped for an interim save, and not at the end of an iteration.
  bool is_at_interim() const { return is_at_interim_; }
  /// How many more iterations a replay might have ended when it came here. 0 outside a loop.
  std::int64_t leeway() const;

  /// Of the copies that members keep from one run of a loop to the next. None may be under way.
  void check_seals();
  /// At any time. Returns the name of a copy that is damaged, if any is.
  std::optional<std::string> check_lent_seals();

  /// Adds the loop that is under way, if any. Sends nothing.
  void add_to(job::Snapshot& snapshot);
  /// Collective. The loop goes on at its next step.
  void restore(std::span<const job::SavedImage> images, const files::Relocation& moved);

 private:
  struct Parts;

  Worker& worker_;
  std::unique_ptr<Parts> parts_;
  bool is_at_interim_ = false;
};

}  // namespace tessel::runtime::members

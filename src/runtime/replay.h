// Spares a sweep the writing of arrays that only its own next run reads.
//
// A **dry** trip runs on windows, takes its sums, and stores only the shells (cores.h). The next
// trip first replays it a few planes ahead, from a copy of the frame and of the products' slots, so
// the same values come about again in cache. Conjugate gradients then move 32 bytes a cell for 40.
// Whatever else needs those arrays, a save included, makes the sweep **catch up** first.
// See journal/replay.md.
#pragma once

#include <optional>
#include <vector>

#include "runtime/replay_depth.h"
#include "runtime/slider.h"

namespace tessel::runtime {

/// It also gives windows to the arrays that only pass between the sweep's stages.
class Replay {
 public:
  Replay(Worker& worker, const plan::Sweep& sweep) : worker_(worker), sweep_(sweep) {}

  /// How to run the open binding this time, or null for the plain way. `end` follows its pass.
  const Slide* begin(const Binding& binding, std::span<Instance* const> arrays, bool can_slide);
  void end();
  /// Notes which arrays the sweep may from now on leave unstored. `begin` does so too.
  void lag(const Binding& binding, std::span<Instance* const> arrays);

  /// Whether the step neither needs the replayed arrays nor changes what they are made from.
  bool can_lag_past(const plan::Step& step) const;
  /// `replay` must run that slide on the binding, without a trip of its own. Collective.
  void catch_up(const std::function<void(const Binding&, const Slide&)>& replay);

 private:
  bool can_window(std::span<const plan::ArrayId> names, int replays);
  bool can_log() const;
  int nesting_now();
  /// Whether a step may read the array, or change it.
  bool may_read(plan::ArrayId name) const;
  bool may_change(plan::ArrayId name) const;
  bool can_lag_past(const plan::Sweep& other) const;

  Worker& worker_;
  const plan::Sweep& sweep_;
  const Binding* binding_ = nullptr;
  std::span<Instance* const> arrays_;
  std::vector<Instance*> replayed_, inputs_;
  std::optional<Cores> cores_;
  Slide slide_;
  std::array<DryTrip, Cores::kMostNesting> trips_;
  std::size_t dry_trips_ = 0;
  ReplayDepth depth_;
  bool may_lag_ = false;  // The same on all workers, although their dry trips need not be.
};

}  // namespace tessel::runtime

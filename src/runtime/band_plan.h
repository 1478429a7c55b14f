// Which of a loop's sweeps (plan::Band) can run together, under the layouts that they find.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "runtime/line_sweeper.h"

namespace tessel::runtime {

/// A sweep of the loop, and where it runs just now.
struct BandSweep {
  /// An operand, or after those, the target of a reduction along lines.
  struct Use {
    plan::Operand operand;
    bool may_be_shared = false;  // With another of the loop's sweeps. Only then is the rest known.
    Instance* array = nullptr;
  };
  /// All that the choices rest on.
  struct Place {
    struct Reach {
      dense::SharedLayout layout;
      std::optional<dense::Affine> positions;
      Border border = Border::none;
      bool operator==(const Reach&) const = default;
    };
    dense::Region region;
    dense::SharedLayout layout;
    dense::Affine anchor;
    bool is_with_results = false;
    std::vector<Reach> reaches;  // For each use.
    bool operator==(const Place&) const = default;
  };

  plan::StepId step;
  const plan::Sweep* sweep = nullptr;
  const plan::Lines* lines = nullptr;
  std::vector<Use> uses;
  Place place;

  int dimension() const { return sweep->band->dimension; }
  dense::Box share_of(TileId tile) const;
  /// The positions of its array that a use names in a box of the sweep.
  dense::Box reach_of(std::size_t use, const dense::Box& box) const;
  /// Whether its bands must run one after another.
  bool is_ordered() const;
};

/// All workers decide alike, but no bit depends on what they decide.
class BandPlan {
 public:
  BandPlan(Worker& worker, plan::StepId first);

  /// Looks at the sweeps afresh, and returns whether anything has changed. Collective.
  bool update();

  /// The first few, as many as can run together. Perhaps none.
  std::span<const BandSweep> sweeps() const { return std::span(sweeps_).first(count_); }

  /// Among the first `count` sweeps: what one stores and another names, and the part of that which
  /// no later step wants.
  struct Arrays {
    std::set<plan::ArrayId> shared, shrunk;
  };
  Arrays arrays_of(std::size_t count) const;

 private:
  /// Whether the frame or an array differs in anything that a Place could rest on. It is far
  /// cheaper than finding the places.
  bool may_have_moved();
  /// Returns false if the sweep must run by itself.
  bool find_place(std::size_t number, BandSweep::Place& place);
  bool has_aliases(std::size_t count) const;
  bool suits_own_tiles(std::size_t count) const;
  bool suits(const BandSweep& member, const Arrays& arrays, TileId tile) const;

  Worker& worker_;
  std::vector<BandSweep> sweeps_;
  std::vector<std::unique_ptr<LineSweeper>> placers_;  // They only say where lines are reduced.
  std::set<plan::Slot> slots_;  // Of all the ints in regions and subscripts that matter.
  std::set<plan::ArrayId> names_;
  std::vector<std::int64_t> signs_, old_signs_;
  std::size_t most_ = 0;  // That could run together under any layouts.
  std::size_t placed_ = 0, count_ = 0;
};

}  // namespace tessel::runtime

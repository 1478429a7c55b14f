#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "data/dense/excerpt.h"
#include "runtime/errands.h"
#include "runtime/legs.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// Runs one plan::PrivateLoop. What it keeps from one time to the next only spares work.
class PrivateLoopStep {
 public:
  PrivateLoopStep(Worker& worker, const plan::PrivateLoop& step);

  /// Returns what plan::PrivateLoop::done says. Collective.
  bool run();

 private:
  /// For each operand that `is_built`, what some indices have stored.
  using Entries = std::vector<sparse::UpdateList>;

  /// All that a placement depends on.
  struct Shapes {
    dense::Region region;
    std::vector<dense::SharedLayout> layouts;  // By operand. Null if it `is_built`.
    std::vector<dense::Box> windows;           // The positions that any index may name.
    bool stays_inside = false;                 // So that it can be a wavefront.
    bool operator==(const Shapes&) const = default;
  };

  /// Of an operand that moves.
  struct Copies {
    struct Key {
      dense::SharedLayout layout;
      dense::Box window;
      std::vector<dense::Box> needed;  // By tile.
      bool operator==(const Key&) const = default;
    };
    Key key;
    std::unique_ptr<dense::Excerpt> excerpt;
  };

  /// By operand and dimension that is `picked_by` another: the positions that each tile needs.
  struct Interval {
    std::int64_t low = INT64_MAX, high = 0;
    bool operator==(const Interval&) const = default;
  };
  struct Picks {
    std::map<std::pair<std::size_t, int>, std::vector<Interval>> intervals;
    bool are_dealt = false;  // The indices go on errands.
    bool operator==(const Picks&) const = default;
  };
  /// The indices that go on errands, and the operands that they carry.
  struct Tour {
    std::vector<Errands::Errand> errands;
    std::vector<Errands::Load> loads;
    std::vector<std::size_t> operands;
  };
  /// Calls its argument with boxes of indices, and the views that they are to have.
  using Visits =
      std::function<void(const std::function<void(const dense::Box&, std::span<kernel::View>)>&)>;

  bool is_built(const plan::Rows& rows) const;
  std::optional<Shapes> find_shapes();
  std::optional<dense::Box> window_of(const plan::Rows& rows, const dense::Region& region);
  dense::Layout share_out_indices() const;
  bool stays_inside() const;
  std::vector<bool> meeting_dimensions() const;
  void choose_wavefront();
  dense::Box needed_by(TileId tile, std::size_t operand) const;
  Picks find_picks(Tour& tour);
  void for_each_pick(
      std::size_t picker, const kernel::Range& axis,
      const std::function<void(TileId, std::int64_t position, std::int64_t key)>& visit) const;
  bool find_loads(Tour& tour) const;
  std::optional<std::vector<Interval>> deal_by_picks(std::size_t picker, const kernel::Range& axis,
                                                     double row_bytes, Tour& tour);
  std::vector<Interval> intervals_picked(std::size_t picker, const kernel::Range& axis);
  void place();
  bool repays_moving() const;
  bool is_too_long() const;
  std::unique_ptr<dense::Excerpt> plan_excerpt(std::size_t operand);
  const dense::Patch& patch_of(TileId tile, std::size_t operand) const;
  void run_tiles();
  void run_errands(const Tour& tour);
  std::vector<kernel::View> views_of(TileId tile, std::span<const dense::Patch> stored) const;
  void run_parts(TileId tile, std::int64_t count,
                 const std::function<Visits(std::int64_t, std::int64_t)>& visits_of);
  void run_tile(TileId tile, const dense::Box& box, std::span<const dense::Patch> stored = {});
  void run_part(Workspace& workspace, const Visits& visits, Entries& entries) const;
  void finish_building(std::size_t operand);
  void finish_writing(std::size_t operand);
  void share_results(TileId tile);

  Worker& worker_;
  const plan::PrivateLoop& step_;
  kernel::BlockKernel kernel_;

  const std::vector<bool> meets_;  // By dimension: whether indices along it may store to one row.

  Shapes shapes_;
  std::optional<dense::Layout> indices_;  // Which tile runs which.
  std::optional<Legs> wavefront_;         // It then decides that.
  Picks picks_;
  std::vector<bool> moves_;  // By operand.
  double moved_bytes_ = 0;   // On each run, to the tile that gets most.
  bool copies_fit_ = true;
  std::vector<Copies> copies_;  // By operand.
  std::map<TileId, std::vector<Entries>>
      built_;  // By the current run, in the order of its indices.
};

}  // namespace tessel::runtime

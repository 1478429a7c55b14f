#pragma once

#include <array>
#include <optional>
#include <vector>

#include "data/reductions/carries.h"
#include "runtime/sweeper.h"

namespace tessel::runtime {

/// The box's extents in these dimensions, in their order.
dense::Box projection(const dense::Box& box, const std::vector<int>& dimensions);
/// About the greatest cost of any tile's share.
double slowest(const dense::Partition& partition,
               const std::function<double(TileId, const dense::Box&)>& cost);

bool cuts_any(const dense::Layout& layout, const std::vector<int>& dimensions);
/// The element of a reduction's target that each index of its sweep goes to.
plan::Access results_of(const plan::Lines& lines, int rank);
/// The sweep's reductions that share its loop.
std::vector<const plan::Lines*> members_of(const plan::Sweep& sweep);

/// Runs a sweep that reduces or scans along dimensions (plan::Lines). It provides the memory for
/// the lines' states, which the kernel updates in place.
///
/// A reduction runs in whichever of two places is estimated to move fewer bytes:
///
///   with the elements   Each tile has a state for every line that it meets, and the next Deliver
///                       takes those to their owners. For long lines with small states.
///   with the results    Each tile fetches the elements of its own results. It needs states for
///                       only a few lines at a time, and finalizes them while they are in cache.
///
/// Where tiles cut a scan's lines, they exchange states. If a line is fewer bytes, each tile
/// fetches its lines whole, and reduces what comes before its own part.
///
/// Each choice changes the grouping, so it rests on regions, layouts and types alone.
class LineSweeper {
 public:
  template <class Value>
  using ByMember = std::array<Value, plan::Lines::kMostMembers>;

  LineSweeper(Worker& worker, const plan::Sweep& sweep, const plan::Lines& lines);

  void run();
  /// Whether a reduction would now run with its results.
  bool prefers_results();

  // In place of `run`, in a loop over bands (bands.h). No tile may cut a scan's lines.
  void open_for_bands(bool is_with_results, const std::function<void(const Binding&)>& work);
  /// Narrower bands of that dimension would be slow.
  std::int64_t least_band(int dimension) const;
  /// `results` is where a reduction that runs with its results puts them.
  void run_band(Workspace& workspace, const Binding& binding, const Binding::Share& share,
                const dense::Box& band, const ByMember<const dense::Patch*>& results,
                bool is_cached);

 private:
  /// One pass over the tiles' shares.
  struct Pass {
    kernel::BlockKernel kernel = nullptr;
    /// The dimensions along which the state changes, in the order in which the states lie.
    std::vector<int> keys;
    /// The states of a tile's share. If these are null, each line starts from the identity.
    ByMember<char*> states{};
    ByMember<const dense::Patch*> results{};  // Where to finalize the lines, if anywhere.
    bool is_cached = false;                   // Another sweep has just touched the elements.
  };
  using PassFor = std::function<std::optional<Pass>(const Binding::Share&)>;

  struct Member {
    const plan::Lines& lines;
    reductions::Operation operation;
  };
  struct Inner {
    const plan::Lines& lines;
    reductions::Operation operation;
    kernel::BlockKernel fold;
  };

  /// What the choice of place rests on.
  struct Situation {
    dense::Region region;
    dense::SharedLayout elements, results;
    dense::Affine anchor, result;
    /// The regions of their arrays, and the factors of their subscripts.
    std::vector<std::pair<dense::Region, decltype(dense::Affine::slope)>> tables;
    bool operator==(const Situation&) const = default;
  };

  bool is_cheaper_with_results(const Situation& situation) const;
  /// Gives each tile its states, for a reduction that runs with the elements.
  void begin_states(const Binding& binding);
  ByMember<char*> states_of(TileId tile) const;
  /// Makes room for so many states of each member.
  ByMember<char*> lay_out_states(Buffer& memory, std::int64_t count) const;
  void reset(Workspace& workspace, const ByMember<char*>& states, std::int64_t count) const;
  void scan(const Binding& binding);
  bool are_lines_fewer_bytes(const Binding& binding) const;
  void fold_carries(const Binding& binding, const Binding::Share& share, reductions::Runs& runs);
  void run_on(Sweeper& sweeper, const std::function<void(const Binding&)>& work);
  void run_pass(const Binding& binding, const PassFor& pass_for);
  void run_lines(Workspace& workspace, const Binding& binding, const Binding::Share& share,
                 const Pass& pass, const dense::Box& lines) const;
  void catch_trap(Workspace& workspace, const Binding& binding, const plan::Lines& lines,
                  const kernel::Block& block) const;
  void run_inners(Workspace& workspace, const Binding& binding, const dense::Box& box,
                  kernel::Block& block) const;
  dense::Point shape_for_inners(dense::Point shape) const;
  dense::Point limited(dense::Point shape, bool expands) const;
  dense::Point shape_of_batch(const dense::Box& share, const Pass& pass) const;
  dense::Point shape_of_call(const dense::Box& lines, const Pass& pass) const;

  Worker& worker_;
  const plan::Sweep& sweep_;
  const plan::Lines& lines_;
  const reductions::Operation operation_;
  /// The same sweep, anchored on the target; or for a scan, over whole lines.
  const plan::Sweep other_sweep_;
  Sweeper with_elements_, elsewhere_;
  kernel::BlockKernel fold_, scan_ = nullptr;
  std::vector<Member> members_;   // The first has `lines_` and `operation_`.
  std::int64_t state_bytes_ = 0;  // Of them all.
  std::vector<Inner> inners_;
  std::vector<int> inner_dimensions_;                // No tile or block may cut these.
  std::vector<std::pair<Situation, bool>> choices_;  // The latest few.
  Buffer lasting_states_;  // From band to band, unless it runs with the elements.
};

}  // namespace tessel::runtime

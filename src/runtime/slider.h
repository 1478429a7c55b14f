#pragma once

#include <functional>
#include <map>
#include <vector>

#include "runtime/binding.h"
#include "runtime/windows.h"

namespace tessel::runtime {

/// A run of a sweep that left its cores (cores.h) unstored, with all that it needs to store them.
struct DryTrip {
  struct Result {
    sparse::Product* product = nullptr;
    std::vector<sparse::Product::Record> records;  // By this worker's tiles.
  };
  int nesting = 0;
  Buffer frame;
  std::map<plan::ProductId, Result> results;  // Those that its stores read.
};

/// How a sweep is to be run this time.
struct Slide {
  const Cores* cores = nullptr;
  const dense::Array* anchor = nullptr;  // One of those that it stores, which all lie alike.
  std::span<const DryTrip> replays;      // The oldest first.
  /// The arrays whose cores it will not store, and the nesting of those.
  std::map<plan::ArrayId, const dense::Array*> windowed;
  int nesting = 0;
};

/// Takes one thread through the layers of its tiles. Before each layer it brings planes into the
/// windows and replays earlier trips a little further ahead. After each it stores the shells.
class Slider {
 public:
  Slider(Worker& worker, const plan::Sweep& sweep);

  /// Blocks must come in order. The workspace's columns are free between them.
  void before_block(const Slide& slide, const Binding& binding, const Binding::Share& share,
                    std::int64_t number, Workspace& workspace);
  /// Returns how many more blocks now have their stores in the arrays.
  std::int64_t after_block(std::int64_t number);
  /// The kernels must be run through these.
  Windows& windows() { return windows_; }

 private:
  struct Replayer {
    kernel::Context context{};
    Memo memo;
    std::vector<dense::Box> cores;  // By stage.
  };

  void open_strip(const Slide& slide, const Binding& binding, const Binding::Share& share,
                  std::int64_t first, const Workspace& workspace);
  void replay(const DryTrip& trip, Replayer& replayer, bool is_first, const Binding::Share& share,
              std::int64_t layer, Workspace& workspace);

  Worker& worker_;
  const plan::Sweep& sweep_;
  std::vector<std::vector<kernel::BlockKernel>> kernels_;  // For each stage's `stores`.
  Windows windows_{sweep_};
  std::array<Replayer, Cores::kMostNesting> replayers_;
  std::optional<plan::Offsets> ahead_on_ghosts_;
  Strip strip_;
  std::int64_t reach_ = 0;
  std::int64_t lead_ = 0;  // The layers by which each trip is replayed ahead of the next.
  bool is_open_ = false;
};

/// All that a stage runs on during the pass, if the arrays that it stores have these ghosts.
dense::Box box_for(const plan::Skew& skew, const Margins& ghosts, const Binding& binding,
                   const Binding::Share& share);

/// Sets kernel::Block::to_lead for block `number`, if the stage on ghosts runs so far `ahead`.
void aim_at_lead(kernel::Block& block, const dense::Blocks& blocks, std::int64_t number,
                 const plan::Offsets& ahead);

/// Moves a block of `tile` ahead, within `box`. Those at the tile's edges stretch to the box's, so
/// that together they cover it. Returns whether anything is left.
bool skew_block(const kernel::Block& block, const dense::Box& tile, const plan::Offsets& ahead,
                const dense::Box& box, kernel::Block& moved);

}  // namespace tessel::runtime

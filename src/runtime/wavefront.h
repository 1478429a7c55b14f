// Runs a private loop in place, although tiles cut the dimension that it walks along. Each tile
// makes the trips of its own layers, for one batch of its indices at a time, and passes its edge
// on:
//
//              tile 0   tile 1   tile 2
//   batch 0      0        1        2        Each number is a phase. Before each, tiles send
//   batch 1      1        2        3        their last layers to the tiles that come next.
//   batch 2      2        3        4
//
// An array has no room for its neighbours' layers. So the few trips that reach across a tile's edge
// run on a seam: a copy of the layers on both sides of it.
#pragma once

#include <array>
#include <deque>
#include <functional>

#include "data/dense/transfer.h"
#include "runtime/worker.h"

namespace tessel::runtime {

class Wavefront {
 public:
  /// Runs the kernel on some positions of the loop's region. `stored` is by operand, and says where
  /// those that are stored lie.
  using Run =
      std::function<void(TileId, const dense::Box&, const std::vector<dense::Patch>& stored)>;

  /// Whether all that the loop stores lies alike, in tiles that are thick enough for their seams.
  /// `layouts` are by operand.
  static bool suits(const plan::PrivateLoop& step, std::span<const dense::SharedLayout> layouts);

  /// `window` has all the positions of the stored arrays that the loop names. Collective.
  Wavefront(Worker& worker, const plan::PrivateLoop& step, const dense::Region& region,
            const dense::Box& window);

  /// The positions of the region that the tile runs.
  dense::Box indices_of(TileId tile) const;
  /// The counters of its trips are among these: a first and an end.
  std::pair<std::int64_t, std::int64_t> layers_of(TileId tile) const;

  /// `after_tile` is called on all workers when a tile of a serial loop is done. Collective.
  void run(const Run& run_kernel, const std::function<void(TileId)>& after_tile);

 private:
  enum Side { kLow, kHigh };
  struct Seams {
    std::vector<Buffer> buffers;  // By this worker's tile.
    std::vector<dense::Patch> patches;
    std::optional<dense::Transfer> at_once;  // For a leg that leaves by this side.
    std::deque<dense::Transfer> by_phase;    // For one that enters.
  };
  struct Stored {
    std::size_t operand = 0;
    std::array<Seams, 2> sides;
  };

  const dense::Array& array_of(const Stored& stored) const;
  dense::Box part_of(TileId tile) const;
  dense::Box with_layers(dense::Box box, std::int64_t low, std::int64_t high) const;
  dense::Box beyond(const dense::Box& part, Side side) const;
  dense::Box trips_at(const dense::Box& part, Side side) const;
  dense::Box reach_of(const dense::Box& trips) const;
  dense::Box indices_in(const dense::Box& box) const;
  std::vector<dense::Box> batch_of(TileId tile, Side entry, int phase) const;
  void find_depths(Side entry);
  void choose_batches();
  int count_phases(Side entry) const;
  void plan_seams(Stored& stored, Side side);
  void run_leg(const plan::LegOf<plan::Slot>& leg, const dense::Box& trips, const Run& run_kernel,
               const std::function<void(TileId)>& after_tile);
  void run_piece(TileId tile, const dense::Box& trips, std::optional<Side> side,
                 const Run& run_kernel);

  Worker& worker_;
  const plan::PrivateLoop& step_;
  const plan::Rows& rows_;  // Of any stored array.
  const dense::Region region_;
  const dense::Box window_;
  const dense::SharedLayout layout_;
  const int walked_;
  const std::array<std::int64_t, 2> reach_;  // Of a trip, in layers to each side.
  std::array<std::vector<int>, 2> depths_;   // By the side of entry, and by tile: its first phase.
  int batched_ = 0, batches_ = 1;  // Positions along that dimension are dealt to the batches
  std::int64_t batch_length_ = 0;  // in runs of this length.
  std::deque<Stored> stored_;
};

}  // namespace tessel::runtime

// Runs a loop in place, although its trips read what other tiles' trips store. Each tile makes its
// own trips, a batch at a time, and passes its edge on:
//
//              tile 0   tile 1   tile 2
//   batch 0      0        1        2        Each number is a phase. Before each, tiles get the
//   batch 1      1        2        3        edges that the tiles before them have just finished.
//   batch 2      2        3        4
//
// An array has no room for its neighbours' elements. So the few trips that reach across a tile's
// edge run on a seam: a copy of the elements on both sides of it.
#pragma once

#include <deque>
#include <functional>

#include "data/dense/transfer.h"
#include "runtime/worker.h"

namespace tessel::runtime {

class Wavefront {
 public:
  /// How the trip at each position of the stored arrays depends on the others. It reads new values
  /// only where it is behind or level along every dimension, and old ones only where it is not.
  struct Course {
    dense::Point ways{};            // 1 or -1; or 0 if nothing is read along that dimension.
    dense::Point below{}, above{};  // How far a trip reads.
    std::array<bool, dense::kMaxRank> is_whole{};  // A batch cannot end along that dimension.
    bool takes_turns = false;  // Scalars pass from tile to tile, so only one runs at a time.
  };

  /// Makes the trips at some positions. `stored` says where the stored arrays' elements lie.
  using Run = std::function<void(TileId, const dense::Box&, std::span<const dense::Patch> stored)>;

  /// The `stored` arrays have one layout, which is not replicated. `window` has the positions of
  /// all the trips. Collective.
  Wavefront(Worker& worker, std::vector<plan::ArrayId> stored, const dense::Box& window,
            const Course& course);

  /// If the tiles take turns, all workers call `after_tile` at the end of each. Collective.
  void run(const Run& run_trips, const std::function<void(TileId)>& after_tile = {});

 private:
  struct Piece {
    TileId tile;
    dense::Box trips;
    std::optional<int> seam;  // Its number among this worker's.
  };
  struct Stored {
    plan::ArrayId array;
    std::vector<Buffer> buffers;  // By seam.
    std::vector<dense::Patch> seams;
    std::optional<dense::Transfer> old_values;
    std::deque<dense::Transfer> new_values;  // By phase.
  };

  dense::Box part_of(TileId tile) const { return intersection(layout_->box(tile), window_); }
  dense::Box with_reach(const dense::Box& trips) const;
  dense::Box with_reach_behind(const dense::Box& trips) const;
  void find_depths();
  void choose_batches();
  std::vector<dense::Box> batch_of(TileId tile, int phase) const;
  std::vector<dense::Box> cut_at_seams(TileId tile, std::vector<dense::Box> boxes) const;
  std::vector<TileId> tiles_nearby() const;
  void plan_seams();
  void run_piece(const Piece& piece, const Run& run_trips);

  Worker& worker_;
  const dense::SharedLayout layout_;
  const dense::Box window_;
  const Course course_;
  std::vector<int> depths_;        // By tile: its first phase.
  std::vector<TileId> in_turn_;    // The tiles that have trips, if they take turns.
  int batched_ = 0, batches_ = 1;  // Positions along that dimension are dealt to the batches
  std::int64_t batch_length_ = 0;  // in runs of this length.
  std::vector<std::vector<Piece>> pieces_;  // This worker's, by phase.
  std::deque<Stored> stored_;
  std::vector<dense::Patch> patches_;  // Of the piece in hand.
};

}  // namespace tessel::runtime

// Runs a private loop as a Wavefront for each of its legs (plan::LegOf), if tiles cut the dimension
// that it walks along. The batches are of the loop's indices.
#pragma once

#include "runtime/wavefront.h"

namespace tessel::runtime {

class Legs {
 public:
  /// Whether all that the loop stores lies alike, and is cut only along its indices and its walk.
  /// `layouts` are by operand.
  static bool suit(const plan::PrivateLoop& step, std::span<const dense::SharedLayout> layouts);

  /// `window` has all the positions of the stored arrays that the loop names. Collective.
  Legs(Worker& worker, const plan::PrivateLoop& step, const dense::Region& region,
       const dense::Box& window);

  /// The positions of the region that the tile runs.
  dense::Box indices_of(TileId tile) const { return indices_in(part_of(tile)); }
  /// The counters of its trips are among these: a first and an end.
  std::pair<std::int64_t, std::int64_t> layers_of(TileId tile) const;

  /// `run_kernel` gets positions of the loop's region. `after_tile` is called on all workers when a
  /// tile of a serial loop is done. Collective.
  void run(const Wavefront::Run& run_kernel, const std::function<void(TileId)>& after_tile);

 private:
  dense::Box part_of(TileId tile) const { return intersection(layout_->box(tile), window_); }
  dense::Box indices_in(const dense::Box& box) const;

  Worker& worker_;
  const plan::PrivateLoop& step_;
  const plan::Rows& rows_;  // Of any stored array.
  const dense::Region region_;
  const dense::Box window_;
  const dense::SharedLayout layout_;
  const int walked_;
  std::optional<Wavefront> upward_, downward_;
};

}  // namespace tessel::runtime

// Copies of parts of an array, on the tiles that work on them.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "data/dense/transfer.h"

namespace tessel::dense {

/// Cuts `region` at the same indices as `model`, whose dimension d is the region's `dimensions[d]`.
/// That may be -1 for one that the model does not cut.
Layout cut_alike(const Layout& model, const Region& region, std::span<const int> dimensions);

/// All boxes are of the array's positions, and inside it. An excerpt suits any array with the same
/// layout and element size. All calls but `patch` are collective.
class Excerpt {
 public:
  /// The same box for every worker.
  Excerpt(collectives::Team& team, const Array& array, const Box& box);
  /// A box for each tile. They may overlap.
  Excerpt(collectives::Team& team, const Array& array, const std::function<Box(TileId)>& box_of);
  /// A box, in the `parts` of a layout of that shape. Only this kind can be taken back.
  Excerpt(collectives::Team& team, const Array& array, const Box& box, Layout parts);

  /// Sends nothing if it has these values already.
  void bring(const Array& array);
  /// The same, for copies that nothing will write to.
  void bring_for_reading(const Array& array);
  const Patch& patch(TileId tile) const { return patches_[tile - team_.own_tiles().begin]; }
  /// Stores the copies in the array, which the caller has just marked as written.
  void take_back(Array& array);

 private:
  Transfer plan_transfer(const Array& source, const std::function<Box(TileId)>& box_of);

  collectives::Team& team_;
  Box box_;
  std::optional<BoxBroadcast> broadcast_;
  std::optional<Transfer> there_, back_;
  std::uint64_t version_ = 0;
  std::vector<Patch> patches_;  // By this worker's tile. They lie in one of these three:
  Bytes shared_;
  std::vector<Buffer> buffers_;
  std::optional<Array> parts_;
  DerivedSeal seal_;
};

}  // namespace tessel::dense

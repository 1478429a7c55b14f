// The geometry of a sweep that does not store all that it computes (windows.h, replay.h).
//
// A tile's blocks come in **strips**, and a strip's in **layers**, which follow one another along
// the first dimension. The **core** of a strip is what nobody else looks at: no halo, no seam and
// no other strip. The rest, its **shell**, is always stored, so those need not know of any of this.
#pragma once

#include <span>
#include <vector>

#include "compiler/plan/sweep.h"
#include "data/dense/array.h"
#include "data/dense/blocks.h"

namespace tessel::runtime {

struct Strip {
  Strip() = default;
  /// The one that starts with block `first`.
  Strip(const dense::Blocks& blocks, std::int64_t first);

  /// Where that layer starts, or the strip ends.
  std::int64_t plane_of(std::int64_t layer) const {
    return std::min(box.high[0], box.low[0] + layer * thickness);
  }

  dense::Box box;
  std::int64_t first = 0, layers = 0, blocks_in_layer = 0, thickness = 0;
};

/// A tile of an array, in the positions of a sweep over all or part of that array.
struct Home {
  Home(const dense::Array& array, TileId tile, const dense::Region& swept);

  dense::Box box, region;
  dense::Patch patch;
};

/// The distance from a box's faces, on each side.
struct Margins {
  dense::Point below{}, above{};
};

class Cores {
 public:
  static constexpr int kMostNesting = 2;

  /// Each of the `arrays` is stored by one stage, at the sweep's own index, and is read only at
  /// constant shifts. `ghosts` is the widest of theirs along each dimension. If a border `echoes`
  /// their elements, it needs a shell as another tile would.
  Cores(const plan::Sweep& sweep, std::span<const plan::ArrayId> arrays, const dense::Point& ghosts,
        bool echoes);

  /// How far beyond a block the stages touch those arrays.
  const Margins& reach() const { return reach_; }

  /// The core of what a stage stores. With a `nesting` of 0 it is never wanted again. With 1 it can
  /// be replayed from the shell around it. With 2 that is still so after a trip with a nesting of 1
  /// has stored its own shell. `share` is all that the sweep runs on in that tile.
  dense::Box of(std::uint32_t stage, int nesting, const dense::Box& strip, const dense::Box& share,
                const Home& home) const;

 private:
  using ByStage = std::vector<Margins>;
  ByStage nested_in(const ByStage& next_trip, const Margins& least = {}) const;
  /// Of an operand: how far it reads from its own index.
  Margins shifts_of(const plan::Operand& operand) const;
  std::optional<std::uint32_t> producer_of(const plan::Operand& operand) const;

  const plan::Sweep& sweep_;
  std::vector<plan::ArrayId> arrays_;
  bool echoes_;
  Margins reach_;
  std::vector<ByStage> at_tiles_, at_strips_;  // By nesting.
};

}  // namespace tessel::runtime

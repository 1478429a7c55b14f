// Reading and writing an array at positions that another array holds. Those are row-major
// positions, of type int; a negative one means none.
#pragma once

#include <optional>
#include <vector>

#include "arrays/array.h"
#include "collectives/exchange.h"

namespace tessel::arrays {

/// target[i] = source at positions[i]. A worker fetches each distinct element once.
///
/// Planning takes one all-to-all. The plan is kept for as long as the positions and the source's
/// shape stay the same, and a use is then one message between each pair of workers concerned.
class Gather {
 public:
  void run(collectives::Team& team, const Array& source, const Array& positions, Array& target);

 private:
  /// An element: `offset` bytes into one of this worker's tiles, or into a message after those.
  struct Place {
    std::int64_t home = -1, offset = 0;
  };

  bool suits(const Array& source, const Array& positions) const;
  void plan(collectives::Team& team, const Array& source, const Array& positions);

  SharedLayout source_layout_, positions_layout_;
  Format source_format_;
  std::uint64_t positions_version_ = 0;

  std::vector<Place> wanted_;               // For each element of the target, tile after tile.
  std::vector<std::vector<Place>> served_;  // For each message sent.
  std::optional<collectives::Exchange> exchange_;
};

/// Stores values[i] at positions[i] of the target. Of colliding stores the last in row-major order
/// of i wins. Takes one all-to-all, in which a worker sends one value for each distinct position.
void scatter(collectives::Team& team, const Array& values, const Array& positions, Array& target);

}  // namespace tessel::arrays

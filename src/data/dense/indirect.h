// Reading and writing an array at positions that another array holds. Those are row-major
// positions, of type int; a negative one means none.
//
// Planning takes one all-to-all. The plan is kept for as long as the positions have the same
// values, as those of a mesh do, and a use is then one message between each pair of workers
// concerned.
#pragma once

#include <optional>
#include <vector>

#include "comm/collectives/exchange.h"
#include "data/dense/array.h"

namespace tessel::dense {

/// What a plan was made for: the positions, and the shapes of the arrays read and written.
class KnownPositions {
 public:
  /// Remembers these, and returns whether they differ on any worker from the last. Costs a short
  /// collective if the positions have been written since.
  bool update(collectives::Team& team, const Array& positions, const Array& from, const Array& to);

  /// This worker's, tile after tile.
  const std::vector<std::int64_t>& positions() const { return positions_; }

 private:
  struct Shape {
    SharedLayout layout;
    Format format;
    bool operator==(const Shape&) const = default;
  };

  std::array<Shape, 3> shapes_;
  std::uint64_t version_ = 0;
  std::vector<std::int64_t> positions_;
};

/// An element: so many bytes into one of a list of tiles or messages.
struct Place {
  static constexpr std::uint64_t kNowhere = (1 << 22) - 1;
  std::uint64_t home : 22 = kNowhere, offset : 42 = 0;
};

/// target[i] = source at positions[i]. A worker fetches each distinct element once.
class Gather {
 public:
  void run(collectives::Team& team, const Array& source, const Array& positions, Array& target);

 private:
  void plan(collectives::Team& team, const Array& source);

  KnownPositions known_;
  std::vector<Place> wanted_;  // For each position: in the source's tiles, then the messages.
  std::vector<std::vector<Place>> served_;  // For each message sent.
  std::optional<collectives::Exchange> exchange_;
};

/// Stores values[i] at positions[i] of the target. Of colliding stores the last in row-major order
/// of i wins. A worker sends one value for each distinct position.
class Scatter {
 public:
  void run(collectives::Team& team, const Array& values, const Array& positions, Array& target);

 private:
  void plan(collectives::Team& team, const Array& values, const Array& target);

  KnownPositions known_;
  std::vector<std::vector<Place>> sent_, stored_;  // For each message. Losers are stored nowhere.
  std::vector<int> written_tiles_;
  std::optional<collectives::Exchange> exchange_;
};

}  // namespace tessel::dense

#pragma once

#include <cstdint>

namespace tessel::collectives {

/// The numbers begin <= i < end, of tiles or of ranks.
struct Run {
  int begin = 0, end = 0;

  int size() const { return end - begin; }
  bool contains(int number) const { return begin <= number && number < end; }
  bool operator==(const Run&) const = default;
};

/// Who owns which tiles: consecutive runs in rank order, whose lengths differ by at most one.
class Ownership {
 public:
  /// Throws a UserError if there are fewer tiles than workers, so every worker has a tile.
  Ownership(int tiles, int workers);

  int tiles() const { return tiles_; }
  int workers() const { return workers_; }
  Run tiles_of(int rank) const { return {first_tile(rank), first_tile(rank + 1)}; }
  Run tiles_of(Run ranks) const { return {first_tile(ranks.begin), first_tile(ranks.end)}; }
  int owner_of(int tile) const {
    return static_cast<int>(((tile + std::int64_t{1}) * workers_ - 1) / tiles_);
  }

 private:
  int first_tile(std::int64_t rank) const { return static_cast<int>(rank * tiles_ / workers_); }

  int tiles_, workers_;
};

}  // namespace tessel::collectives

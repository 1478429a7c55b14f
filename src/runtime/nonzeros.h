#pragma once

#include <vector>

#include "data/sparse/entries.h"
#include "runtime/binding.h"

namespace tessel::runtime {

/// Runs a plan::KeepNonzeros: collects the nonzeros of a sweep's blocks, and makes an array of
/// them.
class Nonzeros {
 public:
  Nonzeros(Worker& worker, const plan::KeepNonzeros& stage) : worker_(worker), stage_(stage) {}

  void begin(const Binding& binding);
  /// May run at once for different tiles, which count from this worker's first.
  void add(int tile, const dense::Box& block, const char* column);
  /// Collective.
  void end();

 private:
  struct Tile {
    sparse::EntryList entries;
    std::int64_t count = 0, most_listed = 0;  // Beyond that many, they are only counted.
  };

  Worker& worker_;
  const plan::KeepNonzeros& stage_;
  sparse::Shape shape_;
  std::vector<Tile> tiles_;
  bool is_replica_ = false;  // Another worker has the same blocks.
};

}  // namespace tessel::runtime

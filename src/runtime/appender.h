#pragma once

#include <vector>

#include "runtime/binding.h"
#include "runtime/worker.h"

namespace tessel::runtime {

/// Runs a plan::Append: collects the stores of a sweep's blocks, and gives them to a sparse array.
class Appender {
 public:
  Appender(Worker& worker, const plan::Append& action) : worker_(worker), action_(action) {}

  void begin(const Binding& binding);
  /// May run at once for different tiles, which count from this worker's first.
  void add(int tile, const dense::Box& block, char* const* columns);
  /// Collective.
  void end();

 private:
  void add_nonzeros(int tile, const dense::Box& block, const char* values);
  bool are_few() const;

  Worker& worker_;
  const plan::Append& action_;
  dense::Box swept_;
  sparse::Updates updates_;
  std::vector<std::size_t> most_listed_;  // By tile. Beyond that many, it gives up.
  bool is_replica_ = false;               // Another worker has the same blocks.
};

/// A plan::Scatter to an array that is stored sparsely.
void scatter_sparse(Worker& worker, const plan::Scatter& scatter);

}  // namespace tessel::runtime

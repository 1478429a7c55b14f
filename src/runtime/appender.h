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

  const std::optional<plan::Support>& support() const { return action_.support; }
  /// Whether it has too many indices to look for few stores among. Its sweep need not run.
  bool is_hopeless() const;
  /// Whether it would be so, but for what the values of arrays may let it skip.
  bool hopes_in_arrays() const;
  /// Whether the tile has found too many stores or indices, so that no store will be made.
  bool has_given_up(int tile) const {
    return std::ssize(updates_.tiles[tile].positions) > most_listed_[tile];
  }
  void give_up(int tile) { most_listed_[tile] = -1; }

 private:
  void add_nonzeros(int tile, const dense::Box& block, const char* values);
  bool has_too_many_indices() const;
  bool are_few() const;

  Worker& worker_;
  const plan::Append& action_;
  dense::Box swept_;
  sparse::Updates updates_;
  std::vector<std::int64_t> most_listed_;  // By tile. Beyond that many, it gives up.
  bool is_replica_ = false;                // Another worker has the same blocks.
};

/// Whether the array is stored sparsely, and should stay so if it takes so many more stores. That
/// follows from its size, its count of nonzeros and the number of tiles. Collective.
bool has_room(Worker& worker, Instance& array, double stores);
void run_step(Worker& worker, const plan::TestRoom& test);

/// Makes the scatter if its target is stored sparsely and stays so, and says whether it did.
bool scatter_sparse(Worker& worker, const plan::Scatter& scatter);

}  // namespace tessel::runtime

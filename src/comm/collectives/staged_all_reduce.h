#pragma once

#include <functional>
#include <vector>

#include "comm/collectives/packing.h"
#include "comm/collectives/routes.h"
#include "comm/collectives/tree.h"
#include "comm/transport/endpoint.h"

namespace tessel::collectives {

/// An all-reduce by messages, among machines or workers, in one stage for each level of `routes`.
/// Short states go by recursive doubling with a higher radix (`start_swap`), and long ones by
/// Rabenseifner's algorithm (`scatter_and_gather`). Both combine along the fixed tree.
class StagedAllReduce {
 public:
  /// `forest_of` gives the nodes that a run of members has between them.
  StagedAllReduce(transport::Endpoint& endpoint, Routes routes, int tiles,
                  const std::function<Forest(Run members)>& forest_of);

  /// Fewest steps: at each stage every member gets every subgroup's whole forest. Takes this
  /// member's packed forest, which must last until the swap ends.
  void start_swap(const Packing& packing, const std::byte* forest);
  /// Never waits. Gives the packed result once it is there, and it lasts until the next swap.
  const std::byte* advance_swap(const Packing& packing);
  /// Whose message the swap lacks.
  Rank awaited() const { return routes_.rank_of(routes_.stages()[level_].informant_in(next_)); }

  /// Fewest bytes: a reduce-scatter up the stages and an all-gather down them, so that a member
  /// receives little more than two states. Writes the fields' results.
  /// `states[node * fields + field]` are this member's, and may be where the results go.
  void scatter_and_gather(const Packing& packing, std::vector<const std::byte*> states);

 private:
  struct StageState {
    Merge merge;                     // Of the subgroups' forests.
    std::vector<std::size_t> nodes;  // In each of those.
    std::vector<int> audience;
    std::vector<std::byte> registers;
  };
  class Scatter;

  void send_forest(const Packing& packing, const std::byte* forest);

  transport::Endpoint& endpoint_;
  transport::Tag tag_;
  Routes routes_;
  std::vector<StageState> stages_;  // One for each stage.
  std::vector<transport::Buffer> received_;
  std::vector<const std::byte*> forests_;
  std::size_t level_ = 0;  // Of a swap,
  int next_ = 0;           // and the subgroup that it is to hear from next.
};

}  // namespace tessel::collectives

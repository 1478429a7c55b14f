#pragma once

#include <span>
#include <vector>

#include "comm/collectives/combining_tree.h"
#include "comm/collectives/staged_all_reduce.h"

namespace tessel::collectives {

/// Combines fields along the fixed tree, and gives every worker the results. The way there depends
/// on their sizes and on the placement; the bits do not.
///
/// A machine's workers combine their states in shared memory, and its first seat trades the result
/// with other machines. A long result is cut into *lanes*, each traded by another seat.
class AllReduce {
 public:
  AllReduce(transport::Endpoint& endpoint, const Ownership& ownership);

  /// Never waits. The fields must last until `finish`.
  void start(std::span<const Field> fields);
  void finish();

 private:
  void finish_short_fields();
  void trade_lane(std::span<const Slice> lane);
  void combine_long_field(const Field& field);

  transport::Endpoint& endpoint_;
  std::size_t most_bytes_to_swap_;
  int most_lanes_;
  bool has_one_tile_;
  TreeFold own_fold_;
  CombiningTree local_;
  StagedAllReduce machines_, workers_;
  Packing short_, lane_;
  std::vector<Slice> lanes_;
  std::vector<Field> lane_fields_;
  std::vector<const Field*> long_;
};

}  // namespace tessel::collectives

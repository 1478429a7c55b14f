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
///
/// A worker's share of that work is an errand, so it is done during any wait.
class AllReduce final : transport::Errand {
 public:
  /// One that runs beside another leaves the first seat to that.
  enum class Seats { all, all_but_the_first };

  AllReduce(transport::Endpoint& endpoint, const Ownership& ownership, Seats seats = Seats::all);
  AllReduce(const AllReduce&) = delete;
  ~AllReduce() { endpoint_.end_errand(*this); }

  /// Whether the field is so long that it is sliced, but not so long that it waits for `finish`.
  static bool gains_by_starting_early(const Field& field);

  /// Never waits. The fields must last until `finish`.
  void start(std::span<const Field> fields);
  void finish();

 private:
  /// What this worker has to do next for the short fields.
  enum class Duty { none, help, start_lane, swap };

  bool advance() override;
  void reach_network() override {}
  bool swaps() const { return short_.bytes() <= most_bytes_to_swap_; }
  void finish_short_fields();
  /// Returns the lane's part of the machine's forest.
  const std::byte* open_lane();
  void combine_long_field(const Field& field);

  transport::Endpoint& endpoint_;
  std::size_t most_bytes_to_swap_;
  int first_lane_seat_, most_lanes_;
  bool has_one_tile_;
  TreeFold own_fold_;
  CombiningTree local_;
  StagedAllReduce machines_, workers_;
  Packing short_, lane_;
  std::vector<Slice> lanes_;
  std::span<const Slice> own_lane_;
  Duty duty_ = Duty::none;
  std::vector<Field> lane_fields_;
  std::vector<const Field*> long_;
};

}  // namespace tessel::collectives

#pragma once

#include <string>
#include <vector>

#include "data/sparse/assembly/shard.h"
#include "data/sparse/placing/placement.h"
#include "data/sparse/products/side_plan.h"

namespace tessel::sparse {

/// A matrix, placed and assembled for products with it and with its transpose.
class Operator {
 public:
  /// Over all tiles.
  struct Counts {
    FormatCounts formats;
    std::int64_t fullest_tile = 0, displaced = 0, in_cut_rows = 0, slots = 0, remote_slots = 0;
  };

  /// Collective.
  Operator(collectives::Team& team, Sorted matrix, dense::Registry& registry,
           std::optional<Policy> forced = {});
  Operator(const Operator&) = delete;

  std::optional<Side> home() const { return home_of(policy_); }
  const SidePlan& side_plan(Side side) const { return side == Side::rows ? rows_ : columns_; }
  /// By this worker's tiles, from 0.
  const std::vector<Shard>& shards() const { return shards_; }
  const Counts& counts() const { return counts_; }

  /// The fullest tile's nonzeros over the mean.
  double imbalance() const;
  /// What was chosen and why, for a person, as lines.
  std::string describe() const;

  /// This worker's entries, in no useful order. Collective.
  EntryList entries(collectives::Team& team) const;

 private:
  void count(collectives::Team& team);

  std::size_t element_bytes_;
  Policy policy_;
  std::vector<Estimate> estimates_;
  std::vector<Shard> shards_;
  SidePlan rows_, columns_;
  Counts counts_;
};

}  // namespace tessel::sparse

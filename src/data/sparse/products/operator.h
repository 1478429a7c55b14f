#pragma once

#include <memory>
#include <span>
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

  /// What a checkpoint holds of it for each tile. Nothing in it depends on workers or machines.
  struct Tile {
    std::size_t element_bytes = 0;
    Policy policy = Policy::with_rows;
    bool all_lodge = false;
    std::vector<Estimate> estimates;
    Shard shard;
    Slots slots;
    TESSEL_FIELDS(element_bytes, policy, all_lodge, estimates, shard, slots.rows, slots.columns)
  };

  /// Collective.
  Operator(collectives::Team& team, Sorted matrix, dense::Registry& registry,
           std::optional<Policy> forced = {});
  /// From this worker's tiles of one that had these layouts. Collective.
  Operator(collectives::Team& team, std::vector<Tile> tiles, dense::SharedLayout rows,
           dense::SharedLayout columns);
  /// A copy of one that has a home, with each entry multiplied by its weight on the other side.
  /// `weights` has those of each tile's slots.
  Operator(std::shared_ptr<const Operator> original, std::span<const double* const> weights);
  Operator(const Operator&) = delete;

  /// No other operator of this process has it. It is not 0.
  std::uint64_t serial() const { return serial_; }
  /// Adds what a FlatReader reads as a `Tile`. Tiles count from this worker's first.
  void flatten(int tile, Flat& flat) const;

  /// Leaves it fit only to be destroyed. It sends nothing.
  std::vector<Tile> take_tiles() &&;

  std::optional<Side> home() const { return home_of(policy_); }
  /// As in Homes.
  bool all_lodge() const { return all_lodge_; }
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
  static std::uint64_t new_serial();
  void connect(collectives::Team& team, std::vector<Slots> slots, dense::SharedLayout rows,
               dense::SharedLayout columns);
  void count(collectives::Team& team);

  std::uint64_t serial_ = new_serial();
  std::size_t element_bytes_;
  Policy policy_;
  bool all_lodge_ = false;
  std::vector<Estimate> estimates_;
  std::vector<Shard> shards_;
  SidePlan rows_, columns_;
  Counts counts_;
  std::shared_ptr<const Operator> original_;  // Of a weighted copy, which shares its indices.
};

}  // namespace tessel::sparse

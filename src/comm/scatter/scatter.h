// The two directions of a Plan. Each is split in two, so that other work can overlap its messages.
//
// Functions that take a tile may run at once for different tiles. The others are collective, unless
// they say otherwise. Workers pass on one another's messages, so a use that was started must be
// finished before its object is destroyed, unless the job is over.
#pragma once

#include <memory>

#include "base/buffer.h"
#include "comm/scatter/carrier.h"
#include "comm/scatter/plan.h"

namespace tessel::scatter {

/// Whether the results of the previous use will still be read while the next is being filled. If
/// so, the leaves are double-buffered.
enum class Last { finished_with, still_wanted };

/// Private memory for a worker's leaves. It has a second copy once that has been wanted.
class LeafStore {
 public:
  LeafStore(const Plan& plan, std::size_t element_bytes);
  /// Where each tile's leaves are for the next use. At first they are zeros.
  const std::vector<char*>& next(Last last);
  const Buffer& memory() const { return memory_; }

 private:
  std::vector<std::size_t> offsets_;  // And last, their end.
  Buffer memory_, spare_;
  std::vector<char*> tiles_;
};

/// Copies each root to its leaves: `begin`, `put` the roots, `start`, `finish`, and `take` each
/// tile.
class Fetch {
 public:
  Fetch(SharedPlan plan, std::size_t element_bytes);

  void begin(Last last = Last::finished_with);
  /// Whether the block has a root that some leaf stands for. Only those need be put.
  bool wants(int tile, std::size_t block) const;
  void put(int tile, std::size_t block, const char* roots, std::size_t count);
  /// The same for all of a tile's blocks, unless the plan is replicated.
  void put(int tile, const char* roots);
  void start();

  /// Whether `finish` would return at once. It passes on what has come for others, so it is worth
  /// calling often. Not collective.
  bool has_arrived() { return !carrier_ || carrier_->has_arrived(); }
  void finish();

  /// Fills the leaves whose roots this worker owns. It need not follow `finish`.
  const char* take_own(int tile);
  /// Fills all the tile's leaves, which last until the next `begin`, or if that says so, the one
  /// after.
  const char* take(int tile);
  /// Where all tiles' leaves lie.
  const Buffer& memory() const { return store_.memory(); }

 private:
  SharedPlan plan_;
  std::size_t element_bytes_;
  const Schedule* schedule_ = nullptr;
  std::unique_ptr<Carrier> carrier_;
  LeafStore store_;
  std::vector<char*> leaves_;
};

/// Combines the leaves of each root: `begin`, fill each tile's `leaves`, `start`, `finish`, and ask
/// for the `totals`. One tile's leaves combine in order, and then tiles along the fixed tree.
class Reduce {
 public:
  Reduce(SharedPlan plan, Combiner combiner, Totals totals = Totals::of_every_root);
  Reduce(const Reduce&) = delete;

  /// Until `start`, a second call does nothing.
  void begin(Last last = Last::finished_with);
  /// They may move at each `begin`, and hold anything. If no leaf repeats a root, those whose roots
  /// this worker owns may still change until `finish`.
  char* leaves(int tile) const { return leaves_[tile]; }
  void start();
  void finish();

  /// Writes the first `count` totals of a block. A root without leaves gets the identity. This can
  /// be repeated until the next `begin`, or if that says so, the next `start`.
  void totals(int tile, std::size_t block, std::size_t count, char* totals) const;
  /// The same for the first `count` of the tile.
  void totals(int tile, std::size_t count, char* totals) const;
  /// How many elements all the totals of a tile are combined from, each time they are asked for.
  std::int64_t terms(int tile) const { return schedule_ ? schedule_->tiles[tile].terms : 0; }
  /// Whether any total of the block may be other than the identity.
  bool reaches(int tile, std::size_t block) const {
    if (!schedule_) return true;
    const std::vector<Index>& counts = schedule_->tiles[tile].reached_in_block;
    return block < counts.size() && counts[block] > 0;
  }
  /// With Totals::of_reached_roots, which those are.
  std::span<const Index> reached(int tile) const { return schedule_->tiles[tile].reached; }

 private:
  void join_round();

  SharedPlan plan_;
  Combiner combiner_;
  const Schedule* schedule_ = nullptr;
  std::unique_ptr<Carrier> carrier_;
  LeafStore store_;
  std::vector<char*> leaves_;
  bool has_begun_ = false;

  Buffer replicated_totals_;
  collectives::Team::Ticket ticket_ = 0;
};

}  // namespace tessel::scatter

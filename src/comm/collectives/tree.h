// The fixed tree: the one order in which the states of tiles are ever combined.
//
// Its nodes are the runs of 2^k tiles that start at a multiple of 2^k, cut off at the tile count.
// A node is its left half followed by its right half. Whoever holds both halves may combine them,
// so the bits of a result do not depend on who does.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/ids.h"
#include "comm/collectives/tiles.h"

namespace tessel::collectives {

/// Nodes of the fixed tree that do not overlap, in ascending order.
using Forest = std::vector<TileRun>;

/// The fewest nodes that make up `run`: at most 2 log2 of its length.
Forest cover(TileRun run, int tiles);

/// Combines the states of a forest's nodes as far as the fixed tree allows. It is worked out once,
/// and can be run on any states. Rounds, scans and scatters all get their order from it.
class TreeFold {
 public:
  TreeFold() = default;
  TreeFold(const Forest& inputs, int tiles);
  /// Its inputs are the single tiles of `run`.
  static TreeFold of_tiles(TileRun run, int tiles);
  /// For a node of which only some subtrees have a state. Each of those is named by any of its
  /// tiles, in rising order. The result is in register 0.
  static TreeFold of_some(std::span<const TileId> tiles);

  const Forest& outputs() const { return outputs_; }
  /// How many states `run` needs room for. The first of them end up as those of `outputs()`.
  int registers() const { return registers_; }

  /// `input(i)` and `target(r)` give the states of input i and of register r, which must differ.
  /// `copy(to, from)` overwrites a state, and `combine(left, right)` appends to one.
  void run(auto input, auto target, auto copy, auto combine) const {
    for (const Step& step : steps_) {
      switch (step.kind) {
        case Step::load:
          copy(target(step.to), input(step.from));
          break;
        case Step::append_input:
          combine(target(step.to), input(step.from));
          break;
        case Step::append_register:
          combine(target(step.to), target(step.from));
          break;
      }
    }
  }

 private:
  struct Step {
    enum Kind { load, append_input, append_register } kind;
    int to, from;
  };

  void add_node(std::span<const TileId> tiles, int first_input, int target);

  std::vector<Step> steps_;
  Forest outputs_;
  int registers_ = 0;
};

/// A fold of several forests, in ascending order.
struct Merge {
  Merge() = default;
  Merge(const std::vector<Forest>& forests, int tiles);

  struct Origin {
    int forest, node;
  };
  std::vector<Origin> origins;  // Of each input of `fold`.
  TreeFold fold;
};

}  // namespace tessel::collectives

// Combines along the fixed tree, for tiles that each have only some of the elements.
#pragma once

#include <span>
#include <vector>

#include "base/ids.h"
#include "comm/scatter/moves.h"

namespace tessel::scatter {

/// Some of the indices below a limit, a bit for each.
class IndexSet {
 public:
  void reset(Index limit) {
    limit_ = limit;
    words_.assign(limit / 64 + 1, 0);
  }
  bool contains(Index i) const { return words_[i / 64] >> i % 64 & 1; }
  void insert(Index i) { words_[i / 64] |= std::uint64_t{1} << i % 64; }
  void insert_run(Index first, Index count);
  void insert(const IndexSet& other);
  bool meets(const IndexSet& other) const;
  bool is_full() const;
  std::size_t size() const;
  /// In rising order.
  std::vector<Index> members() const;
  /// Writes, in rising order, the members that `other` has too, or else those that it lacks.
  std::span<Index> list_if(const IndexSet& other, bool is_in_other, Index* list) const;

 private:
  Index limit_ = 0;
  std::vector<std::uint64_t> words_;
};

/// What one node of the fixed tree has of a row of roots, or wants of it.
struct Contribution {
  TileId tile;  // Any tile of the node.
  std::size_t count = 0;
  Selection roots;     // Distinct. Its row is not used.
  Selection elements;  // Where they lie, in the same order.
};

/// What happens when only one half of a node of the fixed tree has an element for some root.
enum class Gaps {
  skipped,  // The other half's element is taken as it is.
  zeros,    // It may be added to a zero, which spares most lists. For sums only.
};

/// Adds moves that combine the contributions in register 0, and returns how many roots they reach.
/// With Gaps::zeros the register must start as zeros; otherwise other roots are left alone.
///
/// The contributions are in order of tile, and their roots are below `roots`, which should be few
/// enough for the cache. Several may be of one node, if they have no root in common.
std::size_t plan_combination(std::span<const Contribution> contributions, Index roots, Gaps gaps,
                             Moves& moves);

/// The same at once, into `totals`, with Gaps::skipped. There must be a contribution.
void run_combination(std::span<const Contribution> contributions, Index roots,
                     const Combiner& combiner, char* const* rows, char* totals);

}  // namespace tessel::scatter

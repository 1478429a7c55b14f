// Makes a tile's image smaller, by storing one of its arrays as differences from what the others
// predict (dense/relation.h). One more piece then holds the relation, and a checksum of the array's
// true elements. Nothing here is collective.
#pragma once

#include <map>

#include "base/job/host.h"
#include "data/dense/array.h"
#include "data/dense/relation.h"

namespace tessel::runtime {

/// Of that piece. It is below any array's keys.
inline constexpr std::uint64_t kPredictionKey = 64;

/// Arrays of `f64` that `add_tiles` has put in a snapshot, by their first keys.
using SavedArrays = std::map<std::uint64_t, dense::Array*>;

/// Remembers from one snapshot to the next which arrays are related, or that none seem to be.
class Predictor {
 public:
  /// Returns the keys of the arrays that it has related.
  std::vector<std::uint64_t> shorten(job::Snapshot::Image& image, const SavedArrays& arrays);

 private:
  struct Search {
    std::map<std::uint64_t, std::uint64_t> versions;  // By key, at the last snapshot.
    /// The place of the array that is predicted, among those that had changed.
    std::optional<std::size_t> target;
    RobustFit fit;
    /// The last two relations that differ in their terms. A fit takes longer than packing a small
    /// tile, and keeps the disks waiting, so these are used again while they do as well.
    struct Fitted {
      std::vector<std::uint64_t> keys;
      dense::Relation relation;
      double bits = 0;
    };
    std::vector<Fitted> fitted;
    std::uint64_t bytes_since = 0;  // That have been saved since the last search.
    std::int64_t saves = 0;
    int vain_searches = 0;  // In a row.
    int failures = 0;

    std::optional<dense::Relation> recall(const std::vector<std::uint64_t>& keys,
                                          std::span<const dense::Patch> patches,
                                          const dense::Box& box) const;
    /// Puts the array that it predicts first in `keys`.
    std::optional<dense::Relation> find(std::vector<std::uint64_t>& keys, std::size_t changed,
                                        const SavedArrays& arrays, TileId tile);
  };
  std::map<TileId, Search> searches_;
};

/// Comes after `restore_tiles` has been called for all the arrays. Throws a WorldError unless the
/// elements then are those that were saved.
void add_predictions(const job::SavedImage& image, const SavedArrays& arrays);

}  // namespace tessel::runtime

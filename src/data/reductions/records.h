// A keyed reduction with large states sends a record of each element in their place
// (plan::Reduction::at_owners). But a common key would then flood its owner. So wherever a node of
// the fixed tree has a state's worth of bytes for one key, it sends that key's state.
//
// In a piece a state fills `worth` places of records, all with its key's offset. Fewer places than
// that are records. A node's state is that of its left half combined with that of its right, down
// to single tiles, or to nodes with too few records, which are taken one by one. So the bits do not
// depend on which nodes anybody has merged on the way.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "data/reductions/bins.h"
#include "data/reductions/operation.h"

namespace tessel::reductions {

class Records {
 public:
  /// `operation` has one input, a record.
  Records(Operation operation, std::size_t record_bytes);

  /// Takes one tile's piece that is all records, and puts states in for its common keys.
  void condense(Piece& piece, Arena& arena);
  /// `pieces` are all that some node has for one bin, in order of source. Gives them as one, if
  /// they have a common key.
  std::optional<Piece> merge(std::span<const Piece> pieces, Arena& arena);
  /// The same for the whole tree. Gives a result for each of the bin's keys.
  void finalize(std::span<const Piece> pieces, std::int64_t keys, char* results);

 private:
  /// Some of the sorted places, all of one key.
  struct Places {
    std::int64_t begin, end;
    std::int64_t size() const { return end - begin; }
  };

  bool has_common_key(std::span<const Piece> pieces);
  void sort_by_key(std::span<const Piece> pieces, std::int64_t keys);
  Places places_of(std::int64_t key) const { return {key ? ends_[key - 1] : 0, ends_[key]}; }
  Piece with_states(std::span<const Piece> pieces, Arena& arena, auto make_state);
  char* state_at(std::size_t depth);
  /// These two leave their state at `depth`, and may use those that are deeper.
  char* accumulate(Places places, std::size_t depth);
  char* fold(Places places, std::size_t depth);

  Operation operation_;
  std::size_t record_bytes_;
  std::int64_t worth_;
  std::vector<std::int64_t> counts_;  // By offset. All zeros between calls.

  Buffer sorted_;
  std::vector<TileId> sources_;     // Of each place there.
  std::vector<std::int64_t> ends_;  // Of each key's places.
  std::vector<Buffer> states_;      // By depth in the tree.
};

}  // namespace tessel::reductions

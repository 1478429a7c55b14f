// A traversal's kernel takes a tile's entries a piece at a time, so that the pieces whose operands
// are at hand can run while the others' travel.
#pragma once

#include <cstdint>
#include <vector>

#include "compiler/plan/traversal.h"
#include "data/sparse/queries/skeleton.h"

namespace tessel::runtime {

/// The entries from `begin` up to `end`.
struct Piece {
  std::int64_t begin = 0, end = 0;
  std::int64_t first_line = 0;           // The one that has the entry `begin`, if there are lines.
  std::vector<std::uint32_t> line_ends;  // Counted from `begin`, and cut off at `end`.
  bool follows =
      false;  // Whether it may share a state with earlier pieces, and must wait for them.
};

/// The slot at which a piece's part of a table starts.
std::int64_t first_slot(const Piece& piece, plan::Traversal::Lookup lookup);

/// The cuts depend on the tile's entries alone, and the order of the pieces changes no bit.
std::vector<Piece> cut_into_pieces(std::int64_t entries, const sparse::Skeleton::Slots* lines,
                                   bool reduces);

/// For each piece, whether it reads any of a table's `marked` elements. `slots` are the table's, if
/// it is looked up by line or by number.
std::vector<bool> pieces_that_read(const std::vector<Piece>& pieces,
                                   const std::vector<bool>& marked, plan::Traversal::Lookup lookup,
                                   const sparse::Skeleton::Slots* slots);

}  // namespace tessel::runtime

// A traversal's kernel takes a tile's entries a chunk at a time, so that the chunks whose operands
// are at hand can run while the others' travel.
#pragma once

#include <cstdint>
#include <vector>

#include "compiler/plan/traversal.h"
#include "data/sparse/queries/sparsity_pattern.h"

namespace tessel::runtime {

/// The entries from `begin` up to `end`.
struct Chunk {
  std::int64_t begin = 0, end = 0;
  std::int64_t first_line = 0;           // The one that has the entry `begin`, if there are lines.
  std::vector<std::uint32_t> line_ends;  // Counted from `begin`, and cut off at `end`.
  bool follows =
      false;  // Whether it may share a state with earlier chunks, and must wait for them.
  TESSEL_FIELDS(line_ends)
};

/// The slot at which a chunk's part of a table starts.
std::int64_t first_slot(const Chunk& chunk, plan::Traversal::Lookup lookup);

/// The cuts depend on the tile's entries alone, and the order of the chunks changes no bit.
std::vector<Chunk> cut_into_chunks(std::int64_t entries,
                                   const sparse::SparsityPattern::Slots* lines, bool reduces);

/// For each chunk, whether it reads any of a table's `marked` elements. `slots` are the table's, if
/// it is looked up by line or by number.
std::vector<bool> chunks_that_read(const std::vector<Chunk>& chunks,
                                   const std::vector<bool>& marked, plan::Traversal::Lookup lookup,
                                   const sparse::SparsityPattern::Slots* slots);

}  // namespace tessel::runtime

#pragma once

#include <memory>
#include <span>
#include <vector>

#include "data/reductions/operation.h"
#include "data/reductions/piece.h"

namespace tessel::reductions {

/// Appends a piece to `states`, which are those of consecutive offsets from `first` on, and include
/// all of its own.
void combine_into(const Operation& operation, char* states, std::int32_t first, const Piece& piece);

/// Combines pieces of one bin along the fixed tree, in time that follows their lengths, not the
/// bin's.
class Merger {
 public:
  Merger();
  ~Merger();

  /// `pieces` are all that some node of the tree has, in ascending order of source. The result
  /// lasts until the next call, unless there was only one.
  Piece merge(const Operation& operation, std::span<const Piece> pieces);

 private:
  class Accumulator;

  Accumulator& at(std::size_t number);

  std::vector<std::unique_ptr<Accumulator>> accumulators_;
};

}  // namespace tessel::reductions

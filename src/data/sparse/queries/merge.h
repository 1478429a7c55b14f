// The union of sorted arrays that are each moved by a constant distance, as in `a + b@(1, 0)`. A
// move keeps the order of keys, so this is one k-way merge, and only slices of the lists travel.
#pragma once

#include <span>
#include <vector>

#include "base/buffer.h"
#include "data/sparse/sorted.h"

namespace tessel::sparse {

struct MergeOperand {
  const Sorted* array = nullptr;
  KeyShift shift;  // From its own keys to the union's.
  bool operator==(const MergeOperand&) const = default;
};

struct Union {
  Sorted keys;  // Its values mean nothing.
  /// By operand and then by tile, the operand's value at each key, or zero.
  std::vector<std::vector<Buffer>> values;
};

enum class Carry { keys, keys_and_values };

/// Whether a key fits in one word, and operands and workers are few enough. If not, `enumerate`
/// gives the same keys.
bool can_merge(const collectives::Team& team, const Shape& shape, std::size_t operands);

/// All the operands have this shape. Collective.
Union merge(collectives::Team& team, const Shape& shape, std::span<const MergeOperand> operands,
            Carry carry);

}  // namespace tessel::sparse

// A traversal runs a kernel on a pattern's entries where they lie, in row-major order. Each tile
// first fetches a table of just the elements that its entries need of each operand, so the kernel
// is the loop that one would write over compressed rows. The plans for those exchanges are kept for
// as long as the pattern stays the same, whatever happens to its values.
#pragma once

#include "compiler/plan/query.h"

namespace tessel::plan {

/// Some of a region's dimensions, a bit for each.
using Dimensions = std::uint32_t;

/// The pattern binds the region's first few dimensions. The others are free: the kernel runs
/// through them at every entry.
struct Traversal {
  /// A table has an element for each of a tile's slots along its bound dimensions, and within a
  /// slot for each position of its free ones, in row-major order.
  struct Table {
    Dimensions dimensions = 0;
    /// Never outside its array. Without one, the table holds the indices of its one dimension.
    std::optional<Access> access;
  };
  /// How a kernel finds an entry's slot.
  enum class Lookup { only_slot, by_entry, by_line, by_number };

  Slot region;
  int rank = 0, bound = 0;
  Pattern pattern;  // Over the bound dimensions alone.
  KernelId kernel;  // A kernel::TraversalKernel.
  std::vector<Table> tables;

  /// With a reduction, `result` is a table of its states, which are combined in the order of their
  /// tiles by a Deliver, into its array, or if it has none, by a Round. Without,
  /// it has a value for each entry, and those become all the nonzeros of its array.
  std::optional<ReductionId> reduction;
  Table result;
  bool repeats = false;  // Whether it may run again, so that its plans are worth their memory.

  Dimensions bound_dimensions() const { return (1u << bound) - 1; }
  /// The dimensions along which the entries of one result are consecutive, if there are such.
  std::optional<Dimensions> lines() const {
    const Dimensions kept = result.dimensions & bound_dimensions();
    const bool are_first = (kept & (kept + 1)) == 0 && kept != bound_dimensions();
    return reduction && are_first ? std::optional(kept) : std::nullopt;
  }
  Lookup lookup_for(const Table& table) const {
    const Dimensions own = table.dimensions & bound_dimensions();
    if (own == 0) return Lookup::only_slot;
    if (own == bound_dimensions()) return Lookup::by_entry;
    return own == lines() ? Lookup::by_line : Lookup::by_number;
  }
};

}  // namespace tessel::plan

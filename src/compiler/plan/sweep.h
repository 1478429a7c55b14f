// A sweep is one pass over a region. Each tile's share is cut into blocks that fit the L1 cache,
// and every stage runs on a block before the next block starts. Stages hand values to one another
// in columns, which are one block long. So generated code, the reduction library and the sparse
// library all work on the data while it is in cache, without knowing one another.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/source.h"

namespace tessel::plan {

using ArrayId = Id<struct ArrayTag>;
using KernelId = Id<struct KernelTag>;
using ReductionId = Id<struct ReductionTag>;
using ProductId = Id<struct ProductTag>;
using ColumnId = Id<struct ColumnTag>;

/// A byte offset in the frame.
using Slot = Id<struct SlotTag>;

/// An int: `constant`, plus the int in `slot` if there is one.
struct Integer {
  std::int64_t constant = 0;
  std::optional<Slot> slot;
  bool operator==(const Integer&) const = default;
};

/// offset + the sum of factors[d] * (the sweep's index in dimension d).
struct Subscript {
  Integer offset;
  std::vector<Integer> factors;
  bool operator==(const Subscript&) const = default;
};

/// An array under affine subscripts: shifts, strides, transposes, floods and slices.
struct Access {
  ArrayId array;
  std::vector<Subscript> subscripts;
  bool operator==(const Access&) const = default;
};

/// What a kernel sees through one kernel::View.
///
/// Elements that are neighbours along the array's last dimension are adjacent in the view, and no
/// two views overlap unless they are of one array.
struct Operand {
  /// A kernel may take for granted a step along its rows that is a literal of at most this size.
  static constexpr std::int64_t kLongestKnownStep = 16;

  Access access;
  bool reads = false;
  /// A written operand has the anchor's subscripts, in an array over the anchor's region.
  bool writes = false;
  /// The kernel also reads this many elements before and after, along the array's last dimension.
  std::int64_t before = 0, after = 0;
  /// The kernel checks for itself which indices it really uses (it has a mask or a condition), so
  /// the runtime does not refuse the sweep for reaching outside. What lies there may be anything.
  bool guarded = false;
  Span span;
  /// Dimensions of the array whose subscript is only the first index: the kernel may read them all.
  std::vector<int> anywhere;
};

/// Runs a kernel::BlockKernel.
struct Compute {
  KernelId kernel;
};

/// Columns of a reduction's inputs. Elements whose `mask` (a bool) is false are left out.
struct Elements {
  std::vector<ColumnId> inputs;
  std::optional<ColumnId> mask;
};

/// Adds the block to this tile's state of a whole reduction.
struct Accumulate {
  ReductionId reduction;
  Elements elements;
};

/// Adds the block to this tile's states of a keyed reduction or a reduction along dimensions.
/// `target`, which is declared already, receives the results at the next Deliver.
struct Group {
  ReductionId reduction;
  Elements elements;
  ArrayId target;
  /// Either a column of ints, each a row-major position in the target (valid wherever the mask is
  /// true), or the sweep's dimensions whose indices subscript the target, in the target's order.
  /// With no dimensions, the target holds the parts of the reduction's one strand.
  std::variant<ColumnId, std::vector<int>> key;
};

/// Hands the block of a product's vector to the operator. The sweep covers that side's region.
struct Feed {
  ProductId product;
  ColumnId column;
};

/// Fills a column with the block of a product's result. The sweep covers that side's region.
/// A result may be emitted any number of times, until the product is fed again.
struct Emit {
  ProductId product;
  ColumnId column;
};

/// Makes the column's nonzeros all of an array's values, and stores it sparsely. The sweep covers
/// the array's region.
struct KeepNonzeros {
  ArrayId array;
  ColumnId column;
  /// If there is one, this is done only if they are few, and the bool here says whether it was.
  std::optional<Slot> if_few;
};

using Stage = std::variant<Compute, Accumulate, Group, Feed, Emit, KeepNonzeros>;

/// A kernel that runs ahead of the stages, so that they can read its results at shifted indices,
/// and that also computes the tile's ghosts, so that those results need no exchange.
///
/// It uses only `operands`, all read and written at the sweep's own index in arrays over the
/// sweep's region, and no column. It cannot fail. Those that it reads have ghosts at least as wide
/// as `below` and `above`, which must be fresh before it runs; those that it writes have ghosts of
/// exactly that width and no border but a constant, and their ghosts are fresh after it.
struct Lead {
  KernelId kernel;
  std::vector<std::uint32_t> operands;
  std::vector<std::int64_t> below, above;  // How far it runs beyond the tile, within the region.
  std::vector<std::int64_t> ahead;         // How far it runs beyond each block.
  std::vector<ArrayId> written;            // The stages may write others of its operands.
};

/// One of a sweep's dimensions counts the entries of a ListPattern, which has these `indices`. An
/// error is reported at those.
struct Listed {
  int dimension = 0;
  std::vector<ArrayId> indices;
};

struct Sweep {
  Slot region;
  int rank = 0;
  /// Each tile runs the indices that this access maps into its part of the array, or nearest to
  /// it. Each subscript has at most one factor. With no anchor, the region's own layout is used.
  std::optional<Access> anchor;
  /// Tiles, and blocks within them, must follow row-major order. Only for ranks above 1, and never
  /// with an anchor or a written operand.
  bool ordered = false;

  std::vector<Operand> operands;
  IdVector<ColumnId, std::uint32_t> columns;  // The size of each one's values, in bytes.
  std::vector<ReductionId> in_lanes;          // Whole reductions that Compute stages accumulate.
  std::optional<Lead> lead;
  std::vector<Stage> stages;
  bool can_fail = false;  // Whether a kernel may record a trap.
  std::optional<Listed> listed;
};

}  // namespace tessel::plan

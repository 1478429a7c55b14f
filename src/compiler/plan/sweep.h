// A sweep is one pass over a region. Each tile's share is cut into blocks that fit the L1 cache,
// and all of the sweep's actions run on a block before the next block starts. Actions hand values
// to one another in columns, which are one block long. So generated code, the reduction library and
// the sparse library all work on the data while it is in cache, without knowing one another.
//
// The actions are grouped into a pipeline of stages. A stage may read at a shift what an earlier
// one stores, because that runs some planes ahead of it (loop skewing). At a tile's edge the values
// are another tile's. Either the earlier stage computes them too, on its ghosts, or the later stage
// leaves a seam, which it finishes after the pass, when the halo has come.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/kernel/abi.h"
#include "base/source.h"
#include "compiler/plan/support.h"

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

/// Whether a shift or a stride is short. Ghosts serve only such shifts, and a kernel may take for
/// granted only such a step along its rows. What lies further off is copied, perhaps thinly.
constexpr bool is_near(std::int64_t distance) { return -16 <= distance && distance <= 16; }

/// What a kernel sees through one kernel::View.
///
/// Elements that are neighbours along the array's last dimension are adjacent in the view, and no
/// two views overlap unless they are of one array.
struct Operand {
  Access access;
  bool reads = false;  // If it neither reads nor writes, a Binding leaves it alone.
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
  std::uint32_t stage = 0;  // The one that uses it.
  bool packed = false;      // All dimensions are `anywhere`, and the view has no gaps between rows.
  std::string name;         // What messages call the array at `span`.
  bool is_snapshot = false;  // Its stage overwrites the array, so it must be read from a copy.
  /// If there are any, the dimensions that are `anywhere` come first, and these operands hold
  /// row-major positions in them, or -1 for a constant border. Only those rows are fetched. In
  /// place of each position, the kernel sees how many elements its row lies from the view's origin.
  std::vector<std::uint32_t> picked_by;
  /// Its array is replayed, and is stored at every index. The kernel reads the old values at
  /// kernel::View::to_old, so they need not be copied into a window.
  bool renews = false;
};

/// Runs a kernel::BlockKernel.
struct Compute {
  KernelId kernel;
};

/// Adds the block to this tile's state of a whole reduction.
struct Accumulate {
  ReductionId reduction;
  std::vector<ColumnId> inputs;
};

/// Adds the block to this tile's states of a keyed reduction. `target`, which is declared already,
/// receives the results at the next Deliver.
struct Group {
  ReductionId reduction;
  std::vector<ColumnId> inputs;
  ArrayId target;
  /// Ints, each a row-major position in the target. Without keys, the target holds the parts of the
  /// reduction's one strand.
  std::optional<ColumnId> key;
};

/// Reduces or scans each line: the positions that agree in the `kept` dimensions, taken in
/// row-major order of the `reduced` ones. It is its sweep's first action, and chooses its own
/// blocks. Any others are members of its loop, with the same lines and kernels; or else Lines
/// inside it (ir::Lines::Inner), which fill a column for each block.
///
/// A reduction's target is over the kept dimensions, as listed, and is complete after the next
/// Deliver. A scan's is over the sweep's region, and is an operand.
struct Lines {
  static constexpr std::size_t kMostMembers = 8;

  ReductionId reduction;
  ArrayId target;
  std::vector<int> kept, reduced;
  std::uint64_t element_bytes = 0;  // Of a scan's inputs, or of the array that the sweep lies with.
  KernelId fold;                    // Takes a block into its states.
  std::optional<KernelId> scan;     // The same, storing each result.
  std::optional<KernelId> check;    // Finds the trap, after kernel::kSomeInputFailed.
  std::uint64_t joint_bytes = 0;    // As in ir::Reduction.
};

/// Hands the block of a product's vector to the operator. The sweep covers that side's region.
struct Feed {
  ProductId product;
  ColumnId column;
  /// If there are any, the kernels leave the column empty. The vector is this operand, or the pair.
  std::vector<std::uint32_t> operands;
  /// If there is one, they set its first byte unless the block surely has no NaN and no infinity.
  std::optional<ColumnId> doubt;
};

/// Fills a column with the block of a product's result. The sweep covers that side's region.
/// A result may be emitted any number of times, until the product is fed again.
struct Emit {
  ProductId product;
  ColumnId column;
  std::optional<ColumnId> wanted;  // Of bools. Where one is false, any result will do.
  bool is_cleared = false;         // The stage's kernel leaves the column full of zeros.
};

/// Stores a column in an array, which is stored sparsely from then on. Of colliding stores the last
/// in row-major order wins, unless they add up.
struct Append {
  ArrayId array;
  ColumnId values;
  /// Row-major, or negative to store nothing. Without them, the sweep covers the array's region.
  std::optional<ColumnId> positions;
  bool adds = false;
  bool replaces = false;  // Once all has been read, the array is cleared first.
  /// If there is one, this is done only if the nonzeros, or with positions the stores, are few.
  /// The bool here says whether it was.
  std::optional<Slot> if_few;
  std::optional<Support> support;  // Where this is false, the sweep need not run.
};

using Action = std::variant<Compute, Accumulate, Group, Lines, Feed, Emit, Append>;

using Offsets = std::array<std::int64_t, kernel::kMaxRank>;

/// How a stage's boxes differ from the tile's blocks. If they do at all, it has no columns.
struct Skew {
  Offsets ahead{};  // Of each block; behind it, if negative.
  /// It also computes the ghosts of what it stores, which then need no exchange. Such a stage
  /// covers its arrays, reads them only at its own index, and cannot fail. Those that it writes
  /// have ghosts of one width and no border but a constant, and those that it reads have ghosts as
  /// wide.
  bool on_ghosts = false;
  /// The widths of the seams, on those sides of a tile where there is another.
  Offsets seam_below{}, seam_above{};
  /// There are seams at the edges of the region too, since a border repeats what a stage stores.
  bool at_edges = false;

  bool has_seam() const { return seam_below != Offsets{} || seam_above != Offsets{}; }
  bool operator==(const Skew&) const = default;
};

/// One kernel that does the work of several stages, on the trips when they all run. Each has just a
/// kernel that cannot fail. They are equally far ahead, and meet only at their own index.
struct Joint {
  std::uint32_t stages = 0;
  KernelId kernel;
};

struct Stage {
  Skew skew;
  std::vector<Action> actions;
  std::vector<ReductionId> in_lanes;  // Whole reductions that its kernels accumulate.
  /// If there is one, the stage runs only when this bool is true. It then has only kernels, which
  /// read and write at their own index.
  std::optional<Slot> when;
  std::vector<Action> stores;  // If the sweep may be replayed: what makes just its stores.
  std::optional<Joint> joint;  // Of this stage and the next few.
};

/// One of a sweep's dimensions counts the entries of a ListPattern, which has these `indices`. An
/// error is reported at those, if there are any.
struct Listed {
  int dimension = 0;
  std::vector<ArrayId> indices;
};

/// The sweep reads tables that may be too large to copy. The runtime may then search for the
/// elements that are read, and fetch only those (runtime/large_tables.h).
struct Search {
  struct Table {
    std::uint32_t operand = 0;
    std::int64_t look_ups = 0;  // At each index; or 0 if a function reads it, at will.
  };
  std::vector<Table> tables;
  /// For each kernel that reads a table, one that does the same through a kernel::Fetcher.
  std::map<KernelId, KernelId> kernels;
  std::vector<std::uint32_t> masked_stages;  // Those with a store that a mask may leave out.
  bool has_harmful_steps = false;  // A reduction in its kernels could loop on a false value.
};

/// The sweep may run together with those that follow it, a band at a time (runtime/bands.h).
struct Band {
  int dimension = 0;
  std::uint32_t steps_left = 0;  // To the last sweep that may take part.
  /// Those that it is the first to store, and whose values no step after that last one reads.
  std::vector<ArrayId> shrunk;
};

/// How a sweep's indices are shared among the tiles. Only the first writes.
enum class Sharing {
  by_layout,
  in_order,     // Tiles, and blocks within them, follow row-major order of the `ordered`.
  replicated,   // Every worker runs them all, in row-major order.
  whole_lines,  // By layout, but a tile runs all of each line that it meets. Only the runtime asks
                // for it.
};

struct Sweep {
  Slot region;
  int rank = 0;
  /// Each tile runs the indices that this access maps into its part of the array, or nearest to
  /// it. Each subscript has at most one factor. With no anchor, the region's own layout is used.
  std::optional<Access> anchor;
  Sharing sharing = Sharing::by_layout;

  std::vector<Operand> operands;
  IdVector<ColumnId, std::uint32_t> columns;  // The size of each one's values, in bytes.
  std::vector<Stage> stages;
  bool can_fail = false;  // Whether a kernel may record a trap.
  std::optional<Listed> listed;
  std::vector<int> ordered;  // The dimensions along which one result takes its elements.
  std::optional<Search> search;

  /// It may run on windows of these arrays, which are all that its stages without a `when` store,
  /// and make its stores again in its next run (runtime/replay.h).
  std::vector<ArrayId> replayed;
  /// These only pass between its stages, so it may keep just a window of each (runtime/windows.h).
  std::vector<ArrayId> fleeting;
  std::optional<Band> band;
  /// Its kernels only store, read at their own index and cannot fail, and the rest of its loop
  /// seldom needs its arrays. So several of its runs may be made at once (runtime/put_off_trips.h).
  bool may_be_put_off = false;
};

}  // namespace tessel::plan

// The loop IR: what one kernel does at each index of a block.
//
// It lies between a sweep's tasks, which say what is wanted, and C++, which only spells it. A nest
// is a straight line of instructions over locals that are assigned once, so a pass can move or cut
// it by looking at nothing but which locals each instruction reads.
//
//   [Grid] r -= alpha * q        t0 = load r[i0, i1]
//   let rr = sum(r * r)          t1 = load q[i0, i1]
//                                t2 = (t0 - (alpha * t1))
//                                store r[i0, i1] = t2
//                                t3 = (t2 * t2)
//                                accumulate sum (t3) in lanes 0
#pragma once

#include <functional>

#include "compiler/ir/program.h"

namespace tessel::loops {

using ir::Expr;
using plan::ColumnId;

/// Valid at every index of the block, whatever the masks say. A table gives a view, not a value.
struct Load {
  Expr element;
};
struct Store {
  Expr element, value;
};
/// The only instruction that computes. Its expression names no element.
struct Let {
  Expr value;
};
/// Columns carry values to and from what runs on the block before and after the kernel.
struct ReadColumn {
  ColumnId column;
};
struct WriteColumn {
  ColumnId column;
  Expr value;
  bool is_doubt = false;  // It only notes whether the value is finite, as plan::Feed::doubt says.
};
/// The last instruction of its nest. It fills the column with the results of a call that
/// ir::can_loop_in_lanes, several indices at a time.
struct CallInLanes {
  ColumnId column;
  Expr value;
};
/// Takes one element into the `lanes`-th of the states that the sweep keeps in lanes; or, in
/// an ir::Lines, into its line's state.
struct Accumulate {
  ir::ReductionId reduction;
  std::uint32_t lanes = 0;
  std::vector<Expr> inputs;
  std::optional<Expr> mask;          // As in ir::Lines, if it is harmless anywhere.
  std::optional<Expr> checked_mask;  // If it is not: all of it, in terms of what is loaded.
};

/// Locals are variables that are numbered after all of the program's own.
struct Instruction {
  std::variant<Load, Store, Let, ReadColumn, WriteColumn, CallInLanes, Accumulate> work;
  std::optional<Expr> result;  // A local.
  std::optional<Expr> mask;    // A local. The result may be read only under the same mask.
  /// The mask that it had before it was straightened. Where that is false, it need not run.
  std::optional<Expr> idle_unless;
  /// If rows may share this Let's results: a bit for each dimension that it follows.
  unsigned remembered_along = 0;

  template <class Work>
  const Work* as() const {
    return std::get_if<Work>(&work);
  }
};
using Code = std::vector<Instruction>;

/// The part of a row where  slope * (its index) + left < right + slack.
struct Limit {
  std::int64_t slope = 0;
  Expr left, right;  // Ints that are the same along the row.
  std::int64_t slack = 0;
};

/// The part of a row that is away from borders, and the shorter code that serves there.
struct Interior {
  std::vector<Limit> limits;
  Code per_index;
  bool spares_gathers = false;
};

/// The same work one index at a time, with the steps of its reductions by key in place of their
/// columns. It serves where the runtime lends each a table with a place for every key.
struct KeyedLoop {
  /// One for each kernel::Taker, in order.
  struct Step {
    ir::ReductionId reduction;
    Expr key;
    std::vector<Expr> inputs;
  };
  Code per_index;
  std::vector<Step> steps;
  /// Each key rises by one along the row, as in `sums[label[i], j] += x`. No two indices then meet,
  /// so the loop runs in vectors after all.
  bool has_ramps = false;
};

/// No index depends on another, so they may run in any order, or side by side.
struct Nest {
  Code per_call, per_row, per_index;
  std::vector<Limit> limits;  // A row has nothing to do beyond these.
  std::optional<Interior> interior;
  std::optional<KeyedLoop> keyed;
  /// If rows are short and cannot be joined, the length that nearly all blocks will give them.
  std::optional<std::int64_t> short_row;
  bool has_takers = false;  // It completes columns that a kernel::Taker may be waiting for.
  Span span;                // Of its first task.
};

/// The expressions that an instruction evaluates, without its mask and its subscripts.
std::vector<Expr*> values_of(Instruction& instruction);
std::vector<const Expr*> values_of(const Instruction& instruction);

void for_each_instruction(const Nest& nest, const std::function<void(const Instruction&)>& visit);

/// Whether running it again gives what running it once does.
bool is_repeatable(const Nest& nest);

/// One stage of a sweep. On each block the `row_masks` run, then `before`, then the nests in turn,
/// then `after`.
struct Stage {
  std::vector<Nest> row_masks;  // Each says which of a product's results are wanted.
  std::vector<plan::Action> before, after;
  std::vector<Nest> nests;
  std::vector<ir::ReductionId> in_lanes;
};

struct Pipeline {
  std::vector<Stage> stages;
  IdVector<ColumnId, Type> columns;
  std::uint32_t first_local = 0, next_local = 0;

  Expr new_local(const Type& type) {
    return {.op = ir::Op::variable, .type = type, .id = next_local++};
  }
  bool is_local(const Expr& expr) const {
    return expr.op == ir::Op::variable && expr.id >= first_local;
  }
};

}  // namespace tessel::loops

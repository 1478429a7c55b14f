// The contract between generated kernels and the runtime that calls them.
//
// Kernels compute and never communicate. All of a program's scalars live at fixed offsets in one
// block of memory, the frame, which holds the same bytes on every process.
#pragma once

#include <stdint.h>

namespace tessel::kernel {

constexpr int kMaxRank = 6;
/// Recursion beyond this depth is an error.
constexpr int kDeepestCalls = 10000;
/// Of the stack that base/large_stack.h gives, what recursive calls may take.
constexpr long long kMostBytesOfCalls = 900'000'000;

/// Reductions keep this many states side by side, whatever the processor's vectors hold.
constexpr int kLanes = 8;
/// A table of states is set up this many at a time.
constexpr int kKeysPerGroup = 64;
/// A loop runs in strips of this many indices, and hands each to its takers.
constexpr int kStrip = 64;

/// One dimension of a region: the indices first + position * stride, for 0 <= position < count.
/// `stride` is positive and `count` is not negative.
struct Range {
  int64_t first, count, stride;
  bool operator==(const Range&) const = default;
};

/// The first check that failed in some kernel calls. The kernel carries on with a harmless value.
struct Trap {
  int64_t check;  // 1 + an index into the plan's checks, or 0 if all is well.
  int64_t value, low, high;
  int64_t position[kMaxRank];  // In the sweep's region, if the kernel is part of one.
};

/// In place of a check's number, from a kernel that does not stop to find which.
constexpr int64_t kSomeInputFailed = -1;

/// An array whose elements are fetched as they turn out to be read (plan::Search).
struct Fetcher {
  /// The element at a row-major position, or null if it has not come yet.
  const char* (*find)(Fetcher*, int64_t position);
  int64_t look_ups;
  /// Elements that lie side by side, around one that `find` has given. They need no call.
  int64_t first_at_hand, count_at_hand;
  const char* at_hand;
};

/// A table whose rows are this long is always searched, so other kernels can count in 32 bits.
constexpr int32_t kLongestTable = 1 << 30;

/// One thread's part in a plan::Search.
struct Search {
  Fetcher* const* fetchers;    // By operand. Null for those whose views show the elements.
  bool has_missed;             // So some value in hand may be false.
  int64_t trips_after_a_miss;  // For one call, in all its loops.
};

struct Memo;

struct Context {
  char* frame;
  Trap* trap;
  void* const* externs;  // The addresses of the plan's extern functions.
  int64_t tiles;
  volatile int64_t* running_extern;  // As in base/running_externs.h.
  int64_t* row_room;                 // As in rows.h.
  Memo* memo = nullptr;
  Search* search = nullptr;  // While a sweep searches.
};

/// Where an operand's elements lie. The element for position p of the sweep's region is at
/// (Element*)origin + the sum of p[d] * step[d]. `origin` itself need not be a valid address.
/// `step[d]` is 0 if no subscript uses the index of dimension d.
struct View {
  char* origin;
  int64_t step[kMaxRank];
  int64_t array_step[kMaxRank];  // To the next element along each of the array's own dimensions.
  /// If it shows a window (runtime/windows.h): the bytes from there to the array's old values.
  int64_t to_old = 0;
};

/// A reduction that takes its elements one by one, from columns that are still being filled. Its
/// scalar steps then overlap the vector work on the next strip, and the waits for memory.
struct Taker {
  static constexpr int kMostInputs = 8;
  /// So `counts` cannot overflow in a tile of fewer than 2^30 elements.
  static constexpr int kMostCountsPerElement = 4;

  /// Takes whole strips from `taken` on, up to `filled` at most. It may decline any.
  void (*take)(const Context*, Taker*, int64_t filled);
  char* states;
  /// If the reduction only counts: what is yet to be added to each word of `states`. These take
  /// half the cache.
  uint32_t* counts;
  const int64_t* slots;  // Unless there is one state.
  const char* inputs[kMostInputs];
  int64_t taken;
  /// A table's: for each group of its `states`, whether they are set up. If it `is_crowded`, all
  /// are, or else it has `counts`.
  char* ready;
  bool is_crowded;
};

/// One call's share of a sweep: the positions low[d] <= p[d] < high[d], which is never empty.
struct Block {
  int64_t low[kMaxRank], high[kMaxRank];
  const View* operands;  // In the order of the sweep's operands.
  char* const* columns;  // The sweep's columns: a value for each position of the block, in
                         // row-major order without gaps, aligned to 64 bytes.
  char* const* lanes;    // For each of the sweep's `in_lanes` reductions, aligned to 64 bytes.
  const View* states;    // Of plan::Lines: the state of the line that each position is in.
  /// If the sweep's first stage runs on ghosts: from this block to the one that it will take next.
  int64_t to_lead[kMaxRank];
  bool is_cached;  // The sweep is so small that prefetching would only cost instructions.
  Taker *takers, *takers_end;  // For the kernel that completes the columns.
};

/// One tile's share of a traversal (plan/traversal.h).
struct Entries {
  int64_t count;
  const uint32_t* line_ends;     // If the traversal has lines.
  const uint32_t* const* slots;  // For each table that is looked up by number: each entry's slot.
  const char* const* tables;     // The last is the result's, which the kernel writes.
  int64_t zeros;                 // Set to how many of the values that it stored are zeros.
};

using TraversalKernel = void (*)(const Context*, Entries*);
using ScalarKernel = void (*)(const Context*);
using BlockKernel = void (*)(const Context*, const Block*);

/// The steps of one use of a declared reduction, on arrays of states. `inputs` has a column for
/// each of its inputs, and every function takes elements in the order given.
struct Reducer {
  using Inputs = const char* const*;

  void (*identity)(const Context*, char* states, int64_t count);
  /// left[i] = left[i] followed by right[i].
  void (*combine)(const Context*, char* left, const char* right, int64_t count);
  void (*finalize)(const Context*, const char* states, char* results, int64_t count);

  /// All elements go into one state. The grouping depends on `count` alone.
  void (*accumulate)(const Context*, char* state, Inputs inputs, int64_t count);

  // Only for reductions that run in lanes; see plan::Reduction.
  void (*open_lanes)(const Context*, char* lanes);
  void (*close_lanes)(const Context*, const char* lanes, char* state);  // Overwrites `state`.

  // Only for keyed reductions, and the last also along dimensions.
  /// Element i goes into states[slots[i]].
  void (*accumulate_at)(const Context*, char* states, const int64_t* slots, Inputs inputs,
                        int64_t count);
  /// The same, but it first sets up each group of states that is not `ready`, and may take
  /// neighbours with one key in lanes. The last group is whole too.
  void (*accumulate_by_key)(const Context*, char* states, const int64_t* slots, char* ready,
                            Inputs inputs, int64_t count);
  /// left[slots[i]] = left[slots[i]] followed by right[i].
  void (*combine_at)(const Context*, char* left, const uint16_t* slots, const char* right,
                     int64_t count);

  /// For a Taker, if the elements go one by one and no step can fail.
  void (*take_strips)(const Context*, Taker*, int64_t filled);
};

// A program's shared object exports a pointer to each of these, by its name and number in the plan:
//   void tessel_kernel_N(const Context*[, const Block* or Entries*]);
//   const Reducer tessel_reducer_N;

}  // namespace tessel::kernel

// A private loop is a nest of the program's loops that runs as one kernel, since no index of its
// region sees what another stores:
//
//   [s in Sources] { while ... { for i in ... { T[s, i] = min(T[s, i], T[s, i - 1] + cost[i]) } } }
//
// A tile runs the whole nest for each of its indices, in place if it has their rows. Otherwise the
// rows are brought to it, and taken back afterwards. A nest that stores single elements is the case
// of a region with one index.
//
// An array that is declared `sparse` may be stored too, if it starts as all zeros. The kernel then
// takes one index at a time, and the `origin` of its view is a kernel::Fetcher for that index's
// row.
#pragma once

#include "compiler/plan/sweep.h"

namespace tessel::plan {

/// How a private loop uses one array. `Value` names an int that is known before the loop starts.
template <class Value>
struct RowsOf {
  struct Dimension {
    /// The dimension of the region whose index every subscript here is, plus a constant from
    /// `least_shift` to `most_shift`; or else -1.
    int follows = -1;
    std::int64_t least_shift = 0, most_shift = 0;
    /// If it follows none: each subscript is within one of these pairs of a first and a last index.
    /// With no pairs, it may be anything.
    std::vector<std::pair<Value, Value>> bounds;
    /// Or each is the index's own element of this operand, which has ints. Neither array is stored.
    std::optional<ArrayId> picked_by;
    /// Whether each is the counter of an outermost loop, plus a constant as above. Only with Legs.
    bool is_walked = false;

    /// The runtime checks such a subscript, and the kernel all others.
    bool is_own() const { return follows >= 0 && least_shift == 0 && most_shift == 0; }
  };
  ArrayId array;
  /// If so, each dimension of the region is followed by one that `is_own`. But in a lone store, the
  /// indices along some may meet: all such arrays then leave those out, and one thread takes them.
  bool writes = false;
  std::vector<Dimension> dimensions;
  bool lasts = false;  // A loop around this one leaves it as it is, so a copy serves many runs.

  int count_followed() const {
    int count = 0;
    for (const Dimension& dimension : dimensions) count += dimension.follows >= 0;
    return count;
  }
};
using Rows = RowsOf<Slot>;

/// An outermost `for`, which the kernel runs from `first` to before `end`. The runtime may narrow
/// these ints for a while, to run just one tile's trips (runtime/wavefront.h). Each array that is
/// stored has a dimension that `is_walked`, and a trip stores only in its own layer of that.
template <class Value>
struct LegOf {
  Value first, end;
  bool downward = false;
};

/// A perfect nest of `for`s that stores one element of a table on each trip, as dynamic programming
/// does. Its bounds and subscripts are **forms**: an offset, and a factor for each counter. Their
/// values are known only when it runs, so that is when its dependences are computed
/// (runtime/affine_nest.h). If they allow it, tiles run boxes of the table as a wavefront.
template <class Value>
struct RecurrenceOf {
  /// It counts from the greatest of `firsts` forms to before the least of `ends` more.
  struct Loop {
    int firsts = 0, ends = 0;
    bool downward = false;
  };
  struct Access {
    std::uint32_t operand = 0;
    bool writes = false;
    std::uint32_t affine = 0;  // A bit for each subscript that has a form.
  };
  std::vector<Loop> loops;  // Outermost first. Each stored array has as many dimensions.
  std::vector<Access> accesses;
  bool ends_in_parallel = false;  // The last loop stands for parallel statements.
  Value forms;  // A small array of ints: those of the loops, then of the accesses.
  /// A small array of ints, by which the runtime gives the kernel a box. It has a flag that no
  /// subscript with a form is outside its array, and the box's extents. Then come the counters, and
  /// a number that rises in the order of the trips as written, as forms of the place in the box.
  Value piece;
};

struct PrivateLoop {
  static constexpr std::int64_t kEachItsOwn = INT64_MAX, kOpenEnded = -1;
  static constexpr std::int64_t kGuessedTrips = 32;  // Of such loops.

  Slot region;
  int rank = 0;
  KernelId kernel;  // A kernel::BlockKernel. It finds elements by View::array_step alone.
  std::vector<Rows> operands;
  /// The variables that it assigns, with their sizes in bytes. The region then has one index.
  std::vector<std::pair<Slot, std::uint64_t>> results;
  Slot trips;  // An f64: about how many its loops make, in all.
  /// An f64: those of the outermost loop. It is kOpenEnded if they are not known beforehand, and
  /// kEachItsOwn if the indices make their own, so that there would be no common trip to save
  /// after.
  Slot outer_trips;
  /// A bool. It is false, and nothing has run, if moving the rows would cost too much time or
  /// memory, the loop is too long to go unsaved, or an index is outside an array. That depends on
  /// the tiles, and not on the workers.
  Slot done;
  bool can_fail = false;
  std::vector<LegOf<Slot>> legs;  // One for each outermost loop, if the nest can be a wavefront.
  std::optional<RecurrenceOf<Slot>> recurrence;  // If it is one, the region has one index.
  bool holds_recurrence = false;                 // So long trips are better taken as steps.
};

}  // namespace tessel::plan

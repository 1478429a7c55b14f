// The plan: a compiled program's control flow and communication, as data. Every process walks the
// same steps in the same order. So a checkpoint is a step number and the live variables, `explain`
// prints the plan, and the profile times its steps.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/fourier/transform.h"
#include "base/sorted.h"
#include "base/types/subnormals.h"
#include "base/types/text_verb.h"
#include "base/types/type.h"
#include "compiler/plan/members.h"
#include "compiler/plan/private_loop.h"
#include "compiler/plan/query.h"
#include "compiler/plan/renumber.h"
#include "compiler/plan/sweep.h"
#include "compiler/plan/traversal.h"

namespace tessel::plan {

using StepId = Id<struct StepTag>;

/// Why the runtime counts the nonzeros of an array that starts sparse, and may make it dense.
enum class Watch {
  none,
  for_being_thin,  // Only its size suggests that it is sparse.
  for_filling_up,  // A loop stores scattered entries to it.
};

/// A name for a distributed array. Calls can give one array several names.
struct Array {
  std::string name;  // As a user would know it, for messages.
  Type element;
  int rank = 0;
  std::vector<int> factors;  // The ranks of the regions that it was declared over.
  Storage storage = Storage::automatic;
  bool is_operator = false;  // Some Product multiplies by it.
  /// Ghost widths, in positions, that cover the constant shifts at which sweeps read it.
  std::vector<std::int64_t> below, above;
  bool corners = false;  // Whether some shift moves along two dimensions at once.
  Span span;
  bool is_queried = false;                // Some step wants its entries, if it is stored sparsely.
  std::vector<std::string> size_origins;  // As in files::Declared.
  bool keeps_zero_signs = false;          // The program could tell -0 from +0, so -0 is stored.
  bool is_temporary = true;               // The compiler made it, and `name` is a phrase.
  /// Further ghosts that it may have: a dimension, and the slot of a distance along that.
  std::vector<std::pair<int, Slot>> far_shifts;
  Watch watch = Watch::none;
  /// It lies between Fourier transforms, and keeps the layout in which one of them leaves it.
  bool stays_transposed = false;

  bool has_near_shifts() const {
    return below != std::vector<std::int64_t>(rank) || above != below;
  }
};

/// Whether ghosts for a far shift take less room than the copy that they spare.
constexpr bool is_worth_ghosts(std::int64_t distance, std::int64_t tile_extent) {
  return is_near(distance) || (-tile_extent / 4 <= distance && distance <= tile_extent / 4);
}

/// For messages.
inline std::string quoted(const Array& array) {
  return array.is_temporary ? array.name : "`" + array.name + "`";
}

/// A stretch of a large state: a row of parts, each of which combines by itself.
struct Strand {
  std::uint64_t offset = 0;
  std::int64_t parts = 0;
  ReductionId part;  // Its state is one part.
};

/// One use of a declared reduction. Its kernel::Reducer finds its parameters in the frame.
struct Reduction {
  std::string name;
  bool commutative = false;
  std::uint64_t state_bytes = 0, result_bytes = 0;
  std::vector<std::uint32_t> input_bytes;  // Of one value in each column of inputs.
  /// If not 0, it accumulates in lanes inside a Compute stage. Lanes are opened and closed for each
  /// slab of blocks, and the slabs' states combine in order, so slabs may be visited in any order.
  std::uint32_t lanes_bytes = 0;
  /// If there are any, a whole reduction's states combine strand by strand. A keyed one has at most
  /// one, whose parts are its keys.
  std::vector<Strand> strands;
  /// Of a keyed reduction that moves its elements. Its own state is then a record of one element's
  /// inputs, and the keys' owners run this one, whose only input is such a record.
  std::optional<ReductionId> at_owners;
  bool exact = false;        // Whether states combine to the same bits in any order and grouping.
  bool only_counts = false;  // Its kernel::Taker needs `counts`.
  bool result_is_state = false;  // Whether `finalize` only copies.
  bool can_fail = false;         // Whether a step may record a trap.
  Slot result;                   // Of a whole reduction.
  Span span;
};

/// y = A x or y = A^T x, where A's rows are its first factor and its columns the rest; or any other
/// commutative reduction along them, of each entry and an element of x (kernel/spmv.h).
struct Product {
  ArrayId matrix;
  bool transposed = false;
  ReductionId reduction;
  int lanes = 1;  // So many vectors go side by side, each with states and results of its own.
  std::uint32_t vector_bytes = 0;
  KernelId along, across;
  std::optional<KernelId> across_in_place;  // Its vector is a kernel::VectorInPlace.
  std::optional<ArrayId> scales;            // The kernels' operand, over the result's region.
  bool sums_doubles = false;                // States are f64s, or pairs of them, that just add up.

  /// A fused normal product: the transposed product `back` will be fed a function of y and of the
  /// operands, which are over A's rows. The operator may do both in one reading of A, by `kernel`.
  struct Fusion {
    ProductId back;
    std::vector<ArrayId> operands;
    KernelId kernel;
  };
  std::optional<Fusion> fusion;

  /// In A * w * x, if w is an array. While that stays as it is, the runtime may multiply a copy of
  /// the matrix by it. These kernels are for that copy, and their vector is x alone.
  struct Weights {
    ArrayId array;
    KernelId along, across;
  };
  std::optional<Weights> weights;

  /// If nothing has tested its hazards, the type of the numbers in x, which it inspects itself.
  std::optional<Type> inspected;
  int factors = 1;       // How many of those an element of x has in each lane: two for A * w * u.
  bool repeats = false;  // It is in a loop, where it must not cost a round.
  int meets_zeros = 0;   // A check, numbered as in a kernel::Trap.
  Slot first_trip;  // An int, if it inspects: the iteration, from 1, in which it first ran; or 0.
  Span span;
};

/// Something that a kernel tests. It is a kernel::Trap if the test fails.
struct Check {
  std::string message;
  bool has_bounds = false;  // Whether the trap's value, low and high mean anything.
  Span span;
  /// Otherwise they hold the bytes of these values, each to be shown at a place in the message.
  struct Value {
    std::size_t at = 0;
    Type type;
    std::string format;
  };
  std::vector<Value> values;
};

struct TextPiece {
  std::string literal;
  std::optional<Slot> value;
  Type type;
  std::string format;
};
using Text = std::vector<TextPiece>;

/// The input or output called `name`, or if there is no name, the file at `path`.
struct File {
  std::string name;
  Text path;
  std::string subject;  // As in tree::File.
  Text start;           // Likewise.
};

/// Runs a kernel::ScalarKernel, on every process alike.
struct Scalars {
  KernelId kernel;
};

struct Jump {
  StepId target;
  std::optional<Slot> unless;      // A bool. If it is true, the next step follows after all.
  bool leaves_iterations = false;  // It leaves a loop whose trips are iterations.
};

/// Enters a recursive function; all others were inlined. It first pushes the function's slots and
/// array names on a stack, then binds its array parameters all at once. Return pops them.
struct Call {
  StepId entry;
  Slot slots_begin, slots_end;
  std::vector<ArrayId> own_arrays;
  std::vector<ArrayId> parameters, arguments;
  std::optional<ArrayId> result;  // Bound, after the pop, to the array that Return names.
};
/// With an empty stack, ends the program.
struct Return {
  std::optional<ArrayId> array;
};

/// Ends a trip of a loop, and perhaps an iteration. If so the job may be saved here, and resumed at
/// the next step. No reduction or product is under way.
struct Iteration {
  /// Loops nest, and work should count once. So only the first of these always ends an iteration.
  enum class Marks {
    counted_trip,
    outer_trip_start,  // Of a loop around an `iterate`. It ends nothing.
    outer_trip,        // Of the same. It counts if no iteration has ended since its start.
    inner_trip,        // Of a plain loop inside a counted one. kInnerTrips in a row count as one.
    other_trip,        // Of any other loop. It counts only in a long iteration (runtime/effort.h).
  };
  static constexpr std::int64_t kInnerTrips = 100;

  Marks marks = Marks::counted_trip;
  /// The arrays whose values may still be needed. Others that are declared must come back with
  /// their regions and borders, but any values will do. All that the stack holds is live.
  std::vector<ArrayId> live;
  /// If this is true, the loop is over, and the trip's iteration is left for the next `outer_trip`
  /// to end. Less is live there.
  std::optional<Slot> is_last;
  std::vector<ArrayId> changing;  // Those of `live` that the loops around it store.
  bool may_split = false;         // It ends a long iteration even if its marks do not count.

  /// When an overdue save is made here.
  enum class Clock {
    never,
    /// The trip uses a tunable, so a change may have to take the job back to before it. No save is
    /// made that would replace one from which that can be done.
    if_it_costs_no_way_back,
    always,
  };
  Clock clock = Clock::never;
  bool leaves_loop = false;  // By `break` or `return`.
};

/// Binds the name to a new array of zeros.
struct Declare {
  ArrayId array;
  Slot region;
  Border border = Border::none;
  Slot border_value;
  bool overwritten = false;  // Every element is written before any is read, so zeros can be spared.
};
struct Release {
  ArrayId array;
};
/// Binds `to` to the array that `from` names.
struct Alias {
  ArrayId from, to;
};
/// Trades the values of two arrays with one region, element type and ghost widths.
struct Swap {
  ArrayId first, second;
};

/// Settles a region's layout, unless it is settled. With the steps that make operators, these come
/// in the order of the source, so no pass changes a layout.
struct Settle {
  Slot region;
  int rank = 0;
  bool prefer_order = false;     // Tiles that follow row-major order would serve best.
  int layer_rank = 0;            // If not 0, it is used a layer at a time: so many last dimensions.
  int free_rank = 0;             // No stencil reaches along so many first dimensions.
  bool prefer_one_tile = false;  // Nearly all the work on it is a serial loop.
  bool is_coarse_level = false;  // Of a multigrid, with little work for each element.
  std::optional<int> whole_dimension;  // All its Fourier transforms run along this one.
};
/// Makes the operator for products with an array, which chooses its sides' layouts if it still can.
struct Prepare {
  ArrayId matrix;
  /// Whether it may also change layouts that are settled. No product or reduction is then under
  /// way, and no pass moves anything past it.
  bool may_lay_out_again = false;
};

/// Starts to refresh an array's ghosts, if they are stale. Only a hint: a sweep refreshes, or waits
/// for, whatever it needs.
struct StartHalo {
  ArrayId array;
  bool before_round = false;  // A Round comes before the ghosts are needed.
};

/// Combines the tiles' states of whole reductions in one round, and finalizes each into its slot.
/// It passes over those that have not begun, and so does a Deliver.
struct Round {
  std::vector<ReductionId> reductions;
};

/// Takes the states that Group and Lines actions and traversals made to their owners, and finalizes
/// them into the targets.
struct Deliver {
  std::vector<ReductionId> reductions;
};

/// Stores values[i] at the row-major position positions[i] of the target, unless that is negative.
/// Of colliding stores the last in row-major order of i wins.
struct Scatter {
  ArrayId values, positions, target;
  bool adds = false;  // The values are instead added to the target, which has numbers.
  /// Its terms of zero have not been left out, and must leave a -0 as it is.
  bool has_zero_terms = false;
};

/// These two are as tree::Transform.
struct Fourier {
  fourier::Kind kind = fourier::Kind::fft;
  int dimension = 0;
  ArrayId source, target;
};
struct Sort {
  Sorted sorted = Sorted::values;
  ArrayId source, target;
};

/// Starts a product whose vector has been fed. The first sweep that emits it waits for it.
struct Multiply {
  ProductId product;
};

struct Print {
  Text text;
};
struct Fail {
  Text text;
};

/// As tree::Measure.
struct Measure {
  Slot result;
  File file;
  ArrayId array;
  int dimension = 0;
};
/// As tree::Ask.
struct Ask {
  Slot result;
  Type type;
  TextVerb verb = TextVerb::keep;
  Text text;
  Span span;
};
struct Read {
  ArrayId array;
  File file;
};
struct Write {
  ArrayId array;
  File file;
};

using Renumber = RenumberOf<ArrayId>;

/// What a step's time depends on, for runtime/effort.h.
struct Effort {
  std::optional<Slot> region;  // Whose indices it visits.
  int rank = 0;
  double index_ns = 0;          // For each visit.
  std::vector<ArrayId> arrays;  // Whose stored elements it visits.
};

struct Step {
  std::variant<Scalars, Jump, Call, Return, Iteration, Declare, Release, Alias, Swap, Settle,
               Prepare, Sweep, StartHalo, Round, Deliver, Fourier, Sort, Renumber, Scatter,
               Multiply, Print, Fail, Measure, Ask, Read, Write, TestPattern, TestRoom, ListPattern,
               Assemble, Clear, Traversal, MultiplyMatrices, Members, PrivateLoop>
      action;
  std::vector<Span> spans;       // The statements whose work it does.
  bool settles_traps = false;    // It could hang or call out on the values that stand in after one.
  std::optional<Effort> effort;  // Only if a split may come before the next counted trip ends.
};

/// Before the first step, a parameter that is set gets its value in `value` and true in `is_set`.
struct Parameter {
  std::string name;
  Type type;
  bool required = false;
  Slot value, is_set;
  Span span;
  std::optional<Slot> tunable;  // The variable itself, if an Iteration may change it.
};

struct Extern {
  std::string library, symbol;
  Span span;
};

struct Plan {
  Sources sources;
  std::uint64_t frame_bytes = 0;  // The frame starts as zeros, aligned to 64 bytes.
  /// Its tuples and small arrays. The padding between their fields may hold anything.
  std::vector<std::pair<Slot, Type>> composites;
  std::uint32_t kernel_count = 0;
  Subnormals subnormals = Subnormals::kept;
  std::vector<Parameter> parameters;
  std::vector<Extern> externs;
  std::vector<Check> checks;
  IdVector<ArrayId, Array> arrays;
  IdVector<ReductionId, Reduction> reductions;
  IdVector<ProductId, Product> products;
  IdVector<StepId, Step> steps;
  std::vector<Plan> bodies;  // Of its `each` loops. They have no `sources` of their own.
  Boundary boundary;         // If this is such a body.
};

/// Its own, and those of its bodies.
inline std::vector<const Read*> reads_of(const Plan& plan) {
  std::vector<const Read*> reads;
  for (const Step& step : plan.steps)
    if (const auto* read = std::get_if<Read>(&step.action)) reads.push_back(read);
  for (const Plan& body : plan.bodies)
    for (const Read* read : reads_of(body)) reads.push_back(read);
  return reads;
}

inline bool may_read_files(const Plan& plan) {
  for (const Step& step : plan.steps)
    if (std::holds_alternative<Read>(step.action) || std::holds_alternative<Ask>(step.action))
      return true;
  return std::ranges::any_of(plan.bodies, may_read_files);
}

/// In a job::Executable, this comes before the levels of a body's kernels.
inline std::string prefix_of_body(std::size_t body) { return std::to_string(body) + "/"; }

/// Only the build of Tessel that encoded a plan can decode it.
std::string encode(const Plan& plan);
Plan decode(std::string_view bytes);

}  // namespace tessel::plan

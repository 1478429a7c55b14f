// The intermediate representation: a program as sweeps, scalar code and communication.
//
// Expressions are those of the checked tree, with three restrictions. They hold no reduction and
// no `region_of`. Outside a PrivateLoop, they name arrays only inside sweeps, and only at
// subscripts in the normal form of ir/affine.h. And a sweep's index in dimension d is always the
// variable Program::indices[d], so that sweeps join without renaming.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <variant>
#include <vector>

#include "base/kernel/abi.h"
#include "compiler/plan/epilogues.h"
#include "compiler/plan/plan.h"
#include "front/tree/program.h"

namespace tessel::ir {

using plan::ArrayId;
using plan::ProductId;
using plan::ReductionId;
using tree::Builtin;
using tree::Expr;
using tree::Op;
using tree::VariableId;
using Label = Id<struct LabelTag>;
using ProcedureId = Id<struct ProcedureTag>;
using ScopeId = Id<struct ScopeTag>;

/// What is known of a range before the program runs. Those with one number are equal.
struct Axis {
  std::uint32_t number = 0;
  bool unit_stride = false;
  auto operator<=>(const Axis&) const = default;
};
using Axes = std::vector<Axis>;

struct Region {
  VariableId variable;  // Constant.
  Axes axes;
  int rank() const { return int(axes.size()); }
};

struct Array {
  plan::Array info;
  Region region;
  Expr border;  // A Border as an int: a literal, unless the array came through a call.
  VariableId border_value;
  /// The array is the result of this product. It is never stored: sweeps emit it as they go.
  std::optional<ProductId> product;
  bool starts_sparse = false;      // As in lower/storage.h,
  bool made_by_formula = false;    // and so are
  bool may_be_sparse = false;      // these. The last is set once lowering has ended.
  bool is_block_variable = false;  // As in tree::Array.
  bool is_list = false;            // Of a ListPattern, which may keep it for the next time.

  /// If it came through a call: a bool that says whether it was declared `sparse`.
  std::optional<VariableId> is_declared_sparse;

  std::set<std::pair<int, VariableId>> far_shifts;  // As in plan::Array.

  bool is_swappable() const {
    return !is_list && !info.is_queried && !product && !info.is_operator &&
           info.storage != Storage::sparse;
  }
};

/// One use of a declared reduction.
struct Reduction {
  enum class Form { whole, keyed, along, scan, exclusive_scan, part, product };
  Form form = Form::whole;
  tree::ReductionId declaration;
  std::vector<VariableId> parameters;
  VariableId result;  // If whole.
  ArrayId target;     // Otherwise.
  std::vector<plan::Strand> strands;
  std::optional<ReductionId> at_owners;  // As in plan::Reduction.
  Span span;
  int lanes = kernel::kLanes;  // If it `runs_in_lanes`. Two vectors of them take turns.
  /// Along dimensions, if it shares a loop: the bytes of all the states there. They choose where it
  /// runs, so that all agree.
  std::uint64_t joint_bytes = 0;
  bool inputs_can_fail = false;
  bool picks_element = false;   // It only tells every process the value of one.
  bool is_conditional = false;  // It begins under the program's own `if`, and ends outside that.

  bool is_scan() const { return form == Form::scan || form == Form::exclusive_scan; }
};

struct Product {
  plan::Product info;
  ArrayId result;
  /// What each entry gives the reduction. It is in terms of constants and of three locals: the
  /// entry's value, and one lane of the vector's element and of the scale.
  std::vector<Expr> inputs;
  std::optional<Expr> mask;
  VariableId entry, element, scale;
  std::optional<Expr>
      fed_back;  // In a fused normal product. Its elements are the result's and the operands'.
};

struct Store {
  Expr target, value;
  bool kept = true;  // If not, only later tasks of the same sweep see the value.
};
struct Fold {
  ReductionId reduction;
  std::vector<Expr> inputs;
};
struct Group {
  ReductionId reduction;
  std::vector<Expr> inputs;
  std::optional<Expr> key;  // As in plan::Group.
};
/// As plan::Lines. It takes no product. Its sweep has no other tasks but reductions along the same
/// lines (passes/join_lines.h).
struct Lines {
  ReductionId reduction;
  std::vector<Expr> inputs;
  std::vector<int> kept, reduced;
  std::uint64_t element_bytes = 0;
  /// One of the inputs. Where it is false, an element changes no state.
  std::optional<std::size_t> mask;

  /// A reduction that is computed at each index where the inputs need it, and is never stored. All
  /// run along the sweep's first dimensions: those that are neither kept nor reduced.
  struct Inner {
    ReductionId reduction;
    VariableId result;  // A local of the kernel.
    std::vector<Expr> inputs;
  };
  std::vector<Inner> inners;
};
struct Feed {
  ProductId product;
  Expr value;
};
/// As plan::Append. It is its sweep's only task.
struct Append {
  ArrayId array;
  Expr value;
  std::optional<Expr> position;
  bool adds = false, replaces = false;
  std::optional<VariableId> if_few;
};

/// Something that must hold, or have happened, for an operation to run. See guards.h.
struct Guard {
  enum class Kind { branch, loop, exit, assertion, indices, condition, variable };
  Kind kind;
  std::uint64_t which = 0;
  std::uint32_t side = 0;  // The branch or operand that is taken, or the dimension.
  auto operator<=>(const Guard&) const = default;
};

/// One thing that a sweep does at each of its indices.
struct Task {
  std::variant<Store, Fold, Group, Lines, Feed, Append> work;
  std::optional<Expr> mask;  // Only of a store, or of a fold that runs in lanes.
  Span span;
  std::uint32_t stage = 0;
  std::vector<Span> absorbed;  // Of the statements whose values it computes where it needs them.
  /// If there is one, the task runs only when this bool is true. So do all of its stage.
  std::optional<VariableId> when;
  std::vector<VariableId> checks;  // The conditions of each `if_inside` that it must wait for.
  std::uint32_t mark = 0;          // As in guards.h. It also names the mask.
};

using plan::Sharing;

/// A pipeline, as in plan/sweep.h. If a task stores to an array, all in its stage that name the
/// array do so at the same subscripts, and no other stage stores to it, unless both have a `when`.
/// But the task itself may read a slice of it (`is_slice`), and sees the values from before the
/// sweep.
struct Sweep {
  Region region;
  /// Each index runs on the tile that owns this element. With none, the region's own layout
  /// decides.
  std::optional<Expr> anchor;
  Sharing sharing = Sharing::by_layout;
  std::vector<plan::Skew> skews;         // By stage. None means one stage that follows the blocks.
  std::vector<Task> tasks;               // By rising stages.
  std::vector<int> ordered;              // If it is shared `in_order`; as in plan::Sweep.
  std::set<ArrayId> replayed, fleeting;  // Likewise.
  bool may_be_put_off = false;           // Likewise.
};

/// See plan/private_loop.h. The passes leave it as it is.
struct PrivateLoop {
  using Rows = plan::RowsOf<VariableId>;
  Region region;
  /// What one index does: scalar code that also names elements, each of which is inside its array
  /// wherever it is reached. A store is a tree::Parallel without indices or a mask.
  tree::Block code;
  std::vector<Rows> operands;
  /// If over 1, so many indices of the last dimension go through the code side by side. It then has
  /// loops across them, whose counter is that index.
  int strip = 1;
  /// Whether, within each outermost loop, the subscripts of a stored array differ only by
  /// constants.
  bool has_evident_overlaps = false;
  bool diverges = false;  // Whether indices may make different trips.
  VariableId trips, outer_trips, done;
  std::vector<plan::LegOf<VariableId>> legs;
  /// If it is one, the code of each element is the body of a loop whose counter is the one index,
  /// and whose range starts at the element's turn.
  std::optional<plan::RecurrenceOf<VariableId>> recurrence;
  bool holds_recurrence = false;

  bool is_serial() const { return std::ranges::none_of(operands, &Rows::count_followed); }
};

struct Statement;
using Block = std::vector<Statement>;

/// Declares or assigns a variable, or is control flow that holds nothing else.
struct Scalar {
  tree::Stmt code;
};
struct If {
  VariableId condition;
  Block then, otherwise;
  enum class Asks {
    the_program,
    // In these five both branches mean the same, and `then` is the faster where it serves.
    if_listable,
    if_less_moves,
    if_inner_results_are_many,
    if_updates_are_few,
    if_rows_are_long,
    if_rows_are_at_hand,  // Has only an `otherwise`, which does what a PrivateLoop could not.
    if_first_trip,        // Has only a `then`, whose results a loop keeps.
    if_deferred,          // Its `then` puts work off, or does what was put off (`defer_updates`).
    if_inside,            // Has only an `otherwise`, which reports a read outside an array.
  };
  Asks asks = Asks::the_program;
};

// As in the plan.
struct Iteration {
  using Marks = plan::Iteration::Marks;
  Marks marks = Marks::counted_trip;
  std::optional<VariableId> is_last;
  std::vector<ArrayId> live, changing;
  bool leaves_loop = false;
  // These two are set by `bar_splits`.
  bool is_barred = false;
  plan::Iteration::Clock clock = plan::Iteration::Clock::always;

  // The rest is only for its plan::Epilogue, so no analysis looks at it.
  ScopeId scope;
  /// What `defer_updates` and `rotate_loops` have moved past it. The first is the older work.
  Block deferred, rotated;
};

/// Runs until something exits a scope around it.
struct Repeat {
  Block body;
  bool iterate = false;
  std::optional<Expr> range;  // Of its counter, if it has one. Only for `tessel explain`.
  bool is_users = false;      // And not the library's or lowering's.
  /// What `offer_saves` will end the body with. Until then it stands in no pass's way.
  std::optional<Iteration> offer;
  bool may_be_long = false;  // So no reduction may be under way around it.
  bool is_rotated = false;   // It starts with what ended the trip before.
  /// If its trips end iterations: how many statements test whether to make one. Only until the
  /// first pass moves them.
  std::optional<std::size_t> head;
};
struct Scope {
  Label label;
  Block body;
};
/// One loop around several sweeps, which take turns on each band of an axis (see bands.h). It means
/// what its body does, and is made by the last pass.
struct Bands {
  Block body;
  std::vector<int> dimensions;  // For each sweep, the one that runs over that axis.
  std::set<ArrayId> shrunk;     // Their values are born and die here, so one band of each will do.
};
struct Exit {
  Label label;
};
struct Call {
  ProcedureId procedure;
  std::vector<ArrayId> arguments;
  std::optional<ArrayId> result;
  ScopeId scope;
};
struct Declare {
  ArrayId array;
  bool overwritten = false;
};

struct Settle {
  Region region;
  bool prefer_order = false;
  int layer_rank = 0, free_rank = 0;
  bool prefer_one_tile = false;
  bool is_coarse_level = false;
  std::optional<int> whole_dimension;
};

// The values in texts are variables.
using tree::Fail;
using tree::Print;
struct Measure {
  VariableId result;
  tree::File file;
  ArrayId array;
  int dimension = 0;
};
struct Ask {
  VariableId result;
  TextVerb verb = TextVerb::keep;
  tree::Text text;
  Span span;
};
struct Read {
  ArrayId array;
  tree::File file;
};
struct Write {
  ArrayId array;
  tree::File file;
};

// See plan/query.h. The leaves are elements, as in a sweep over the region.
using Pattern = plan::PatternOf<Expr>;
struct TestPattern {
  Region region;
  Pattern pattern;
  VariableId result;
};
struct TestRoom {
  ArrayId array;
  VariableId stores, result;
};
struct ListPattern {
  Region region;
  Pattern pattern;
  VariableId entries;
  std::vector<ArrayId> indices;
  std::optional<ArrayId> values;
  bool repeats = false;
};
/// See plan/traversal.h. Its expressions are as in a sweep over the region, but cannot fail.
struct Traversal {
  /// A reduction that is computed at each entry, over free dimensions that nothing else follows.
  struct Inner {
    ReductionId reduction;
    VariableId result;  // A local of the kernel.
    plan::Dimensions dimensions = 0;
    std::vector<Expr> inputs;
    std::optional<Expr> mask;
  };
  Region region;
  int bound = 0;
  Pattern pattern;
  std::vector<Inner> inners;
  std::optional<ReductionId> reduction;
  std::vector<Expr> inputs;  // Of the reduction; or else the one value to store.
  std::optional<Expr> mask, target;
  bool repeats = false;
};

/// As plan::Named.
struct Named {
  std::string name;
  std::optional<VariableId> variable;
  std::vector<plan::Component> components;
  bool is_changing = false;
};

/// As plan::Members.
struct Members {
  std::uint32_t body = 0;
  VariableId range, done;
  bool repeats = false;
  std::optional<VariableId> tiles;
};
/// Ends the body of an `each`. It is no step, but keeps all of the Boundary live until then.
struct Contribute {};

/// As plan::Boundary. The body declares none of these, and knows them by the outer program's ids.
struct Boundary {
  VariableId index;
  std::map<VariableId, Combine> variables;
  std::map<ArrayId, MemberUse> arrays;
};

using plan::Alias;
using plan::Assemble;
using plan::Clear;
using plan::Deliver;
using plan::Fourier;
using plan::Multiply;
using plan::MultiplyMatrices;
using plan::Prepare;
using plan::Release;
using plan::Renumber;
using plan::Return;
using plan::Round;
using plan::Scatter;
using plan::Sort;
using plan::StartHalo;
using plan::Swap;

struct Statement {
  std::variant<Scalar, If, Repeat, Scope, Exit, Call, Return, Iteration, Declare, Release, Alias,
               Swap, Settle, Prepare, Sweep, PrivateLoop, StartHalo, Round, Deliver, Fourier, Sort,
               Renumber, Scatter, Multiply, Print, Fail, Measure, Ask, Read, Write, TestPattern,
               TestRoom, ListPattern, Assemble, Clear, Traversal, MultiplyMatrices, Members,
               Contribute, Bands>
      node;
  Span span;
  std::string remark;      // Only for `tessel explain` to show: why it is as it is.
  std::uint32_t mark = 0;  // As in guards.h.

  template <class Node>
  Node* as() {
    return std::get_if<Node>(&node);
  }
  template <class Node>
  const Node* as() const {
    return std::get_if<Node>(&node);
  }
};

/// Main or a recursive function. Values go in and out through variables of main.
struct Procedure {
  std::string name;
  std::vector<VariableId> variables;  // Those that live in the frame.
  std::vector<ArrayId> arrays, parameters;
  Block body;
};
constexpr ProcedureId kMain{0};

struct Parameter {
  tree::Parameter declared;
  VariableId given, is_set;
};

struct Program {
  /// Sources, variables, pure functions, reductions and externs. Its `main` and its arrays have
  /// been lowered, so nothing reads those any more.
  tree::Program source;
  std::array<VariableId, kernel::kMaxRank> indices;
  std::vector<Parameter> parameters;
  /// Variables whose values are known, so that functions and steps that name them see numbers.
  std::map<VariableId, Expr> constants;
  IdVector<ArrayId, Array> arrays;
  IdVector<ReductionId, Reduction> reductions;
  IdVector<ProductId, Product> products;
  IdVector<ProcedureId, Procedure> procedures;
  std::map<VariableId, Axes> regions;            // What is known of each variable that holds one.
  std::map<std::uint32_t, std::int64_t> counts;  // Of axes with literal bounds, by their numbers.
  /// For the number of each axis that counts a ListPattern's entries, the arrays of their indices.
  std::map<std::uint32_t, std::vector<ArrayId>> lists;
  /// What the program calls the array that it reads or stores at each place, for messages. Once a
  /// function is inlined, its array parameters have the names of the caller's arrays.
  std::map<Span, std::string> names_as_written;
  /// For each mark, the guards that its bearer needs. Mark 0 needs none.
  std::vector<std::vector<Guard>> guards{{}};
  std::set<VariableId> followers;  // Computed again whenever a tunable may have changed.
  IdVector<ScopeId, std::vector<Named>> scopes;  // At each Iteration, offer and Call.
  std::vector<Program> bodies;                   // Of its `each` loops, as they were lowered.
  std::optional<Boundary> boundary;              // If this is such a body.

  std::optional<std::int64_t> known_count(Axis axis) const {
    const auto known = counts.find(axis.number);
    return known == counts.end() ? std::nullopt : std::optional(known->second);
  }
  std::string quoted_as_written(const Expr& element) const {
    const auto found = names_as_written.find(element.span);
    return found != names_as_written.end() && !found->second.empty()
               ? "`" + found->second + "`"
               : quoted(arrays[ArrayId(element.id)].info);
  }
};

}  // namespace tessel::ir

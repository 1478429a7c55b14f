// The checker's state: the program so far, what is known about it, and where checking has got to.
#pragma once

#include <deque>
#include <functional>
#include <set>
#include <span>
#include <utility>

#include "front/check/check.h"
#include "front/check/entities.h"
#include "front/check/mistake.h"

namespace tessel::check {

/// Gives a variable another value until the end of the C++ scope.
template <class T>
class Temporarily {
 public:
  Temporarily(T& place, std::type_identity_t<T> value)
      : place_(place), saved_(std::exchange(place, std::move(value))) {}
  ~Temporarily() { place_ = std::move(saved_); }
  Temporarily(const Temporarily&) = delete;

 private:
  T& place_;
  T saved_;
};

/// Keeps an entry on a stack until the end of the C++ scope.
template <class T>
class Pushed {
 public:
  explicit Pushed(std::deque<T>& stack, T entry = {})
      : stack_(stack), entry_(stack.emplace_back(std::move(entry))) {}
  ~Pushed() { stack_.pop_back(); }
  Pushed(const Pushed&) = delete;
  T& operator*() const { return entry_; }
  T* operator->() const { return &entry_; }

 private:
  std::deque<T>& stack_;
  T& entry_;
};

struct Bounds {
  std::int64_t least, most;
};

/// Value numbering: two expressions with the same number surely have the same value. A region has
/// one for each dimension. It spares run-time tests that two arrays are over the same region.
using ValueNumbers = std::vector<int>;

/// What an index runs over, or one dimension of an array.
struct Dimension {
  DimensionName name = 0;
  int bounds = 0;                 // A value number.
  DimensionName declaration = 0;  // `name`, or that of a part or a shift which keeps `name`.
};

struct DimensionFacts {
  std::string text;             // As messages give it.
  DimensionName origin = 0;     // Itself; but that of `Line` for `region Inner = shrink(Line, 1)`.
  DimensionName passed_as = 0;  // If a function of the library has it from the user, the user's.
};

struct VariableFacts {
  enum class Origin { constant, variable, index, counter, argument, launch, tunable };
  Origin origin = Origin::constant;
  ValueNumbers numbers;
  std::optional<Bounds> bounds;
  std::optional<std::int64_t> written;    // Its value, if it is made of numbers alone.
  std::optional<std::int64_t> at_launch;  // Its value, if it is made of numbers and `param`s.
  /// Of an integer or a region, if it is short: a constant's value, what the first caller passed
  /// as an argument, or a launch parameter's default.
  std::optional<Expr> definition;
  /// Of a `param` or an argument that sets the length of a small array: its value. The program, or
  /// the function's instance, is then specialised for that value.
  std::optional<std::int64_t> pinned;
  bool passed_recursively = false;  // Then it is too late to pin it.
  Dimension dimension;              // Of an index.
  TiePointer tie;                   // Of an index.
  bool is_early = false;            // See early_reads.h.
};

struct BorderRule {
  Border kind = Border::none;
  std::optional<Expr> value;

  bool is_computed() const { return value && value->op != Op::literal; }
};

struct ArrayFacts {
  enum class Access { writable, constant, parameter };
  Region region;  // Made of constants, so it is right wherever the array can be named.
  ValueNumbers numbers;
  BorderRule border;
  Access access = Access::writable;
  bool is_argument = false;         // Then only the call knows whether it was declared `sparse`.
  bool has_written_region = false;  // Otherwise it is a parameter's or a result's.
  std::optional<Expr> formula;      // That which made its region, if it is stable.
  bool is_captured = false;         // It is a hidden parameter.
  std::optional<tree::Domain> masked_block;  // If it holds such a block's value: who has one.
  bool is_early = false;                     // See early_reads.h.
};

/// A read of an array without subscripts, as a reduction around it sees it.
struct BareRead {
  Span span;
  std::vector<Dimension> dimensions;
  std::vector<VariableId> indices;
  bool reaches_out = false;      // Some of those are from outside the reduction.
  bool is_input = true;          // It is not in the mask.
  std::optional<ArrayId> array;  // None for a scan.
};

/// A read of a name that has a value for each index of a block.
struct BlockRead {
  Span span, declaration;
  Expr value;
};

/// A reduction or a `size` that covers all the fields of a group. See field_indices.h.
struct Total {
  Span span;
  Shape shape;
  std::string for_each_field;  // What to write instead.
};

/// The iteration space of a parallel statement or a reduction that is being checked.
struct Domain {
  /// Until it has a region a domain is open: in `x = y + 1` it adopts that of `x`.
  std::optional<Region> region;
  std::vector<VariableId> indices;
  std::vector<Expr> mask;
  /// The conditions, of `if`, `and` and `or`, under which the present operand is evaluated.
  std::vector<Expr> guards;
  /// Where an array of as many dimensions is read: `indices`, but in `sum[j](a)`
  /// `outer_position` or none.
  std::vector<VariableId> position;
  /// In `sum[j](a)` or `sum[j in R](a)`: the reduction's `j`, and the outer one.
  std::vector<std::pair<VariableId, VariableId>> namesakes;
  /// The position of the domain that has those outer indices, with the reduction's in their places.
  std::vector<VariableId> outer_position;
  /// What the reduction has read by position; or the statement, its masks and earlier `let`s.
  std::vector<BareRead> in_position;
  /// The dimensions of arrays that it has used each of `indices` for, with or without subscripts.
  std::vector<std::pair<VariableId, Dimension>> used_for;
  std::vector<std::pair<VariableId, Dimension>> block_used_for;  // The same, of all statements.
  bool is_reduction = false;
  bool names_indices = false;
  bool has_adopted = false;    // No region was written, so all arrays read whole must agree.
  std::optional<Total> total;  // The first in a statement's prefix.

  // What `require_one_reading` judges a reduction by.
  std::vector<BareRead> reads;
  std::vector<BlockRead> block_reads;
  std::vector<Expr> inputs;
  std::vector<VariableId> written;      // Those of `indices` whose names are used.
  std::vector<VariableId> scans_along;  // The outer indices that a scan's own stand for.
  std::optional<Span> takes_keys;       // A reduction by key inside it, whose keys are its indices.
  bool has_key = false;
  std::vector<BareRead> spelled_out;  // These are given `indices` as subscripts needlessly.
  bool is_passed_by = false;          // A window or a scan inside it goes with an outer index.
  /// The reductions inside that were complete while this was open, or its index had no use yet.
  std::vector<Domain> unjudged;
};

/// What a function gives back: nothing, a value, an array or a group.
struct Result {
  bool exists() const { return type || group; }

  std::optional<Type> type;  // Of the value or the elements.
  int rank = 0;              // Of the array.
  std::vector<int> factors;
  BorderRule border;
  Storage storage = Storage::automatic;
  std::vector<DimensionName> names;  // Of the array's or the region's dimensions.
  std::optional<Region> region;      // The array's, in terms of the parameters, if that is known.
  std::optional<Group> group;  // See group_results.h. Then `type` is that of its values, if any.
};

/// A loop that is being checked.
struct LoopFacts {
  std::size_t domains = 0;  // How many are open around it.
  int masks = 0;            // As in Routine.
  bool diverges = false;    // It has turned out that indices may make different numbers of trips.
  /// Once it is checked as such a loop: the elements that `break` and `continue` make false.
  std::optional<Expr> in_loop, in_trip;
};

/// The body that is being checked: the main program's, a function's or a reduction step's.
struct Routine {
  enum class Kind {
    main,
    function,
    per_element,  // A function that runs for each element, and reads arrays as tables.
    step,
  };
  Kind kind = Kind::main;
  std::string name;
  std::optional<Result> result;  // Unknown until the first `return`, if it was not declared.
  std::optional<Region> result_region;
  ArrayId first_array;   // Earlier arrays are not its own.
  int masks = 0;         // How many masks, and `if`s and loops that differ by element, are around.
  int prefix_masks = 0;  // How many of those are a prefix's own.
  LoopFacts* loop = nullptr;  // The innermost.
  /// While the result's type is being inferred: a stand-in for the value of each `return` so far.
  std::optional<std::vector<Expr>> returned;
  bool is_inlined = false;     // A function that has passed the checks is being written out in it.
  std::optional<Shape> total;  // If it has one over a generic region. See field_indices.h.
};

/// What typing has decided of one part of a formula. See formulas.h.
struct PartType {
  enum class Reading {  // Of a tuple.
    value,
    own_item,  // It is shared out, and a field may be unable to read the others' items.
    group,
    elements,  // A group of its items' elements at the present index.
  };
  Takes takes = Takes::nothing;
  Reading reading = Reading::value;
  bool has_unlike_items = false;  // It is one array of tuples, but not all are over its region.
  std::shared_ptr<const Entity> made;  // Its result, if that serves all the fields.
};

struct Expansion {
  PartType part;
  std::shared_ptr<const Field> field;
};

/// How a formula goes by the fields of the groups in it. See formulas.h.
struct FormulaType {
  enum class Kind {
    formula,
    reduction,  // One without brackets.
    regions,    // A statement or a reduction whose brackets have a region for each field.
  };
  /// What is made of `(a, b)`. See tuples.cpp.
  enum class Tuples {
    as_written,
    elements,   // One value for each index, as a subscript is, even if it is made of groups.
    by_region,  // Separate arrays if their regions were declared apart, also inside a formula.
  };

  /// Whether the formula must mean for each field what it would for one array.
  bool is_for_one_array() const { return kind == Kind::regions || (shape && shape->is_generic); }

  Kind kind = Kind::formula;
  Tuples tuples = Tuples::as_written;
  const Syntax* formula = nullptr;  // All of it, if it may be a group.
  bool is_conditional = false;      // The present operand is in a branch.

  std::optional<Shape> shape;  // Unknown until a group is met.
  std::map<const Syntax*, PartType> parts;
  std::set<std::size_t> numbers;            // The fields that are no arrays, in some group.
  std::vector<int> ranks;                   // The highest of each field.
  std::set<const Syntax*> separate_tuples;  // These have turned out to be groups.
  bool has_joined_regions = false;          // A tuple over regions declared apart became one array.
  std::optional<Span> nested_tuple;         // A tuple of groups that could also be one of elements.

  FieldNames names;                      // In all its groups.
  std::set<DimensionName> shared_names;  // Such as that of S, for a generic `[R, S]`.

  std::optional<Total> total;  // The first in it.
};

/// A parameter or a generic that `specialise` has split into one for each field.
struct SplitName {
  syntax::Name name;
  Shape shape;
  std::set<std::size_t> numbers;  // Of a generic region: the fields that are no arrays.
};

struct Names {
  Module* module = nullptr;
  std::deque<Scope> scopes;       // Inside the top level.
  FormulaType* typing = nullptr;  // Of the innermost formula, while it is being typed.
  TiePointer tie;                 // Of the present function.

  Names with(Scope scope) const {
    Names inner = *this;
    inner.scopes.push_back(std::move(scope));
    return inner;
  }
};

/// A function or reduction, checked for one combination of types.
struct Instantiation {
  std::uint32_t id = 0;
  std::vector<VariableId> parameters;
  std::optional<Result> result;
  bool finished = false, called_recursively = false;
  /// The `inout` values from outside that recursive calls pass. They wait for the whole body.
  std::vector<Expr> inouts_to_check;
  VariableId first_variable;  // Earlier ones are from outside, as are earlier arrays.
  ArrayId first_array;
  /// The names that it made up for its generic regions and region parameters, as `passed_names`.
  std::vector<DimensionName> own_names;
  std::optional<Shape> total;  // As in Routine.
};
using InstanceKey = std::pair<const void*, std::string>;  // The declaration, and the types.

inline bool is_used(const auto& instances, const void* declaration) {
  const auto first = instances.lower_bound({declaration, ""});
  return first != instances.end() && first->first.first == declaration;
}

struct KeptState;

struct Context {
  tree::Program program;
  IdVector<VariableId, VariableFacts> variables;
  IdVector<ArrayId, ArrayFacts> arrays;
  std::map<std::tuple<Op, Type::Kind, std::uint32_t, Builtin, std::string, ValueNumbers, Bytes>,
           int>
      numbering;
  int last_number = 0;
  std::map<int, int> equal_numbers;  // For a dimension of a call's result, that of its formula.
  std::vector<DimensionFacts> dimensions{1};  // By DimensionName.
  std::multimap<InstanceKey, Instantiation> functions, reductions;
  std::map<std::string, std::shared_ptr<const KeptState>> kept_states;  // By their types' names.
  std::set<InstanceKey> known_impure;
  std::map<InstanceKey, syntax::Function> specialised;
  std::map<const syntax::Function*, std::vector<SplitName>> split_names;  // Of those.
  std::set<VariableId> top_variables;  // Those that main declares outside any braces.
  /// For each `?`, the input that gives its size, once one does.
  std::map<VariableId, std::optional<tree::Measure>> unknown_sizes;
  std::map<VariableId, const Scope*> scopes_of_sizes;  // As from `innermost_braces`.
  /// Each dimension of an input that a `?` is the size of.
  std::vector<tree::Measure> size_uses;
  std::optional<Settings> settings;
  std::span<OutsideCall> outside_calls;
  bool lengths_may_vary = false;  // Some small array's length comes from a parameter or a generic.
  std::vector<Diagnostic> diagnostics;
  std::size_t failures = 0;  // Statements that were abandoned, with or without a diagnostic.
  std::map<std::string, Module> modules;
  std::map<FileId, const Module*> modules_by_file;
  Module* prelude = nullptr;
  Module builtins{.is_library = true};
  IdVector<NameId, NameFacts> name_facts;
  std::map<std::pair<NameId, std::string>, NameId> derived_names;
  NameId field_indices = name_facts.add({});  // A scope's name for its indices of one field.
  Scope top_level;                            // Of all files, with the builtins.
  /// What each use of a name from the top level was first found to mean.
  mutable std::map<std::pair<Span, NameId>, NameId> first_meanings;

  Names names;
  Routine routine;
  std::deque<Domain> domains;
  tree::Block* out = nullptr;
  bool sizes_may_be_unknown = false;
  /// See ambiguous_tuples.h: the last such group that the present formula took field by field; and
  /// whether the other reading is being tried.
  std::shared_ptr<const Group> tuple_in_doubt;
  bool joins_tuples = false;
  /// For messages: the call that gave a group to the present generic code, once for each field.
  std::string call_for_each_field;
  struct Use {
    Span span;
    bool generic;
  };
  std::deque<Use> uses;  // The calls that led to the body being checked, outermost first.

  int depth = 0;
  std::size_t work = 0;
};

inline int first_equal_number(const Context& context, int number) {
  const auto equal = context.equal_numbers.find(number);
  return equal == context.equal_numbers.end() ? number : equal->second;
}

inline Scope& innermost_scope(Context& context) {
  return context.names.scopes.empty() ? context.top_level : context.names.scopes.back();
}

/// Null at the top level.
inline const Scope* innermost_braces(const Context& context) {
  return context.names.scopes.empty() ? nullptr : &context.names.scopes.back();
}

template <class Node>
void emit(Context& context, Node node, Span span) {
  context.out->push_back({std::move(node), span});
}

inline void append(Context& context, tree::Block block) {
  for (tree::Stmt& statement : block) context.out->push_back(std::move(statement));
}

/// Emits what stops the program with `message` unless the condition holds.
inline void emit_assertion(Context& context, Expr condition, tree::Text message, Span span) {
  emit(context, tree::If{negation(std::move(condition)), {{tree::Fail{std::move(message)}, span}}},
       span);
}

/// The statements that `check` emits.
template <class Check>
tree::Block collect(Context& context, Check check) {
  tree::Block block;
  Temporarily out(context.out, &block);
  check();
  return block;
}

/// Records a mistake found while checking `statement`. One in the library is laid at the user's
/// call.
void report(Context& context, Mistake mistake, Span statement);

/// Runs `check`, and if it finds a mistake reports that and goes on, so that a body is still
/// checked.
template <class Check>
void attempt(Context& context, Span span, Check check) {
  try {
    check();
  } catch (Mistake& mistake) {
    report(context, std::move(mistake), span);
  }
}

/// Whether checking should stop, because of too many mistakes or too much work.
bool is_exhausted(const Context& context);

/// Counts work, so that no program makes the checker take unbounded time or memory.
void spend(Context& context, std::size_t work, Span span);

/// A call, or an instance, takes as much of the stack as this many plain expressions.
constexpr int kLevelsPerCall = 4;

/// One more level of the checker's recursion, which is bounded so that the stack cannot overflow.
[[nodiscard]] Temporarily<int> deeper(Context& context, Span span, int levels = 1);

/// The program's own words at `span`, in backquotes; or "this" if they are many.
std::string quote(const Context& context, Span span);

/// The sizes of the program's tables, so that code can be checked again another way.
struct Savepoint {
  explicit Savepoint(const Context& context);
  void roll_back(Context& context) const;

  std::size_t variables, arrays, functions, reductions, externs;
};

/// Whether `check` finds no mistake. It leaves no trace.
bool would_pass(Context& context, const std::function<void()>& check);
/// Runs `check`, and undoes all that it did if it gives false.
bool keep_if(Context& context, const std::function<bool()>& check);

}  // namespace tessel::check

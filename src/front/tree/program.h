// A checked program: what the checker makes, the interpreter runs and the compiler lowers.
#pragma once

#include <map>
#include <optional>
#include <variant>

#include "base/fourier/transform.h"
#include "base/sorted.h"
#include "base/types/subnormals.h"
#include "base/types/text_verb.h"
#include "front/tree/expr.h"

namespace tessel::tree {

/// A scalar, tuple, small array or region: one value, the same on every process.
struct Variable {
  std::string name;
  Type type;
  Span span;
};

/// A distributed array. Arrays are not values: expressions only name them.
struct Array {
  std::string name;  // Empty if the checker made it up.
  Type element;
  int rank = 0;
  /// The ranks of the regions that it was declared over: {1, 3} for [Rays, Grid], and {3} for
  /// [Grid] or [0..nx, 0..ny, 0..nz].
  std::vector<int> factors;
  Storage storage = Storage::automatic;
  Span span;
  /// Of an input: for each dimension, which other input gave its size. As in files::Declared.
  std::vector<std::string> size_origins;
  bool is_block_variable = false;  // Written as one value, of which each index has its own.
};

/// Text with values in it. A piece is `literal`, then `value` (if any) as `format` says.
struct TextPiece {
  std::string literal;
  std::optional<Expr> value;
  std::string format;
};
using Text = std::vector<TextPiece>;

/// A file: the input or output called `name`, or if there is no name, the one at `path`.
struct File {
  std::string name;
  Text path;
  /// With a path, what the statement reads or writes, as it spells that. This names a dataset.
  std::string subject;
  Text start;  // If a part of the file is read: where that begins, as an int for each dimension.
};

struct Stmt;
using Block = std::vector<Stmt>;

/// Gives a variable its first value, or zeros. A variable that no Assign targets is constant.
struct Declare {
  VariableId variable;
  std::optional<Expr> value;
};

/// `target` is a variable under any number of `field` and `small_element`.
struct Assign {
  Expr target, value;
};

/// Makes an array of zeros. Its region never changes.
struct DeclareArray {
  ArrayId array;
  Expr region;
  Border border = Border::none;
  std::optional<Expr> border_value;
};

/// Stores `value` in `array` at `subscripts`, for each index of the domain. All is read before any
/// is written, and of colliding stores the last wins. Storing outside the array is an error.
/// A store to a single element has a domain of one index.
struct Parallel {
  Domain domain;
  ArrayId array;
  std::vector<Expr> subscripts;
  Expr value;
  /// It stands for `a[key] += v` or `-=`, and its value is the element plus or minus a keyed sum.
  /// Where that sum is zero, the element stays as it is, even if it is -0.
  bool adds_by_key = false;
  /// For the checker alone: as Expr::update; and if it stands for an update by key, the keys.
  Combine update = Combine::none;
  std::vector<Expr> updated_keys;
};

/// Transforms or sorts each line of `source` along one dimension, into `array`, which was declared
/// for it. The two regions differ only in that dimension, and only if one side of a Fourier
/// transform is real. What is sorted has one dimension, of real scalars.
struct Transform {
  std::variant<fourier::Kind, Sorted> kind;
  int dimension = 0;
  ArrayId source, array;
};

/// Fills an array that has just been declared. For each index of the domain, `row` is a call of an
/// extern function that gives entries along the array's other dimensions; those at one place add
/// up.
struct Assemble {
  Domain domain;
  ArrayId array;
  Expr row;
};

struct If {
  Expr condition;
  Block then, otherwise;
};

/// What the trips of an `each`, its members, do with what was declared outside it. A member makes
/// its own total of whatever it updates, and the totals are applied in the members' order.
struct Members {
  std::map<VariableId, Combine> totals;  // It only reads other variables.
  std::map<ArrayId, MemberUse> arrays;
  std::optional<Expr> tiles;  // Of each member, if not one. Evaluated once, after the range.
};

/// Each trip steps the counter, runs `prelude`, tests `condition` and runs `body`.
struct Loop {
  struct Counter {
    VariableId variable;
    Expr range;  // Evaluated once.
    bool downward = false;
  };
  std::optional<Counter> counter;
  Block prelude;  // Calls that the condition needs.
  std::optional<Expr> condition;
  Block body;
  bool iterate = false;            // Written as `iterate` or `each`.
  std::optional<Members> members;  // If it is an `each`.
};
struct Break {};
struct Continue {};

/// Calls a function that is not pure. Arrays are passed by reference, and one that the function
/// writes has no other name inside it. The call declares its results.
struct Call {
  FunctionId function;
  std::vector<Expr> values;
  std::vector<ArrayId> arrays;
  std::optional<VariableId> result;
  std::optional<ArrayId> result_array;
};

/// An array that is returned was declared by the function itself.
struct Return {
  std::optional<Expr> value;
  std::optional<ArrayId> array;
};

struct Print {
  Text text;
};

/// Ends the program with an error. `assert` is an If around one of these.
struct Fail {
  Text text;
};

/// Declares the int `variable` as the size of one dimension of the array that a file holds: the
/// `?` in a region. The file has either a dimension for each of `array`'s or one for each factor.
struct Measure {
  VariableId variable;
  File file;
  ArrayId array;  // Not yet declared.
  int dimension = 0;
};
/// Declares `variable` as what the verb makes of the text.
struct Ask {
  VariableId variable;
  TextVerb verb = TextVerb::keep;
  Text text;
};
struct Read {
  ArrayId array;
  File file;
};
struct Write {
  ArrayId array;
  File file;
};

struct Stmt {
  std::variant<Declare, Assign, DeclareArray, Parallel, Assemble, Transform, If, Loop, Break,
               Continue, Call, Return, Print, Fail, Measure, Ask, Read, Write>
      node;
  Span span;
};

/// One instance of a function. Its variables and arrays are its own; it may also use main's.
struct Function {
  std::string name;
  Span span;
  /// A pure function may run for each element. It reads no array but its `tables`, assigns only its
  /// own variables, and has only Declare, Assign, If, Loop, Break, Continue, Return and Fail.
  bool pure = false;
  std::vector<VariableId> parameters;
  std::vector<ArrayId> array_parameters;
  Type result;
  Block body;

  /// What holds in every call, for each of `array_parameters`.
  struct Known {
    Border border;
    std::size_t same_region_as;  // The first of them with this one's region.
  };
  std::vector<Known> known;

  /// The arrays that a pure function names. Each call binds them all, and then it does not recurse.
  std::vector<ArrayId> tables;
};

/// One instance of a reduction. Its steps are like the bodies of pure functions.
struct Reduction {
  std::string name;
  Span span;
  bool commutative = false;
  bool approximate = false;  // A sketch, whose result may depend on the grouping.
  std::vector<VariableId> parameters;
  std::vector<VariableId> inputs;
  /// Whether the last input is `index`: the element's index in a region of rank 1, and otherwise
  /// its row-major position in the region.
  bool sees_index = false;
  VariableId state, right;  // Records of one type. The state is zeros before `identity`.
  Type result;
  Block identity, accumulate, combine, finalize;  // `finalize` returns the result.
  struct Run {
    VariableId length;
    Block body;
  };
  std::optional<Run> accumulate_run;
  /// If this instance gives its state and not its result: the one whose laws it relies on.
  std::optional<ReductionId> origin;
  bool takes_states = false;              // Of its origin, in place of that one's inputs.
  bool has_kept_states_combined = false;  // By functions that were made of its `combine`.
  bool can_be_switched_off = false;       // By a parameter that lowering has added.
};

/// A C function. It gets a bool or a real number by value, and a pointer to anything else: to a
/// table's elements in row-major order without gaps, or to a copy of an `inout` value. A call gives
/// the `inout` values and then the result, as a tuple unless there is only one.
struct Extern {
  struct Parameter {
    Type type;
    bool inout = false;

    bool is_pointer() const { return inout || !type.fields.empty() || type.is_complex(); }
    bool operator==(const Parameter&) const = default;
  };
  std::string library, symbol;
  std::vector<Parameter> parameters;
  std::optional<Type> result;  // A scalar.
  Span span;
  /// If it gives a row, the type of its entries; see base/kernel/rows.h. A call then has the row's
  /// length as one operand more.
  std::optional<Type> entry;
};

/// Set at launch. Main has a Declare for it, whose value is the default; if it is set at launch,
/// that value is used instead.
struct Parameter {
  VariableId variable;
  bool required = false;
  bool is_tunable = false;  // No Assign targets it, but it may change when an iteration ends.
};

struct Program {
  Sources sources;
  IdVector<VariableId, Variable> variables;
  IdVector<ArrayId, Array> arrays;
  IdVector<FunctionId, Function> functions;
  IdVector<ReductionId, Reduction> reductions;
  std::vector<Extern> externs;
  std::vector<Parameter> parameters;
  Block main;
  Subnormals subnormals = Subnormals::kept;
  /// The launch settings that the program is specialised for. With `sources` and `subnormals` they
  /// decide all the rest.
  std::map<std::string, std::string> fixed_settings;
};

}  // namespace tessel::tree

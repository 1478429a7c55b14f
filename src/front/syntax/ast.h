// A program as it was written. The parser does not know what names mean, so `[a, b]` is a
// `bracket` whether it turns out to be a region, a small array or the indices of a statement.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "base/source.h"
#include "base/types/type.h"

namespace tessel::check {
struct Expansion;
}

namespace tessel::syntax {

/// One declaration of a name.
using NameId = Id<struct NameTag>;
/// The declarations of a name that are visible where it is written, innermost first. There may be
/// several, since a variable hides no function. The parser leaves this to check/resolve.h.
using Meanings = std::vector<NameId>;

struct Name {
  /// Of a name that is being declared.
  NameId id() const { return meanings.at(0); }

  std::string text;
  Span span;
  Meanings meanings;
};

// clang-format off
enum class Operator {
  add, subtract, multiply, divide, floor_divide, remainder, power,
  bit_and, bit_or, shift_left, shift_right,
  equal, not_equal, less, less_equal, greater, greater_equal,
  logical_and, logical_or, logical_not, negate,
  shift,                  // array@direction
  range, by, at, of, in,  // These make regions.
};
// clang-format on

/// Of a binary operator.
std::string_view spelling_of(Operator op);

struct Function;

struct Expr {
  enum class Kind {
    integer,       // `integer`
    real,          // `real`
    imaginary,     // `real`
    boolean,       // `integer`
    string,        // Pieces, each a `text` or a `hole`.
    text,          // `text`, with escapes replaced.
    hole,          // The value. `text` is its format.
    name,          // `text`
    unknown_size,  // ?
    unary,         // `op`, and its operand.
    binary,        // `op`, and its two operands.
    conditional,   // condition, if true, if false
    call,          // The callee, then the arguments.
    subscript,     // What is subscripted, and a `bracket`.
    field,         // The tuple. `text` is the field's name or number.
    tuple,         // The fields.
    named,         // `text = operand`, in a tuple or among arguments.
    bracket,       // The items, then any `mask`s and `key`s.
    mask,          // where condition
    key,           // per key
    fill,          // [value; length]
    scan,          // The use of a reduction.
    exclusive_scan,
    function,  // `function`, which has no name.
  };
  bool is_name(std::string_view name) const { return kind == Kind::name && text == name; }
  bool is_name(NameId id) const { return !meanings.empty() && meanings.front() == id; }
  /// A name, or a tuple of patterns.
  bool is_pattern() const {
    return kind == Kind::name ||
           (kind == Kind::tuple && std::ranges::all_of(operands, &Expr::is_pattern));
  }
  bool is_clause() const { return kind == Kind::mask || kind == Kind::key; }

  Kind kind = Kind::name;
  Span span;
  std::string text;
  std::vector<Expr> operands;
  std::optional<Operator> op;
  std::int64_t integer = 0;
  double real = 0;
  int height = 1;  // Of this tree. The parser bounds it, so later stages may recurse.
  std::shared_ptr<const Function> function;
  Meanings meanings;  // Of a name.
  /// Only in the checker's copy of a formula for one field. See check/formulas.h.
  std::shared_ptr<const check::Expansion> expansion;
};

struct TypeExpr {
  enum class Kind {
    name,      // `name`
    tuple,     // `parts`, with `field_names` if it is a record.
    small,     // `parts[0]`, `extent` times.
    wide,      // wide parts[0]
    array,     // [extent] parts[0]
    function,  // fn
    region,    // region
    inferred,  // Left out, so that each call decides it.
    group,     // For the checker alone: a tuple or a record that has arrays.
  };
  bool is_string() const { return name == "string" || name == "strings"; }

  Kind kind = Kind::name;
  Span span;
  std::string name;
  std::vector<TypeExpr> parts;
  std::vector<Name> field_names;
  std::optional<Expr> extent;
  Storage storage = Storage::automatic;
  std::optional<Expr> border;
  Meanings meanings;  // Of `name`.
};

struct Stmt;
using Block = std::vector<Stmt>;

/// A pattern is a name or a tuple of patterns.
struct Declare {
  enum class Kind { let, var, param, tunable, input, region, direction };
  Kind kind = Kind::let;
  Expr pattern;
  std::optional<TypeExpr> type;
  std::optional<Expr> value;  // For an input, its path.
  std::vector<Expr> sharers;  // In `var a, b, c: T = value`, the patterns after the first.

  std::vector<const Expr*> patterns() const {
    std::vector<const Expr*> all{&pattern};
    for (const Expr& sharer : sharers) all.push_back(&sharer);
    return all;
  }
};

struct Assign {
  Expr target;
  std::optional<Operator> op;  // `add` for +=, and none for =.
  Expr value;
};

struct Evaluate {
  Expr call;
};

/// [domain] statement, or [domain] { statements }
struct Prefixed {
  Expr domain;
  Block body;
};

struct If {
  Expr condition;
  Block then, otherwise;
};

struct Loop {
  struct Counter {
    Name name;
    Expr range;
    bool reverse = false;
  };
  bool iterate = false;
  std::optional<Counter> counter;
  std::optional<Expr> condition;
  Block body;
  bool each = false;          // Then it counts as an `iterate` too.
  std::optional<Expr> tiles;  // Of each of its members.
};
struct Break {};
struct Continue {};

struct Return {
  std::optional<Expr> value;
};

struct Print {
  std::vector<Expr> values;
};

struct Assert {
  Expr condition;
  std::optional<Expr> message;
};

struct Output {
  Name name;
  Expr value;
};

/// read array from path, or write array to path
struct Transfer {
  bool write = false;
  Expr array, path;
};

struct Parameter {
  Name name;
  TypeExpr type;
  bool inout = false;
  std::optional<Expr> default_value;
  bool is_inferred = false;  // The checker has made up its type, for one kind of argument.
};

/// Whether another process can pass it: it is a value or an array.
inline bool can_be_given(const Parameter& parameter) {
  const TypeExpr& type = parameter.type;
  return type.kind != TypeExpr::Kind::function && type.kind != TypeExpr::Kind::region &&
         !type.is_string();
}

/// The body `= value` is kept as a block that returns the value.
struct Function {
  Name name;
  std::vector<Name> generics;
  std::vector<Parameter> parameters;
  std::optional<TypeExpr> result;
  Block body;
  std::optional<Name> library;                  // Of an extern function, which has no body.
  std::map<std::size_t, Expr> default_regions;  // From `<R = region>`, by place in `generics`.
};

struct Reduction {
  struct Step {
    Name name;
    std::optional<Name> argument;
    Block body;
  };
  Name name;
  std::vector<Name> generics;
  std::vector<Parameter> parameters, inputs;
  bool commutative = false, approximate = false;
  std::optional<TypeExpr> state;
  std::optional<Step> identity, accumulate, accumulate_run, combine, finalize;
  Name whole_state{"state"}, index{"index"};  // The steps see these without a declaration.
};

struct Record {
  Name name;
  TypeExpr fields;
};

struct Import {
  Name name;
  bool is_path = false;
  std::optional<Name> alias;
};

struct FlushSubnormals {};

struct Stmt {
  std::variant<Declare, Assign, Evaluate, Prefixed, If, Loop, Break, Continue, Return, Print,
               Assert, Output, Transfer, Function, Reduction, Record, Import, FlushSubnormals>
      node;
  Span span;
};

}  // namespace tessel::syntax

// Checked expressions. Nothing is implicit: names are resolved, generics are instantiated, every
// conversion is written out, and every read of an array has one integer subscript a dimension.
// An expression has no effect, though it can fail.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/source.h"
#include "base/types/totals.h"
#include "base/types/type.h"
#include "front/tree/builtins.h"

namespace tessel::tree {

using VariableId = Id<struct VariableTag>;
using ArrayId = Id<struct ArrayTag>;
using FunctionId = Id<struct FunctionTag>;
using ReductionId = Id<struct ReductionTag>;

enum class Op {
  literal,   // `value` holds size_of(type) bytes.
  variable,  // The variable `id`.

  // Operands and result have one type. Integers wrap; their division rounds down, and a remainder
  // has the divisor's sign. Each means what the function of that name in kernel/scalar.h does.
  negate,
  add,
  subtract,
  multiply,
  divide,
  // Two operands of one scalar type, giving a bool. The first two also take strings.
  equal,
  not_equal,
  less,
  less_equal,
  logical_not,
  // These evaluate only the operands that they need.
  logical_and,
  logical_or,
  select,  // condition, if true, if false

  convert,      // One scalar operand, converted to `type` by kernel::convert.
  builtin,      // The function `builtin`, which never fails.
  call,         // The pure function `id`: a value for each parameter, and then its tables.
  extern_call,  // The program's extern function `id`.

  // Checks. Each gives its first operand, or fails with `message`.
  nonzero,  // x
  within,   // x, low, high: needs low <= x < high. All are of type int.

  make_tuple,     // The fields.
  field,          // Field `id` of a tuple.
  make_small,     // The elements.
  fill_small,     // One value, for every element.
  small_element,  // small array, int. The subscript is valid, or is wrapped in `within`.

  // A region is a product of ranges, which are regions of rank 1. All other operations on regions
  // are builtins on ranges; of those only `range_by` makes a stride other than its operands'.
  range,      // low, high: the stride is 1. Fails if that is 2^63 indices or more.
  product,    // Regions.
  axis,       // Dimension `id` of a region.
  region_of,  // The region of the array `id`.

  element,  // The array `id`, at the subscripts. Fails outside it, unless it has a border.
  reduce,   // `reduce[0]` says how; there are no operands.
};

struct Reduce;

struct Expr {
  Op op = Op::literal;
  Type type;
  Span span;
  std::vector<Expr> operands;
  std::uint32_t id = 0;
  std::string message;
  Bytes value;
  std::vector<Reduce> reduce;       // One for Op::reduce, else none.
  Builtin builtin = Builtin::none;  // Unless this is an Op::builtin.

  /// For the checker alone, which often puts a formula in the place of its name. Only a number as
  /// it is `written` adapts to what it meets, and one that was `passed` to a function is not a
  /// constant there.
  enum class Source : std::uint8_t { written, named, passed };
  Source source = Source::written;
  /// Also for the checker: this variable or element is the target of an update (check/each.h).
  Combine update = Combine::none;

  std::uint32_t mark = 0;  // For the compiler's verifier alone; see compiler/ir/guards.h.
};

/// An Op::element of a table's type is not one element. It passes the whole array, by reference,
/// to the call that it is an operand of. Its subscripts are zeros until it is lowered.
inline bool is_table(const Expr& expr) {
  return expr.op == Op::element && expr.type.kind == Type::Kind::table;
}

/// The indices at which something runs. They are visited in row-major order.
struct Domain {
  std::vector<VariableId> indices;  // One int for each dimension, used by no other domain.
  Expr region;                      // Uses no index of any domain.
  std::vector<Expr> mask;           // None, or one bool.
};

/// A use of a declared reduction.
///
/// A `fold` that uses indices of enclosing domains is a reduction along dimensions; one that uses
/// none is a whole reduction. Parameters use no index of any domain.
struct Reduce {
  enum class Form {
    fold,
    keyed,           // Takes the elements whose `keys` equal `at`. Uses outer indices only in `at`.
    scan,            // Takes the elements up to and including the index `at` of the domain.
    exclusive_scan,  // Takes the elements before the index `at`.
  };
  Form form = Form::fold;
  ReductionId reduction;
  std::vector<Expr> parameters;
  Domain domain;
  std::vector<Expr> inputs;      // One for each of the reduction's inputs.
  std::vector<Expr> keys;        // Ints. A key outside `key_region` is an error.
  std::vector<Expr> key_region;  // None, or one: the enclosing statement's region.
  std::vector<Expr> at;          // Indices of enclosing domains.
  /// The checker's own `any`, as the condition of code that does nothing where the mask is false.
  bool asks_who_is_left = false;
};

}  // namespace tessel::tree

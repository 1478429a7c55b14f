// Makers of checked expressions. They take well-typed operands, and simplify only what would hide
// an expression's shape from the compiler, such as a field of a tuple that is made on the spot.
#pragma once

#include <optional>
#include <vector>

#include "front/tree/expr.h"
#include "front/tree/walk.h"

namespace tessel::check {

using tree::Builtin;
using tree::Expr;
using tree::Op;

/// Takes its span from the first operand.
Expr make(Op op, Type type, std::vector<Expr> operands, std::uint32_t id = 0);
Expr builtin(Builtin function, Type type, std::vector<Expr> operands);
Expr with_span(Expr expr, Span span);

/// Unlike a braced list, this moves its arguments.
template <class... Operands>
std::vector<Expr> list(Operands&&... operands) {
  std::vector<Expr> all;
  (all.push_back(std::forward<Operands>(operands)), ...);
  return all;
}

Expr integer(std::int64_t value);
Expr real(double value);
Expr boolean(bool value);
Expr zero_of(const Type& scalar);
std::optional<std::int64_t> integer_literal(const Expr& expr);

/// Add, subtract, multiply or divide, on two ints. A divisor is not checked.
Expr on_integers(Op op, Expr left, Expr right);
Expr compare(Op op, Expr left, Expr right);
Expr both(Expr left, Expr right);
Expr select(Expr condition, Expr if_true, Expr if_false);
Expr negation(Expr condition);
Expr within(Expr value, Expr low, Expr high, std::string message, Span span);

Expr tuple_of(std::vector<Expr> fields);
/// The only value, or a tuple of several: how a program sees an index.
Expr one_or_tuple(std::vector<Expr> values);
Expr small_of(std::vector<Expr> elements);
Expr field_of(Expr tuple, std::size_t field);
Expr element_of(Expr small, Expr subscript);

inline int rank_of(const Expr& region) { return int(region.type.length); }
Expr range(Expr low, Expr high);
Expr product(std::vector<Expr> regions);
Expr axis(const Expr& region, int dimension);
/// The `count` dimensions from `first` on.
Expr axes(const Expr& region, int first, int count);
/// The number of indices in a region.
Expr volume(const Expr& region);

/// Whether the two are the same formula, without reductions.
bool reads_alike(const Expr& one, const Expr& other);

/// Whether it costs nothing to evaluate `expr` twice.
bool is_cheap(const Expr& expr);

}  // namespace tessel::check

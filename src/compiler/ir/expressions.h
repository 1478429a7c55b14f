// Building, comparing and searching expressions.
#pragma once

#include <functional>
#include <span>

#include "compiler/ir/program.h"
#include "front/tree/walk.h"

namespace tessel::ir {

Expr integer(std::int64_t value);
Expr boolean(bool value);
Expr zero(const Type& type);
Expr variable(const Program& program, VariableId id);
Expr element(const Program& program, ArrayId array, std::vector<Expr> subscripts, Span span);
Expr apply(Op op, Type type, std::vector<Expr> operands);
Expr builtin(Builtin function, Type type, std::vector<Expr> operands);
Expr field(Expr tuple, std::uint32_t number);
Expr axis(const Program& program, const Region& region, int dimension);

// These fold literals, so that known sizes and borders cost nothing.
Expr add(Expr left, Expr right);
Expr multiply(Expr left, Expr right);
Expr equal(Expr left, Expr right);
Expr both(Expr left, Expr right);
Expr either(Expr left, Expr right);
Expr negation(Expr condition);
Expr select(Expr condition, Expr if_true, Expr if_false);

/// The expression with these in place of the sweep's indices.
Expr at_indices(const Program& program, Expr expr, std::span<const Expr> indices);

/// Evaluates `check` for its failure alone, and gives `value`.
Expr after(Expr check, Expr value);
/// The same, where `check` fails if `element` has no value. That relieves the runtime of checking
/// the element, or those that a pass puts in its place. Nothing else does.
Expr checked_in_kernel(Expr check, Expr element);
/// Visits the elements that a value reads, and says of each whether it is checked so.
void for_each_read(const Expr& value, const std::function<void(const Expr&, bool)>& visit,
                   bool is_checked = false);

/// The value of a literal int or bool.
std::optional<std::int64_t> constant_of(const Expr& expr);
/// Also of a literal float, and through conversions to floats.
std::optional<double> real_constant(const Expr& expr);
bool is_variable(const Expr& expr, VariableId id);
/// Whether its first operand decides which of the others are evaluated.
inline bool is_lazy(const Expr& expr) {
  return expr.op == Op::select || expr.op == Op::logical_and || expr.op == Op::logical_or;
}
/// The operands that are evaluated whenever the expression is.
template <class AnyExpr>
auto sure_operands(AnyExpr& expr) {
  return std::span(expr.operands).first(is_lazy(expr) ? 1 : expr.operands.size());
}

/// Where operand `i` is evaluated, if the expression is wherever `guard` holds.
Expr guard_of_operand(const Expr& expr, std::size_t i, Expr guard);

/// Whether it converts a float to an integer.
inline bool is_truncation(const Expr& expr) {
  return expr.op == Op::convert && expr.type.is_integer() && expr.operands[0].type.is_float();
}

/// Whether it has a vector form only for its usual operands (kernel::SpeculativeStores).
inline bool is_scalar_without_shortcut(const Expr& expr) {
  return expr.builtin == Builtin::wrap_position || expr.builtin == Builtin::reflect_position ||
         (expr.builtin == Builtin::remainder && expr.type.is_float());
}

/// Whether it is a builtin that calls SLEEF. GCC vectorises no such call that is under a condition.
bool calls_library(const Expr& expr);

/// Whether it is that, or a series of as many operations.
inline bool is_long_call(const Expr& expr) {
  return calls_library(expr) || expr.builtin == Builtin::exp || expr.builtin == Builtin::log;
}

/// Whether a pass may copy such a value freely, as into a variable of its own.
inline bool is_small(const Type& type) { return size_of(type) <= 64; }

/// How much of one of its array's dimensions a table spans.
enum class TableExtent : std::uint8_t {
  followed,  // Only the element that its subscript names.
  whole,
  packed,  // All of it, and with no gaps between rows.
  picked,  // All of it, but the kernel finds its rows only through tables of `picks`.
  picks,   // As `followed`, in an array of positions in such a table (plan::Operand::picked_by).
};

/// Once it is lowered, a table starts at the element that its subscripts name, and has an extent
/// for each of them. Nothing else has any.
std::vector<TableExtent> extents_of(const Expr& element);
void add_extent(Expr& table, TableExtent extent);

using tree::is_table;
inline ArrayId array_of(const Expr& element) { return ArrayId(element.id); }

/// Whether two expressions are the same but for their places in the source.
bool same(const Expr& left, const Expr& right);
bool same(const std::vector<Expr>& left, const std::vector<Expr>& right);

/// Visits `expr` and all inside it, parents first.
void walk(const Expr& expr, const std::function<void(const Expr&)>& visit);
/// Changes `expr` and all inside it, children first.
void rewrite(Expr& expr, const std::function<void(Expr&)>& change);

bool contains(const Expr& expr, const std::function<bool(const Expr&)>& wanted);
bool uses(const Expr& expr, std::span<const VariableId> variables);

// The same for all the expressions of some scalar code.
void walk(const tree::Block& code, const std::function<void(const Expr&)>& visit);
void rewrite(tree::Block& code, const std::function<void(Expr&)>& change);
bool contains(const tree::Block& code, const std::function<bool(const Expr&)>& wanted);
bool uses(const tree::Block& code, std::span<const VariableId> variables);

bool names_array(const Expr& expr);           // Has an element or a reduction.
bool has_plain_subscripts(const Expr& expr);  // Each of its elements' is just a variable.

/// The variable that an assignment's target is part of.
VariableId root_of(const Expr& target);

}  // namespace tessel::ir
